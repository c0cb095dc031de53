package gate

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func newTestStream(channel string, segmentPatterns ...string) Stream {
	stream := Stream{Channel: channel, Manifest: "/" + channel + ".m3u8", Ladders: make([][]Track, 1), Keys: []string{"/keys/key*.key"}}
	for index, pattern := range segmentPatterns {
		stream.Ladders[0] = append(stream.Ladders[0], Track{Kbps: int64(index + 1), BandwidthKbps: 300, Segments: pattern})
	}
	return stream
}

func TestChannelsMayShareAKeyPatternButNoSegmentPattern(t *testing.T) {
	routes, err := parseStreams(newTestStream("news", "/news/*.ts"), newTestStream("default", "/sport/*.ts"))
	require.NoError(t, err)
	runGate(t, false, func(f *fixture) {
		f.gate.Routes = routes
		f.expectEqual("the session's first file", f.get("/keys/key2.key").MediaURI, "/keys/key2.key")
		f.expectEqual("status of the other channel's segment", f.get("/news/1.ts").Status, statusForbidden)
	})
	if _, err := parseStreams(newTestStream("news", "/*.ts"), newTestStream("sport", "/*.ts")); err == nil {
		t.Error("two channels with one segment pattern were accepted")
	}
}

func TestPatternWithMoreDigitsHasPrecedence(t *testing.T) {
	routes, err := parseStreams(newTestStream("default", "/stream_400*.ts", "/stream_4000*.ts"))
	require.NoError(t, err)
	for path, expected := range map[string]string{
		"/stream_4000.ts": "0 [0]", "/stream_40010.ts": "0 [10]", "/stream_40000.ts": "1 [0]", "/stream_400010.ts": "1 [10]",
	} {
		found, numbers := routes.findRoute(path, "default")
		if actual := fmt.Sprint(found.rung, numbers); actual != expected {
			t.Errorf("the rung and numbers of %s are %s, expected %s", path, actual, expected)
		}
	}
}

func TestTokenReadsNoSegmentOfAChannelWhoseNameExtendsItsOwn(t *testing.T) {
	routes, err := parseStreams(newTestStream("default", "/ch1*.ts"), newTestStream("ten", "/ch10*.ts"))
	require.NoError(t, err)
	runGate(t, false, func(f *fixture) {
		f.gate.Routes = routes
		for _, path := range []string{"/ch10.ts", "/ch110.ts"} {
			f.expectEqual("the file of "+path, f.get("%s", path).MediaURI, path)
		}
		f.expectEqual("status of the other channel's segment", f.get("/ch105.ts").Status, statusForbidden)
	})
}

func TestChannelsWhosePatternsMatchOneFileAreRefused(t *testing.T) {
	for patterns, isAmbiguous := range map[[2]string]bool{
		{"/ch1*.ts", "/ch11*.ts"}:      true,
		{"/ch*.ts", "/ch0*.ts"}:        true,
		{"/*_*.ts", "/*_400.ts"}:       true,
		{"/1_*.ts", "/*_2.ts"}:         true,
		{"/1*.ts", "/*2.ts"}:           true,
		{"/1*_*.ts", "/10*_4.ts"}:      false,
		{"/ch1*.ts", "/ch2*.ts"}:       false,
		{"/ch1_*.ts", "/ch11_*.ts"}:    false,
		{"/ch_*.ts", "/ch1_*.ts"}:      false,
		{"/*_300_*.ts", "/*_400_*.ts"}: false,
		{"/*1.ts", "/*2.ts"}:           false,
	} {
		for first := range patterns {
			_, err := parseStreams(newTestStream("news", patterns[first]), newTestStream("sport", patterns[1-first]))
			if (err != nil) != isAmbiguous {
				t.Errorf("the patterns %q and %q give the error %v, expected one: %t", patterns[first], patterns[1-first], err, isAmbiguous)
			}
		}
	}
}

func TestPlainManifestOfEachRungIsServed(t *testing.T) {
	stream := newTestStream("default", "/*.ts")
	stream.PlainManifest = "/plain-stream-*.m3u8"
	routes, err := parseStreams(stream)
	require.NoError(t, err)
	runGate(t, false, func(f *fixture) {
		f.gate.Routes = routes
		f.files["/plain-stream-768.m3u8"] = "#EXTM3U\n"
		f.expectEqual("manifest", f.get("/plain-stream-768.m3u8").Body, "#EXTM3U\n")
	})
}
