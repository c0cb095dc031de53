package manifest

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/spending"
)

// addPlaylist adds a live playlist whose lines are tags, or else segments of 2 s.
func addPlaylist(root fstest.MapFS, path string, lines ...string) {
	text := "#EXTM3U\n"
	for _, line := range lines {
		if line[0] != '#' {
			text += "#EXTINF:2,\n"
		}
		text += line + "\n"
	}
	root["ch1/"+path] = &fstest.MapFile{Data: []byte(text)}
}

func formatVariants(attributes string, paths ...string) (text string) {
	for index, path := range paths {
		text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d000,CODECS=\"avc1\"%s\n%s\n", 300+600*index, strings.ReplaceAll(attributes, "%d", fmt.Sprint(index)), path)
	}
	return text
}

func TestPatternsOfCommonNames(t *testing.T) {
	// In the names, R is the rendition's index and N the segment's number.
	for _, test := range []struct{ playlist, segment, expected string }{
		{"stream_R.m3u8", "stream_RN.ts", "stream_R*.ts"},
		{"sport1_Rp/index.m3u8", "segment0000N.ts", "sport1_Rp/segment*.ts"},
		{"sport-2_R.m3u8", "media/sport-2_R_N.ts", "media/sport-2_R_*.ts"},
		{"vR/index.m3u8", "203006011200-N.ts", "vR/*-*.ts"},
		{"vR.m3u8", "2030/06/01/R-N.ts", "*/*/*/R-*.ts"},
		{"vR/match_20300601.m3u8", "match_20300601_N.ts", "vR/match_*_*.ts"},
		{"vR/match_2030-06-01.m3u8", "match_2030-06-01_N.ts", "vR/match_*-*-*_*.ts"},
		{"match_20300601/vR.m3u8", "match_20300601_R_N.ts", "match_20300601/match_*_R_*.ts"},
		{"match_203006011400_R.m3u8", "match_203006011400_R_N.ts", "match_203006011400_R_*.ts"},
		{"vR/match_2030060114.m3u8", "match_2030060114_N.ts", "vR/match_*_*.ts"},
		{"vR.m3u8", "vR_190000000R_N.ts", "vR_*_*.ts"},
	} {
		fill := func(text string, rendition, number int) string {
			return strings.NewReplacer("R", fmt.Sprint(rendition), "N", fmt.Sprint(number)).Replace(text)
		}
		root := newRoot("#EXTM3U\n#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",URI=\"text.m3u8\"\n" + formatVariants("", fill(test.playlist, 0, 0), fill(test.playlist, 1, 0)))
		addPlaylist(root, "text.m3u8", "text7.vtt", "text8.vtt")
		for rendition := range 2 {
			addPlaylist(root, fill(test.playlist, rendition, 0), fill(test.segment, rendition, 7), fill(test.segment, rendition, 8))
		}
		expectLadders(t, readStream(t, root), newChannel(0, 300, 900), "300:300:/ch1/"+fill(test.expected, 0, 0)+" 900:900:/ch1/"+fill(test.expected, 1, 0))
	}
}

func TestStreamMapHasTheKeysOfThePop(t *testing.T) {
	formatKey := func(uri string) string { return `#EXT-X-KEY:METHOD=AES-128,URI="` + uri + `"` }
	root := newRoot("#EXTM3U\n#EXT-X-SESSION-KEY:METHOD=AES-128,URI=\"session.key\"\n" + formatVariants("", "a.m3u8", "b.m3u8"))
	addPlaylist(root, "a.m3u8", formatKey("keys/7.key?v=1"), "a7.ts", formatKey("keys/8.key"), "a8.ts")
	addPlaylist(root, "b.m3u8", formatKey("skd://b"), "b7.ts", formatKey("//keys.example/b"), "b8.ts")
	stream := readStream(t, root)
	entry := expectLadders(t, stream, newChannel(0, 300, 900), "300:300:/ch1/a*.ts 900:900:/ch1/b*.ts")
	if actual := fmt.Sprint(entry.Keys); actual != "[/ch1/keys/*.key /ch1/session.key]" {
		t.Errorf("the keys are %s", actual)
	}
	if _, err := stream.CheckSegments(); !strings.Contains(fmt.Sprint(err), "different keys") {
		t.Errorf("the error for a substitution is %v", err)
	}
	expectInOrder(t, stream.BuildManifest(Steering{Path: "/steered/ch1.m3u8"}), `URI="../ch1/session.key"`)
	addPlaylist(root, "a.m3u8", formatKey("/keys/7.key"), "a7.ts", formatKey("keys/fab.key"), "a8.ts")
	if actual := fmt.Sprint(readStream(t, root).keys); actual != "[/ch1/keys/fab.key /ch1/session.key]" {
		t.Errorf("the keys are %s, expected only those with relative URIs", actual)
	}
}

func TestIFramePlaylistMayListRangesOfTheVideoSegments(t *testing.T) {
	root := newRoot("#EXTM3U\n" + formatVariants("", "a.m3u8") + "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=9,URI=\"frames.m3u8\"\n")
	addPlaylist(root, "a.m3u8", "7.ts", "8.ts")
	addPlaylist(root, "frames.m3u8", "#EXT-X-BYTERANGE:9@0", "7.ts", "#EXT-X-BYTERANGE:9@0", "8.ts")
	stream := readStream(t, root)
	entry := expectLadders(t, stream, newChannel(0, 300), "300:300:/ch1/*.ts")
	if _, err := stream.CheckSegments(); entry.Others[0].Playlist != "/ch1/frames.m3u8" || !strings.Contains(fmt.Sprint(err), "byte ranges") {
		t.Errorf("the other tracks are %+v, and the error for a substitution is %v", entry.Others, err)
	}
}

func TestEachCameraAngleHasALadder(t *testing.T) {
	for _, mainURI := range []string{"", `,URI="mainR.m3u8"`} {
		text := "#EXTM3U\n"
		for _, index := range []string{"0", "1"} {
			text += strings.ReplaceAll(`#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="vR",NAME="main"`+mainURI+"\n", "R.m3u8", index+".m3u8")
			text += `#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="vR",NAME="goal",URI="goal` + index + ".m3u8\"\n"
			text = strings.ReplaceAll(text, `"vR"`, `"v`+index+`"`)
		}
		stream := readStream(t, newRoot(text+formatVariants(`,VIDEO="v%d"`, "main0.m3u8", "main1.m3u8")))
		expectLadders(t, stream, newChannel(0, 300, 900), "300:300:/ch1/*/main0_*.m4s 900:900:/ch1/*/main1_*.m4s 300:300:/ch1/*/goal0_*.m4s 900:900:/ch1/*/goal1_*.m4s")
	}
}

func TestSwitchableAdaptationSetsAreOneLadder(t *testing.T) {
	text := "<MPD><Period>"
	for id, kbps := range []int{300, 900, 2000} {
		text += fmt.Sprintf(`<AdaptationSet id="%d" contentType="video" codecs="avc1"><ContentProtection cenc:default_KID="%[1]d"/>
<SupplementalProperty schemeIdUri="urn:mpeg:dash:adaptation-set-switching:2016" value="%d"/>
<SegmentTemplate duration="2" media="$RepresentationID$/$Number$.m4s"/><Representation id="%d" bandwidth="%[3]d000"/></AdaptationSet>`, id, max(0, id-1), kbps)
	}
	stream := readStream(t, newRoot(text+"</Period></MPD>"))
	channel := newChannel(0, 300, 900, 2000)
	expectLadders(t, stream, channel, "300:300:/ch1/300/*.m4s 900:900:/ch1/900/*.m4s 2000:2000:/ch1/2000/*.m4s")
	if _, err := stream.CheckSegments(); !strings.Contains(fmt.Sprint(err), "different keys") {
		t.Errorf("the error for a substitution is %v", err)
	}
	if lowest := string(stream.BuildManifests(Steering{Path: "/@KBPS@"}, channel)["/600"]); strings.Count(lowest, "<AdaptationSet") != 1 {
		t.Errorf("the lowest rung's manifest is %s, expected one adaptation set", lowest)
	}
}

func TestRenditionKeepsItsRungWhenALiveMPDRaisesItsBandwidth(t *testing.T) {
	directory := t.TempDir()
	writeMPD := func(text string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "in.mpd"), []byte(text), 0o644))
	}
	writeMPD(testMPD)
	publisher, err := NewPublisher(directory, "in.mpd", importChannel(t, readStream(t, newRoot(testMPD))), Steering{Path: "@KBPS@.mpd"})
	require.NoError(t, err)
	_, _, err = publisher.PublishAll("")
	require.NoError(t, err)
	writeMPD(strings.Replace(testMPD, "256000", "257000", 1))
	warning, err := publisher.RefreshManifest()
	require.NoError(t, err)
	for name, expectedCount := range map[string]int{"556.mpd": 1, "1156.mpd": 2} {
		content, _ := os.ReadFile(filepath.Join(directory, name))
		if text := string(content); strings.Count(text, `id="v`) != expectedCount || !strings.Contains(text, "257000") || warning == "" {
			t.Errorf("%s is %s with the warning %q, expected %d video renditions and the new bandwidth", name, text, warning, expectedCount)
		}
	}
}

// readDVRStream returns a stream whose playlist has segmentCount segments.
func readDVRStream(t *testing.T, segmentCount int) *Stream {
	root := newRoot("#EXTM3U\n" + formatVariants("", "a.m3u8"))
	addPlaylist(root, "a.m3u8", slices.Repeat([]string{"segment00007.ts", "segment00008.ts"}, segmentCount/2)...)
	return readStream(t, root)
}

// checkReloadsArePaid returns an error if a player without the module downloads more of stream than the worst case of channel.
func checkReloadsArePaid(stream *Stream, channel *topology.Channel) error {
	// The retry rate must not pay for the reloads, since a longer manifest does not have it.
	channel.Player.RetryInterval = time.Hour
	deployment := roletest.NewDeployment()
	deployment.Budget.ReservesWorstCase = true
	model := spending.NewCostModel(topology.New(deployment))
	model.Topology.Channels[0] = *channel
	paidKbps := int64(model.ComputeManifestRate(0, 0, 0) / model.Topology.Pops[0].Price.RateAt(1))
	if billedKbps := stream.Ladders[0][0].BandwidthKbps + stream.ComputeReloadKbps(testSteering); billedKbps > paidKbps {
		return fmt.Errorf("a viewer downloads %d kbit/s, and its grant pays for %d", billedKbps, paidKbps)
	}
	return nil
}

func TestChannelPaysForThePlaylistsOfAPopWithoutAGate(t *testing.T) {
	stream := readDVRStream(t, 1800)
	require.NoError(t, checkReloadsArePaid(stream, importChannel(t, stream)))
}

func TestChannelPaysForAPlaylistThatHasGrown(t *testing.T) {
	channel := importChannel(t, readDVRStream(t, 2))
	require.NoError(t, checkReloadsArePaid(readDVRStream(t, 1800), channel))
	// A longer one is overhead, unless reload_kbps declares it.
	twoHours := readDVRStream(t, 3600)
	if checkReloadsArePaid(twoHours, channel) == nil {
		t.Error("an unset reload_kbps pays for a playlist of 2 h, expected about 1 h")
	}
	require.NoError(t, checkReloadsArePaid(twoHours, importChannel(t, twoHours)))
}

func TestChannelWithoutReloadKbpsPaysForItsPlaylists(t *testing.T) {
	stream := readDVRStream(t, 1800)
	channel := importChannel(t, stream)
	channel.Encoding.ReloadKbps, channel.ReloadBilledKbps = 0, 0
	require.NoError(t, checkReloadsArePaid(stream, channel))
}

func TestChannelSubtractsEachVariantsOwnAudio(t *testing.T) {
	root := newRoot(`#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="0",URI="small.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="1",URI="large.m3u8"
` + formatVariants(`,AUDIO="%d"`, "low.m3u8", "high.m3u8"))
	for name, kbps := range map[string]int{"small": 64, "large": 256} {
		root["ch1/20300601/"+name+"_9.m4s"] = &fstest.MapFile{Data: make([]byte, 250*kbps)}
	}
	if actual, expected := fmt.Sprint(readStream(t, root).DescribeChannel("sport").Renditions), "[{avc 236 [300]} {avc 644 [900]}]"; actual != expected {
		t.Errorf("the renditions are %s, expected %s", actual, expected)
	}
}

func TestSubstitutionNeedsOneTimescaleAndTrackID(t *testing.T) {
	box := func(name string, content []byte) []byte {
		return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(8+len(content))), []byte(name), content)
	}
	buildHeader := func(name string, value uint32) []byte {
		return box(name, append(binary.BigEndian.AppendUint32(make([]byte, 12), value), make([]byte, 8)...))
	}
	type track struct{ id, timescale uint32 }
	for other, isAccepted := range map[track]bool{{1, 30_000}: true, {1, 60_000}: false, {2, 30_000}: false} {
		root := newRoot(testMPD)
		for name, value := range map[string]track{"300000": {1, 30_000}, "900000": other} {
			headers := slices.Concat(buildHeader("tkhd", value.id), box("mdia", buildHeader("mdhd", value.timescale)))
			root["ch1/media/"+name+".mp4"] = &fstest.MapFile{Data: box("moov", box("trak", headers))}
		}
		for _, name := range []string{"v1", "v2"} {
			root["ch1/media/"+name+"/1.m4s"] = &fstest.MapFile{Data: box("mdat", []byte("\x00\x00\x00\x02\x67\x42"))}
		}
		if _, err := readStream(t, root).CheckSegments(); (err == nil) != isAccepted || err != nil && !strings.Contains(err.Error(), "timescale") {
			t.Errorf("the error for the track %+v is %v", other, err)
		}
	}
}

func TestRenditionWhoseNameExtendsAnotherIsRefusedIfTheirFilesAreAmbiguous(t *testing.T) {
	for _, test := range []struct {
		higherName, numberFormat string
		isAmbiguous              bool
	}{{"s_10", "%d", false}, {"s_11", "%d", true}, {"s_10", "%03d", true}} {
		root := newRoot("#EXTM3U\n" + formatVariants("", "s_1.m3u8", test.higherName+".m3u8"))
		for _, name := range []string{"s_1", test.higherName} {
			addPlaylist(root, name+".m3u8", fmt.Sprintf(name+test.numberFormat+".ts", 0), fmt.Sprintf(name+test.numberFormat+".ts", 1))
		}
		_, err := Read(root, "ch1/in")
		if (err != nil) != test.isAmbiguous || err != nil && !strings.Contains(err.Error(), "cannot tell") {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}

func TestOneLongSegmentDoesNotRaiseTheUsualSize(t *testing.T) {
	buildPlaylistRoot := func(durations ...float64) fstest.MapFS {
		root := newRoot("#EXTM3U\n" + formatVariants("", "a.m3u8"))
		text := "#EXTM3U\n"
		for number, seconds := range durations {
			text += fmt.Sprintf("#EXTINF:%g,\na_%d.ts\n", seconds, number)
		}
		root["ch1/a.m3u8"].Data = []byte(text)
		return root
	}
	timeline := strings.Replace(testMPD, `duration="2000" media="$RepresentationID$/$Number%05d$.m4s" initialization="$Bandwidth$.mp4"/>`,
		`media="$RepresentationID$/$Time$.m4s"><SegmentTimeline><S d="10000"/><S d="2000" r="3"/><S d="9000"/></SegmentTimeline></SegmentTemplate>`, 1)
	for index, test := range []struct {
		root            fstest.MapFS
		expectedSeconds float64
	}{
		{buildPlaylistRoot(10, 2, 2), 2}, {buildPlaylistRoot(10, 2), 2}, {buildPlaylistRoot(2, 0.04), 2}, {buildPlaylistRoot(6, 6, 1), 6}, {newRoot(timeline), 2},
	} {
		channel := newChannel(256, 300, 900)
		channel.Player.SegmentDuration = 2 * time.Second
		entry, err := readStream(t, test.root).BuildMapEntry(testSteering, channel)
		require.NoError(t, err)
		if actual, expected := entry.Ladders[0][0].SegmentBytes, computeBytes(300, test.expectedSeconds); actual != expected {
			t.Errorf("case %d has segment_bytes %d, expected %d", index, actual, expected)
		}
	}
}

func TestSubstitutionNeedsEqualNumbersInAllNames(t *testing.T) {
	for highPrefix, isAccepted := range map[string]bool{"1799472000_": true, "1799472003_": false} {
		root := newRoot("#EXTM3U\n" + formatVariants("", "low/a.m3u8", "high/a.m3u8"))
		for directory, prefix := range map[string]string{"low/": "1799472000_", "high/": highPrefix} {
			addPlaylist(root, directory+"a.m3u8", prefix+"7.m4s", prefix+"8.m4s")
			root["ch1/"+directory+prefix+"8.m4s"] = &fstest.MapFile{Data: []byte("\x00\x00\x00\x0emdat\x00\x00\x00\x02\x67\x42")}
		}
		if _, err := readStream(t, root).CheckSegments(); (err == nil) != isAccepted || err != nil && !strings.Contains(err.Error(), "numbers") {
			t.Errorf("the error for the prefix %s is %v", highPrefix, err)
		}
	}
}

func TestSubtitleRenditionsNameTheirPathway(t *testing.T) {
	root := newRoot("#EXTM3U\n#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",URI=\"text.m3u8\"\n" + formatVariants("", "a.m3u8", "b.m3u8"))
	for _, name := range []string{"text", "a", "b"} {
		addPlaylist(root, name+".m3u8", name+"7.ts", name+"8.ts")
	}
	playlist := string(readStream(t, root).BuildManifest(Steering{Path: "/ch1/out.m3u8", Pathways: []Pathway{{Name: "alpha"}, {Name: "bravo"}}}))
	for _, expected := range []string{`GROUP-ID="s-alpha".*PATHWAY-ID="alpha"`, `GROUP-ID="s-bravo".*PATHWAY-ID="bravo"`} {
		if !regexp.MustCompile(expected).MatchString(playlist) {
			t.Errorf("the playlist is %q, expected a line with %s", playlist, expected)
		}
	}
}
