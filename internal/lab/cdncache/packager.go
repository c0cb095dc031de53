// Package cdncache loads real edges as the caches of CDNs with shared playlists do.
//
//	Packager    a live HLS stream with a DVR window, whose segments have sizes but no media
//	Caches      one cache for each PoP, which requests each playlist of a group in use once a second, and checks the reply
//	Decisions   a copy of the edges' group decisions, for that check and for the simulated players
package cdncache

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

const (
	audioName = "audio"
	// minWindowLength is the number of segments in a playlist without a DVR window.
	minWindowLength = 6
	dateLayout      = "2006-01-02T15:04:05.000Z"
)

// stream defines the segments of a scenario's channel. Segment n ends n+1 durations after the Unix epoch.
type stream struct {
	ladderKbps   []int
	duration     time.Duration
	windowLength int64
	sizeSigma    float64
	// names has the directory of each rung, and then that of the audio.
	names []string
}

func newStream(s *scenario.Scenario) *stream {
	conditions := s.GetConditions()
	result := &stream{
		ladderKbps: s.LadderKbps, duration: s.Player.SegmentDuration, sizeSigma: conditions.SegmentSizeSigma,
		windowLength: max(minWindowLength, int64(conditions.DVRWindow/s.Player.SegmentDuration)),
	}
	for rung := range s.LadderKbps {
		result.names = append(result.names, "v"+strconv.Itoa(rung))
	}
	result.names = append(result.names, audioName)
	return result
}

func (s *stream) getStartTime(sequence int64) time.Time {
	return time.Unix(0, sequence*int64(s.duration))
}

// getEndSequence returns the sequence number of the first segment that has not ended at now.
func (s *stream) getEndSequence(now time.Time) int64 { return now.UnixNano() / int64(s.duration) }

func (s *stream) getMeanBytes(rung int) int64 {
	return int64(float64(s.ladderKbps[rung]) * 1000 / 8 * s.duration.Seconds())
}

// computeSize returns the bytes of a segment. Its factor is the same in each rendition.
func (s *stream) computeSize(rung int, sequence int64) int64 {
	factor := math.Exp(s.sizeSigma*rand.New(rand.NewPCG(uint64(sequence), 0)).NormFloat64() - s.sizeSigma*s.sizeSigma/2)
	return int64(float64(s.getMeanBytes(rung)) * min(max(factor, scenario.MinSegmentFactor), scenario.MaxSegmentFactor))
}

func formatPlaylistPath(name string) string { return "/live/" + name + "/index.m3u8" }

func (s *stream) buildStreamMap() []byte {
	buildTrack := func(name string) gate.Track {
		return gate.Track{Playlist: formatPlaylistPath(name), Init: "/live/" + name + "/init.mp4", Segments: "/live/" + name + "/segment*.m4s"}
	}
	var ladder []gate.Track
	for rung, kbps := range s.ladderKbps {
		track := buildTrack(s.names[rung])
		track.Kbps, track.BandwidthKbps, track.MeanSegmentBytes = int64(kbps), int64(kbps), s.getMeanBytes(rung)
		ladder = append(ladder, track)
	}
	content, _ := json.Marshal(gate.StreamMap{Version: gate.StreamMapVersion, Streams: []gate.Stream{{
		Manifest: "/live/stream.m3u8", HoldBackSeconds: 4 * s.duration.Seconds(), Ladders: [][]gate.Track{ladder}, Others: []gate.Track{buildTrack(audioName)},
	}}})
	return content
}

// formatPlaylist returns the playlist of any rendition that ends before endSequence.
func (s *stream) formatPlaylist(endSequence int64) []byte {
	first := endSequence - s.windowLength
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"init.mp4\"\n",
		math.Ceil(s.duration.Seconds()), first)
	for sequence := first; sequence < endSequence; sequence++ {
		text = fmt.Appendf(text, "#EXTINF:%f,\n#EXT-X-PROGRAM-DATE-TIME:%s\nsegment%d.m4s\n",
			s.duration.Seconds(), s.getStartTime(sequence).UTC().Format(dateLayout), sequence)
	}
	return text
}

// Packager serves the stream map, the playlists and the sizes of the segments, as a web server for files does.
type Packager struct {
	*stream
	mutex sync.Mutex
	// playlist ends before endSequence.
	playlist    []byte
	endSequence int64
}

// NewPackager returns the packager of s.
func NewPackager(s *scenario.Scenario) *Packager { return &Packager{stream: newStream(s)} }

func (p *Packager) getPlaylist() (playlist []byte, endSequence int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if endSequence = p.getEndSequence(time.Now()); endSequence != p.endSequence {
		p.playlist, p.endSequence = p.formatPlaylist(endSequence), endSequence
	}
	return p.playlist, endSequence
}

func (p *Packager) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	name, file, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/live/"), "/")
	rung := slices.Index(p.names, name)
	sequence, err := strconv.ParseInt(strings.TrimSuffix(strings.TrimPrefix(file, "segment"), ".m4s"), 10, 64)
	switch {
	case request.URL.Path == "/"+scenario.StreamMapName:
		_, _ = writer.Write(p.buildStreamMap())
	case rung >= 0 && file == "index.m3u8":
		playlist, endSequence := p.getPlaylist()
		writer.Header().Set("ETag", fmt.Sprintf(`"%d"`, endSequence))
		http.ServeContent(writer, request, file, p.getStartTime(endSequence), bytes.NewReader(playlist))
	case rung >= 0 && name != audioName && err == nil && request.Method == http.MethodHead:
		writer.Header().Set("Content-Length", strconv.FormatInt(p.computeSize(rung, sequence), 10))
	default:
		http.NotFound(writer, request)
	}
}
