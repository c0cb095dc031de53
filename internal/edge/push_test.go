package edge

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// applyCeiling installs a fresh lease that has only the first PoP in use, with the ceiling kbps.
func (f *fixture) applyCeiling(t *testing.T, kbps uint32) {
	t.Helper()
	batch := f.buildBatch(1, f.edge.GetCounters().BatchCount+1)
	batch.Leases[0].Weights = []uint32{1000, 0, 0}
	batch.Leases[0].CeilingsKbps = []uint32{kbps, kbps, kbps}
	if !f.applyBatch(batch) {
		t.Fatal("the batch was rejected")
	}
}

// connectedModule is a player that accepts pushes, and echoes its last directive.
type connectedModule struct {
	*fixture
	last player.Directive
}

func (m *connectedModule) sendReport() player.Directive {
	report := m.buildPlayingReport(1)
	report.Flags |= player.AcceptsPush
	report.Route = 7
	if m.last.IssuedAt != 0 {
		report.Held = m.last.Ceiling
		report.HeldIssuedAt = m.last.IssuedAt
		report.ElapsedMs = int32(m.now - m.last.IssuedAt)
	}
	directive := m.exchange(report)
	if directive.Ceiling.Kbps != 0 {
		m.last = directive
	}
	return directive
}

func TestConnectedModuleGetsOnlyRenewalsAndNeverExpires(t *testing.T) {
	m := connectedModule{fixture: newFixture(1)}
	const reportCount = 30
	directiveCount := 0
	for range reportCount {
		m.advance(clock.Second)
		m.grantMoney()
		m.applyCeiling(t, 2000)
		if m.sendReport().Ceiling.Kbps != 0 {
			directiveCount++
		}
		if remaining := m.last.Ceiling.CeilingUntil - m.now; remaining <= 4*clock.Second {
			t.Fatalf("the ceiling has %d ms left, expected over two report intervals", remaining)
		}
	}
	if directiveCount > reportCount/2 {
		t.Errorf("%d of %d reports got a directive, expected at most half", directiveCount, reportCount)
	}
}

func TestReviewPushesACutThatStaleTelemetryCannotUndo(t *testing.T) {
	m := connectedModule{fixture: newFixture(1)}
	m.grantMoney()
	m.applyCeiling(t, 2000)
	m.sendReport()
	lowestKbps := m.edge.GetTopology().Channels[0].Ladder[0]
	m.applyCeiling(t, lowestKbps)
	_, s := m.edge.sessions.locate(1)
	m.edge.scheduleReview(s, roletest.AlphaPop, m.now+1)
	m.advance(role.TickInterval)
	if pushes := m.edge.TakePushes(); len(pushes) != 1 || pushes[0].Route != 7 || pushes[0].Directive.Ceiling.Kbps != lowestKbps {
		t.Fatalf("pushes are %+v, expected one cut to %d kbit/s on route 7", pushes, lowestKbps)
	}
	stale := m.buildBatch(1, 9)
	stale.TelemetryOldestMs = 0
	m.applyBatch(stale)
	if kbps := m.sendReport().Ceiling.Kbps; kbps != lowestKbps {
		t.Errorf("a report that crossed the cut got %d kbit/s, expected %d", kbps, lowestKbps)
	}
}

func TestResumingPlayersNeedAdmissionTokens(t *testing.T) {
	const tokenCount = 20
	f := newFixture(1)
	f.grantMoney()
	f.applyCeiling(t, 2000)
	f.grantTokens(roletest.AlphaPop, tokenCount)
	polls := make([]polling.Poll, 200)
	for index := range polls {
		state := playback.NewState(uint64(index), 0, f.now+clock.Hour)
		state.Kind = player.Module
		state.Path = roletest.AlphaPop
		polls[index] = polling.Poll{State: state, Pathway: roletest.AlphaPop, Flags: player.Resuming, Measurement: polling.Measurement{Path: topology.NoPop}}
	}
	f.edge.HandlePolls(f.now, polls)
	admittedCount := 0
	for _, poll := range polls {
		if poll.IsAdmitted {
			admittedCount++
		}
	}
	if admittedCount != tokenCount {
		t.Errorf("%d players were admitted, expected %d", admittedCount, tokenCount)
	}
}

func TestReportThatCrossedAMoveCausesNoPushForItsPath(t *testing.T) {
	m := connectedModule{fixture: newFixture(1)}
	m.grantMoney()
	m.applyCeiling(t, 2000)
	m.sendReport()
	_, s := m.edge.sessions.locate(1)
	m.edge.extensions.find(s).push.movedAt = m.now
	s.playback.directedPath = roletest.AlphaPop + 1
	m.sendReport()
	if scheduled := m.edge.extensions.reviews[s.extensionIndex]; scheduled != noReview {
		t.Errorf("the session has the review %+v for the path that it is leaving", scheduled)
	}
}

func TestReportThatCrossedARepliedCutDoesNotUndoItWithoutTelemetry(t *testing.T) {
	m := connectedModule{fixture: newFixture(1)}
	m.grantMoney()
	m.applyCeiling(t, 2000)
	beforeCut := m.sendReport()
	lowestKbps := m.edge.GetTopology().Channels[0].Ladder[0]
	m.applyCeiling(t, lowestKbps)
	m.sendReport()
	m.last = beforeCut
	stale := m.buildBatch(1, 9)
	stale.TelemetryOldestMs = 0
	m.applyBatch(stale)
	if kbps := m.sendReport().Ceiling.Kbps; kbps != lowestKbps {
		t.Errorf("a report that crossed the cut got %d kbit/s, expected %d", kbps, lowestKbps)
	}
}
