//go:build extended

package promises

import (
	"maps"
	"slices"
	"testing"
)

// alterations each make the named check fail.
var alterations = []struct {
	check, name string
	alter       func(*record)
}{
	{"headroom", "OneAdvertIsZero", func(r *record) {
		arrival := r.Exchanges[slices.IndexFunc(r.Exchanges, func(e exchange) bool { return e.MoveTo != noPop && e.TakenMs != noTime })]
		r.Adverts[slices.IndexFunc(r.Adverts, func(a advert) bool {
			return a.Pop == arrival.MoveTo && a.TimeMs+advertNoticeMs > arrival.TakenMs-admissionWindowMs/2
		})].Headroom = 0
	}},
	{"budget", "CeilingsAreAtTheHighestRung", func(r *record) {
		for index := range r.Exchanges {
			if e := &r.Exchanges[index]; e.Ceiling.Rung != noRung {
				e.Ceiling.Rung = len(ladderKbps) - 1
			}
		}
	}},
	{"freshness", "OneCohortsMeasurementsAre16SecondsOlder", func(r *record) {
		for index := range r.Exchanges {
			if e := &r.Exchanges[index]; e.Cohort == 0 {
				e.MeasuredMs -= 16_000
			}
		}
	}},
	{"freshness", "JoinerWithoutMeasurementsGetsAPremiumPath", func(r *record) {
		r.Exchanges = append(r.Exchanges, exchange{MeasuredMs: noTime, MoveTo: 2})
	}},
	{"freshness", "BatchHasOldTelemetry", func(r *record) {
		r.Applied[0].TelemetryOldestMs = new(r.Applied[0].TimeMs - maxTelemetryAgeMs - 1)
	}},
	{"fencing", "FirstLeaseIsAppliedAgain", func(r *record) { r.Applied = append(r.Applied, *findFirstApplied(r, "apply")) }},
	{"fencing", "FirstBatchIsAppliedAgain", func(r *record) { r.Applied = append(r.Applied, *findFirstApplied(r, "batch")) }},
	{"durability", "AppliedLeaseDiffers", func(r *record) { findFirstApplied(r, "apply").Digest = "other" }},
	{"durability", "ControllerLacksADecision", func(r *record) { r.Replays["controller-1"] = r.Replays["controller-1"][1:] }},
	{"durability", "LedgerLacksARecord", func(r *record) { r.Replays["ledger-1"] = r.Replays["ledger-1"][1:] }},
	{"settings", "AcknowledgedChangeIsInNoLog", func(r *record) {
		r.Writes[slices.IndexFunc(r.Writes, func(w write) bool { return w.IsCommitted })].Reason = "lost"
	}},
	{"settings", "ReadIsStale", func(r *record) { r.Reads = append(r.Reads, read{SentMs: r.EndMs, Version: 1}) }},
	{"liveness", "NothingFollowsTheLastFault", func(r *record) { r.HealedMs = r.EndMs + 60_000 }},
	{"liveness", "NobodyJoinsInTheOutage", func(r *record) { r.OutageEndMs = r.OutageStartMs }},
}

func findFirstApplied(r *record, lineType string) *appliedLine {
	return &r.Applied[slices.IndexFunc(r.Applied, func(line appliedLine) bool { return line.Type == lineType })]
}

func checkAlteredRecords(t *testing.T, original *record) {
	for _, alteration := range alterations {
		altered := *original
		altered.Exchanges, altered.Adverts = slices.Clone(original.Exchanges), slices.Clone(original.Adverts)
		altered.Writes, altered.Reads = slices.Clone(original.Writes), slices.Clone(original.Reads)
		altered.Applied, altered.Replays = slices.Clone(original.Applied), maps.Clone(original.Replays)
		alteration.alter(&altered)
		if check := checks[alteration.check]; len(check(&altered).violations) <= len(check(original).violations) {
			t.Errorf("check %s finds no further violation after alteration %s", alteration.check, alteration.name)
		}
	}
}
