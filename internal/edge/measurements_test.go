package edge

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestLateLogLineNeitherHidesAFreshEstimateNorPassesForFresh(t *testing.T) {
	for logAge, expected := range map[clock.Millis]telemetry.Event{
		2 * clock.Second: {Age: uint8(2 * clock.Second / telemetry.EventTimeUnit), Bitrate: 3000 / telemetry.EventBitrateUnit},
		5 * clock.Second: {},
	} {
		f := newFixture(1)
		f.advance(10 * clock.Second)
		handler := polling.NewHandler(f.edge)
		state := playback.NewState(1, 0, f.now+clock.Hour)
		state.Kind = player.Standard
		state.Path = roletest.AlphaPop
		polls := []polling.Poll{{State: state, Source: polling.FromToken, Pathway: state.Path}}
		handler.HandlePolls(f.now, polls)
		f.advance(polls[0].TTL)
		line := polling.Measurement{At: f.now - logAge, Path: state.Path, Flags: player.HasBitrate, BitrateKbps: 3000}
		handler.HandleRecords(f.now, []polling.Record{{State: state, Measurement: line}})
		polls[0].Source, polls[0].EstimateKbps = polling.FromReload, 8000
		polls[0].Measurement = polling.Measurement{Path: topology.NoPop}
		handler.HandlePolls(f.now, polls)
		f.advance(telemetry.ForwardInterval)
		var event telemetry.Event
		event.Decode(roletest.Take[*message.EventBatch](f.outbox)[0].Payload.Events)
		if event.Age != expected.Age || event.Bitrate != expected.Bitrate {
			t.Errorf("after a log line of age %d ms the event is %+v, expected Age %d and Bitrate %d", logAge, event, expected.Age, expected.Bitrate)
		}
	}
}
