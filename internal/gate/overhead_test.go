package gate

import (
	"testing"
	"time"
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

func TestFloorPlaysInRealTimeWithoutAnEdge(t *testing.T) {
	for _, spareKbps := range []int64{0, 7} {
		if speed := measureFloorSpeed(t, spareKbps); speed < 1 {
			t.Errorf("the speed with %d kbit/s to spare is %.3f, expected at least 1", spareKbps, speed)
		}
	}
}

func TestManifestsWithoutAnEdgeStayWithinTheRateOfTheStreamMap(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.ceilingRung = 0
		f.publishPlaylists(1, 100)
		f.play(1)
		f.grantErr = errUnreachable
		target, _ := f.gate.Routes.findRoute("/live/master.m3u8", "")
		start := time.Now()
		var bitCount, playlistBits int64
		for time.Since(start) < time.Minute {
			playlistBits = 8 * int64(len(f.get("/live/300/media.m3u8").Body))
			bitCount += playlistBits
		}
		kbps := computeBucketKbps(0) + max(target.stream.ManifestKbps, playlistBits/minReloadIntervalMs)
		if limit := kbps * (time.Since(start).Milliseconds() + depthMs); bitCount > limit {
			t.Errorf("the session got %d bits of playlists, expected at most %d", bitCount, limit)
		}
	})
}
