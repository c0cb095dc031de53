package gate

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

func parseStreams(streams ...Stream) (*Routes, error) {
	file, _ := json.Marshal(StreamMap{Version: StreamMapVersion, Streams: streams})
	return ParseRoutes(file)
}

func newStream(channel, directory string, keys ...string) Stream {
	return Stream{Channel: channel, Manifest: "/" + channel + ".m3u8", Keys: keys, Ladders: [][]Track{{{Kbps: 300, BandwidthKbps: 364, Segments: directory + "/*.m4s"}}}}
}

// channelAgent is a platform whose pop-agent knows that the token is for the channel "default".
type channelAgent struct{ *fixture }

func (a channelAgent) RequestAdmission(ctx context.Context, query string) (bool, error) {
	if parameters, _ := url.ParseQuery(query); parameters.Has("channel") && parameters.Get("channel") != "default" {
		return false, ErrInvalidToken
	}
	return a.fixture.RequestAdmission(ctx, query)
}

func TestSessionWithoutAGrantGetsOnlyItsOwnChannel(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		var err error
		f.gate.Routes, err = parseStreams(newStream("default", "/live/300"), newStream("paid", "/live/700"))
		require.NoError(t, err)
		f.grantErr = errUnreachable
		var statuses []int
		for _, kbps := range []int{700, 300, 700} {
			request := Request{Path: fmt.Sprintf("/s/%s/live/%d/1.m4s", testToken, kbps)}
			statuses = append(statuses, f.gate.Serve(t.Context(), channelAgent{f}, f.session, request).Status)
		}
		f.expectEqual("statuses", statuses, []int{statusForbidden, 0, statusForbidden})
	})
}

func TestSessionWithoutAGrantEndsWhenAnEdgeRefusesIt(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.grantErr = errUnreachable
		f.play(1)
		f.grantErr = ErrInvalidToken
		time.Sleep(renewalRetryInterval)
		f.get("/live/300/1.m4s")
		f.expectEqual("status", f.get("/live/300/1.m4s").Status, statusForbidden)
	})
}

func TestChannelsShareANamedKeyButNoNumberedFiles(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		var err error
		f.gate.Routes, err = parseStreams(newStream("paid", "/live/700", "/all.key", "/paid*.key"), newStream("default", "/live/300", "/all.key"))
		require.NoError(t, err)
		f.get("/live/300/1.m4s")
		f.expectEqual("the shared key", f.get("/all.key").MediaURI, "/all.key")
		f.expectEqual("status of the other channel's key", f.get("/paid1.key").Status, statusForbidden)
		_, err = parseStreams(newStream("a", "/live/300"), newStream("b", "/live/300"))
		f.expectEqual("the error names both channels", strings.Contains(fmt.Sprint(err), `"a" and "b"`), true)
	})
}

func TestChannelReadsOnlyTheNumberedKeysThatItsPlaylistsList(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		streams := []Stream{newStream("paid", "/live/700", "/keys/*-*.key"), newStream("default", "/live/300", "/keys/*-*.key")}
		for index := range streams {
			path := fmt.Sprintf("/live/%d.m3u8", index)
			streams[index].Ladders[0][0].Playlist = path
			f.files[path] = fmt.Sprintf("#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI=\"../keys/%d-5.key\"\n", index)
		}
		var err error
		f.gate.Routes, err = parseStreams(streams...)
		require.NoError(t, err)
		f.expectEqual("the other channel's key as a first request", f.get("/keys/0-5.key").MediaURI, "")
		f.get("/live/300/1.m4s")
		f.expectEqual("the own key", f.get("/keys/1-5.key").MediaURI, "/keys/1-5.key")
		f.expectEqual("the other channel's key", f.get("/keys/0-5.key").MediaURI, "")
	})
}

// decliningEdges is a platform whose edges all send their players to a peer.
type decliningEdges struct {
	*fixture
	conditions []string
}

func (p *decliningEdges) RequestGrant(ctx context.Context, query string) (string, error) {
	parameters, _ := url.ParseQuery(query)
	p.conditions = append(p.conditions, parameters.Get("if_known")+"/"+parameters.Get("may_decline"))
	if parameters.Has("may_decline") {
		return "", ErrMisdirected
	}
	return p.fixture.RequestGrant(ctx, query)
}

func TestRenewalUsesAnUnhealthyEdgeOnlyAsALastResort(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		edges := &decliningEdges{fixture: f}
		e := &exchange{gate: f.gate, platform: edges, session: f.session, token: testToken}
		require.NoError(t, e.fetchGrant(t.Context(), renewPlaying))
		f.expectEqual("if_known/may_decline of each request", edges.conditions, []string{"true/true", "/true", "/"})
	})
}

// costlierPop is a platform whose edge has paid for the gate's PoP only from paidAt.
type costlierPop struct {
	*fixture
	paidAt time.Time
}

func (p costlierPop) RequestGrant(context.Context, string) (string, error) {
	grant := p.buildGrant(40_000)
	if time.Now().Before(p.paidAt) {
		grant.Flags = AwaitsPayment
	}
	return p.signGrant(grant), nil
}

func TestFailoverToACostlierPopWaitsUntilItIsPaidFor(t *testing.T) {
	for _, isSelfRun := range []bool{true, false} {
		runGate(t, true, func(f *fixture) {
			f.gate.IsSelfRun = isSelfRun
			pop := costlierPop{f, time.Now().Add(admissionTimeout + 3*time.Second)}
			serve := func(name string) Response {
				return f.gate.Serve(f.t.Context(), pop, f.session, Request{Path: "/s/" + testToken + "/live/300/" + name})
			}
			f.expectEqual("the initialization segment", serve("init.mp4").MediaURI, "/live/300/init.mp4")
			f.expectEqual("status before the payment", serve("1.m4s").Status, statusGatewayTimeout)
			f.expectEqual("the segment", serve("1.m4s").MediaURI, "/live/300/1.m4s")
			f.expectEqual("time since the payment", time.Since(pop.paidAt), time.Duration(0))
		})
	}
}

func TestPlaylistAfterAnInitializationSegmentNeedsAdmission(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.publishPlaylists(1, 3)
		f.admissionErr = errNotAdmitted
		f.get("/live/300/init.mp4")
		f.expectEqual("status", f.get("/live/300/media.m3u8").Status, statusGatewayTimeout)
	})
}

func TestFailoverIsHeldUntilThePopHasHeadroom(t *testing.T) {
	const playerTimeout = 4 * time.Second
	runGate(t, true, func(f *fixture) {
		f.admissionErr = errNotAdmitted
		start := time.Now()
		time.AfterFunc(admissionWindow, func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.admissionErr = nil
		})
		for isServed := false; !isServed && time.Since(start) < 2*admissionWindow; {
			ctx, cancel := context.WithTimeout(f.t.Context(), playerTimeout)
			isServed = f.serve(ctx, Request{Path: "/live/300/1.m4s"}).MediaURI != ""
			cancel()
		}
		if delay := time.Since(start) - admissionWindow; delay < 0 || delay > admissionRetryInterval {
			t.Errorf("the player was served %v after the PoP had headroom, expected 0 to %v", delay, admissionRetryInterval)
		}
	})
}

func TestUnpaidGrantLimitsNoLaterOne(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		for _, flags := range []int64{AwaitsPayment, ForbidsRaise} {
			grant := f.buildGrant(10_000)
			grant.Flags = flags
			if flags == AwaitsPayment {
				grant.Steps[2].BucketKbps = 1
			}
			f.session.AcceptPush(grant, f.signGrant(grant), time.Now())
		}
		f.expectEqual("the floor's rate", f.session.state.Grant.Steps[2].BucketKbps, computeBucketKbps(0))
	})
}
