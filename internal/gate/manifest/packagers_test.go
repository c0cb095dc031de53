package manifest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/lab/require"
)

func expectEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func listURIs(playlist []byte) (uris []string) {
	for _, reference := range hls.ListReferences(string(playlist)) {
		uris = append(uris, reference.URI)
	}
	return uris
}

// listMatches returns the first group of each match of pattern in text.
func listMatches(pattern string, text []byte) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		groups = append(groups, string(match[1]))
	}
	return groups
}

func publishRoot(t *testing.T, root fstest.MapFS, steering Steering) error {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, root))
	steering.Path = "ch1/steered"
	publisher, err := NewPublisher(directory, "ch1/in", newChannel(0, 300, 900), steering)
	require.NoError(t, err)
	_, _, err = publisher.PublishAll(filepath.Join(directory, "streams.json"))
	return err
}

func TestPatternsAreThoseOfTheContent(t *testing.T) {
	// In the lines, R is the rendition's name.
	for name, lines := range map[string]string{
		"gaps":                    "#EXT-X-GAP missing.ts R7.ts #EXT-X-GAP missing.ts #EXT-X-GAP missing.ts R8.ts",
		"a longer break":          "R7.ts R8.ts #EXT-X-DISCONTINUITY ../ads/R/1.ts ../ads/R/2.ts ../ads/R/3.ts",
		"a break on another CDN":  "https://ads.example/ch1/R1.ts https://ads.example/ch1/R2.ts R7.ts R8.ts",
		"a variable":              `#EXT-X-DEFINE:NAME="name",VALUE="R" {$name}7.ts {$name}8.ts`,
		"an imported variable":    `#EXT-X-DEFINE:IMPORT="base" {$base}R7.ts {$base}R8.ts`,
		"absolute URLs":           "https://origin.example/ch1/R7.ts?m=1 https://origin.example/ch1/R8.ts?m=1",
		"URLs that lack the host": "/ch1/R7.ts /ch1/R8.ts",
	} {
		t.Run(name, func(t *testing.T) {
			root := newRoot("#EXTM3U\n" + `#EXT-X-DEFINE:NAME="base",VALUE="https://origin.example/ch1/"` + "\n" + formatVariants("", "a.m3u8", "b.m3u8"))
			for _, rendition := range []string{"a", "b"} {
				addPlaylist(root, rendition+".m3u8", strings.Fields(regexp.MustCompile(`\bR|R\b`).ReplaceAllString(lines, rendition))...)
				root["ch1/"+rendition+"8.ts"] = &fstest.MapFile{}
			}
			stream := readStream(t, root)
			entry := expectLadders(t, stream, newChannel(0, 300, 900), "300:300:/ch1/a*.ts 900:900:/ch1/b*.ts")
			expectEqual(t, "problems", stream.Problems, "[]")
			served := entry.NormalizePlaylist("/ch1/a.m3u8", string(root["ch1/a.m3u8"].Data))
			expectInOrder(t, []byte(served), "\na8.ts")
			expectEqual(t, "advertisements on another CDN", strings.Count(served, "ads.example"), strings.Count(lines, "ads.example"))
		})
	}
}

func TestSegmentsWithoutAPatternAreLeftToThePlaylist(t *testing.T) {
	for _, lines := range []string{"R_f3a.ts R_c0ffee.ts", "slate7.ts slate8.ts"} {
		root := newRoot("#EXTM3U\n" + formatVariants("", "a.m3u8", "b.m3u8"))
		for _, name := range []string{"a", "b"} {
			addPlaylist(root, name+".m3u8", strings.Fields(strings.ReplaceAll(lines, "R", name))...)
		}
		expectLadders(t, readStream(t, root), newChannel(0, 300, 900), "300:300: 900:900:")
		require.NoError(t, publishRoot(t, root, testSteering))
	}
}

func TestAbsoluteSegmentsNeedAGateAtEveryPop(t *testing.T) {
	root := newRoot("#EXTM3U\n" + formatVariants("", "a.m3u8"))
	addPlaylist(root, "a.m3u8", "/ch1/7.ts", "/ch1/8.ts")
	require.NoError(t, publishRoot(t, root, testSteering))
	steering := testSteering
	steering.HasUngatedPathway = true
	expectInOrder(t, fmt.Append(nil, publishRoot(t, root, steering)), `"/ch1/7.ts", which is not relative`)
}

func TestUnusableRenditionsLeaveTheOthersPublished(t *testing.T) {
	root := newRoot(`#EXTM3U
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="one file",URI="text.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="other host",URI="https://text.example/fr"
#EXT-X-STREAM-INF:BANDWIDTH=many
broken.m3u8
` + formatVariants(`,SUBTITLES="s"`, "a.m3u8", "missing.m3u8", "https://other.example/c"))
	addPlaylist(root, "text.m3u8", "all.vtt", "#EXT-X-ENDLIST")
	delete(root, "ch1/missing.m3u8")
	stream := readStream(t, root)
	entry := expectLadders(t, stream, newChannel(0, 300, 900), "300:300:/ch1/*/a_*.m4s 900:900:")
	expectEqual(t, "subtitles", entry.Others[0].Segments, "/ch1/all.vtt")
	expectInOrder(t, fmt.Append(nil, stream.Problems), `BANDWIDTH "many"`, "other.example", "missing.m3u8")
	expectEqual(t, "URIs", listURIs(stream.BuildManifest(Steering{Path: "/ch1/out", Pathways: []Pathway{{Name: "a"}}})),
		"[/s/@TOKEN@/ch1/text.m3u8 https://text.example/fr /s/@TOKEN@/ch1/a.m3u8 /s/@TOKEN@/ch1/missing.m3u8]")
}

func TestPackagersPathwaysAndHostsAreReplaced(t *testing.T) {
	steered := "#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"https://previous.example/\",PATHWAY-ID=\"y\"\n"
	redundant := "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"y\",URI=\"/ch1/audio.m3u8\"\n"
	for _, host := range []string{"x", "y"} {
		base := "https://" + host + ".example/ch1/"
		steered += fmt.Sprintf("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,URI=\"%saudio.m3u8\"\n", host, base) +
			formatVariants(fmt.Sprintf(",AUDIO=%q,PATHWAY-ID=%[1]q", host), base+"a.m3u8")
		redundant += formatVariants(`,AUDIO="y"`, base+"a.m3u8")
	}
	for _, text := range []string{steered, redundant} {
		root := newRoot("audio.m3u8\na.m3u8")
		root["ch1/in"].Data = []byte(text)
		manifests := readStream(t, root).BuildManifests(testSteering, newChannel(0, 300))
		expectEqual(t, "URIs", listURIs(manifests["/ch1/steered"]), "[https://a.example/s/@TOKEN@/ch1/audio.m3u8 https://a.example/s/@TOKEN@/ch1/a.m3u8 "+
			"https://b.example/s/@TOKEN@/ch1/audio.m3u8 https://b.example/s/@TOKEN@/ch1/a.m3u8]")
		expectEqual(t, "steering servers", listMatches(`SERVER-URI="https://(\w+)`, manifests["/ch1/steered"]), "[steer]")
		expectEqual(t, "plain playlist", string(manifests["/ch1/plain-steered"]),
			"#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"y\",URI=\"audio.m3u8\"\n"+formatVariants(`,AUDIO="y"`, "a.m3u8"))
	}
}

func TestTokenVariableIsDefinedOnce(t *testing.T) {
	steering := testSteering
	steering.TokenFromQuery = true
	for _, definition := range []string{`QUERYPARAM="token"`, `NAME="token",VALUE="x"`} {
		root := newRoot("#EXTM3U\n#EXT-X-DEFINE:" + definition + "\n" + formatVariants("", "a.m3u8"))
		expectEqual(t, "definitions", listMatches("DEFINE:(.*)", readStream(t, root).BuildManifest(steering)), `[QUERYPARAM="token"]`)
		addPlaylist(root, "a.m3u8", `#EXT-X-DEFINE:IMPORT="token"`, "7.ts?{$token}", "8.ts?{$token}")
		expectEqual(t, "an import of "+definition+" is refused", publishRoot(t, root, steering) != nil, strings.HasPrefix(definition, "NAME"))
	}
}

func TestEachEncoderOfRedundantVariantsHasALadder(t *testing.T) {
	for backups, expected := range map[string]string{
		formatVariants("", "c.m3u8", "d.m3u8"):                         "300:300:/ch1/*/c_*.m4s 900:900:/ch1/*/d_*.m4s",
		"#EXT-X-STREAM-INF:BANDWIDTH=895000,CODECS=\"avc1\"\nd.m3u8\n": "300:300:/ch1/*/a_*.m4s 900:895:/ch1/*/d_*.m4s",
	} {
		root := newRoot("#EXTM3U\n" + formatVariants("", "a.m3u8", "b.m3u8") + backups)
		stream := readStream(t, root)
		entry := expectLadders(t, stream, newChannel(0, 300, 900), "300:300:/ch1/*/a_*.m4s 900:900:/ch1/*/b_*.m4s "+expected)
		expectEqual(t, "ladder count", len(entry.Ladders), 2)
		expectEqual(t, "channel's ladder", importChannel(t, stream).Ladder, "[300 900]")
		require.NoError(t, publishRoot(t, root, testSteering))
	}
}

func TestPartialLadderIsListedOnlyFromItsRung(t *testing.T) {
	playlist := "#EXTM3U\n" + formatVariants("", "a.m3u8", "b.m3u8") + "#EXT-X-STREAM-INF:BANDWIDTH=15000000,CODECS=\"hvc1\"\nc.m3u8\n"
	mpd := "<MPD><Period>" + formatVideoSet("avc1", "", "a:300", "b:900") + formatVideoSet("hvc1", "", "c:15000") + "</Period></MPD>"
	for _, text := range []string{playlist, mpd} {
		stream := readStream(t, newRoot(text))
		channel := importChannel(t, stream)
		_, err := stream.BuildMapEntry(testSteering, channel)
		require.NoError(t, err)
		manifests := stream.BuildManifests(Steering{Path: "/ch1/@KBPS@"}, channel)
		for kbps, expected := range map[int]string{300: "[a]", 900: "[a b]", 15000: "[a b c]"} {
			expectEqual(t, "renditions", listMatches(`(?:\n|id=")([a-c])`, manifests[fmt.Sprint("/ch1/plain-", kbps)]), expected)
		}
	}
}

func TestPlainManifestNeedsNoPlaceholderOrVariable(t *testing.T) {
	steering := testSteering
	steering.Path, steering.TokenFromQuery = "/out/@KBPS@", true
	root := newRoot("a.m3u8\nb.m3u8")
	root["ch1/in"].Data = []byte("#EXTM3U\n#EXT-X-DEFINE:NAME=\"low\",VALUE=\"a\"\n" + formatVariants("", "{$low}.m3u8?v=1", "b.m3u8"))
	stream := readStream(t, root)
	expectEqual(t, "URIs", listURIs(stream.BuildManifests(steering, importChannel(t, stream))["/out/plain-300"]), "[../ch1/a.m3u8?v=1]")
	stream = readStream(t, newRoot(testMPD))
	plain := stream.BuildManifests(steering, importChannel(t, stream))["/out/plain-556"]
	expectEqual(t, "URLs", listMatches(`<(?:BaseURL|Location|ContentSteering)[^>]*>([^<]*)`, plain), "[../ch1/media/ audio/]")
	expectEqual(t, "video", listMatches(`id="(v\d)`, plain), "[v1]")
}

// formatVideoSet takes each rendition as NAME:KBPS. templatePrefix starts the URL of each segment.
func formatVideoSet(codec, templatePrefix string, renditions ...string) string {
	text := fmt.Sprintf(`<AdaptationSet codecs=%q><SegmentTemplate media="%s$RepresentationID$-$Number%%05d$.m4s" duration="2"/>`, codec, templatePrefix)
	for _, rendition := range renditions {
		name, kbps, _ := strings.Cut(rendition, ":")
		text += fmt.Sprintf(`<Representation id=%q bandwidth="%s000"/>`, name, kbps)
	}
	return text + "</AdaptationSet>"
}

func TestAbsoluteURLsOfAnMPDMoveToThePathways(t *testing.T) {
	const adPeriod = `<Period><BaseURL>https://ads.example/</BaseURL><AdaptationSet codecs="avc1"><Representation bandwidth="9"/></AdaptationSet></Period>`
	for _, test := range []struct{ top, period, templatePrefix, expectedBaseURLs, expectedMedia string }{
		{top: `<BaseURL serviceLocation="x">https://x.example/other/</BaseURL><BaseURL serviceLocation="y">https://y.example/ch1/media/</BaseURL>` +
			"<ContentSteering>https://previous.example/</ContentSteering>", expectedBaseURLs: "/s/@TOKEN@/ch1/media/"},
		{period: "<BaseURL>https://origin.example/ch1/media/</BaseURL><BaseURL>/ch1/media/</BaseURL>", expectedBaseURLs: "/s/@TOKEN@/ch1/ media/"},
		{top: "<BaseURL>https://x.example/other/</BaseURL>", period: "<BaseURL>/ch1/media/</BaseURL>", expectedBaseURLs: "/s/@TOKEN@/ch1/ media/"},
		{top: "<BaseURL>../other/</BaseURL>", templatePrefix: "https://origin.example/ch1/media/", expectedBaseURLs: "/s/@TOKEN@/other/", expectedMedia: "../ch1/media/"},
	} {
		root := newRoot("<MPD>" + test.top + "<Period>" + test.period + formatVideoSet("avc1", test.templatePrefix, "a:300") + "</Period>" + adPeriod + "</MPD>")
		root["ch1/media/a-00001.m4s"] = &fstest.MapFile{}
		stream := readStream(t, root)
		expectLadders(t, stream, newChannel(0, 300), "300:300:/ch1/media/a-*.m4s")
		steered := stream.BuildManifest(Steering{Path: "/ch1/out", ServerURL: "steer", Pathways: []Pathway{{Name: "a"}}})
		expectEqual(t, "BaseURLs", listMatches(`<BaseURL[^>]*>([^<]*)`, steered), "["+test.expectedBaseURLs+" https://ads.example/]")
		expectEqual(t, "template", listMatches(`media="([^$]*)`, steered), "["+test.expectedMedia+"]")
		expectEqual(t, "steering servers", listMatches(`<ContentSteering[^>]*>([^<]*)`, steered), "[steer]")
	}
}

func TestMPDWithoutTemplates(t *testing.T) {
	stream := readStream(t, newRoot(`<MPD><Period><AdaptationSet mimeType="video/mp4">
<Representation bandwidth="300000"><BaseURL>low.mp4</BaseURL><SegmentBase indexRange="8-9"><Initialization range="0-7"/></SegmentBase></Representation>
<Representation bandwidth="900000"><SegmentList duration="2"><Initialization sourceURL="v2/init.mp4"/><SegmentURL media="v2/7.m4s"/><SegmentURL media="v2/8.m4s"/></SegmentList></Representation>
</AdaptationSet><AdaptationSet mimeType="text/vtt"><Representation><BaseURL>fr.vtt</BaseURL></Representation></AdaptationSet></Period></MPD>`))
	entry := expectLadders(t, stream, newChannel(0, 300, 900), "300:300:/ch1/low.mp4 900:900:/ch1/v2/*.m4s")
	expectEqual(t, "other files", []string{entry.Ladders[0][1].Init, entry.Others[0].Segments}, "[/ch1/v2/init.mp4 /ch1/fr.vtt]")
}

func TestNoPeriodFreezesALiveMPD(t *testing.T) {
	content := "<Period>" + formatVideoSet("avc1", "", "a:300") + "</Period>"
	for name, period := range map[string]string{
		"on another CDN":        "<Period><BaseURL>https://ads.example/creative/</BaseURL>" + formatVideoSet("avc1", "", "x:300") + "</Period>",
		"with a malformed URL":  "<Period><BaseURL>%zz</BaseURL>" + formatVideoSet("avc1", "", "x:300") + "</Period>",
		"remote":                `<Period xlink:href="https://ads.example/break"/>`,
		"without a bandwidth":   "<Period>" + formatVideoSet("avc1", "", "x:none", "y:0") + "</Period>",
		"without addressing":    `<Period><AdaptationSet contentType="video"><Representation bandwidth="1"/></AdaptationSet></Period>`,
		"above the lowest rung": "<Period>" + formatVideoSet("avc1", "", "x:9000") + "</Period>",
		"with unlike templates": `<Period><AdaptationSet contentType="video"><Representation bandwidth="1"><BaseURL>x.mp4</BaseURL></Representation>` +
			`<Representation bandwidth="2"><SegmentTemplate media="y$Time$.m4s"/></Representation></AdaptationSet></Period>`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newWatchFixture(t, Steering{Path: "steered-@KBPS@", Substitute: true, Pathways: testSteering.Pathways}, "a:300")
			for step, periods := range [][]string{{content, period}, {period}, {period, strings.ReplaceAll(content, `"a"`, `"b"`)}} {
				text := fmt.Sprintf(`<MPD id="step%d">%s</MPD>`, step, strings.Join(periods, ""))
				require.NoError(t, os.WriteFile(filepath.Join(f.directory, "in"), []byte(text), 0o644))
				_, err := f.publisher.RefreshManifest()
				require.NoError(t, err)
				expectInOrder(t, f.readFile("steered-750"), slices.Concat([]string{fmt.Sprint("step", step)}, slices.Repeat([]string{"<Period"}, len(periods)))...)
			}
			expectInOrder(t, f.readFile("streams.json"), "/b-*.m4s")
			f.writeSegments("b")
			restarted, err := NewPublisher(f.directory, "in", f.publisher.Channel, Steering{Path: "restarted", Substitute: true})
			require.NoError(t, err)
			_, _, err = restarted.PublishAll(filepath.Join(f.directory, "streams.json"))
			require.NoError(t, err)
		})
	}
}

func TestChannelTakesItsLowestRungFromTheContent(t *testing.T) {
	for _, adKbps := range []string{"100", "4000"} {
		stream := readStream(t, newRoot("<MPD><Period><BaseURL>ads/1/</BaseURL>"+formatVideoSet("avc1", "", "x:"+adKbps)+
			"</Period><Period>"+formatVideoSet("avc1", "", "a:300", "b:900")+"</Period></MPD>"))
		expectEqual(t, "lowest rung", importChannel(t, stream).Ladder[0], 300)
	}
}

func TestChannelPaysForTheHighestBandwidthOfAnyPeriod(t *testing.T) {
	stream := readStream(t, newRoot("<MPD><Period>"+formatVideoSet("avc1", "", "a:300")+"</Period><Period>"+formatVideoSet("avc1", "", "a:308")+"</Period></MPD>"))
	problems, _ := stream.checkFloors(importChannel(t, stream))
	expectEqual(t, "problems", problems, "[]")
}

func TestStreamMapGainsARenditionThatStartsLate(t *testing.T) {
	root := newRoot("#EXTM3U\n" + formatVariants("", "a.m3u8", "b.m3u8"))
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, root))
	latePath, mapPath := filepath.Join(directory, "ch1", "b.m3u8"), filepath.Join(directory, "streams.json")
	require.NoError(t, os.Remove(latePath))
	publisher, err := NewPublisher(directory, "ch1/in", newChannel(0, 300, 900), Steering{Path: "steered"})
	require.NoError(t, err)
	_, _, err = publisher.PublishAll(mapPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(latePath, root["ch1/b.m3u8"].Data, 0o644))
	warning, err := publisher.RefreshManifest()
	require.NoError(t, err)
	content, err := os.ReadFile(mapPath)
	require.NoError(t, err)
	expectEqual(t, "patterns and warning", fmt.Sprint(listMatches(`"segments": "(.*)"`, content), warning), "[/ch1/*/a_*.m4s /ch1/*/b_*.m4s]")
}
