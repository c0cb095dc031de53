package gate

import (
	"encoding/json"
	"slices"
	"sync"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

func TestUnknownPathIsRefused(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		for _, path := range []string{"/live/9000/1.m4s", "/live/300/x.m4s", "/live/300/../1500/1.m4s", "/live//1500/1.m4s", "/live/300/1.m4s\n", "/", ""} {
			f.expectEqual("status of "+path, f.send(Request{Path: path}).Status, statusNotFound)
		}
		f.expectEqual("requests to the control plane", f.grantRequestCount+f.admissionCount, 0)
	})
}

func TestRenditionAboveTheLadderGetsTheTopRung(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.play(30)
		f.expectEqual("file", f.get("/live/7500/9.m4s").MediaURI, "/live/1500/9.m4s")
	})
}

func TestSubstitutionFollowsACutAndARaiseAtOnce(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.play(3)
		for _, rung := range []int{0, 2, 1} {
			f.pushCeiling(rung)
			f.expectEqual("bitrates", f.play(2), []int64{ladderKbps[rung], ladderKbps[rung]})
		}
	})
}

func TestResumedDownloadGetsTheSameFile(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.pushCeiling(1)
		f.expectEqual("first file", f.get("/live/1500/6.m4s").MediaURI, "/live/300/6.m4s")
		time.Sleep(firstBurstTime)
		f.expectEqual("file", f.send(Request{Path: "/live/1500/7.m4s", Query: "CMCD=bl%3D1&m=2"}).MediaURI, "/live/700/7.m4s?m=2")
		f.pushCeiling(2)
		f.expectEqual("resumed file", f.send(Request{Path: "/live/1500/7.m4s", Range: "bytes=9000-"}).MediaURI, "/live/700/7.m4s")
	})
}

func TestPlayerWithoutSteeringCostsOneRequestPerInterval(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.play(1)
		f.expectEqual("bitrates", slices.Compact(f.play(300)), []int{1500})
		f.expectEqual("renewals in 600 s", f.grantRequestCount-1, 20)
		f.expectEqual("admissions", f.admissionCount, 1)
	})
}

func TestPushedRenewalsReplaceRequests(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		for range 50 {
			f.pushCeiling(2)
			f.play(2)
		}
		f.expectEqual("grant requests", f.grantRequestCount, 0)
	})
}

// An edge decides from a session's log lines only for as long as a gate renews it.
func TestPushesForAPassivePlayerReplaceNoRenewal(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		for range 50 {
			grant := f.buildGrant(40_000)
			f.session.AcceptPush(grant, f.signGrant(grant), time.Now())
			f.play(1)
		}
		f.expectEqual("grant requests in 100 s", f.grantRequestCount, 4)
	})
}

func TestPlayerOutlivesTheControlPlaneAndARestartOfTheGate(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.play(1)
		f.grantErr = errUnreachable
		f.admissionErr = errUnreachable
		saved, err := json.Marshal(f.session)
		require.NoError(t, err)
		f.session = &Session{}
		require.NoError(t, json.Unmarshal(saved, f.session))
		servedKbps := f.play(1000)
		f.expectEqual("bitrates", slices.Compact(slices.Clone(servedKbps)), []int{1500, 700, 300})
		f.expectEqual("seconds until the floor", 2*(1+slices.Index(servedKbps, 300)), 130)
	})
}

func TestArrivalsTakeOneAdmissionToken(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.files["/live/master.m3u8"] = "#EXTM3U\n@PATHWAY@/s/@TOKEN@/"
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() { f.serve(t.Context(), Request{Path: "/live/64/1.m4s"}) })
		}
		group.Wait()
		for range 8 {
			time.Sleep(2 * time.Second)
			f.expectEqual("manifest", f.get("/live/master.m3u8").Body, "#EXTM3U\n"+testPop+"/s/"+testToken+"/")
		}
		f.expectEqual("admissions of a paused player", f.admissionCount, 1)
		f.play(3)
		f.expectEqual("admissions after it resumed", f.admissionCount, 2)
	})
}

func TestArrivalWaitsForHeadroom(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.admissionErr = errUnreachable
		response := f.get("/live/300/1.m4s")
		f.expectEqual("status and refusal", []any{response.Status, response.IsRefusal}, []any{statusGatewayTimeout, true})
		time.AfterFunc(3200*time.Millisecond, func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.admissionErr = nil
		})
		start := time.Now()
		f.expectEqual("file", f.get("/live/300/1.m4s").MediaURI, "/live/300/1.m4s")
		f.expectEqual("delay", time.Since(start), 3500*time.Millisecond)
	})
}

func TestArrivalKeepsItsBitrateForOneWindowIfThePopLimitsIt(t *testing.T) {
	for hasBitrateLimit, expectedKbps := range map[bool][]int{true: {700, 700, 700, 700}, false: {1500, 1500, 1500, 1500}} {
		runGate(t, true, func(f *fixture) {
			f.hasBitrateLimit = hasBitrateLimit
			f.pushCeiling(1)
			f.get("/live/64/0.m4s")
			f.play(1)
			f.pushCeiling(2)
			f.expectEqual("bitrates", f.play(4), expectedKbps)
			f.pushCeiling(2)
			time.Sleep(AdmissionLifetime)
			f.expectEqual("the bitrate after the window", f.get("/live/1500/9.m4s").Kbps, 1500)
		})
	}
}

func TestFailoverWithoutEdgesGetsTheFloor(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.grantErr = errUnreachable
		f.expectEqual("bitrates", slices.Compact(f.play(20)), []int{300})
	})
}

func TestSessionThatIdledPastItsGrantMustJoinAgain(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.play(1)
		time.Sleep(fromMillis(f.idleMs))
		f.idleMs = 0
		f.expectEqual("status while no edge pays for a floor", f.get("/live/300/1.m4s").Status, statusGatewayTimeout)
		f.idleMs = 60_000
		f.play(1)
	})
}

func TestForgedTokenOfAKnownSessionIsRefused(t *testing.T) {
	for _, isSelfRun := range []bool{false, true} {
		runGate(t, true, func(f *fixture) {
			f.gate.IsSelfRun = isSelfRun
			f.play(1)
			response := f.gate.Serve(t.Context(), f, f.session, Request{Path: "/s/" + testSession + "forged/live/300/1.m4s"})
			f.expectEqual("status", response.Status, statusForbidden)
			f.play(1)
		})
	}
}

func TestCookieCarriesOnlyANewerGrantOfThisPop(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.gate.IsSelfRun = false
		f.play(2)
		getKbps := func(cookie string) int64 {
			time.Sleep(2 * time.Second)
			return f.send(Request{Path: "/live/1500/1.m4s", Cookie: "a=b; " + CookiePrefix + testSession + "=" + cookie + "; c=d"}).Kbps
		}
		earlier := f.signGrant(f.buildGrant(40_000))
		time.Sleep(time.Second)
		f.ceilingRung = 0
		f.expectEqual("bitrate after a cut", getKbps(f.signGrant(f.buildGrant(40_000))), 300)
		f.expectEqual("bitrate with a replayed grant", getKbps(earlier), 300)
		f.ceilingRung = 2
		raise := f.buildGrant(40_000)
		f.expectEqual("bitrate with another provider's key", getKbps(string(raise.AppendSigned(nil, []Key{NewKey("bravo")}))), 300)
		otherPop := raise
		otherPop.Pop = "alpha-south"
		f.expectEqual("bitrate with another PoP's grant", getKbps(f.signGrant(otherPop)), 300)
		f.expectEqual("bitrate during a rotation", getKbps(string(raise.AppendSigned(nil, []Key{NewKey("new"), f.gate.Key}))), 1500)
	})
}

func TestShortPartsAreNotRateLimited(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.get("/live/64/0.m4s")
		time.Sleep(bufferFillTime)
		start := time.Now()
		for number := range 300 {
			time.Sleep(200 * time.Millisecond)
			for _, path := range []string{"/live/1500/1.%d.part", "/live/300/1.%d.part"} {
				f.expectEqual("CMSD", f.get(path, number).CMSD, `"steer";mb=1564`)
			}
		}
		f.expectEqual("duration", time.Since(start), time.Minute)
	})
}

func TestInitializationSegmentIsNoArrival(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.admissionErr = errNotAdmitted
		for range 2 {
			f.expectEqual("file", f.get("/live/300/init.mp4").MediaURI, "/live/300/init.mp4")
		}
		f.expectEqual("admission requests", f.admissionCount, 0)
		f.expectEqual("status of a segment", f.get("/live/300/1.m4s").Status, statusGatewayTimeout)
	})
}

func TestInitializationSegmentStatesNoCeiling(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.expectEqual("CMSD", f.get("/live/300/init.mp4").CMSD, "")
	})
}
