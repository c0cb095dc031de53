package gate

import (
	"testing"
	"time"
)

func TestOversizedSegmentIsServedAtALowerRung(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.play(8)
		f.sizePercentByName = map[string]int64{"1.m4s": 110, "2.m4s": 140, "4.m4s": 300}
		f.expectEqual("the served bitrates", f.play(6), []int64{1500, 1500, 700, 1500, 300, 1500})
		f.expectEqual("the bitrate for a player that requests less than its ceiling", f.get("/live/700/2.m4s").Kbps, 300)
		time.Sleep(2 * time.Second)
		f.pushCeiling(1)
		f.expectEqual("the bitrate for a player that requests more than its ceiling", f.get("/live/1500/2.m4s").Kbps, 700)
	})
}

func TestOversizedSegmentIsServedToAModuleOrAnUnsteeredSessionAndWithoutSubstitution(t *testing.T) {
	for flags, substitute := range map[int64]bool{0: false, EnforcedByPlayer: true, Unsteered: true} {
		runGate(t, substitute, func(f *fixture) {
			f.play(8)
			f.sizePercentByName = map[string]int64{"0.m4s": 140}
			time.Sleep(time.Second)
			grant := f.buildGrant(10_000)
			grant.Flags = RenewedByPlayer | flags
			f.session.AcceptPush(grant, f.signGrant(grant), time.Now())
			f.expectEqual("the served bitrates", f.play(1), []int64{1500})
		})
	}
}
