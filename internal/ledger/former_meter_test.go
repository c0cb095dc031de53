package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/protocol/message"
)

func TestSilentSessionsOfRelease5a9f0395CarryOverOnce(t *testing.T) {
	committed := &message.MeterState{
		Pops: []*message.PopMeter{{}, {
			Floors:    &message.Silence{Entries: []*message.SilentFloors{{Rate: 30, UntilMs: 100}, {Rate: 5, UntilMs: 110}}},
			Manifests: &message.Silence{Entries: []*message.SilentFloors{{Rate: 70, UntilMs: 105}}},
		}},
		Audience: &message.AudienceEstimate{
			Silent:  []*message.SilentFloors{{Rate: 50, UntilMs: 900}},
			Joiners: []*message.SilentFloors{{Rate: 2, UntilMs: 140}, {Rate: 5, UntilMs: 150}},
		},
	}
	expected := &message.AudienceEstimate{
		Silent: []*message.SilentFloors{
			{Rate: 22, UntilMs: 900}, {Rate: 28, UntilMs: 900, SilentAtMs: 100, PopNumber: 2},
			{Rate: 2, UntilMs: 140, SilentAtMs: 100, PopNumber: 2, IsJoiner: true}, {Rate: 5, UntilMs: 150, SilentAtMs: 110, PopNumber: 2, IsJoiner: true},
		},
		SilentManifests: []*message.SilentFloors{{Rate: 70, SilentAtMs: 105, PopNumber: 2}},
	}
	if actual := decodeAudience(committed); !proto.Equal(actual, expected) {
		t.Errorf("decodeAudience returns %v, expected %v", actual, expected)
	}
}
