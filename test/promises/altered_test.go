//go:build extended

package promises

import (
	"maps"
	"net/http"
	"slices"
	"testing"

	"kiwara.example/steer/internal/admin"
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
	{"budget", "PlayersTakeTheHighestRung", func(r *record) {
		for index := range r.Downloads {
			if d := &r.Downloads[index]; d.Rung != noRung {
				d.BilledBits = d.BilledBits * int64(slices.Max(ladderKbps)) / int64(ladderKbps[d.Rung])
			}
		}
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
	{"freshness", "StaleJoinerGetsAPremiumPathBesideAnAllowedProvider", func(r *record) { setStalePremiumMove(r, noPop, 1000, "alpha") }},
	{"freshness", "StaleJoinerGetsAPremiumPathAfterTheOverrides", func(r *record) { setStalePremiumMove(r, noPop, 11_000, "alpha", "bravo") }},
	{"freshness", "StaleJoinerGetsAPremiumPathAfterARefusedOverride", func(r *record) {
		setStalePremiumMove(r, noPop, 1000, "alpha", "bravo")
		r.Writes[1].Version, r.Writes[1].Reason = 0, "refused"
	}},
	{"freshness", "StalePlayerMovesToAPremiumPathUnderOverrides", func(r *record) { setStalePremiumMove(r, 0, 1000, "alpha", "bravo") }},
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
	{"commitments", "GrantsTakeTheWholeCapBesideTheBill", func(r *record) {
		for index := range r.Commitments {
			r.Commitments[index].Dollars[0] = 0.98 * r.Writes[0].CapDollars
		}
	}},
	{"commitments", "GrantsAreScaledBeyondTheCap", func(r *record) { scaleGrantsBeyondCap(r, 0) }},
	{"commitments", "GrantsAreScaledBeyondTheNextCap", func(r *record) { scaleGrantsBeyondCap(r, 1) }},
	{"bitrate", "CeilingsHalveAtTheFirstRestart", func(r *record) {
		for index := range r.Commitments {
			if c := &r.Commitments[index]; c.TimeMs > r.EdgeLoss.SingleMs {
				c.ModuleCeilingKbps /= 2
			}
		}
	}},
	{"bitrate", "ReducedCeilingsEnd20SecondsEarlier", func(r *record) {
		for index := range r.Exchanges {
			if e := &r.Exchanges[index]; e.Ceiling.ReducedUntilMs != 0 {
				e.Ceiling.ReducedUntilMs -= 20_000
			}
		}
	}},
	{"arrivals", "OffersAreHalved", func(r *record) {
		for index := range r.Offers {
			r.Offers[index].Headroom /= 2
		}
	}},
	{"arrivals", "OffersHaveAQuarterOfTheBitrate", func(r *record) {
		for index := range r.Offers {
			r.Offers[index].HeadroomKbps /= 4
		}
	}},
	{"arrivals", "OffersExpireBeforeAnArrival", func(r *record) {
		first := listArrivals(r)[0][0]
		r.Offers = slices.DeleteFunc(r.Offers, func(o offer) bool {
			return o.Pop == first.Pop && o.TimeMs+offerLifetimeMs >= first.ServedMs && o.TimeMs <= first.ServedMs+admissionWindowMs
		})
	}},
	{"arrivals", "AllSessionsResumeAtOnce", func(r *record) {
		for _, a := range listArrivals(r)[0] {
			a.RequestedMs = r.EndMs
			a.ServedMs = r.EndMs
			r.Downloads = append(r.Downloads, a.download)
		}
	}},
	{"gates", "RenditionIsAboveTheLimit", func(r *record) {
		d := findLimitedDownload(r)
		d.Rung = limitedRung + 1
		d.BilledBits = 0
		r.Downloads = append(r.Downloads, d)
	}},
	{"gates", "BucketHoldsFiveSegments", func(r *record) {
		d := findLimitedDownload(r)
		d.BilledBits = 5 * segmentMs * int64(computeBandwidthKbps(limitedRung))
		r.Downloads = append(r.Downloads, d)
	}},
	{"gates", "PlayingSessionIsRefused", func(r *record) {
		d := findLimitedDownload(r)
		d.Status = http.StatusForbidden
		r.Downloads = append(r.Downloads, d)
	}},
	{"overrides", "LimitIsIgnored", func(r *record) { addIgnoredOverride(r, admin.OverrideRequest{Kind: "limit", CeilingKbps: 730}) }},
	{"overrides", "ForbiddenProviderIsUsed", func(r *record) { addIgnoredOverride(r, admin.OverrideRequest{Kind: "forbid", Provider: "alpha"}) }},
	{"stops", "ExitStatusIs1", func(r *record) { r.Stops = append(r.Stops, stop{Failure: "exit status 1"}) }},
	{"stops", "ExitIsLate", func(r *record) { r.Stops = append(r.Stops, stop{ExitMs: maxStopMs + 1}) }},
	{"overload", "OverloadedEdgesAnswerNobody", func(r *record) {
		history := newEdgeHistory(r)
		r.Exchanges = slices.DeleteFunc(r.Exchanges, func(e exchange) bool {
			return e.TakenMs != noTime && history.holdsThroughout(e, edgeSample.isOverloaded)
		})
	}},
	{"partitions", "NobodyLeavesTheEdge", func(r *record) {
		for index := range r.Exchanges {
			r.Exchanges[index].Edge = r.EdgePartitions[0].Edge
		}
	}},
	{"fallbacks", "NoModuleResumes", func(r *record) {
		r.Exchanges = slices.DeleteFunc(r.Exchanges, func(e exchange) bool { return e.IsFallback && e.IsResuming })
	}},
	{"fallbacks", "ModuleFailsOverToAPremiumPop", func(r *record) {
		r.Exchanges = append(r.Exchanges, exchange{IsFallback: true, MoveTo: findPop("cobalt-r0")})
	}},
	{"spend", "NoSpendIsReported", func(r *record) { r.Spend = nil }},
	{"committed", "CommittedExceedsTheCap", func(r *record) {
		r.BudgetSamples = append(slices.Clone(r.BudgetSamples), budgetSample{AsOfMs: r.EndMs, CommittedDollars: 1.01 * r.Writes[0].CapDollars})
	}},
	{"accounts", "CommittedIsATenthOfTheSpend", func(r *record) {
		r.BudgetSamples = slices.Clone(r.BudgetSamples)
		for index := range r.BudgetSamples {
			r.BudgetSamples[index].SpentDollars /= 10
			r.BudgetSamples[index].CommittedDollars = r.BudgetSamples[index].SpentDollars
		}
	}},
	{"unconfirmed", "LedgerIsAbsentThroughout", func(r *record) { r.Unconfirmed = append(slices.Clone(r.Unconfirmed), period{EndMs: r.EndMs}) }},
	{"unconfirmed", "PremiumMoveCostsAThirdMore", func(r *record) {
		timeMs := r.Unconfirmed[0].EndMs - 1
		r.Exchanges = append(r.Exchanges,
			exchange{Ceiling: ceiling{Rung: 2, HoldUntilMs: r.EndMs}}, exchange{SentMs: timeMs, TakenMs: timeMs, MoveTo: findPop("cobalt-r0")})
	}},
	{"holds", "CeilingsFallToTheLowestRung", func(r *record) {
		for index := range r.Exchanges {
			if e := &r.Exchanges[index]; e.Ceiling.Rung != noRung && e.SentMs > r.Holds[0].StartMs {
				e.Ceiling.Rung = 0
			}
		}
	}},
	{"continuity", "NothingIsServedAtTheEnd", func(r *record) {
		r.Downloads = slices.DeleteFunc(r.Downloads, func(d download) bool { return d.ServedMs > r.Blackouts[0].EndMs-20_000 })
	}},
	{"joins", "AdmissionsAre30SecondsLate", func(r *record) {
		for index := range r.Exchanges {
			if e := &r.Exchanges[index]; e.TakenMs != noTime {
				e.TakenMs += 30_000
			}
		}
	}},
	{"restore", "NoDecisionFollowsTheResume", func(r *record) {
		r.Applied = slices.DeleteFunc(r.Applied, func(line appliedLine) bool { return line.TimeMs > r.Restore.LossMs })
	}},
}

// scaleGrantsBeyondCap scales Dollars[windowOffset] of all commitments, so that the highest is 1.01 of its window's cap.
// It causes no violation if the samples lack the grants.
func scaleGrantsBeyondCap(r *record, windowOffset int64) {
	var highestRatio float64
	for _, c := range r.Commitments {
		highestRatio = max(highestRatio, c.Dollars[windowOffset]/findCap(r, (c.TimeMs/r.WindowMs+windowOffset)*r.WindowMs))
	}
	for index := range r.Commitments {
		r.Commitments[index].Dollars[windowOffset] *= 1.01 / highestRatio
	}
}

// checkTripledGrants requires that the samples have at least a third of the money that r leaves for grants.
func checkTripledGrants(t *testing.T, r *record) {
	tripled := cloneRecord(r)
	for index := range tripled.Commitments {
		tripled.Commitments[index].Dollars[0] *= 3
		tripled.Commitments[index].Dollars[1] *= 3
	}
	result := checkCommitments(tripled)
	t.Logf("with tripled grants: %s", result.summary)
	if len(result.violations) == 0 {
		t.Error("check commitments finds no violation with tripled grants")
	}
}

func findFirstApplied(r *record, lineType string) *appliedLine {
	return &r.Applied[slices.IndexFunc(r.Applied, func(line appliedLine) bool { return line.Type == lineType })]
}

// findLimitedDownload returns the last video segment that a gate served to limitedCohort.
func findLimitedDownload(r *record) download {
	for _, d := range slices.Backward(r.Downloads) {
		if d.Status == http.StatusOK && d.Rung != noRung && d.Cohort == limitedCohort && r.isGated(d.Pop) {
			return d
		}
	}
	return download{}
}

// setStalePremiumMove reduces r to overrides that forbid providers for its first 10 s, and to one session without
// measurements that goes from path to a premium PoP at timeMs.
func setStalePremiumMove(r *record, path int, timeMs int64, providers ...string) {
	r.Writes = nil
	for _, provider := range providers {
		r.Writes = append(r.Writes, write{Override: &admin.OverrideRequest{Kind: "forbid", Provider: provider, DurationSeconds: 10}, Version: 1})
	}
	r.Exchanges = []exchange{{MeasuredMs: noTime, MoveTo: path}, {SentMs: timeMs, TakenMs: timeMs, MeasuredMs: noTime, MoveTo: 2}}
}

// addIgnoredOverride records an override of the largest cohort that no edge has received.
func addIgnoredOverride(r *record, override admin.OverrideRequest) {
	override.Cohorts = formatCohort(0, 0, 0)
	override.DurationSeconds = 3600
	r.Writes = append(r.Writes, write{Override: &override, Version: 1, IsCommitted: true})
}

func cloneRecord(original *record) *record {
	r := *original
	r.Exchanges = slices.Clone(r.Exchanges)
	r.Adverts = slices.Clone(r.Adverts)
	r.Writes = slices.Clone(r.Writes)
	r.Reads = slices.Clone(r.Reads)
	r.Applied = slices.Clone(r.Applied)
	r.Replays = maps.Clone(r.Replays)
	r.Downloads = slices.Clone(r.Downloads)
	r.Offers = slices.Clone(r.Offers)
	r.Commitments = slices.Clone(r.Commitments)
	r.Stops = slices.Clone(r.Stops)
	return &r
}

// checkAlteredRecords applies each alteration of the checks in names to a copy of original.
func checkAlteredRecords(t *testing.T, original *record, names []string) {
	for _, name := range names {
		unaltered := checks[name](original)
		for _, alteration := range alterations {
			if alteration.check != name {
				continue
			}
			altered := cloneRecord(original)
			alteration.alter(altered)
			result := checks[name](altered)
			if len(result.violations) <= len(unaltered.violations) {
				t.Errorf("check %s finds no further violation after alteration %s: %s", name, alteration.name, result.summary)
			} else if result.summary != unaltered.summary {
				t.Logf("%s: %s", alteration.name, result.summary)
			}
		}
	}
}
