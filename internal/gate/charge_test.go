package gate

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

func TestRangeThatServersReadDifferentlyIsRefused(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		for _, header := range []string{"bytes=0-0,2-2", "bytes=0-0, bytes=1-", "bytes=5-1", "bytes= 0-0", "BYTES=0-0", "bytes=-", "bytes=-0", "bytes=+1-2", "0-0"} {
			f.expectEqual("status for "+header, f.send(Request{Path: "/live/300/1.m4s", Range: header}).Status, statusBadRange)
		}
	})
}

func TestChargeOfARange(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.get("/live/64/0.m4s")
		for header, expected := range map[string]int64{"": 16_000, "bytes=0-0": 1, "bytes=-5": 5, "bytes=15000-": 1000, "bytes=15000-99999": 1000} {
			f.expectEqual("bytes for "+header, f.send(Request{Path: "/live/64/1.m4s", Range: header}).MaxBytes, expected)
			f.expectEqual("bytes with If-Range", f.send(Request{Path: "/live/64/1.m4s", Range: header, HasIfRange: true}).MaxBytes, 16_000)
		}
	})
}

func TestNoRangeEscapesTheCeiling(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.ceilingRung = 0
		f.play(2)
		for number, header := range []string{"bytes=0-9999999", "bytes=1-", "bytes=-9999999", "bytes=00-"} {
			f.expectEqual("bitrate for "+header, f.send(Request{Path: fmt.Sprintf("/live/1500/%d.m4s", 10+number), Range: header}).Kbps, 300)
		}
	})
}

// growingOrigin is a platform on which every file has size bytes.
type growingOrigin struct {
	*fixture
	size *atomic.Int64
}

func (o growingOrigin) GetSize(context.Context, string) (int, int64) { return statusOK, o.size.Load() }

func TestFileThatGrowsWhileItsRequestsWaitIsChargedItsFinalSize(t *testing.T) {
	const finalSize = 75_000
	runGate(t, false, func(f *fixture) {
		f.ceilingRung = 0
		origin := growingOrigin{f, &atomic.Int64{}}
		origin.size.Store(1000)
		time.AfterFunc(time.Millisecond, func() { origin.size.Store(finalSize) })
		start := time.Now()
		var byteCount atomic.Int64
		var group sync.WaitGroup
		for range 1000 {
			group.Go(func() {
				if f.gate.Serve(f.t.Context(), origin, f.session, Request{Path: "/s/" + testToken + "/live/64/1.m4s"}).MediaURI != "" {
					byteCount.Add(origin.size.Load())
				}
			})
		}
		group.Wait()
		if limit := computeBucketKbps(0) * (time.Since(start).Milliseconds() + depthMs) / 8; byteCount.Load() > limit {
			t.Errorf("the session got %d bytes, expected at most %d", byteCount.Load(), limit)
		}
	})
}

// payingEdge is a platform whose edge pays for overhead for 40 s at a time, unless it has no money.
type payingEdge struct {
	*fixture
	hasMoney bool
	paidBits *atomic.Int64
}

func (p payingEdge) RequestGrant(ctx context.Context, query string) (string, error) {
	parameters, _ := url.ParseQuery(query)
	kbps, _ := strconv.ParseInt(parameters.Get("overhead_kbps"), 10, 64)
	if kbps == 0 || !p.hasMoney {
		return p.fixture.RequestGrant(ctx, query)
	}
	grant := p.buildGrant(40_000)
	grant.OverheadKbps = kbps
	grant.OverheadUntilMs = 40_000
	p.paidBits.Add(kbps * grant.OverheadUntilMs)
	return p.signGrant(grant), nil
}

// A playlist of 45 min needs more than the lowest rendition, and much more than it did when its stream map was written.
func TestLongPlaylistIsServedOnlyAsFarAsItIsPaidFor(t *testing.T) {
	const segmentCount = 100
	for _, hasMoney := range []bool{true, false} {
		runGate(t, true, func(f *fixture) {
			f.ceilingRung = 0
			f.files["/live/300/media.m3u8"] = "#EXTM3U\n" + strings.Repeat("#", 120_000)
			edge := payingEdge{f, hasMoney, &atomic.Int64{}}
			start := time.Now()
			var bitCount int64
			for number := range segmentCount {
				time.Sleep(time.Until(start.Add(time.Duration(number) * 2 * time.Second)))
				for _, path := range []string{"/live/300/media.m3u8", "/live/300/1.m4s"} {
					response := f.gate.Serve(f.t.Context(), edge, f.session, Request{Path: "/s/" + testToken + path})
					bitCount += 8 * (headerBytes + response.MaxBytes + int64(len(response.Body)))
				}
			}
			elapsed := time.Since(start)
			if limit := computeBucketKbps(0)*(elapsed.Milliseconds()+depthMs) + edge.paidBits.Load(); bitCount > limit {
				t.Errorf("hasMoney %v: the session got %d bits, of which %d are paid for", hasMoney, bitCount, limit)
			}
			f.expectEqual("the session plays in real time", elapsed < segmentCount*2*time.Second, hasMoney)
		})
	}
}

// unconfirmedEdge is a payingEdge without the ledger.
type unconfirmedEdge struct {
	payingEdge
	paidKbps *[]string
}

func (u unconfirmedEdge) RequestGrant(ctx context.Context, query string) (string, error) {
	parameters, _ := url.ParseQuery(query)
	if renewed := parameters.Get("renewed_overhead_kbps"); renewed != "" {
		parameters.Set("overhead_kbps", renewed)
	}
	if kbps := parameters.Get("overhead_kbps"); kbps != "" && kbps != "0" {
		*u.paidKbps = append(*u.paidKbps, kbps)
	}
	return u.payingEdge.RequestGrant(ctx, parameters.Encode())
}

func TestGateOnlyRenewsItsOverheadWithoutTheLedger(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		edge := unconfirmedEdge{payingEdge{f, true, &atomic.Int64{}}, &[]string{}}
		for number := range 60 {
			time.Sleep(2 * time.Second)
			f.files["/live/300/media.m3u8"] = "#EXTM3U\n" + strings.Repeat("#", 10_000+500*number)
			f.gate.Serve(f.t.Context(), edge, f.session, Request{Path: "/s/" + testToken + "/live/300/media.m3u8"})
		}
		// Each rate is paid for 40 s.
		if paid := *edge.paidKbps; len(paid) != 4 || len(slices.Compact(slices.Clone(paid))) != 1 {
			t.Errorf("the edge has paid for the rates %v in 120 s, expected four equal ones", paid)
		}
	})
}

func TestLongPlaylistIsCompressedForAClientThatAcceptsIt(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.publishPlaylists(1, 1000)
		for header, expected := range map[string]bool{"gzip": true, "br, GZIP;q=0.5": true, "": false, "identity": false, "gzip;q=0": false, "gzip;q=0.0, br": false} {
			response := f.send(Request{Path: "/live/300/media.m3u8", AcceptEncoding: header})
			f.expectEqual("compression for "+header, response.GzipBody != nil, expected)
			if expected {
				reader, err := gzip.NewReader(bytes.NewReader(response.GzipBody))
				require.NoError(t, err)
				body, _ := io.ReadAll(reader)
				f.expectEqual("the playlist is whole", string(body) == f.files["/live/300/media.m3u8"], true)
			}
		}
	})
}

func TestPlaylistReloadsEndWithTheFloorReservation(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.publishPlaylists(1, 3)
		f.idleMs = 60_000
		f.play(1)
		f.idleMs = 0
		for range 40 {
			time.Sleep(2 * time.Second)
			f.get("/live/300/media.m3u8")
		}
		f.expectEqual("status", f.get("/live/300/media.m3u8").Status, statusGatewayTimeout)
	})
}

// Each gate has a bucket, and cannot tell a second client from a failover until a renewal has reached an edge.
func TestOneTokenGetsAtMostOneFloorFromEachGate(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.ceilingRung = 0
		f.grantErr = errUnreachable
		start := time.Now()
		var bitCount int64
		for sessions := []*Session{{}, {}}; time.Since(start) < time.Minute; time.Sleep(2 * time.Second) {
			for _, session := range sessions {
				bitCount += 8 * f.gate.Serve(f.t.Context(), f, session, Request{Path: "/s/" + testToken + "/live/300/1.m4s"}).MaxBytes
			}
		}
		if limit := 2 * computeBucketKbps(0) * (time.Since(start).Milliseconds() + depthMs); bitCount > limit || bitCount < limit/2 {
			t.Errorf("the token got %d bits from two gates, expected %d to %d", bitCount, limit/2, limit)
		}
	})
}
