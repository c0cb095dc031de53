package checker

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kiwara.example/steer/internal/lab/history"
)

// Kind names one of the checks.
type Kind string

// The checks. Sequence and Fencing are promise 1; Durability and Replay are promise 5.
const (
	Sequence   Kind = "sequence"
	Fencing    Kind = "fencing"
	Budget     Kind = "budget"
	Freshness  Kind = "freshness"
	Headroom   Kind = "headroom"
	Durability Kind = "durability"
	Replay     Kind = "replay"
)

// Kinds lists all checks in the order of a report.
var Kinds = []Kind{Sequence, Fencing, Budget, Freshness, Headroom, Durability, Replay}

// maxExamplesPerKind bounds Result.Examples.
const maxExamplesPerKind = 5

// Violations counts the violations of each Kind. The checker's result has a key for every Kind.
type Violations map[Kind]int

// Sum returns the number of violations of all kinds.
func (v Violations) Sum() int {
	sum := 0
	for _, count := range v {
		sum += count
	}
	return sum
}

// String lists the nonzero counts.
func (v Violations) String() string {
	var counts []string
	for _, kind := range slices.Sorted(maps.Keys(v)) {
		if v[kind] > 0 {
			counts = append(counts, fmt.Sprintf("%s %d", kind, v[kind]))
		}
	}
	return strings.Join(counts, ", ")
}

// Err returns an error that names the failed checks, or nil if there is no violation.
func (v Violations) Err() error {
	if v.Sum() == 0 {
		return nil
	}
	return fmt.Errorf("promises were broken; violation counts: %s", v)
}

// Latency is a distribution in milliseconds.
type Latency struct {
	P50 int64 `json:"p50"`
	P99 int64 `json:"p99"`
	Max int64 `json:"max"`
}

// Result is the verdict on a history.
type Result struct {
	Violations Violations `json:"violations"`
	// Examples describes the first few violations of each kind.
	Examples        []string `json:"examples,omitempty"`
	DecisionLatency Latency  `json:"decision_latency_ms"`
	// SpendRatio is the highest bill / cap of any window.
	SpendRatio float64 `json:"spend_ratio"`
	// UngatedExcessArrivals counts the undirected arrivals that found the last 10 s of their PoP full.
	UngatedExcessArrivals int64 `json:"ungated_excess_arrivals"`
	// RecordCounts is keyed by record type.
	RecordCounts map[string]int `json:"record_counts"`
}

// RequireRecords returns an error if a promise could not be judged, because recordCounts has no record that it is about.
func RequireRecords(recordCounts map[string]int) (err error) {
	for _, required := range []history.Type{history.TypeBatch, history.TypeApply, history.TypeAudit, history.TypeAdvert, history.TypeBill} {
		if recordCounts[string(required)] == 0 {
			err = errors.Join(err, fmt.Errorf("the history has no %s record, so not every promise was checked", required))
		}
	}
	return err
}

// AddViolation counts one violation of kind, described in the manner of fmt.Sprintf.
func (r *Result) AddViolation(kind Kind, format string, arguments ...any) {
	r.Violations[kind]++
	if r.Violations[kind] <= maxExamplesPerKind {
		r.Examples = append(r.Examples, string(kind)+": "+fmt.Sprintf(format, arguments...))
	}
}

func summarizeLatency(samples []int64) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	slices.Sort(samples)
	last := len(samples) - 1
	return Latency{P50: samples[last/2], P99: samples[last*99/100], Max: samples[last]}
}
