package edge

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestViewerCountsAtItsGroupsRungOnlyIfItsTokenHasAGroup(t *testing.T) {
	for _, mode := range []config.Mode{config.ModeActive, config.ModeShadow} {
		for _, lacksGroup := range []bool{false, true} {
			deployment := roletest.NewDeployment()
			deployment.Steering.Mode = mode
			for index := range deployment.Providers {
				deployment.Providers[index].SharedPlaylists = true
			}
			f := newRegionFixture(deployment)
			e, v := f.edges[0], f.join(player.Standard)
			ladder := e.GetTopology().Channels[0].Ladder
			e.leases.groups[0].log.Apply(&message.GroupUpdate{
				Decisions: []*message.GroupDecision{{Sequence: 1, Pop: uint32(v.state.Path), CeilingsKbps: []uint32{ladder[0], ladder[0]}}},
			})
			v.state.LacksGroup = lacksGroup
			for range 3 {
				f.advance(2 * clock.Second)
				poll := v.buildPoll()
				poll.Measurement.BitrateKbps = ladder[1]
				v.send(0, poll)
			}

			expectedKbps, expectedFixedCount := ladder[0], float32(0)
			if lacksGroup {
				expectedKbps, expectedFixedCount = ladder[1], 1
			}
			sessions, _ := e.SampleSessions(f.now)
			if len(sessions) != 1 || uint32(sessions[0].BitrateKbps) != expectedKbps || sessions[0].LacksGroup != lacksGroup || (e.report.GroupKbps == 0) != lacksGroup {
				t.Errorf("mode %s, LacksGroup %v: the sessions are %+v with GroupKbps %d, expected one at %d kbit/s", mode, lacksGroup, sessions, e.report.GroupKbps, expectedKbps)
			}
			if audience := e.dispatcher.BuildObservation(f.now, v.state.Path).GetAudience(); audience.GetFixedCount() != expectedFixedCount {
				t.Errorf("mode %s, LacksGroup %v: the PoP's audience is %v, expected fixed_count %v", mode, lacksGroup, audience, expectedFixedCount)
			}
		}
	}
}
