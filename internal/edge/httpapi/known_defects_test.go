package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"kiwara.example/steer/internal/edge/polling"
)

// Each test in this file covers a defect of a player that its issue tracker describes.

func readCounter(counter prometheus.Counter) int { return int(testutil.ToFloat64(counter)) }

func encodeCMCD(members string) string { return "CMCD=" + url.QueryEscape(members) }

// video-dev/hls.js#6759: the player moved to a lower-priority pathway with no error.
func TestPathwayInUseIsMeasuredNotAssumed(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.expectReport("_HLS_pathway=cdn-b&_HLS_throughput=9000000", "path:cdn-b")
	v.expectReport("_HLS_pathway=cdn-b&_HLS_throughput=9000000", "path:cdn-b throughput_kbps:9000")
}

// Dash-Industry-Forum/dash.js#4501: a CDN that failed once was never tried again.
func TestPlayerThatDoesNotReturnIsBelievedAfterTheGrace(t *testing.T) {
	v := newFixture(t).startPlaying(popB)
	v.edge.moveTo = popA
	v.poll("_DASH_pathway=%22cdn-b%22")
	for _, expected := range []string{"cdn-a", "cdn-a", "cdn-b"} {
		expectEqual(t, "first pathway", v.poll("_DASH_pathway=%22cdn-b%22&_DASH_throughput=9000000").Pathways[0], expected)
		expectEqual(t, "report", formatReport(v.getLastReport()), "path:"+expected)
	}
}

// Dash-Industry-Forum/dash.js#4724: the pathway list was not in order of use, and its quoting varied.
func TestPathwayListsPairByPositionInAnyOrderAndQuoting(t *testing.T) {
	for _, parameters := range []string{
		`_DASH_pathway="cdn-a,cdn-b"&_DASH_throughput=1000,7000000`,
		`_DASH_pathway=%22cdn-b%2Ccdn-a%22&_DASH_throughput=7000000%2C`,
		`_DASH_pathway=cdn-b,cdn-a&_DASH_throughput="7000000,1000"`,
		`_DASH_pathway="unknown",%20"cdn-b"&_DASH_throughput=,7000000.5`,
	} {
		newFixture(t).startPlaying(popB).expectReport(parameters, "path:cdn-b throughput_kbps:7000")
	}
}

// Dash-Industry-Forum/dash.js#4703: a clone with its base's identifier was not chosen.
func TestManifestNamesOnlyDeclaredPathways(t *testing.T) {
	m := newFixture(t).startPlaying(popA).poll("_DASH_pathway=cdn-a-clone")
	expectEqual(t, "pathways", strings.Join(m.Pathways, " "), "cdn-a cdn-b")
}

// Dash-Industry-Forum/dash.js#4566: steering ended when a manifest update left the element out.
func TestSessionThatStopsPollingIsStillMeasuredAndLosesItsCeiling(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	*v.now += hold + 2*interval
	v.postLog("", v.buildLogLine("cdn-a", http.StatusOK, "bl=4000,ot=v"))
	expectEqual(t, "forwarded report", formatReport(v.edge.measurements[0]), "path:cdn-a buffer_ms:4000")
	expectEqual(t, "hold at the gate", v.getGrant("cdn-a", "").Steps[0].UntilMs, 0)
}

// shaka-project/shaka-player#8123: the first segment was fetched before the steering response applied.
func TestStartupOnTheFirstPathwayIsAdmittedBeforeAnyPoll(t *testing.T) {
	v := newFixture(t).join()
	expectEqual(t, "join", formatReport(v.getLastReport()), "path:none state:starting")
	v.expectCeiling("cdn-a", "if_known=true", 1500)
	v.expectReport("", "path:cdn-a")
}

// androidx/media#1075: the query was percent-encoded twice.
func TestDoublyEncodedQuery(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.expectReport("CMCD=bl%253D20200%252Cbr%253D6000", "path:cdn-a bitrate_kbps:1500 buffer_ms:20200")
	v.postLog("", v.buildLogLine("cdn-a", http.StatusOK, "bl%253D20200%252Cbr%253D600,,,,"))
	v.expectReport("", "path:cdn-a bitrate_kbps:600 buffer_ms:20200")
}

// androidx/media#1124: one stall set bs on both an audio and a video request.
func TestStallCountsOncePerSession(t *testing.T) {
	f := newFixture(t)
	v := f.startPlaying(popA)
	peer := f.startPeer()
	peer.postLog("", v.buildLogLine("cdn-a", http.StatusOK, "ot=v,bl=2000"))
	*f.now += polling.StartupTimeout
	peer.edge.measurements = nil
	peer.postLog("", v.buildLogLine("cdn-a", http.StatusOK, "bs,bl=0,ot=v")+v.buildLogLine("cdn-a", http.StatusOK, "bs,bl=0,ot=a"))
	expectEqual(t, "report count", len(peer.edge.measurements), 1)
	expectEqual(t, "report", formatReport(peer.edge.measurements[0]), "path:cdn-a buffer_ms:0 state:stalled")
}

// androidx/media#2475: the first request was repeated at every reload.
func TestRepeatedFirstRequestIsNotANewViewer(t *testing.T) {
	f := startFixture(t, new(startTime), true)
	for range 3 {
		*f.now += interval
		f.getManifest(SteerPath + "?_HLS_pathway=cdn-a&" + encodeCMCD(`sid="same"`))
	}
	for index, expected := range []string{"path:none", "path:cdn-a", "path:cdn-a"} {
		expectEqual(t, "report", formatReport(f.edge.reports[index]), expected)
		expectEqual(t, "session", f.edge.reports[index].Session, f.edge.reports[0].Session)
	}
}

// Dash-Industry-Forum/dash.js#4684: each retry added another CMCD parameter.
func TestRepeatedCMCDParametersAreOneReport(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	reportCount := len(v.edge.reports)
	v.expectReport(encodeCMCD(`bl=5000,ec=("1")`)+"&"+encodeCMCD(`bl=3000,ec=("1")`), "path:cdn-a buffer_ms:3000 errors:1")
	expectEqual(t, "report count", len(v.edge.reports), reportCount+1)
}

// streaming-video-technology-alliance/common-media-library#45: NaN and Infinity were sent.
func TestNonFiniteNumbersDropOnlyTheirKey(t *testing.T) {
	for _, number := range []string{"NaN", "Infinity", "-Infinity", "inf", "1e999", "-5", "(NaN;v)", "undefined"} {
		v := newFixture(t).startPlaying(popA)
		v.expectReport("_HLS_pathway=cdn-a&_HLS_throughput="+url.QueryEscape(number)+"&"+encodeCMCD("bl=3000,mtp="+number+",br=600"),
			"path:cdn-a bitrate_kbps:600 buffer_ms:3000")
		expectEqual(t, "bad key count", readCounter(v.server.metrics.badKeys), 1)
	}
}

// shaka-project/shaka-player#3851: tb ignored restrictions and the track's type.
func TestTopBitrateIsNoEvidenceOfTheCeiling(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.expectReport(encodeCMCD("tb=200,tpb=(200)"), "path:cdn-a")
	expectEqual(t, "held ceiling", v.getLastReport().Held.Kbps, 1500)
}

// videojs/http-streaming#1427: the throughput measured processing and not the network.
func TestThroughputIsBounded(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.expectReport("_HLS_pathway=cdn-a&_HLS_throughput=900000000000000", "path:cdn-a throughput_kbps:1000000")
	v.expectReport(encodeCMCD("mtp=4000000000"), "path:cdn-a throughput_kbps:1000000")
}

// montevideo-tech/cmcd-validator#189: players sent zero for values that they did not have.
func TestZeroMeansUnknownAndAnEmptyBufferAtStartupIsNoStall(t *testing.T) {
	v := newFixture(t).join()
	v.expectReport(encodeCMCD("bl=0,br=0,dl=0,mtp=0,su"), "path:cdn-a state:starting")
	v.expectReport(encodeCMCD("bl=(0;v),sta=r,v=2"), "path:cdn-a buffer_ms:0 state:starting")
	v.expectReport(encodeCMCD("bl=(0;v),sta=r,v=2"), "path:cdn-a buffer_ms:0 state:stalled")
}

// cta-wave/common-media-client-data#165: the media type of event reports changed.
func TestEventMediaTypes(t *testing.T) {
	for _, mediaType := range []string{"application/cmcd", "text/cmcd", "application/cmcd+text", "Application/CMCD; charset=utf-8", "text/plain"} {
		v := newFixture(t).startPlaying(popA)
		v.establishClock(0)
		v.postCMCD(fmt.Sprintf("\ufeff\r\nbl=(3000),e=t,ts=%d,v=2\r\n\r\n", *v.now), "Content-Type", mediaType)
		v.expectReport("", "path:cdn-a buffer_ms:3000")
	}
}

// cta-wave/common-media-server-data#19: mb outlives the response that carried it.
func TestCeilingIsAlwaysExplicit(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	for _, step := range []struct{ rungKbps, expectedKbps int }{{200, 400}, {600, 1050}, {1500, 1875}, {0, 1875}} {
		v.edge.ceilingKbps = uint32(step.rungKbps)
		expectEqual(t, "ceiling", v.poll("").CeilingKbps, step.expectedKbps)
	}
}

// cta-wave/common-media-client-data#108: a URL that already had CMCD collided with the player's.
func TestReloadURIHasNoneOfThePlayersParameters(t *testing.T) {
	m := newFixture(t).startPlaying(popA).poll("_HLS_pathway=cdn-a&_HLS_throughput=1&" + encodeCMCD("bl=3000"))
	if _, parameters, _ := strings.Cut(m.ReloadURI, "?"); !reloadQueryPattern.MatchString(parameters) {
		t.Errorf("RELOAD-URI is %q, expected only the parameters state and estimate", m.ReloadURI)
	}
}

// Dash-Industry-Forum/dash.js#4665: query parameters multiplied after errors.
func TestRepeatedParametersAreAcceptedUpToTheQueryLimit(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	const repeated = "_DASH_pathway=cdn-b&_DASH_throughput=1000&"
	v.expectReport(strings.Repeat(repeated, 100)+"_DASH_pathway=cdn-a&_DASH_throughput=5000000", "path:cdn-a throughput_kbps:5000")
	expectEqual(t, "status", v.send(http.MethodGet, v.reloadURI+"&"+strings.Repeat(repeated, 200), "").Code, http.StatusRequestURITooLong)
}
