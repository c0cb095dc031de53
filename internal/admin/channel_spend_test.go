package admin

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/protocol/message"
)

func TestSingleChannelHasTheWholeSpend(t *testing.T) {
	period := &message.SpendPeriod{ProviderMicros: []int64{30, 0, 12}}
	if actual := listChannelMicros(period, 1); !slices.Equal(actual, []int64{42}) {
		t.Errorf("a single channel has %v micro-dollars, expected 42", actual)
	}
	period.ChannelMicros = []int64{25, 15}
	if actual := listChannelMicros(period, 2); !slices.Equal(actual, period.ChannelMicros) {
		t.Errorf("two channels have %v micro-dollars, expected the edges' estimates %v", actual, period.ChannelMicros)
	}
}
