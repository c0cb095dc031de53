package gate

import (
	"testing"
	"time"
)

func TestGrantThatForbidsARaiseKeepsACutButEndsAFailoversFloor(t *testing.T) {
	// A session that has failed over has a grant whose ceiling had ended when it was signed.
	for holdMs, expectedKbps := range map[int64]int{10_000: 300, 0: 1500} {
		runGate(t, true, func(f *fixture) {
			pushGrant := func(rung int, holdMs, flags int64) {
				f.ceilingRung = rung
				grant := f.buildGrant(holdMs)
				grant.Flags = RenewedByPlayer | flags
				f.session.AcceptPush(grant, f.signGrant(grant), time.Now())
			}
			f.play(3)
			pushGrant(0, holdMs, 0)
			for range 5 {
				pushGrant(2, 10_000, ForbidsRaise)
				time.Sleep(2 * time.Second)
				f.expectEqual("bitrates", f.play(2), []int{expectedKbps, expectedKbps})
			}
			pushGrant(2, 10_000, 0)
			f.expectEqual("bitrates after a raise", f.play(2), []int{1500, 1500})
		})
	}
}
