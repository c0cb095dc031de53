package edge

import (
	"cmp"
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// needsManifest reports whether the session of report is new, so that the edge can still choose the top of its manifest.
func needsManifest(report *player.Report) bool {
	// The session API may name the path of a viewer who is about to start.
	isNew := report.Path == topology.NoPop || report.Flags == player.Starting && report.HeldIssuedAt == 0
	return isNew && report.Held.Kbps == 0 && report.Kind != player.Module
}

// selectManifest lowers the MaxKbps of request's report to the top of the manifest for a start on pop. A session that
// cannot leave the PoPs with a gate or shared playlists keeps the whole ladder.
func (e *Edge) selectManifest(now clock.Millis, request *dispatch.Request, pop topology.PopID) {
	report := request.Report
	if e.limiter.FollowsGroups() && e.env.Settings.IsSteered(report.Session) {
		if !e.limiter.IsConfirmed(now) && !e.isCeilingEnforced(report, pop) {
			report.MaxKbps = uint16(e.limiter.LimitManifestKbps(now, report, pop, uint32(cmp.Or(report.MaxKbps, math.MaxUint16))))
		}
		return
	}
	if e.isCeilingEnforced(report, pop) && !e.limiter.HasUngatedFallback(report) && !e.dispatcher.NeedsUngatedFallback(now, report.Cohort) {
		return
	}
	feeKbps := e.env.Settings.Topology.Channels[report.Channel].ComputeFeeKbps(&e.env.Settings.Topology.Pops[pop])
	kbps := e.dispatcher.SelectManifestKbps(request, pop, e.limiter.ComputeViewerKbps(report.Cohort.Region(), pop)-float64(feeKbps))
	kbps = min(kbps, uint32(cmp.Or(report.MaxKbps, math.MaxUint16)))
	if e.env.Settings.IsSteered(report.Session) {
		ladder := e.getLadder(report)
		kbps = min(kbps, ladder[ladder.FindRung(e.env.Settings.GetSessionLimit(now, report.Cohort, report.Channel))])
	}
	report.MaxKbps = uint16(e.limiter.LimitManifestKbps(now, report, pop, kbps))
}
