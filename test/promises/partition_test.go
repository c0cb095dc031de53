//go:build extended

package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"kiwara.example/steer/internal/config"
)

const partitionWindowMs = longWindowMs / 2

// edgePartition is a time in which Edge reached players but no ledger.
type edgePartition struct {
	Edge           int
	StartMs, EndMs int64
}

// The ledger releases the money of the sessions that leave an unreachable edge. Here that edge still runs.
func TestPartitionedEdgesNearTheCap(t *testing.T) {
	t.Parallel()
	lateMeter := map[string]int64{"bravo": 20_000}
	for name, load := range map[string]workload{
		// The floors of all viewers would cost 1.17 times the cap.
		"Floors":       {paidKbps: 600, field: &fieldProfile{PlayerKinds: []playerKind{modulePlayer}, GatedProviders: allProviders}, run: runPartitionsAndDrain},
		"MixedPlayers": {paidKbps: capKbps, field: &fieldProfile{PlayerKinds: allPlayerKinds, GatedProviders: allProviders[:1], MeterDelaysMs: lateMeter}, run: runEdgePartitions},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load.windowMs = partitionWindowMs
			load.field.StartPeriodMs = admissionWindowMs
			load.field.ArrivalKbps = 1000
			r := recordRun(t, load)
			runChecks(t, r, "arrivals", "budget", "commitments", "fallbacks", "freshness", "gates", "overrides", "partitions")
			// The record has the whole grant only of a module.
			if slices.Equal(r.Field.PlayerKinds, []playerKind{modulePlayer}) {
				checkTripledGrants(t, r)
			}
		})
	}
}

// runEdgePartitions has one edge without the ledger at the end of each of two windows, when the players empty their buckets.
func runEdgePartitions(ctx context.Context, r *run) {
	w := r.world
	sleepUntil := func(timeMs int64) { sleepFor(ctx, timeMs-w.getTimeMs()) }

	// The audience triples, and the partition outlasts the time in which an adoption releases a ceiling.
	sleepUntil(partitionWindowMs - 60_000)
	r.setFaults(agentNames[0], func() { r.blocked[agentNames[0]] = agentNames[1:] })
	r.partitionEdge(0, r.listNames(config.RoleLedger, config.RoleEdge), func() {
		sleepFor(ctx, 5000)
		r.startPlayers(ctx, earlyPhaseCount, phaseCount)
		sleepFor(ctx, 5000)
		w.mediaStallEndMs.Store(w.getTimeMs() + 3500)
		sleepUntil(partitionWindowMs + 10_000)
	})
	r.setFaults(agentNames[0], func() { delete(r.blocked, agentNames[0]) })

	sleepFor(ctx, 10_000)
	r.resumeWithoutEdges(ctx)

	// The edge loses all its sessions in a pause, and some return while it still has its old credit.
	sleepUntil(2*partitionWindowMs - 45_000)
	r.partitionEdge(1, r.listNames(config.RoleLedger), func() {
		r.pauseNode(edgeNames[1], func() { sleepFor(ctx, 20_000) })
		sleepUntil(2 * partitionWindowMs)
	})
	r.waitUntilReady(ctx)
}

// runPartitionsAndDrain makes the headroom bind after runEdgePartitions, in which the seats may admit fewer joiners than it does.
// A move needs no seat, and the drained PoPs have several times as many players as the others then accept in a window.
func runPartitionsAndDrain(ctx context.Context, r *run) {
	runEdgePartitions(ctx, r)
	w := r.world
	w.update(func() { w.isHeadroomLow = true })
	r.waitForWorld("the low headroom is in effect", func() bool {
		return countMatches(w.record.Offers, func(o offer) bool {
			return !isPremium(o.Pop) && o.Headroom == w.computeHeadroom(o.Pop) && o.EffectiveMs != noTime && o.EffectiveMs < w.getTimeMs()
		}) >= 2*len(pops)
	})
	const drainMs = 2 * admissionWindowMs
	r.drainAlpha(ctx, drainMs)
	sleepFor(ctx, drainMs)
}

// resumeWithoutEdges ends a half-time while all edges are paused.
func (r *run) resumeWithoutEdges(ctx context.Context) {
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() { r.world.runHalfTime(ctx, r.world.getTimeMs()+idleTimeoutMs+3000) })
	sleepFor(ctx, 10_000)
	for _, name := range edgeNames {
		faults.Go(func() { r.pauseNode(name, func() { sleepFor(ctx, 16_000) }) })
	}
}

// partitionEdge cuts edge off from peers, and splits its audience, until wait returns.
func (r *run) partitionEdge(edge int, peers []string, wait func()) {
	w := r.world
	name := edgeNames[edge]
	r.setFaults(name, func() { r.blocked[name] = peers })
	recorded := edgePartition{Edge: edge, StartMs: w.getTimeMs()}
	w.update(func() { w.splitEdge = &edge })
	wait()
	recorded.EndMs = w.getTimeMs()
	r.setFaults(name, func() { delete(r.blocked, name) })
	w.update(func() {
		w.splitEdge = nil
		w.record.EdgePartitions = append(w.record.EdgePartitions, recorded)
	})
}

// routeRequest takes the part of a load balancer. It returns the edge of the request after e, whose reply named namedEdge.
// One session in 19 goes to any edge each time. Of the others, a third stay on w.splitEdge.
func (w *world) routeRequest(e exchange, namedEdge int) int {
	switch {
	case w.splitEdge == nil:
		return namedEdge
	case e.Session%19 == 0:
		return int(e.TakenMs) % len(edgeNames)
	case e.Session%3 != 0 && e.Edge == *w.splitEdge:
		return (e.Edge + 1) % len(edgeNames)
	default:
		return e.Edge
	}
}

// checkEdgePartitions requires that the partitioned edges renewed grants, lost sessions, adopted others and admitted
// joiners. Otherwise the workload has not tested the budget.
func checkEdgePartitions(r *record) (v verdict) {
	var renewalCount, lossCount, adoptionCount, joinCount int
	replaySessions(r, func(before playerState, e exchange) {
		index := slices.IndexFunc(r.EdgePartitions, func(p edgePartition) bool { return e.SentMs > p.StartMs && e.TakenMs < p.EndMs })
		if index < 0 || e.Ceiling.Rung == noRung {
			return
		}
		isAtEdge := e.Edge == r.EdgePartitions[index].Edge
		wasAtEdge := before.path != noPop && before.ceilingSource.Edge == r.EdgePartitions[index].Edge
		switch {
		case isAtEdge && before.path == noPop:
			joinCount++
		case isAtEdge && wasAtEdge:
			renewalCount++
		case isAtEdge:
			adoptionCount++
		case wasAtEdge:
			lossCount++
		}
	})
	v.summary = fmt.Sprintf("edges without the ledger renewed %d grants, lost %d sessions, adopted %d and admitted %d",
		renewalCount, lossCount, adoptionCount, joinCount)
	if min(renewalCount, lossCount, adoptionCount, joinCount) == 0 {
		v.addViolation("%s", v.summary)
	}
	return v
}

// checkFallbacks requires that module players failed over and resumed without an edge, each time at a PoP that has a
// gate and costs no more than the path of their last reply.
func checkFallbacks(r *record) (v verdict) {
	var failoverCount, resumptionCount int
	isPremiumPaid := map[uint64]bool{}
	replaySessions(r, func(before playerState, e exchange) {
		switch {
		case !e.IsFallback:
			isPremiumPaid[e.Session] = isPremium(e.MoveTo) || e.MoveTo == noPop && isPremium(before.path)
		case !r.isGated(e.MoveTo) || isPremium(e.MoveTo) && !isPremiumPaid[e.Session]:
			v.addViolation("%+v goes to %s, which has no gate or a higher price", e, pops[e.MoveTo].Name)
		case e.IsResuming:
			resumptionCount++
		default:
			failoverCount++
		}
	})
	v.summary = fmt.Sprintf("%d failovers and %d resumptions of modules without an edge", failoverCount, resumptionCount)
	if min(failoverCount, resumptionCount) == 0 {
		v.addViolation("%s", v.summary)
	}
	return v
}
