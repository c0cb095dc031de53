package manifest

import (
	"fmt"
	"strings"
	"testing"
	"testing/fstest"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
)

func importChannel(t *testing.T, stream *Stream) *topology.Channel {
	deployment := roletest.NewDeployment()
	deployment.Channels = []config.Channel{stream.DescribeChannel("sport")}
	require.NoError(t, deployment.Validate())
	return &topology.New(deployment).Channels[1]
}

func TestChannelOfAnMPDHasOneManifestForEachRung(t *testing.T) {
	stream := readStream(t, newRoot(testMPD))
	channel := importChannel(t, stream)
	if actual, expected := fmt.Sprint(channel.Declared), "[{avc 300 [364 556]} {avc 900 [964 1156]}]"; actual != expected {
		t.Errorf("the renditions are %s, expected %s", actual, expected)
	}
	steering := testSteering
	steering.Path = "/ch1/@KBPS@.mpd"
	manifests := stream.BuildManifests(steering, channel)
	expectInOrder(t, manifests["/ch1/1156.mpd"], "/ch1/1156.mpd</Location>", `"v2"`, `"v1"`, `"surround"`)
	expectInOrder(t, manifests["/ch1/556.mpd"], "/ch1/556.mpd</Location>", `"v1"`, `"surround"`)
	if strings.Contains(string(manifests["/ch1/556.mpd"]), `"v2"`) {
		t.Error("the manifest of the lowest rung lists the higher rendition")
	}
}

func TestChannelOfTwoCodecsHasEveryRendition(t *testing.T) {
	text := "#EXTM3U\n#EXT-X-VERSION:6\n"
	for index, kbps := range []int{300, 310, 520, 550, 830, 900, 1100, 1300, 2000, 2200, 2600, 3200, 3400, 4700, 4800, 6100, 6200, 8000} {
		text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d000,CODECS=%q\nv%[2]d.m3u8\n", 1500*kbps, kbps, []string{"hvc1", "avc1"}[index%2])
	}
	stream := readStream(t, newRoot(text))
	channel := importChannel(t, stream)
	if len(channel.Ladder) != 17 || channel.Ladder[0] != 310 || channel.Encoding.PeakRatio != 1.5 {
		t.Errorf("the channel is %+v, expected 17 rungs from 310 kbit/s, and a peak ratio of 1.5", channel)
	}
	steering := testSteering
	steering.Path = "/@KBPS@"
	steering.TokenFromQuery = true
	manifests := stream.BuildManifests(steering, channel)
	for rung, kbps := range channel.Ladder {
		if count := strings.Count(string(manifests[fmt.Sprint("/", kbps*3/2)]), "https://a.example"); count != rung+2 {
			t.Errorf("the manifest of rung %d lists %d renditions, expected %d", rung, count, rung+2)
		}
	}
	expectInOrder(t, manifests["/465"], "#EXTM3U\n#EXT-X-VERSION:11\n#EXT-X-DEFINE:QUERYPARAM=\"token\"\n",
		`token={$token}&a=b",PATHWAY-ID="."`, "\nch1/v310.m3u8\n", "https://b.example/s/{$token}/ch1/v310.m3u8")
}

func TestShortLastSegmentDoesNotLowerTheAudioBitrate(t *testing.T) {
	root := newRoot("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",URI=\"a.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=364000,AUDIO=\"a\"\nv.m3u8\n")
	root["ch1/a.m3u8"].Data = []byte("#EXTM3U\n#EXTINF:2,\na1.m4s\n#EXTINF:0.02,\na2.m4s\n")
	root["ch1/a1.m4s"] = &fstest.MapFile{Data: make([]byte, 16_000)}
	root["ch1/a2.m4s"] = &fstest.MapFile{Data: make([]byte, 200)}
	if channel := importChannel(t, readStream(t, root)); channel.Encoding.AudioKbps != 64 || channel.Ladder[0] != 300 {
		t.Errorf("the channel is %+v, expected 300 kbit/s of video and 64 of audio", channel)
	}
}
