package spendlimit_test

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestOverheadStaysWithinTheAllowanceAndIsCommitted(t *testing.T) {
	const allowanceKbps, requestKbps = 100_000, 1000
	f := newFixture()
	var ends []clock.Millis
	for range 100 {
		f.grantKbps(allowanceKbps)
		for range 30 {
			if until := f.AuthorizeOverhead(f.now, 0, 0, requestKbps); until != 0 {
				ends = append(ends, until)
			}
		}
		f.advance(clock.Second)
		requests := roletest.Take[*message.AllowanceRequest](f.outbox)
		commitment := spending.DecodeSchedule(requests[len(requests)-1].Payload.Commitment)
		for _, instant := range []clock.Millis{f.now, f.now + 30*clock.Second} {
			var kbps int64
			for _, until := range ends {
				if until > instant {
					kbps += requestKbps
				}
			}
			if kbps > allowanceKbps || standardPrice.RateAt(kbps) > commitment.RateAt(instant) {
				t.Fatalf("%d kbit/s are authorized, for an allowance of %d and the commitment %v", kbps, allowanceKbps, commitment.RateAt(instant))
			}
		}
	}
	if len(ends) < 3*allowanceKbps/requestKbps/2 {
		t.Errorf("%d requests were authorized in 100 s, expected that expired charges are reused", len(ends))
	}
}

func TestUnconfirmedBudgetAddsNoOverhead(t *testing.T) {
	f := newFixture()
	f.grantKbps(100_000)
	f.advance(spending.ConfirmationTimeout + clock.Second)
	var violation error
	if until := f.AuthorizeOverhead(f.now, 0, 0, 1000); until != 0 && !f.IsConfirmed(f.now) {
		violation = fmt.Errorf("a first overhead is authorized for %d ms without the ledger", until-f.now)
	}
	require.ExpectedFailure(t, "overhead-without-ledger", violation)
}
