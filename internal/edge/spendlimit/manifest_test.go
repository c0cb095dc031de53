package spendlimit_test

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// The ledger's forecast already has all of these joiners, and the cap pays for their whole manifests.
func TestBurstOfJoinersGetsTheManifestsOfASlowArrival(t *testing.T) {
	const viewerCount = 48
	measureMeanKbps := func(joinInterval clock.Millis) (meanKbps int) {
		f := newFixture()
		capRate := standardPrice.RateAt(viewerCount * 2 * manifestFloorKbps)
		grantCap := func() {
			f.version++
			f.Accept(f.now, &message.Allowance{
				Incarnation: incarnation, Version: f.version, RequestMs: int64(f.now), ValidUntilMs: int64(f.now + clock.Hour),
				Schedule: spending.NewConstant(10 * capRate).Encode(), CapRate: int64(capRate), ViewerCount: viewerCount,
			})
		}
		grantCap()
		f.advance(20 * clock.Second)
		for range viewerCount {
			f.advance(joinInterval)
			grantCap()
			s := newJoiner(player.Standard)
			kbps, _ := f.LimitManifestKbps(f.now, &s.report, roletest.AlphaPop, manifestKbps)
			s.report.MaxKbps = uint16(kbps)
			if _, isAdmitted := f.Authorize(f.now, &s.charge, &spendlimit.Proposal{Report: &s.report, Pop: roletest.AlphaPop}); !isAdmitted {
				t.Fatalf("a joiner was refused at an interval of %d ms", joinInterval)
			}
			meanKbps += int(kbps)
		}
		return meanKbps / viewerCount
	}
	if kbps := measureMeanKbps(clock.Second); kbps != manifestKbps {
		t.Errorf("the manifests of a slow arrival end at %d kbit/s on average, expected %d", kbps, manifestKbps)
	}
	var violation error
	if kbps := measureMeanKbps(0); kbps != manifestKbps {
		violation = fmt.Errorf("the manifests of a burst end at %d kbit/s on average, expected %d", kbps, manifestKbps)
	}
	require.ExpectedFailure(t, "burst_shortens_manifests", violation)
}
