package edge

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestStartingModuleNeedsASecondTokenOnlyIfLateAndUngated(t *testing.T) {
	for name, test := range map[string]struct {
		delay, expectedTimeout                                clock.Millis
		isGated, isFromReload, isOnOtherPop, expectsAdmission bool
	}{
		"in time":                {delay: 300, expectsAdmission: true, expectedTimeout: 700},
		"in time on another PoP": {delay: 300, isOnOtherPop: true},
		"at the deadline":        {delay: player.ReplyTimeout},
		"late":                   {delay: 3000},
		"late at a gate":         {delay: 7000, isGated: true, expectsAdmission: true},
		"resumption at a gate":   {delay: 7000, isGated: true, isFromReload: true},
	} {
		f := newFixture(1)
		if test.isGated {
			f.changeSettings(t, func(d *config.Deployment) { d.Providers[0].Gate = config.GateSelfRun })
		}
		f.grantMoney()
		f.applyCeiling(t, 2000)
		f.grantTokens(roletest.AlphaPop, 1)
		state := playback.NewState(1, 0, f.now+clock.Hour)
		state.Kind = player.Module
		if _, isAdmitted := f.edge.Join(f.now, &state); !isAdmitted {
			t.Fatalf("%s: the join was refused", name)
		}
		request := polling.Poll{State: state, Source: polling.FromToken, Pathway: state.Path, Flags: player.Resuming, Measurement: polling.Measurement{Path: topology.NoPop}}
		if test.isFromReload {
			request.Source = polling.FromReload
		}
		if test.isOnOtherPop {
			request.Pathway++
		}
		f.advance(test.delay)
		polls := []polling.Poll{request, request}
		f.edge.HandlePolls(f.now, polls[:1])
		if reply := polls[0].Reply; reply.IsAdmitted != test.expectsAdmission || reply.ArrivalTimeout != test.expectedTimeout {
			t.Errorf("%s: the reply without a token is %+v, expected IsAdmitted %t and ArrivalTimeout %d", name, reply, test.expectsAdmission, test.expectedTimeout)
		}
		f.advance(polls[0].TTL)
		f.grantTokens(roletest.AlphaPop, 2)
		f.edge.HandlePolls(f.now, polls[1:])
		if !polls[1].IsAdmitted {
			t.Errorf("%s: the reply with a second token is %+v, expected IsAdmitted", name, polls[1].Reply)
		}
	}
}
