//go:build extended

package promises

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
)

const (
	hourMs = 3_600_000
	// settledMs is the time by which all viewers have joined, and pacing has corrected its overshoot after that.
	settledMs = 210_000
	// edgeOutageMs outlasts every ceiling. The grants show what would happen until minReducedHoldMs.
	edgeOutageMs     = 45_000
	minReducedHoldMs = 120_000
	// minKeptShare is the share of the mean ceiling that any 10 s keep while edges restart in turn or one is dead.
	minKeptShare = 0.92
	// maxShortGrantShare covers the sessions that have just joined or risen, whose reduced step is not paid for yet.
	maxShortGrantShare = 0.03
)

// edgeLoss has the times from which single edges were stopped, and from which all were dead for edgeOutageMs.
type edgeLoss struct{ SingleMs, TotalMs int64 }

func TestLossOfEdgesCostsLittleBitrateInAnHourlyWindow(t *testing.T) {
	t.Parallel()
	profile := &fieldProfile{PlayerKinds: allPlayerKinds, GatedProviders: allProviders}
	r := recordRun(t, workload{windowMs: hourMs, paidKbps: pacedCapKbps, field: profile, run: runEdgeLoss})
	runChecks(t, r, "arrivals", "bitrate", "gates", "stops")
}

func runEdgeLoss(ctx context.Context, r *run) {
	w := r.world
	r.startPlayers(ctx, earlyPhaseCount, phaseCount)
	r.waitForPlayback(1)
	sleepFor(ctx, settledMs-w.getTimeMs())
	loss := edgeLoss{SingleMs: w.getTimeMs()}
	r.restartInTurn(ctx, config.RoleEdge)
	sleepFor(ctx, 10_000)
	r.restartNodes(edgeNames[:1], func() {
		sleepFor(ctx, 20_000)
		loss.TotalMs = w.getTimeMs()
		r.restartNodes(edgeNames[1:], func() { sleepFor(ctx, edgeOutageMs) })
	})
	w.update(func() { w.record.EdgeLoss = loss })
	r.waitUntilReady(ctx)
}

// computeMeanCeiling returns the mean kbit/s of the module players' ceilings from startMs until endMs.
func computeMeanCeiling(r *record, startMs, endMs int64) float64 {
	var sumKbps, count int
	for _, c := range r.Commitments {
		if c.TimeMs >= startMs && c.TimeMs < endMs {
			sumKbps += c.ModuleCeilingKbps
			count += c.ModuleCount
		}
	}
	return float64(sumKbps) / float64(max(1, count))
}

// checkBitrate requires that the loss of single edges keeps minKeptShare of the ceilings, and that the loss of all costs
// the module players who play on at most one rung.
func checkBitrate(r *record) (v verdict) {
	const periodMs = 10_000
	loss := r.EdgeLoss
	beforeKbps := computeMeanCeiling(r, loss.SingleMs-sceneSegmentCount*segmentMs, loss.SingleMs)
	var shares []float64
	for startMs := loss.SingleMs; startMs+periodMs <= loss.TotalMs; startMs += 1000 {
		shares = append(shares, computeMeanCeiling(r, startMs, startMs+periodMs)/beforeKbps)
		if share := shares[len(shares)-1]; share < minKeptShare {
			v.addViolation("the mean ceiling in the %d ms from %d ms is %.3f of %.0f kbit/s", periodMs, startMs, share, beforeKbps)
		}
	}
	isPlaying := map[uint64]bool{}
	for _, d := range r.Downloads {
		if d.Kind == modulePlayer && d.ServedMs < loss.TotalMs && d.ServedMs > loss.TotalMs-maxBufferMs {
			isPlaying[d.Session] = true
		}
	}
	grants := map[uint64]ceiling{}
	replaySessions(r, func(_ playerState, e exchange) {
		if isPlaying[e.Session] && e.Ceiling.ReducedUntilMs != 0 && e.TakenMs < loss.TotalMs {
			grants[e.Session] = e.Ceiling
		}
	})
	shortCount := countMatches(slices.Collect(maps.Values(grants)), func(grant ceiling) bool {
		return grant.findRung(loss.TotalMs+minReducedHoldMs) < grant.findRung(loss.TotalMs)-1
	})
	v.summary = fmt.Sprintf("%.3f to %.3f of %.0f kbit/s during the loss of single edges (limit %g); %d of %d grants lose over a rung in %d ms without edges (limit %g of them)",
		slices.Min(shares), slices.Max(shares), beforeKbps, minKeptShare, shortCount, len(grants), minReducedHoldMs, maxShortGrantShare)
	if float64(shortCount) > maxShortGrantShare*float64(len(grants)) {
		v.addViolation("%s", v.summary)
	}
	return v
}
