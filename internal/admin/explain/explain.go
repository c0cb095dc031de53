// Package explain reads a cohort's decisions, with the reasons behind them, from a shard's audit log.
package explain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/vfs"
)

// historyDuration is how far before the requested time earlier decisions are listed.
const historyDuration = 5 * clock.Minute

// defaultLeaseReason explains the lease that edges apply to a cohort until its first decision.
const defaultLeaseReason = "The shard had issued no decision for this cohort, because no measurement of its viewers had arrived in time. " +
	"Edges gave any viewers this default of the region."

// unknownDefaultReason replaces defaultLeaseReason for the log of an earlier release.
const unknownDefaultReason = "The shard had issued no decision for this cohort. Edges gave any viewers the default of the region, " +
	"which the release that wrote this part of the log did not record."

// ErrNoDecision means that the log holds no decision for the cohort at the requested time.
var ErrNoDecision = errors.New("the audit log has no decision")

// Explanation is the decisions for one cohort up to some time.
type Explanation struct {
	Cohort         string          `json:"cohort"`
	Shard          uint32          `json:"shard"`
	DeviceMaxKbps  uint32          `json:"device_max_kbps" doc:"The highest bitrate of the cohort's device class at renewed_at."`
	RenewedAt      time.Time       `json:"renewed_at" doc:"The time of the last batch, which renewed the first decision."`
	Decisions      []Decision      `json:"decisions" doc:"The decision in force, then those of the five minutes before, newest first."`
	SharedCeilings []SharedCeiling `json:"shared_ceilings,omitempty" doc:"On a PoP with shared playlists, these bind the players without the module, whatever the decisions say."`
}

// Decision is one lease.
type Decision struct {
	Epoch             uint64    `json:"epoch"`
	Sequence          uint64    `json:"sequence" doc:"0 for the default of a cohort without a decision."`
	Digest            string    `json:"digest"`
	IssuedAt          time.Time `json:"issued_at,omitzero" doc:"Absent if that part of the log has been pruned, and for the default."`
	IsHold            bool      `json:"is_hold" doc:"The decision was made without fresh telemetry."`
	TelemetryAgeMs    int64     `json:"telemetry_age_ms" doc:"The age of the oldest measurement used; 0 for a hold."`
	IsBudgetConfirmed bool      `json:"is_budget_confirmed"`
	Paths             []Path    `json:"paths" doc:"In fallback order."`
	Reasons           []string  `json:"reasons" doc:"The planner's figures: prices, the limit that bound it and the runner-up."`
}

// Path is one PoP of a decision.
type Path struct {
	Pop                  string  `json:"pop"`
	Share                float64 `json:"share" doc:"The share of joins and moves that it gets; 0 for a fallback."`
	DepartureRate        float64 `json:"departure_rate" doc:"The share of its viewers that are expected to leave each second."`
	CeilingKbps          uint32  `json:"ceiling_kbps" doc:"The ceiling in the lease."`
	EffectiveCeilingKbps uint32  `json:"effective_ceiling_kbps" doc:"The lowest of ceiling_kbps, the device class's highest bitrate and the PoP's capacity price. On a PoP of shared_ceilings, it binds only the module."`
}

// Query selects the newest Count decisions for Cohort at the time At.
type Query struct {
	Cohort topology.CohortID
	At     clock.Millis
	Count  int
}

// Read answers query from the audit log in a controller's dataDirectory. Its time does not grow with the log.
func Read(fileSystem vfs.FS, dataDirectory string, t *topology.Topology, query Query) (*Explanation, error) {
	shard, _ := t.ShardOf(query.Cohort)
	log := audit.NewLog(fileSystem, dataDirectory, uint32(shard))
	recent, err := replayCohort(log, query.Cohort, query.At-historyDuration, query.At)
	if err != nil {
		return nil, err
	}
	current := recent.getLease()
	issues := recent.issues
	switch {
	case current == nil && (recent.renewedAt == 0 || query.At-recent.renewedAt > telemetry.MaxAge):
		return nil, fmt.Errorf("%w for %s at or before %s: its shard was not running, that part of the log is pruned, "+
			"or the log is not from a controller of the cohort's shard",
			ErrNoDecision, t.FormatCohort(query.Cohort), query.At.Time().Format(time.RFC3339))
	case current == nil:
		current = cmp.Or(recent.GetDefaults().GetLease(), &message.Lease{Hold: true})
		issues = []issue{{lease: current}}
	case len(issues) == 0:
		found, err := findIssue(log, current, query.At)
		if err != nil {
			return nil, err
		}
		issues = []issue{found}
	}
	if slices.ContainsFunc(current.Pops, func(pop uint32) bool { return int(pop) >= len(t.Pops) }) {
		return nil, errors.New("the decision names a PoP that the deployment lacks; use the output of steer settings show as the deployment file")
	}
	explanation := &Explanation{Cohort: t.FormatCohort(query.Cohort), Shard: uint32(shard), RenewedAt: recent.renewedAt.Time()}
	if maxima := recent.GetDefaults().GetDeviceMaxKbps(); query.Cohort.Device() < len(maxima) {
		recent.deviceMaxKbps = maxima[query.Cohort.Device()]
	}
	// Only an earlier release's log of holds alone takes it from the present settings.
	explanation.DeviceMaxKbps = cmp.Or(recent.deviceMaxKbps, uint32(t.Deployment.DeviceClasses[query.Cohort.Device()].MaxKbps))
	explanation.SharedCeilings = listSharedCeilings(t, query, recent.Replay, explanation.DeviceMaxKbps)
	issues[len(issues)-1].deviceMaxKbps = explanation.DeviceMaxKbps
	for _, issued := range slices.Backward(issues[max(0, len(issues)-query.Count):]) {
		issued.deviceMaxKbps = cmp.Or(issued.deviceMaxKbps, explanation.DeviceMaxKbps)
		explanation.Decisions = append(explanation.Decisions, issued.describe(t))
	}
	return explanation, nil
}

// findIssue finds the record that issued current at some time before latest. Sequences grow with time, so it
// bisects on the snapshots at the starts of the log's segments, and then replays one short range.
func findIssue(log audit.Log, current *message.Lease, latest clock.Millis) (issue, error) {
	cohort := topology.CohortID(current.Cohort)
	low := clock.Millis(0)
	high := latest
	for high-low > clock.Minute {
		middle := low + (high-low)/2
		probe := newCohortReplay(cohort, audit.Beginning)
		if err := log.Replay(middle, middle, probe); err != nil {
			return issue{}, err
		}
		if probe.getLease().GetSequence() >= current.Sequence {
			high = middle
		} else {
			low = middle
		}
	}
	// The segment that contains low starts before the issue, and the one that contains high starts after it.
	replay, err := replayCohort(log, cohort, low, high)
	if err != nil || len(replay.issues) == 0 {
		return issue{lease: current}, err
	}
	return replay.issues[len(replay.issues)-1], nil
}

// issue is a lease with the record that issued it. record is nil if it has been pruned.
type issue struct {
	lease  *message.Lease
	record *message.ShardRecord
	// deviceMaxKbps is the highest bitrate that the cohort's device class had then.
	deviceMaxKbps uint32
}

// computeCeiling returns the ceiling that binds the viewers on the path at index of the lease, and its limit. A lease
// holds neither the device class's bound nor the PoP's target, which the edges apply themselves.
func (i issue) computeCeiling(index int) (kbps uint32, limit message.Limit) {
	plannedLimit := i.lease.Explanation.GetLimit()
	kbps, limit = i.lease.CeilingsKbps[index], plannedLimit
	if i.deviceMaxKbps <= kbps {
		kbps, limit = i.deviceMaxKbps, message.Limit_LIMIT_DEVICE
	}
	if targetKbps := findPopFigures(i.record.GetFigures(), i.lease.Pops[index]).GetTargetKbps(); targetKbps > 0 && targetKbps < kbps {
		// A target follows the sum of the spend price and the capacity price. The planner has recorded whether the latter matters.
		kbps, limit = targetKbps, plannedLimit
		if limit == message.Limit_LIMIT_DEVICE || limit == message.Limit_LIMIT_OVERRIDE {
			limit = message.Limit_LIMIT_BUDGET
		}
	}
	return kbps, limit
}

func (i issue) describe(t *topology.Topology) Decision {
	limit := i.lease.Explanation.GetLimit()
	if best := slices.Index(i.lease.Pops, i.lease.Explanation.GetBestPop()); best >= 0 {
		_, limit = i.computeCeiling(best)
	}
	decision := Decision{
		Epoch: i.lease.Epoch, Sequence: i.lease.Sequence, Digest: lease.ComputeDigest(i.lease), IsHold: i.lease.Hold,
		IsBudgetConfirmed: i.record.GetBudgetConfirmed(), Reasons: listReasons(t, i.lease, i.record.GetFigures(), limit), Paths: []Path{},
	}
	if i.lease.Sequence == 0 {
		if decision.Reasons = []string{defaultLeaseReason}; len(i.lease.Pops) == 0 {
			decision.Reasons = []string{unknownDefaultReason}
		}
	}
	if i.record != nil {
		decision.IssuedAt = clock.Millis(i.record.IssuedAtMs).Time()
	}
	if oldest := i.record.GetTelemetryOldestMs(); oldest != 0 && !i.lease.Hold {
		decision.TelemetryAgeMs = i.record.IssuedAtMs - oldest
	}
	for index, pop := range i.lease.Pops {
		path := Path{Pop: t.Pops[pop].Name, Share: float64(i.lease.Weights[index]) / lease.TotalWeight, CeilingKbps: i.lease.CeilingsKbps[index]}
		path.EffectiveCeilingKbps, _ = i.computeCeiling(index)
		if departures := i.lease.Hints.GetDeparturePpm(); index < len(departures) {
			path.DepartureRate = float64(departures[index]) / 1e6
		}
		decision.Paths = append(decision.Paths, path)
	}
	return decision
}

// cohortReplay is an audit.Consumer that runs the shard's state machine until a time, and follows one cohort.
type cohortReplay struct {
	*controller.Replay
	cohort    topology.CohortID
	until     clock.Millis
	issues    []issue
	renewedAt clock.Millis
	// deviceMaxKbps is that of the cohort in the last plan, or 0.
	deviceMaxKbps uint32
	// startedAt is the time of the first entry, which dates the restored snapshot.
	startedAt clock.Millis
}

func newCohortReplay(cohort topology.CohortID, until clock.Millis) *cohortReplay {
	r := &cohortReplay{cohort: cohort, until: until}
	r.Replay = controller.NewStateMachine(r.observeRecord)
	return r
}

func replayCohort(log audit.Log, cohort topology.CohortID, from, until clock.Millis) (*cohortReplay, error) {
	replay := newCohortReplay(cohort, until)
	err := log.Replay(from, until, replay)
	if replay.startedAt == 0 || replay.startedAt > until {
		// The retained log starts after until, so its first snapshot says nothing of that time.
		replay = newCohortReplay(cohort, until)
	}
	return replay, err
}

// findLease returns the cohort's member of leases, or nil.
func (r *cohortReplay) findLease(leases []*message.Lease) *message.Lease {
	if index := slices.IndexFunc(leases, func(l *message.Lease) bool { return topology.CohortID(l.Cohort) == r.cohort }); index >= 0 {
		return leases[index]
	}
	return nil
}

func (r *cohortReplay) getLease() *message.Lease { return r.findLease(r.ListLeases()) }

func (r *cohortReplay) Apply(entry audit.Entry) {
	r.startedAt = cmp.Or(r.startedAt, entry.At)
	if entry.At <= r.until {
		r.Replay.Apply(entry)
	}
}

func (r *cohortReplay) observeRecord(entry audit.Entry, record *message.ShardRecord, issued []*message.Lease, _ []*message.GroupDecision) {
	if record != r.GetLastBatch() {
		return
	}
	r.renewedAt = entry.At
	if maxima := record.Figures.GetDeviceMaxKbps(); r.cohort.Device() < len(maxima) {
		r.deviceMaxKbps = maxima[r.cohort.Device()]
	}
	if own := r.findLease(issued); own != nil {
		// The other cohorts' leases would stay in memory with the record.
		record.Changes = nil
		r.issues = append(r.issues, issue{own, record, r.deviceMaxKbps})
	}
}
