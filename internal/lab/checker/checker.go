package checker

import (
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"unique"

	"kiwara.example/steer/internal/lab/history"
)

// Checker is a history.Sink that is safe for concurrent use. Records of different sources may arrive in any order.
type Checker struct {
	mutex        sync.Mutex
	digestSeed   maphash.Seed
	run          *history.Run
	recordCounts map[string]int
	cohorts      map[string]*cohortHistory
	shards       map[uint32]*shardHistory
	pops         map[string]*popHistory
}

// decision is the compact form of an apply or audit record; a long run has millions.
type decision struct {
	timeMs, telemetryAgeMs  int64
	epoch, sequence, digest uint64
	edge                    unique.Handle[string]
	ceilingKbps             uint32
	premiumShare            float32
	hold, budgetUnconfirmed bool
}

type cohortHistory struct {
	applied, audited []decision
}

type appliedBatch struct {
	timeMs, telemetryAgeMs, latencyMs int64
	epoch                             uint64
	edge                              unique.Handle[string]
}

type shardHistory struct {
	batches []appliedBatch
	// firstIssueMs is, by epoch, the earliest time at which one of its decisions was issued or applied.
	firstIssueMs map[uint64]int64
}

type sample struct {
	timeMs, value int64
	// kbps is the bitrate of arrivals, or an advert's limit of it.
	kbps int64
}

type popHistory struct {
	adverts, arrivals, undirectedArrivals, bills []sample
}

// New returns a Checker with an empty history.
func New() *Checker {
	return &Checker{
		digestSeed:   maphash.MakeSeed(),
		recordCounts: map[string]int{},
		cohorts:      map[string]*cohortHistory{},
		shards:       map[uint32]*shardHistory{},
		pops:         map[string]*popHistory{},
	}
}

// CheckDirectory judges the history files in directory.
func CheckDirectory(directory string) (*Result, error) {
	checker := New()
	if err := history.ReadDirectory(directory, checker); err != nil {
		return nil, err
	}
	return checker.Check()
}

// Append implements history.Sink.
func (c *Checker) Append(record history.Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordCounts[string(record.Type)]++
	switch record.Type {
	case history.TypeRun:
		c.run = record.Run
	case history.TypeBatch:
		shard := c.recordEpoch(&record)
		shard.batches = append(shard.batches, appliedBatch{
			timeMs: record.TimeMs, telemetryAgeMs: computeTelemetryAge(&record), latencyMs: record.LatencyMs,
			epoch: record.Epoch, edge: unique.Make(record.Edge),
		})
	case history.TypeApply:
		cohort := getOrCreate(c.cohorts, record.Cohort)
		cohort.applied = append(cohort.applied, c.compactDecision(&record))
	case history.TypeAudit:
		c.recordEpoch(&record)
		cohort := getOrCreate(c.cohorts, record.Cohort)
		cohort.audited = append(cohort.audited, c.compactDecision(&record))
	case history.TypeAdvert:
		pop := getOrCreate(c.pops, record.Pop)
		advert := sample{record.TimeMs, record.Headroom, math.MaxInt64}
		if record.HeadroomKbps != nil {
			advert.kbps = *record.HeadroomKbps
		}
		pop.adverts = append(pop.adverts, advert)
	case history.TypeArrivals:
		pop := getOrCreate(c.pops, record.Pop)
		pop.arrivals = append(pop.arrivals, sample{record.TimeMs, record.Count, record.Kbps})
	case history.TypeUndirectedArrivals:
		pop := getOrCreate(c.pops, record.Pop)
		pop.undirectedArrivals = append(pop.undirectedArrivals, sample{record.TimeMs, record.Count, record.Kbps})
	case history.TypeBill:
		pop := getOrCreate(c.pops, record.Pop)
		pop.bills = append(pop.bills, sample{timeMs: record.TimeMs, value: record.Micros})
	}
}

func (c *Checker) recordEpoch(record *history.Record) *shardHistory {
	shard := getOrCreate(c.shards, record.Shard)
	if shard.firstIssueMs == nil {
		shard.firstIssueMs = map[uint64]int64{}
	}
	if first, found := shard.firstIssueMs[record.Epoch]; !found || record.TimeMs < first {
		shard.firstIssueMs[record.Epoch] = record.TimeMs
	}
	return shard
}

func (c *Checker) compactDecision(record *history.Record) decision {
	return decision{
		timeMs: record.TimeMs, telemetryAgeMs: computeTelemetryAge(record),
		epoch: record.Epoch, sequence: record.Sequence, digest: maphash.String(c.digestSeed, record.Digest),
		edge: unique.Make(record.Edge), ceilingKbps: record.CeilingKbps, premiumShare: float32(record.PremiumShare),
		hold: record.TelemetryOldestMs == nil, budgetUnconfirmed: record.BudgetUnconfirmed,
	}
}

func computeTelemetryAge(record *history.Record) int64 {
	if record.TelemetryOldestMs == nil {
		return 0
	}
	return record.TimeMs - *record.TelemetryOldestMs
}

func getOrCreate[K comparable, V any](table map[K]*V, key K) *V {
	value := table[key]
	if value == nil {
		value = new(V)
		table[key] = value
	}
	return value
}

// Check judges the records appended so far. It fails unless they include exactly one valid run record.
func (c *Checker) Check() (*Result, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if runCount := c.recordCounts[string(history.TypeRun)]; runCount != 1 {
		return nil, fmt.Errorf("history has %d run records, expected 1", runCount)
	}
	if c.run == nil || c.run.WindowMs <= 0 || c.run.CapMicros <= 0 || len(c.run.LadderKbps) == 0 {
		return nil, fmt.Errorf("run record needs a positive window_ms, a positive cap_micros and a ladder_kbps")
	}
	result := &Result{Violations: Violations{}, RecordCounts: maps.Clone(c.recordCounts)}
	for _, kind := range Kinds {
		result.Violations[kind] = 0
	}
	for _, name := range slices.Sorted(maps.Keys(c.cohorts)) {
		checkCohort(result, name, c.cohorts[name], c.run.LadderKbps)
	}
	var latencies []int64
	for _, id := range slices.Sorted(maps.Keys(c.shards)) {
		checkShard(result, id, c.shards[id])
		for _, batch := range c.shards[id].batches {
			if batch.latencyMs > 0 && batch.timeMs >= c.run.WarmupMs && (c.run.EndMs == 0 || batch.timeMs < c.run.EndMs) {
				latencies = append(latencies, batch.latencyMs)
			}
		}
	}
	result.DecisionLatency = summarizeLatency(latencies)
	for _, name := range slices.Sorted(maps.Keys(c.pops)) {
		checkHeadroom(result, name, c.pops[name])
		result.UngatedExcessArrivals += countExcessArrivals(c.pops[name])
	}
	checkBudget(result, c.pops, c.run)
	checkReplays(result, c.run.Replays)
	return result, nil
}
