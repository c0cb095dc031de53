package edge

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// steadyViewer completes a fast download before each report, on a PoP with many modules.
type steadyViewer struct {
	*testViewer
	edgeIndex int
	reply     polling.Reply
}

func newSteadyViewer(kind player.Kind) *steadyViewer {
	f := newRegionFixture(newGatedDeployment())
	f.moduleCount = 1000
	v := &steadyViewer{testViewer: f.join(kind)}
	for range 10 {
		v.report(2*clock.Second, nil)
	}
	return v
}

// report sends a report after delay. alter may be nil.
func (v *steadyViewer) report(delay clock.Millis, alter func(*polling.Poll)) {
	v.advance(delay)
	polls := []polling.Poll{v.buildPoll()}
	polls[0].Measurement.ThroughputKbps += uint32(v.now / clock.Second % 100)
	if alter != nil {
		alter(&polls[0])
	}
	v.edges[v.edgeIndex].HandlePolls(v.now, polls)
	v.state, v.source, v.reply = polls[0].State, polling.FromReload, polls[0].Reply
}

func TestOnlyASteadyStandardPlayerGetsTheLongTTL(t *testing.T) {
	if ttl := newSteadyViewer(player.Standard).reply.TTL; ttl != 4*clock.Second {
		t.Errorf("a steady player has a TTL of %d ms, expected 4000", ttl)
	}
	if ttl := newSteadyViewer(player.Module).reply.TTL; ttl != 2*clock.Second {
		t.Errorf("a module that polls has a TTL of %d ms, expected 2000", ttl)
	}
	for name, disturb := range map[string]func(*steadyViewer, *polling.Poll){
		"an error":        func(_ *steadyViewer, p *polling.Poll) { p.Measurement.ErrorCount = 1 },
		"a slow download": func(_ *steadyViewer, p *polling.Poll) { p.Measurement.ThroughputKbps = 3000 },
		"no measurement":  func(_ *steadyViewer, p *polling.Poll) { p.Measurement = polling.Measurement{Path: topology.NoPop} },
		"another edge":    func(v *steadyViewer, _ *polling.Poll) { v.edgeIndex = 1 },
		"a draining edge": func(v *steadyViewer, _ *polling.Poll) { v.edges[0].HandOver(v.now) },
		"few modules": func(v *steadyViewer, _ *polling.Poll) {
			v.moduleCount = 10
			v.advance(clock.Second)
		},
		"another PoP's failure": func(v *steadyViewer, _ *polling.Poll) {
			v.failingPops = []topology.PopID{roletest.PremiumPop}
			v.advance(1500)
		},
	} {
		v := newSteadyViewer(player.Standard)
		if v.report(4*clock.Second, func(p *polling.Poll) { disturb(v, p) }); v.reply.TTL != 2*clock.Second {
			t.Errorf("after %s, the TTL is %d ms, expected 2000", name, v.reply.TTL)
		}
	}
}

func TestPlayerWithTheLongTTLCountsAndKeepsItsCeilingUntilItIsOverdue(t *testing.T) {
	v := newSteadyViewer(player.Standard)
	e := v.edges[0]
	for range 5 {
		for range 4400 / role.TickInterval {
			v.advance(role.TickInterval)
			_, s := e.sessions.locate(1)
			gate := e.extensions.get(1).gate
			if !s.isWatching(v.now, e.getInactivityLimit(v.now)) || s.charge.GetUsedKbps() == 0 || gate.kbps != 4500 || gate.ceilingUntil-v.now < 5*clock.Second {
				t.Fatalf("%d ms after a poll, the session is %+v and its gate has %+v", v.now-s.reportedAt, *s, gate)
			}
		}
		v.report(0, nil)
	}
	if v.advance(6000); e.extensions.get(1).gate.kbps != 365 {
		t.Errorf("the gate of an overdue player has %d kbit/s, expected 365", e.extensions.get(1).gate.kbps)
	}
}

func TestDrainingEdgeWaitsForTheLongTTL(t *testing.T) {
	v := newSteadyViewer(player.Standard)
	v.edges[0].HandOver(v.now)
	if v.advance(4 * clock.Second); v.edges[0].HandOver(v.now) {
		t.Error("the edge has stopped before the poll that was due")
	}
}

func TestImpairedLinkCutsAStandardPlayerAtItsGateBeforeItPolls(t *testing.T) {
	v := newSteadyViewer(player.Standard)
	e := v.edges[0]
	for session := uint64(2); session < 6; session++ {
		other := testViewer{regionFixture: v.regionFixture, state: v.state}
		other.state.Session, other.state.Kind = session, player.Module
		poll := other.buildPoll()
		poll.Measurement.ErrorCount = 1
		other.send(0, poll)
	}
	if v.advance(role.TickInterval); e.extensions.get(1).gate.kbps != 365 {
		t.Errorf("the gate has %d kbit/s, expected 365", e.extensions.get(1).gate.kbps)
	}
}

func TestSteadyModuleMayDeferASampleAfterEachRenewalAndKeepsItsTTL(t *testing.T) {
	v := newSteadyViewer(player.Module)
	v.route = 1
	var permissionCount int
	for range 6 {
		if v.report(2*clock.Second, nil); v.reply.MayDefer != v.reply.HasDirective || v.reply.TTL != 2*clock.Second {
			t.Errorf("the reply is %+v, expected MayDefer with each directive, and a TTL of 2000 ms", v.reply)
		}
		if v.reply.MayDefer {
			permissionCount++
		}
	}
	if permissionCount != 2 {
		t.Errorf("%d of 6 replies had MayDefer, expected 2", permissionCount)
	}
}

func TestDeferredSampleCountsForItsOwnTimeUnlessItIsStale(t *testing.T) {
	// Each event is its age and the viewer time that it stands for.
	for ageMs, expected := range map[uint32][][2]clock.Millis{2000: {{2000, 2000}, {0, 2000}}, 3000: {{3000, 1000}, {0, 3000}}, 9000: {{0, 4000}}} {
		v := newSteadyViewer(player.Module)
		v.report(4*clock.Second, func(p *polling.Poll) { p.Deferred, p.DeferredAgeMs = p.Measurement, ageMs })
		var batches []roletest.Sent[*message.EventBatch]
		for now := v.now; len(batches) == 0; batches = roletest.Take[*message.EventBatch](v.outboxes[0]) {
			now += role.TickInterval
			v.edges[0].Tick(now)
		}
		var actual [][2]clock.Millis
		for data := range slices.Chunk(batches[0].Payload.Events, telemetry.EventSize) {
			var event telemetry.Event
			event.Decode(data)
			actual = append(actual, [2]clock.Millis{clock.Millis(event.Age) * telemetry.EventTimeUnit, clock.Millis(event.Weight) * telemetry.EventTimeUnit})
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("a sample of the age %d ms gave the events %v, expected %v", ageMs, actual, expected)
		}
	}
}

func TestNoDirectiveHasBothAStretchedTTLAndMayDefer(t *testing.T) {
	v := newSteadyViewer(player.Module)
	v.route = 1
	v.edges[0].SetOverloadInterval(v.now, 3*clock.Second)
	for range 10 {
		if v.report(v.reply.TTL, nil); v.reply.MayDefer {
			t.Fatalf("an overloaded edge replied %+v, expected no MayDefer", v.reply)
		}
	}
}

// The module follows web/player: it keeps the TTL of its last directive, and drops its socket one TTL before a ceiling ends that
// should have been renewed.
func TestModuleKeepsItsSocketAndCeilingWhileTheIntervalStretchesAndRelaxes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		v := newSteadyViewer(player.Module)
		v.route, v.moduleCount = 1, 0
		e := v.edges[0]
		ttl, timeoutAt := 2*clock.Second, v.now+8*clock.Second
		for range 12 {
			// A report of trouble comes early, and is answered even without a grant.
			isEarly := rapid.IntRange(0, 4).Draw(t, "isEarly") == 0
			delay := ttl
			if isEarly {
				delay = 600
			}
			e.SetOverloadInterval(v.now, rapid.SampledFrom([]clock.Millis{0, 0, 2100, 3100, 4300}).Draw(t, "interval during the gap"))
			v.advance(delay)
			_, s := e.sessions.locate(1)
			extended := e.extensions.get(1)
			isCounted := s.charge.GetUsedKbps() != 0 && s.isWatching(v.now, e.getInactivityLimit(v.now))
			if v.now > timeoutAt || extended.push.grant.Kbps != 4500 || extended.gate.ceilingUntil <= v.now || !isCounted {
				t.Fatalf("at %d, with a TTL of %d ms and a timeout at %d, the grant is %+v, the gate has %+v, and counted is %t",
					v.now, ttl, timeoutAt, extended.push.grant, extended.gate, isCounted)
			}
			e.SetOverloadInterval(v.now, rapid.SampledFrom([]clock.Millis{0, 0, 2100, 3100, 4300}).Draw(t, "interval at the report"))
			if v.report(0, nil); v.reply.HasDirective || isEarly {
				ttl, timeoutAt = v.reply.TTL, v.now+12*clock.Second
				if until := v.state.Ceiling.CeilingUntil; until-v.now > 2*ttl+player.ReplyTimeout {
					timeoutAt = until - ttl
				}
			}
		}
	})
}

func TestDeferringModuleMayBeAsLateWithEachOfTwoSamplesAsWithOne(t *testing.T) {
	v := newSteadyViewer(player.Module)
	v.route = 1
	for !v.reply.MayDefer {
		v.report(2*clock.Second, nil)
	}
	if v.advance(2 * 2600); v.edges[0].extensions.get(1).push.grant.Kbps != 4500 {
		t.Error("a module whose two samples were 600 ms late each was cut")
	}
}
