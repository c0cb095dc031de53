package manifest

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/require"
)

var testSteering = Steering{
	Path: "/ch1/steered", ServerURL: "https://steer.example/v1/steer?token=@TOKEN@&a=b", Latency: 10 * time.Second,
	Pathways: []Pathway{{Name: "a", BaseURL: "https://a.example/"}, {Name: "b", BaseURL: "https://b.example"}},
}

const testMPD = `<?xml version="1.0"?>
<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="dynamic" suggestedPresentationDelay="PT2S">
<ProgramInformation/><BaseURL>media/</BaseURL><Location>https://packager.example/in.mpd</Location>
<Period>
<AdaptationSet mimeType="video/mp4" codecs="avc1.64001f">
<SegmentTemplate timescale="1000" duration="2000" media="$RepresentationID$/$Number%05d$.m4s" initialization="$Bandwidth$.mp4"/>
<Representation id="v2" bandwidth="900000"/><Representation id="v1" bandwidth="300000"/>
</AdaptationSet>
<AdaptationSet contentType="audio"><BaseURL>audio/</BaseURL>
<SegmentTemplate media="$RepresentationID$-$Time$.m4s"><SegmentTimeline><S d="2"/></SegmentTimeline></SegmentTemplate>
<Representation id="stereo" bandwidth="64000"/><Representation id="surround" bandwidth="256000"/>
</AdaptationSet>
</Period></MPD>`

func newChannel(audioKbps uint32, ladderKbps ...uint32) *topology.Channel {
	channel := &topology.Channel{Name: "sport", Ladder: ladderKbps}
	for _, kbps := range ladderKbps {
		channel.Renditions = append(channel.Renditions, topology.Rendition{BandwidthKbps: kbps + audioKbps})
	}
	return channel
}

// newRoot returns a media root with manifest at ch1/in, and a media playlist for each name in it that ends in .m3u8.
func newRoot(manifest string) fstest.MapFS {
	root := fstest.MapFS{"ch1/in": {Data: []byte(manifest)}}
	for _, word := range strings.FieldsFunc(manifest, func(r rune) bool { return strings.ContainsRune("\"\r\n", r) }) {
		if name, isPlaylist := strings.CutSuffix(word, ".m3u8"); isPlaylist {
			root["ch1/"+word] = &fstest.MapFile{Data: fmt.Appendf(nil, "#EXTM3U\n#EXTINF:2,\n20300601/%[1]s_8.m4s\n#EXTINF:2,\n20300601/%[1]s_9.m4s\n", name)}
		}
	}
	return root
}

func readStream(t *testing.T, root fstest.MapFS) *Stream {
	stream, err := Read(root, "ch1/in")
	require.NoError(t, err)
	return stream
}

func expectLadders(t *testing.T, stream *Stream, channel *topology.Channel, expected string) gate.Stream {
	t.Helper()
	entry, err := stream.BuildMapEntry(testSteering, channel)
	require.NoError(t, err)
	actual := ""
	for _, ladder := range entry.Ladders {
		for _, track := range ladder {
			actual += fmt.Sprintf("%d:%d:%s ", track.Kbps, track.BandwidthKbps, track.Segments)
		}
	}
	if strings.TrimSpace(actual) != expected {
		t.Errorf("the ladders are %q, expected %q", actual, expected)
	}
	return entry
}

func expectInOrder(t *testing.T, text []byte, parts ...string) {
	t.Helper()
	rest := string(text)
	for _, part := range parts {
		var found bool
		_, rest, found = strings.Cut(rest, part)
		if !found {
			t.Fatalf("%q is missing or out of order in\n%s", part, text)
		}
	}
}

func TestPlaylistWithTwoAudioGroups(t *testing.T) {
	text := "\ufeff#EXTM3U\r\n\r\n"
	for index, group := range []string{"stereo", "surround"} {
		text += fmt.Sprintf("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%[1]q,NAME=\"a, b\",URI=\"%[1]s.m3u8\"\r\n", group)
		for _, kbps := range []int{900, 300, 550} {
			text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d000,CODECS=\"mp4a.40.2,avc1.64001f\",AUDIO=%q,CLOSED-CAPTIONS=NONE\r\nv%d.m3u8\r\n",
				kbps+64+192*index, group, kbps)
		}
	}
	stream := readStream(t, newRoot(text))
	entry := expectLadders(t, stream, newChannel(256, 300, 550, 900), "300:556:/ch1/*/v300_*.m4s 550:806:/ch1/*/v550_*.m4s 900:1156:/ch1/*/v900_*.m4s")
	if len(entry.Others) != 2 || entry.HoldBackSeconds != 10 || stream.Ladders[0][0].MinBandwidthKbps != 364 {
		t.Errorf("the entry is %+v for %+v", entry, stream)
	}
	expectLadders(t, stream, newChannel(256, 300, 550), "300:556:/ch1/*/v300_*.m4s 550:806:/ch1/*/v550_*.m4s 1156:1156:/ch1/*/v900_*.m4s")
	if _, err := stream.BuildMapEntry(testSteering, newChannel(0, 300, 550, 900)); !strings.Contains(fmt.Sprint(err), "audio_kbps") {
		t.Errorf("the error for undeclared audio is %v", err)
	}
	expectInOrder(t, stream.BuildManifest(testSteering),
		"#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"https://steer.example/v1/steer?token=@TOKEN@&a=b\",PATHWAY-ID=\"@PATHWAY@\"\n",
		`GROUP-ID="stereo-a",NAME="a, b",URI="https://a.example/s/@TOKEN@/ch1/stereo.m3u8",STABLE-RENDITION-ID="steer-0"`,
		"AUDIO=\"surround-a\",CLOSED-CAPTIONS=NONE,PATHWAY-ID=\"a\",STABLE-VARIANT-ID=\"steer-5\"\nhttps://a.example/s/@TOKEN@/ch1/v900.m3u8\n",
		"AUDIO=\"surround-b\",CLOSED-CAPTIONS=NONE,PATHWAY-ID=\"b\",STABLE-VARIANT-ID=\"steer-5\"\nhttps://b.example/s/@TOKEN@/ch1/v900.m3u8\n")
}

func TestEachCodecHasItsOwnLadder(t *testing.T) {
	text := "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=64000,CODECS=\"mp4a.40.2\"\naudio.m3u8\n"
	for index, kbps := range []int{300, 310, 520, 550, 830, 900, 1100, 1300, 2000, 2200, 2600, 3200, 3400, 4700, 4800, 6100, 6200, 8000} {
		text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d000,CODECS=%q\n%[1]d.m3u8\n", kbps, []string{"hvc1.1.6.L93", "avc1.64001f"}[index%2])
	}
	entry, err := readStream(t, newRoot(text)).BuildMapEntry(testSteering, newChannel(0, 310, 1300, 8000))
	require.NoError(t, err)
	rungs := make([][]int64, len(entry.Ladders))
	for index, ladder := range entry.Ladders {
		for _, track := range ladder {
			rungs[index] = append(rungs[index], track.Kbps)
		}
	}
	const expected = "[310 1300 1300 1300 8000 8000 8000 8000 8000]"
	if fmt.Sprint(rungs) != "["+expected+" "+expected+"]" {
		t.Errorf("the rungs are %v, expected %s for each of two codecs", rungs, expected)
	}
}

func TestMPDWithInheritedTemplates(t *testing.T) {
	stream := readStream(t, newRoot("\ufeff"+testMPD))
	entry := expectLadders(t, stream, newChannel(256, 300, 900), "300:556:/ch1/media/v1/*.m4s 900:1156:/ch1/media/v2/*.m4s")
	if entry.Ladders[0][0].Init != "/ch1/media/300000.mp4" || entry.Others[0] != (gate.Track{Segments: "/ch1/media/audio/stereo-*.m4s", SegmentBytes: 16_000}) {
		t.Errorf("the entry is %+v", entry)
	}
	steered := stream.BuildManifest(testSteering)
	expectInOrder(t, steered, `suggestedPresentationDelay="PT10S"`, "<ProgramInformation/>",
		`<BaseURL serviceLocation="a">https://a.example/s/@TOKEN@/ch1/media/</BaseURL>`,
		`<Location serviceLocation="b">https://b.example/s/@TOKEN@/ch1/steered</Location>`, "<BaseURL>audio/</BaseURL>",
		`<ContentSteering defaultServiceLocation="@PATHWAY@" queryBeforeStart="true">https://steer.example/v1/steer?token=@TOKEN@&amp;a=b<`)
	if strings.Contains(string(steered), "packager.example") {
		t.Error("the packager's Location remains")
	}
}

func TestBadInputNamesItsCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                            "expected a playlist",
		"<MPD><Period>":               "expected a playlist",
		"<MPD/>":                      "no video rendition",
		"#EXTM3U\n#EXTINF:2,\n1.ts\n": "expected a multivariant playlist",
		"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=x\na.m3u8":                   `BANDWIDTH "x"`,
		"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nhttps://origin.example/a": "not below the media root",
		"#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"?token=@TOKEN@\"":   "already steered",
		strings.ReplaceAll(testMPD, "SegmentTemplate", "SegmentList"):      "expected a SegmentTemplate",
	} {
		if _, err := Read(newRoot(text), "ch1/in"); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error for %.60q is %v, expected %q", text, err, expected)
		}
	}
}

func TestSubstitutionNeedsSelfContainedSegments(t *testing.T) {
	box := func(name, content string) string {
		return string(binary.BigEndian.AppendUint32(nil, uint32(8+len(content)))) + name + content
	}
	const (
		parameterSet = "\x00\x00\x00\x02\x67\x42"
		keyFrame     = "\x00\x00\x00\x06\x65\x00\x00\x00\x02\x67"
	)
	steering := testSteering
	steering.Substitute = true
	for segment, isSelfContained := range map[string]bool{
		box("moof", "") + box("mdat", keyFrame):                   false,
		box("moof", "") + box("mdat", parameterSet+keyFrame):      true,
		box("moov", "") + box("moof", "") + box("mdat", keyFrame): true,
		"\x47\x40\x00\x00\x01\x67":                                true,
		"\x47\x40\x00\x00\x01\x65":                                false,
	} {
		root := newRoot(testMPD)
		root["ch1/media/v1/00001.m4s"] = &fstest.MapFile{Data: []byte(segment)}
		root["ch1/media/v2/00001.m4s"] = &fstest.MapFile{Data: []byte(segment)}
		_, err := readStream(t, root).BuildMapEntry(steering, newChannel(256, 300, 900))
		if (err == nil) != isSelfContained || err != nil && !strings.Contains(err.Error(), "repeat-headers=1") {
			t.Errorf("the error for the segment %q is %v", segment, err)
		}
	}
}
