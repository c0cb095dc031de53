package spendlimit_test

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/lab/require"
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

func TestUnconfirmedBudgetAddsNoOverhead(t *testing.T) {
	f := newFixture()
	f.sell(newCredit(100_000), 0)
	f.advance(spending.ConfirmationTimeout + clock.Second)
	var violation error
	if until := f.AuthorizeOverhead(f.now, 0, 0, 1000); until != 0 && !f.IsConfirmed(f.now) {
		violation = fmt.Errorf("a first overhead is authorized for %d ms without the ledger", until-f.now)
	}
	require.ExpectedFailure(t, "overhead-without-ledger", violation)
}
