package spendlimit_test

import (
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestOverheadStaysWithinTheCredit(t *testing.T) {
	const sliceKbps, requestKbps = 100_000, 1000
	shard := roletest.NewShard()
	shard.Slice = newCredit(sliceKbps)
	f := newSuppliedFixture(shard)
	var ends []clock.Millis
	for range 100 {
		for range 30 {
			if until := f.AuthorizeOverhead(f.now, 0, 0, requestKbps); until != 0 {
				ends = append(ends, until)
			}
		}
		f.advance(clock.Second)
		allocated := spending.DecodeSchedule(shard.GetState().Allocated)
		for _, instant := range []clock.Millis{f.now, f.now + 30*clock.Second} {
			var kbps int64
			for _, until := range ends {
				if until > instant {
					kbps += requestKbps
				}
			}
			if kbps > sliceKbps || standardPrice.RateAt(kbps) > allocated.RateAt(instant) {
				t.Fatalf("%d kbit/s are authorized, for a slice of %d and a committed rate of %v", kbps, sliceKbps, allocated.RateAt(instant))
			}
		}
	}
	if len(ends) < 3*sliceKbps/requestKbps/2 {
		t.Errorf("%d requests were authorized in 100 s, expected that later credit pays for new ones", len(ends))
	}
}

func TestOnlyAConfirmedBudgetRefusesOverhead(t *testing.T) {
	const creditKbps = 1000
	f := newFixture()
	f.sell(newCredit(creditKbps), 0)
	if until := f.AuthorizeOverhead(f.now, 0, 0, 2*creditKbps); until != 0 {
		t.Errorf("twice the credit is authorized for %d ms with the ledger, expected a refusal", until-f.now)
	}
	f.advance(spending.ConfirmationTimeout + clock.Second)
	for _, kbps := range []uint16{creditKbps / 2, 2 * creditKbps} {
		if length := f.AuthorizeOverhead(f.now, 0, 0, kbps) - f.now; length <= 0 || length > clock.Minute {
			t.Errorf("%d kbit/s are authorized for %d ms without the ledger, expected up to a minute", kbps, length)
		}
	}
}
