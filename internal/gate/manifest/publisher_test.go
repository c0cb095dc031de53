package manifest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/require"
)

func TestPlaylistListsItsPopsOnlyWithinTheQueryLimit(t *testing.T) {
	root := newRoot("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=300000\nlow.m3u8\n")
	for popCount, expectsList := range map[int]bool{140: true, 500: false} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, root))
		steering := Steering{Path: "ch1/steered", ServerURL: testSteering.ServerURL}
		for index := range popCount {
			name := fmt.Sprintf("alpha-ap-southeast-2-sydney%03d", index)
			steering.Pathways = append(steering.Pathways, Pathway{Name: name, BaseURL: "https://" + name + ".example/"})
		}
		publisher, err := NewPublisher(directory, "ch1/in", newChannel(0, 300), steering)
		require.NoError(t, err)
		_, _, err = publisher.PublishAll("")
		require.NoError(t, err)
		content, err := os.ReadFile(filepath.Join(directory, "ch1", "steered"))
		require.NoError(t, err)
		if hasList := strings.Contains(string(content), "&pops="); hasList != expectsList {
			t.Errorf("the playlist of %d PoPs has the parameter pops: %t, expected %t", popCount, hasList, expectsList)
		}
	}
}

func TestStreamMapIsRefusedIfItsPatternMatchesTheFilesOfAnotherPlaylist(t *testing.T) {
	for _, test := range []struct {
		name, otherName, separator string
		isRefused                  bool
	}{
		{"ch1", "ch10", "", true}, {"ch11", "ch1", "", true}, {"ch1", "ch10", "_", false}, {"ch1", "ch2", "", false},
	} {
		root := newRoot("#EXTM3U\n" + formatVariants("", test.name+".m3u8"))
		for _, name := range []string{test.name, test.otherName} {
			addPlaylist(root, name+".m3u8", name+test.separator+"7.ts", name+test.separator+"8.ts")
		}
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, root))
		publisher, err := NewPublisher(directory, "ch1/in", newChannel(0, 300), Steering{Path: "ch1/steered"})
		require.NoError(t, err)
		_, _, err = publisher.PublishAll(filepath.Join(directory, "streams.json"))
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "cannot tell") {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}

func TestStreamMapFollowsThePeriodsOfAnMPD(t *testing.T) {
	directory := t.TempDir()
	mapPath := filepath.Join(directory, "streams.json")
	// Each period is given as the path of its initialization segment.
	writePeriods := func(initPaths ...string) {
		text := `<MPD type="dynamic">`
		for _, path := range initPaths {
			text += fmt.Sprintf(`<Period><AdaptationSet contentType="video"><SegmentTemplate initialization="%s" media="%s/$Number$.m4s" duration="2"/>
				<Representation bandwidth="300000"/></AdaptationSet></Period>`, path, filepath.Dir(path))
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, "in"), []byte(text+"</MPD>"), 0o644))
	}
	writePeriods("a/init")
	publisher, err := NewPublisher(directory, "in", newChannel(0, 300), Steering{Path: "steered"})
	require.NoError(t, err)
	_, _, err = publisher.PublishAll(mapPath)
	require.NoError(t, err)
	for _, step := range []struct{ periods, expected string }{
		{"a/init b/init", "a/* b/*"}, {"c/init", "a/* b/* c/*"}, {"c/init c/other", "c/* c/other"},
	} {
		writePeriods(strings.Fields(step.periods)...)
		warning, err := publisher.RefreshManifest()
		require.NoError(t, err)
		content, err := os.ReadFile(mapPath)
		require.NoError(t, err)
		for _, pattern := range []string{"a/*", "b/*", "c/*", "c/other"} {
			if isMapped := strings.Contains(string(content), `"/`+pattern); isMapped != strings.Contains(step.expected, pattern) || warning != "" {
				t.Errorf("with the periods %s, the map has %s: %t, and the warning is %q", step.periods, pattern, isMapped, warning)
			}
		}
	}
}

func TestStreamMapAwaitsTheEndOfAMinuteThatIsInTheNames(t *testing.T) {
	root := newRoot("#EXTM3U\n" + formatVariants("", "match_203006011400.m3u8"))
	addPlaylist(root, "match_203006011400.m3u8", "match_203006011400_7.ts", "match_203006011400_8.ts")
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, root))
	publisher, err := NewPublisher(directory, "ch1/in", newChannel(0, 300), Steering{Path: "ch1/steered"})
	require.NoError(t, err)
	localZone := time.FixedZone("", 2*3600)
	for _, packagerZone := range []*time.Location{localZone, time.UTC} {
		for second, expected := range map[int]time.Duration{-600: 0, 8: 57 * time.Second, 62: 3 * time.Second, 65: 0} {
			delay, err := publisher.ComputeNamingDelay(time.Date(2030, 6, 1, 14, 0, second, 0, packagerZone).In(localZone))
			if err != nil || delay != expected {
				t.Errorf("%d s after the start, the delay is %v with the error %v, expected %v", second, delay, err, expected)
			}
		}
	}
}

func TestStreamMapGainsAValidPeriodAfterAnUnusableOne(t *testing.T) {
	directory := t.TempDir()
	mapPath := filepath.Join(directory, "streams.json")
	text := `<MPD type="dynamic">`
	appendPeriod := func(name string, kbps int) {
		text += fmt.Sprintf(`<Period><AdaptationSet contentType="video"><SegmentTemplate initialization="%s/init" media="%[1]s/$Number$.m4s" duration="2"/>
			<Representation bandwidth="%d000"/></AdaptationSet></Period>`, name, kbps)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "in"), []byte(text+"</MPD>"), 0o644))
	}
	appendPeriod("first", 300)
	publisher, err := NewPublisher(directory, "in", newChannel(0, 300, 1200), Steering{Path: "steered"})
	require.NoError(t, err)
	_, _, err = publisher.PublishAll(mapPath)
	require.NoError(t, err)
	appendPeriod("advertisement", 1200)
	appendPeriod("second", 300)
	warning, err := publisher.RefreshManifest()
	require.NoError(t, err)
	content, err := os.ReadFile(mapPath)
	require.NoError(t, err)
	expectInOrder(t, content, `"/second/*`, `"/advertisement/*`)
	expectInOrder(t, []byte(warning), "needs 1200 kbit/s")
}

// watchFixture publishes an MPD for a channel with the rungs 300, 1200 and 3000.
type watchFixture struct {
	*testing.T
	publisher *Publisher
	directory string
}

func newWatchFixture(t *testing.T, steering Steering, periods ...string) *watchFixture {
	f := &watchFixture{T: t, directory: t.TempDir()}
	f.writePeriods(periods...)
	f.writeSegments(strings.Fields(strings.Join(periods, " "))...)
	var err error
	f.publisher, err = NewPublisher(f.directory, "in", newChannel(0, 300, 1200, 3000), steering)
	require.NoError(t, err)
	_, _, err = f.publisher.PublishAll(filepath.Join(f.directory, "streams.json"))
	require.NoError(t, err)
	return f
}

// writePeriods takes each period as a list of NAME:KBPS, one for each rendition.
func (f *watchFixture) writePeriods(periods ...string) {
	text := `<MPD type="dynamic">`
	for _, period := range periods {
		text += `<Period><AdaptationSet contentType="video"><SegmentTemplate media="$RepresentationID$-$Number$.m4s" duration="2"/>`
		for rendition := range strings.FieldsSeq(period) {
			name, kbps, _ := strings.Cut(rendition, ":")
			text += fmt.Sprintf(`<Representation id="%s" bandwidth="%s000"/>`, name, kbps)
		}
		text += "</AdaptationSet></Period>"
	}
	require.NoError(f, os.WriteFile(filepath.Join(f.directory, "in"), []byte(text+"</MPD>"), 0o644))
}

// writeSegments writes a self-contained segment for each of renditions.
func (f *watchFixture) writeSegments(renditions ...string) {
	for _, rendition := range renditions {
		name, _, _ := strings.Cut(rendition, ":")
		require.NoError(f, os.WriteFile(filepath.Join(f.directory, name+"-1.m4s"), []byte("\x00\x00\x00\x08moov"), 0o644))
	}
}

func (f *watchFixture) refreshPeriods(periods ...string) (warning string) {
	f.writePeriods(periods...)
	warning, err := f.publisher.RefreshManifest()
	require.NoError(f, err)
	return warning
}

func (f *watchFixture) readFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(f.directory, name))
	require.NoError(f, err)
	return content
}

func (f *watchFixture) expectMappedLadders(expected string) {
	f.Helper()
	var streamMap gate.StreamMap
	require.NoError(f, json.Unmarshal(f.readFile("streams.json"), &streamMap))
	var ladders [][]string
	for _, ladder := range streamMap.Streams[0].Ladders {
		var names []string
		for _, track := range ladder {
			names = append(names, strings.TrimSuffix(track.Segments[1:], "-*.m4s"))
		}
		ladders = append(ladders, names)
	}
	if actual := fmt.Sprint(ladders); actual != expected {
		f.Errorf("the stream map has the ladders %s, expected %s", actual, expected)
	}
}

func TestPeriodIsSubstitutedOnlyOnceItsSegmentsAreChecked(t *testing.T) {
	periods := []string{"a:300 b:1200", "c:300 d:1200"}
	f := newWatchFixture(t, Steering{Path: "steered", Substitute: true}, periods[0])
	expectInOrder(t, []byte(f.refreshPeriods(periods...)), "no file below the media root matches /c-*.m4s")
	f.expectMappedLadders("[[a b] [c] [d]]")
	f.writeSegments("c", "d")
	require.NoError(t, os.Remove(filepath.Join(f.directory, "a-1.m4s")))
	if warning := f.refreshPeriods(periods...); warning != "" {
		t.Errorf("the warning is %q, expected none", warning)
	}
	f.expectMappedLadders("[[a b] [c d]]")
}

// A gate without an edge takes its floor from the first rendition of the stream map.
func TestStreamMapStartsWithARenditionOfTheLowestRung(t *testing.T) {
	f := newWatchFixture(t, Steering{Path: "steered"}, "a:300")
	for _, period := range []string{"b:1200", "c:1200", "d:1200"} {
		f.refreshPeriods(period)
	}
	f.expectMappedLadders("[[a] [d] [c]]")
}

func TestManifestOfARungIsLimitedInPeriodsThatShareRenditions(t *testing.T) {
	f := newWatchFixture(t, Steering{Path: "steered-@KBPS@"}, "a:300 b:1200")
	warning := f.refreshPeriods("a:300 b:1200", "a:300 b:1200 c:3000", "b:1200 c:3000")
	f.expectMappedLadders("[[a b c]]")
	for rung, expected := range []string{"aab", "ababb", "ababcbc"} {
		actual := ""
		content := f.readFile(fmt.Sprint("steered-", f.publisher.Channel.ComputeLimit(rung)))
		for _, element := range strings.Split(string(content), `<Representation id="`)[1:] {
			actual += element[:1]
		}
		if actual != expected {
			t.Errorf("the manifest of rung %d has the renditions %s with the warning %q, expected %s", rung, actual, warning, expected)
		}
	}
}

func TestRefreshReturnsEveryWarning(t *testing.T) {
	f := newWatchFixture(t, Steering{Path: "steered"}, "a:300 b:1200 c:3000")
	expectInOrder(t, []byte(f.refreshPeriods("a:300 b:1300 c:3100", "d:1200")), "keeps the rung 1200", "keeps the rung 3000", "needs 1200 kbit/s")
}

func TestStreamMapMarksOnlyASelfContainedStream(t *testing.T) {
	for box, expected := range map[string]bool{"moov": true, "moof": false} {
		root := newRoot("#EXTM3U\n" + formatVariants("", "low.m3u8"))
		root["ch1/20300601/low_9.m4s"] = &fstest.MapFile{Data: []byte("\x00\x00\x00\x08" + box)}
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, root))
		publisher, err := NewPublisher(directory, "ch1/in", newChannel(0, 300), Steering{Path: "ch1/steered"})
		require.NoError(t, err)
		_, entry, err := publisher.PublishAll(filepath.Join(directory, "streams.json"))
		if err != nil || entry.IsSelfContained != expected {
			t.Errorf("with the box %s, IsSelfContained is %t with the error %v", box, entry.IsSelfContained, err)
		}
	}
}
