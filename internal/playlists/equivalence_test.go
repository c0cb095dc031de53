package playlists

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const digestsPath = "testdata/reply-digests.txt"

var (
	recordedSeedCount = flag.Int("record-seeds", 0, "write the digests of this many seeds to "+digestsPath)
	transcriptSeed    = flag.Int("print-seed", -1, "print the replies of this seed")
)

// generatedPackager is a live stream of four renditions, whose features and faults follow from a seed.
type generatedPackager struct {
	*fixture
	seed         int
	startedAt    time.Time
	windowLength int
	paths        []string
	// segments maps a rung and a sequence number to the result of formatSegment.
	segments sync.Map
}

// draw returns a number below limit that depends only on the seed and on key.
func (g *generatedPackager) draw(limit int, key ...any) int {
	hash := fnv.New64()
	fmt.Fprint(hash, g.seed, key)
	return int(rand.NewPCG(hash.Sum64(), 0).Uint64() % uint64(limit))
}

func (g *generatedPackager) hasFeature(name string, key ...any) bool {
	return g.draw(4, name, key) == 0
}

// isOccurring reports whether the stream has the feature name, and it applies to key, as it does to one in limit.
func (g *generatedPackager) isOccurring(name string, limit int, key ...any) bool {
	return g.hasFeature(name) && g.draw(limit, name, key) == 0
}

func (g *generatedPackager) formatURI(rung int, name string) string {
	directory := path.Dir(g.paths[rung])
	forms := []string{"", "", "./", "files/", "../" + path.Base(directory) + "/", directory + "/", "https://origin.example" + directory + "/", "{$base}/", "../3/"}
	return forms[g.draw(len(forms), "URI form")] + fmt.Sprint("r", rung, "-", name)
}

func (g *generatedPackager) formatSegment(rung, sequence int, isFirst bool) string {
	var text strings.Builder
	addLine := func(isAdded bool, format string, arguments ...any) {
		if isAdded {
			fmt.Fprintf(&text, format+"\n", arguments...)
		}
	}
	start := g.startedAt.Add(time.Duration(sequence) * 2 * time.Second)
	if g.hasFeature("clock correction") && sequence < g.windowLength+10 {
		start = start.Add(time.Duration(g.draw(40, "clock error")-30) * time.Second)
	}
	if g.hasFeature("repeated dates") && sequence%20 < 5 {
		start = start.Add(-10 * time.Second)
	}
	isDiscontinuity := g.isOccurring("discontinuities", 7, sequence)
	keyForms := []string{`METHOD=AES-128,URI="https://keys.example/%d"`, `METHOD=AES-128, URI="k/%d",IV=0x1`, `URI="%d",METHOD=SAMPLE-AES,KEYFORMAT="a"`, "METHOD=NONE,X=%d"}
	addLine(isDiscontinuity, "#EXT-X-DISCONTINUITY")
	addLine(isFirst && g.hasFeature("keys") || g.isOccurring("keys", 4, sequence), "#EXT-X-KEY:"+keyForms[g.draw(len(keyForms), sequence)], sequence+rung)
	addLine((isFirst || isDiscontinuity) && !g.hasFeature("no map"), `#EXT-X-MAP:URI="%s"`, g.formatURI(rung, fmt.Sprint(sequence/50, ".mp4")))
	addLine(g.isOccurring("date ranges", 3, sequence), `#EXT-X-DATERANGE:ID="%d-%d",X-ASSET-URI="a.m3u8"`, rung, sequence)
	addLine(g.isOccurring("other tags", 3, sequence), `#EXT-X-IMAGE:A=1, URI="%d.jpg"`, sequence)
	layouts := []string{time.RFC3339Nano, "2006-01-02T15:04:05.000-0700", "2006-01-02T15:04:05"}
	addLine(isFirst || !g.hasFeature("sparse dates", rung), "#EXT-X-PROGRAM-DATE-TIME:%s", start.UTC().Format(layouts[g.draw(len(layouts), "layout", sequence/10)]))
	addLine(g.isOccurring("gaps", 6, rung, sequence/2), "#EXT-X-GAP")
	addLine(true, "#EXTINF:2.000,")
	addLine(g.hasFeature("byte ranges"), "#EXT-X-BYTERANGE:%d", g.getSize(sequence))
	if g.isOccurring("advertisements", 5, sequence/3) {
		addLine(true, "https://ads.example/%d/%d.ts", rung, sequence)
	} else {
		addLine(true, "%s%s", g.formatURI(rung, fmt.Sprint(sequence, ".m4s")), map[bool]string{true: "?s=a/b:c"}[g.hasFeature("queries")])
	}
	return text.String()
}

func (g *generatedPackager) getSize(sequence int) int { return 500 + g.draw(1500, "size", sequence) }

func (g *generatedPackager) servePlaylist(writer http.ResponseWriter, rung int) {
	elapsedSeconds := int(time.Since(g.startedAt).Seconds())
	if g.isOccurring("errors", 8, rung, elapsedSeconds/(1+g.draw(9, "error duration"))) {
		writer.WriteHeader([]int{http.StatusOK, http.StatusNotFound, http.StatusBadGateway}[g.draw(3, elapsedSeconds)])
		return
	}
	end, offset := (elapsedSeconds-g.draw(2, "lag", rung))/2, 0
	if g.isOccurring("stops", 3, rung, end/6) {
		end -= end % 6
	}
	if g.hasFeature("offsets") {
		offset = 100 * g.draw(3, "offset", rung)
	}
	first := end - g.windowLength
	if g.hasFeature("event") {
		first = 0
	}
	if g.isOccurring("restarts", 2, rung) && end > g.windowLength+20 {
		first = max(first, g.windowLength+20)
		offset = -g.windowLength - 20
	}
	text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-DEFINE:NAME=\"base\",VALUE=\"v\"\n#EXT-X-MEDIA-SEQUENCE:%d\n", first+offset)
	if g.hasFeature("server control") {
		text += "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"
	}
	if g.hasFeature("discontinuities") {
		text += fmt.Sprintf("#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", first/7)
	}
	var segments []string
	for sequence := first; sequence < end; sequence++ {
		segment, found := g.segments.Load([2]int{rung, sequence})
		if sequence == first {
			segment = g.formatSegment(rung, sequence, true)
		} else if !found {
			segment, _ = g.segments.LoadOrStore([2]int{rung, sequence}, g.formatSegment(rung, sequence, false))
		}
		segments = append(segments, segment.(string))
	}
	text += strings.Join(segments, "")
	if g.isOccurring("ends", 4, rung, end/10) {
		text += "#EXT-X-ENDLIST\n"
	}
	if g.hasFeature("CRLF") {
		text = strings.ReplaceAll(text, "\n", "\r\n")
	}
	_, _ = io.WriteString(writer, text)
}

func (g *generatedPackager) serveMPD(writer http.ResponseWriter) {
	timeline := "<SegmentTimeline>\n"
	for index := range g.windowLength {
		timeline += fmt.Sprintf(" <S d='%d'></S><!-- & -->\n", 2000+g.draw(9, time.Now().Unix()/2+int64(index)))
	}
	template := `<SegmentTemplate media="$RepresentationID$/$Time$.m4s">` + timeline + "</SegmentTimeline></SegmentTemplate>"
	shared, own := template, ""
	if g.hasFeature("own templates") {
		shared, own = "", template
	}
	fmt.Fprintf(writer, `<?xml version="1.0"?><MPD><Period><AdaptationSet contentType="video">%s`, shared)
	for rung := range g.paths {
		fmt.Fprintf(writer, `<Representation id="%d" bandwidth="%d">%s</Representation>`, rung, rung+1, own)
	}
	fmt.Fprint(writer, "</AdaptationSet></Period></MPD>")
}

var segmentNumber = regexp.MustCompile(`-(\d+)\.m4s$`)

func (g *generatedPackager) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	match := segmentNumber.FindStringSubmatch(request.URL.Path)
	switch rung := slices.Index(g.paths, request.URL.Path); {
	case rung >= 0:
		g.servePlaylist(writer, rung)
	case request.URL.Path == "/live/audio.m3u8":
		g.servePlaylist(writer, 0)
	case match != nil:
		sequence, _ := strconv.Atoi(match[1])
		if writer.Header().Set("Content-Length", fmt.Sprint(g.getSize(sequence))); g.isOccurring("errors", 9, sequence) {
			writer.WriteHeader(http.StatusInternalServerError)
		}
	default:
		g.serveMPD(writer)
	}
}

func newGeneratedPackager(t *testing.T, seed int) *generatedPackager {
	g := &generatedPackager{fixture: newFixture(t), seed: seed}
	g.windowLength = []int{3, 6, 20, 80}[g.draw(4, "window")]
	g.startedAt = time.Now().Add(-time.Duration(2*g.windowLength+4) * time.Second)
	var tracks, templates []gate.Track
	for rung, kbps := range g.topology.Channels[0].Ladder[:4] {
		g.paths = append(g.paths, fmt.Sprintf([]string{"/live/%d/index.m3u8", "/live/%d.m3u8", "/live/a b/%d/index.m3u8"}[g.draw(3, "path", rung)], rung))
		tracks = append(tracks, gate.Track{Kbps: int64(kbps), BandwidthKbps: 1, MeanSegmentBytes: 1000, Playlist: g.paths[rung]})
		templates = append(templates, gate.Track{Kbps: int64(kbps), BandwidthKbps: 1, Segments: fmt.Sprintf("/dash/%d/*.m4s", rung)})
	}
	streams := []gate.Stream{
		{Manifest: "/live/stream.m3u8", HoldBackSeconds: 6, Ladders: [][]gate.Track{tracks}, Others: []gate.Track{{Playlist: "/live/audio.m3u8"}}},
		{Manifest: "/dash/stream.mpd", Substitute: true, Ladders: [][]gate.Track{templates}},
	}
	streams[0].Origins = []string{"https://origin.example/"}
	streamMap, err := json.Marshal(gate.StreamMap{Version: gate.StreamMapVersion, Streams: streams})
	require.NoError(t, err)
	g.files.Store("/streams.json", string(streamMap))
	g.topology.Deployment.SharedPlaylists.StreamMaps = []string{"streams.json"}
	g.topology.Deployment.SharedPlaylists.PublicationDelay = time.Duration(g.draw(3, "delay")-1) * 300500 * time.Microsecond
	g.fallback, g.server.skipsVariantReads = g, true
	// Which worker takes a request depends on the scheduler, so all must start together.
	g.server.packager.oldSizes.workerInterval = 0
	return g
}

// writeTranscript requests playlists for a minute, under random decisions, and writes each reply.
func (g *generatedPackager) writeTranscript(output io.Writer) {
	random := rand.New(rand.NewPCG(uint64(g.seed), 1))
	paths := append([]string{"/live/audio.m3u8", "/dash/stream.mpd", g.paths[3], g.paths[3]}, g.paths...)
	g.schedule.CompleteUntil = clock.FromTime(g.startedAt)
	if g.hasFeature("standby") {
		g.server.source = SourceStandby
	}
	for range 120 {
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		g.schedule.Now = clock.FromTime(time.Now())
		for g.schedule.CompleteUntil < g.schedule.Now-700 && !g.isOccurring("lost leaders", 4, g.schedule.Now/5000) {
			if random.IntN(3) == 0 {
				decision := &message.GroupDecision{EffectiveAtMs: int64(g.schedule.CompleteUntil), CeilingsKbps: []uint32{random.Uint32N(g.topology.Channels[0].Ladder[3] * 3 / 2)}}
				g.schedule.History = append(g.schedule.History, decision)
			}
			g.schedule.CompleteUntil += clock.Second
		}
		name, requested := fmt.Sprint("g0-0-0-", random.IntN(2)), paths[random.IntN(len(paths))]
		status, body := g.request(name, strings.ReplaceAll(requested, " ", "%20"))
		fmt.Fprintf(output, "%d %s %s: %d, problem %q\n%s\n", g.schedule.Now, name, requested, status, g.server.DescribeProblem(), body)
	}
}

// TestRepliesEqualThoseOfThePlainRenderer compares each seed with a renderer that parsed, spliced and formatted everything for each request.
// Edges of two versions serve one CDN during an upgrade, so a change of a URL here stops players. See journal/playlist-rendering.md.
func TestRepliesEqualThoseOfThePlainRenderer(t *testing.T) {
	content, err := os.ReadFile(digestsPath)
	require.NoError(t, err)
	expected := strings.Fields(string(content))
	if *recordedSeedCount > 0 {
		expected = make([]string, *recordedSeedCount)
		defer func() {
			require.NoError(t, os.WriteFile(digestsPath, []byte(strings.Join(expected, "\n")+"\n"), 0o644))
		}()
	}
	for seed := range expected {
		var digest string
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			hash := sha256.New()
			output := io.Writer(hash)
			if seed == *transcriptSeed {
				output = io.MultiWriter(hash, os.Stdout)
			}
			newGeneratedPackager(t, seed).writeTranscript(output)
			digest = fmt.Sprintf("%.6x", hash.Sum(nil))
		})
		if *recordedSeedCount > 0 {
			expected[seed] = digest
		} else if digest != expected[seed] {
			t.Errorf("seed %d has the digest %s, expected %s; compare the output of -print-seed with that of an earlier commit", seed, digest, expected[seed])
		}
	}
}
