package gate

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

// measureFloorSpeed returns the seconds of media per second that a player gets with no edge, from a lowest rendition whose
// constant bitrate is spareKbps below the floor's rate.
func measureFloorSpeed(t *testing.T, spareKbps int64) (speed float64) {
	const segmentCount = 500
	runGate(t, true, func(f *fixture) {
		f.ceilingRung = 0
		f.grantErr = errUnreachable
		grant := f.buildGrant(10_000)
		for index := range grant.Steps {
			grant.Steps[index].BucketKbps = ladderKbps[0] + spareKbps
		}
		f.session.AcceptPush(grant, f.signGrant(grant), time.Now())
		f.publishPlaylists(1, 100)
		start := time.Now()
		for number := range segmentCount {
			f.expectEqual("status", f.send(Request{Path: "/live/300/media.m3u8", AcceptEncoding: "gzip"}).Status, statusOK)
			f.expectEqual("bitrate", f.get("/live/300/%d.m4s", number).Kbps, 300)
		}
		speed = 2 * segmentCount / time.Since(start).Seconds()
	})
	return speed
}

func TestFloorWithSpareRatePlaysInRealTimeWithoutAnEdge(t *testing.T) {
	if speed := measureFloorSpeed(t, 7); speed < 1 {
		t.Errorf("the speed is %.3f, expected at least 1", speed)
	}
}

func TestFloorWithoutSpareRatePlaysInRealTimeWithoutAnEdge(t *testing.T) {
	var violation error
	if speed := measureFloorSpeed(t, 0); speed < 1 {
		violation = fmt.Errorf("the speed is %.3f, expected at least 1", speed)
	}
	require.ExpectedFailure(t, "floor-overhead-without-edge", violation)
}
