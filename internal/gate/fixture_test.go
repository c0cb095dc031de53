package gate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

const (
	testPop     = "alpha-north"
	testSession = "00000000000000a1"
	testToken   = testSession + "signature"
	audioKbps   = 64
	depthMs     = 8000
)

var (
	ladderKbps     = []int64{300, 700, 1500}
	errUnreachable = errors.New("unreachable")
)

// fixture is a gate with one session, and its platform. It runs in virtual time.
type fixture struct {
	t       *testing.T
	gate    *Gate
	session *Session
	// files are the media playlists. A segment's size follows from its name.
	files map[string]string
	// sizePercentByName scales all renditions of a segment.
	sizePercentByName map[string]int64

	mutex                             sync.Mutex
	ceilingRung                       int
	grantRequestCount, admissionCount int
	grantErr, admissionErr            error
	unfinishedSegment, grantChannel   string
	hasBitrateLimit                   bool
	idleMs                            int64
}

func runGate(t *testing.T, substitute bool, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		stream := Stream{
			Channel: "default", Manifest: "/live/master.m3u8", Substitute: substitute, ManifestKbps: 32, Ladders: make([][]Track, 1),
			Others: []Track{{Segments: "/live/64/*.m4s"}},
		}
		for _, kbps := range append(ladderKbps, 7500) {
			directory := fmt.Sprintf("/live/%d/", kbps)
			stream.Ladders[0] = append(stream.Ladders[0], Track{
				Kbps: kbps, BandwidthKbps: kbps + audioKbps, SegmentBytes: 2 * kbps * 250, MeanSegmentBytes: kbps * 250,
				Playlist: directory + "media.m3u8", Init: directory + "init.mp4", Segments: directory + "*.m4s", Parts: directory + "*.*.part",
			})
		}
		file, _ := json.Marshal(StreamMap{Version: StreamMapVersion, Streams: []Stream{stream}})
		routes, err := ParseRoutes(file)
		require.NoError(t, err)
		test(&fixture{
			t: t, gate: &Gate{Pop: testPop, Key: NewKey("alpha"), Routes: routes, IsSelfRun: true}, session: &Session{},
			files: map[string]string{}, ceilingRung: 2, grantChannel: "default", idleMs: 1_200_000,
		})
		// A renewal may be pending.
		time.Sleep(2 * RenewalInterval)
	})
}

func computeBucketKbps(rung int) int64 { return ladderKbps[rung]*12/10 + audioKbps }

func (f *fixture) buildGrant(holdMs int64) Grant {
	nowMs := time.Now().UnixMilli()
	grant := Grant{Session: testSession, Pop: testPop, Channel: f.grantChannel, SignedAtMs: nowMs, IssuedAtMs: nowMs, BucketMs: depthMs}
	untilMs := []int64{holdMs, 130_000, f.idleMs}
	for index, rung := range []int{f.ceilingRung, max(0, f.ceilingRung-1), 0} {
		grant.Steps[index] = Step{CeilingKbps: ladderKbps[rung], BucketKbps: computeBucketKbps(rung), UntilMs: min(untilMs[index], f.idleMs)}
	}
	return grant
}

func (f *fixture) signGrant(grant Grant) string {
	return string(grant.AppendSigned(nil, []Key{f.gate.Key}))
}

func (f *fixture) pushCeiling(rung int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.ceilingRung = rung
	grant := f.buildGrant(10_000)
	grant.Flags = RenewedByPlayer
	f.session.AcceptPush(grant, f.signGrant(grant), time.Now())
}

func (f *fixture) RequestGrant(_ context.Context, query string) (string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.grantRequestCount++
	if parameters, _ := url.ParseQuery(query); parameters.Get("token") != testToken {
		return "", ErrInvalidToken
	}
	return f.signGrant(f.buildGrant(40_000)), f.grantErr
}

func (f *fixture) RequestAdmission(_ context.Context, query string) (bool, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if parameters, _ := url.ParseQuery(query); parameters.Get("token") != testToken {
		return false, ErrInvalidToken
	}
	f.admissionCount++
	return f.hasBitrateLimit, f.admissionErr
}

func (f *fixture) ReadFile(_ context.Context, uri string) (int, string) {
	if body, found := f.files[uri]; found {
		return statusOK, body
	}
	return statusNotFound, ""
}

func (f *fixture) GetSize(_ context.Context, uri string) (int, int64) {
	if uri == f.unfinishedSegment {
		return statusOK, -1
	}
	return statusOK, computeFileSize(uri) * cmp.Or(f.sizePercentByName[path.Base(uri)], 100) / 100
}

func (*fixture) MeasureSize(_ context.Context, uri string) (int, int64) {
	return statusOK, computeFileSize(uri)
}

// computeFileSize returns the size of a 2 s segment or a 200 ms part.
func computeFileSize(uri string) int64 {
	var kbps int64
	_, _ = fmt.Sscanf(uri, "/live/%d/", &kbps)
	if strings.HasSuffix(uri, ".part") {
		return kbps * 25
	}
	return kbps * 250
}

func (*fixture) Sleep(ctx context.Context, duration time.Duration) error {
	time.Sleep(duration)
	return ctx.Err()
}

func (f *fixture) serve(ctx context.Context, request Request) Response {
	request.Path = "/s/" + testToken + request.Path
	return f.gate.Serve(ctx, f, f.session, request)
}

// send also waits for a renewal that the request has started.
func (f *fixture) send(request Request) Response {
	defer synctest.Wait()
	return f.serve(f.t.Context(), request)
}

func (f *fixture) get(format string, arguments ...any) Response {
	return f.send(Request{Path: fmt.Sprintf(format, arguments...)})
}

// play requests the top rendition and audio every 2 s, and returns the bitrates that it got. No request may wait or fail.
func (f *fixture) play(segmentCount int) (servedKbps []int64) {
	f.t.Helper()
	for number := range segmentCount {
		time.Sleep(2 * time.Second)
		start := time.Now()
		audio := f.get("/live/64/%d.m4s", number)
		video := f.get("/live/1500/%d.m4s", number)
		if audio.MediaURI == "" || video.MediaURI == "" || time.Since(start) > 0 {
			f.t.Fatalf("segment %d got %+v and %+v after %v, expected media at once", number, audio, video, time.Since(start))
		}
		servedKbps = append(servedKbps, video.Kbps)
	}
	return servedKbps
}

func (f *fixture) expectEqual(name string, actual, expected any) {
	f.t.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		f.t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}
