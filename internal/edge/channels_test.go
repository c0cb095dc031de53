package edge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// changeSettings installs an edit of the deployment in the running edge.
func (f *fixture) changeSettings(t testing.TB, edit func(*config.Deployment), overrides ...*message.Override) {
	deployment := roletest.NewDeployment()
	edit(deployment)
	require.NoError(t, deployment.ValidateChange(f.edge.GetTopology().Deployment))
	data, err := deployment.Marshal()
	require.NoError(t, err)
	updated, err := settings.Decode(&message.Settings{Version: 2, DeploymentYaml: data, Overrides: overrides})
	require.NoError(t, err)
	f.edge.Reconfigure(f.now, updated)
}

// addChannels returns an edit that adds count channels of 4 to 8 rungs, with three player profiles.
func addChannels(count int) func(*config.Deployment) {
	return func(d *config.Deployment) {
		for index := range count {
			segmentDuration := []time.Duration{time.Second, 6 * time.Second, 2 * time.Second}[index%3]
			channel := config.Channel{Name: fmt.Sprint("channel-", index+1), Player: config.Player{SegmentDuration: segmentDuration, MaxBuffer: 4 * segmentDuration}}
			for rung := range 4 + index*4%5 {
				channel.LadderKbps = append(channel.LadderKbps, 200+300*(index%2)+index+600*rung)
			}
			d.Channels = append(d.Channels, channel)
		}
	}
}

func TestCeilingsRespectEachChannelsLadderLimitAndSubscription(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		f := newFixture(1)
		f.changeSettings(t, addChannels(2), &message.Override{
			Kind: settings.KindLimit, Cohorts: settings.AllCohorts, Channel: "Channel-1", CeilingKbps: 1000, ExpiresAtMs: int64(f.now + clock.Hour),
		})
		f.grantMoney()
		f.edge.SetFrozen(isFrozen)
		f.applyBatch(f.buildBatch(1, 1))
		for session, c := range []struct {
			channel               topology.ChannelID
			maxKbps, expectedKbps uint16
		}{{0, 2000, 2000}, {0, 1100, 1100}, {1, 0, 800}, {2, 1701, 1701}, {2, 501, 501}} {
			report := f.buildPlayingReport(uint64(session))
			report.Channel = c.channel
			report.MaxKbps = c.maxKbps
			report.BufferMs = 20_000
			if kbps := f.exchange(report).Ceiling.Kbps; kbps != uint32(c.expectedKbps) {
				t.Errorf("frozen %t, %+v: the ceiling is %d kbit/s", isFrozen, c, kbps)
			}
		}
	}
}

func TestArrivalsOfAllChannelsShareOneHeadroom(t *testing.T) {
	const headroomKbps = 30_000
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(1)
		f.changeSettings(t, addChannels(5))
		f.grantMoney()
		f.edge.Receive(f.now, f.edge.GetTopology().Pops[roletest.AlphaPop].Agent, &message.TokenGrants{
			EdgeIncarnation: 1, RequestMs: int64(f.now),
			Grants: []*message.TokenGrant{{UsedLimit: 1000, HasKbpsLimit: true, UsedKbpsLimit: headroomKbps, ValidUntilMs: int64(f.now + clock.Second)}},
		})
		var arrivedKbps uint32
		for session := range uint64(500) {
			report := player.Report{Session: session, Path: topology.NoPop, Channel: topology.ChannelID(random.IntN(6)), Kind: player.Kind(random.IntN(3))}
			directive := f.exchange(report)
			if directive.MoveTo == topology.NoPop {
				continue
			}
			// No gate runs, so only a module keeps to its ceiling.
			kbps := uint32(directive.MaxKbps)
			if report.Kind == player.Module {
				kbps = directive.Ceiling.Kbps
			}
			if !slices.Contains(f.edge.getLadder(&report), kbps) {
				t.Fatalf("seed %d: %d kbit/s is no rung of channel %d", seed, kbps, report.Channel)
			}
			arrivedKbps += kbps
		}
		if arrivedKbps > headroomKbps || arrivedKbps < headroomKbps-1000 {
			t.Errorf("seed %d: the arrivals can reach %d kbit/s, expected just under %d", seed, arrivedKbps, headroomKbps)
		}
	}
}
