package gate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/gate/hls"
)

const (
	// scanInterval is the least time between two scans of a stream, however many requests name unknown paths.
	scanInterval     = 200 * time.Millisecond
	scanPollInterval = 10 * time.Millisecond
	// scanTimeout is the longest time for which a request waits for a scan.
	scanTimeout = 3 * time.Second
	// listedLifetime is the time for which a file is served after the last scan that found it. A player can be behind the live window.
	listedLifetime = 10 * time.Minute
	// maxScanDepth covers an interstitial's asset list, multivariant playlist and media playlist.
	maxScanDepth = 3
)

var kindByReference = map[hls.FileKind]fileKind{
	hls.KindSegment: kindSegment, hls.KindPart: kindPart, hls.KindPlaylist: kindPlaylist,
	hls.KindInit: kindInit, hls.KindKey: kindInit, hls.KindData: kindInit, hls.KindAssetList: kindInit,
}

// listedFiles indexes the files that the playlists of an HLS stream list and no pattern matches: stitched advertisements,
// interstitials, and names that are not numbered. No stream map can foresee these, so a request for an unknown path starts a
// scan of the playlists. A scan holds no lock while it reads, because a Worker cannot wait for another request's input.
type listedFiles struct {
	stream *Stream

	mutex     sync.Mutex
	byPath    map[string]listedFile
	playlists map[string]scannedPlaylist
	// Scans are numbered from 1 in the order of their starts.
	startedScan, finishedScan int
	startedAt                 time.Time
}

func newListedFiles(stream *Stream) *listedFiles {
	return &listedFiles{stream: stream, byPath: map[string]listedFile{}, playlists: map[string]scannedPlaylist{}}
}

type listedFile struct {
	route     *route
	scannedAt time.Time
}

// scannedPlaylist is a playlist or an asset list, and those of its references that no pattern matches. Their URIs are paths.
type scannedPlaylist struct {
	text       string
	references []hls.Reference
	scannedAt  time.Time
}

// selectRoute sets e.route to the route of e.path, if the stream map or a playlist has one. channel is empty for a new session.
func (e *exchange) selectRoute(ctx context.Context, channel string) {
	routes := e.gate.Routes
	if found, numbers := routes.findRoute(e.path, channel); found != nil {
		e.route, e.numbers = found, numbers
		return
	}
	streams := slices.DeleteFunc(slices.Clone(routes.listed), func(listed *listedFiles) bool {
		return e.token == "" || channel != "" && listed.stream.Channel != channel
	})
	for _, listed := range streams {
		if found, _, _ := listed.findRoute(e.path); found != nil {
			e.route = found
			return
		}
	}
	if channel == "" && len(streams) > 1 {
		// The token is not verified yet, so the request starts only one scan.
		streams = []*listedFiles{slices.MaxFunc(streams, func(a, b *listedFiles) int {
			return hls.MeasureCommonDirectory(a.stream.Manifest, e.path) - hls.MeasureCommonDirectory(b.stream.Manifest, e.path)
		})}
	}
	for _, listed := range streams {
		if found := listed.awaitRoute(ctx, e.platform, routes, e.path); found != nil {
			e.route = found
			return
		}
	}
}

func (l *listedFiles) findRoute(path string) (found *route, startedScan, finishedScan int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byPath[path].route, l.startedScan, l.finishedScan
}

// awaitRoute returns the route of path, or nil if a scan that started after this call has not found it.
func (l *listedFiles) awaitRoute(ctx context.Context, platform Platform, routes *Routes, path string) *route {
	_, earlierScan, _ := l.findRoute(path)
	for deadline := time.Now().Add(scanTimeout); ; {
		if scan := l.claimScan(earlierScan); scan != nil {
			scan.platform, scan.routes = platform, routes
			go scan.readStream(context.WithoutCancel(ctx))
		}
		err := platform.Sleep(ctx, scanPollInterval)
		if found, _, finishedScan := l.findRoute(path); found != nil || finishedScan > earlierScan || err != nil || time.Now().After(deadline) {
			return found
		}
	}
}

// claimScan returns a scan that the caller must run, if one is due and none has started after earlierScan.
func (l *listedFiles) claimScan(earlierScan int) *playlistScan {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.startedScan > earlierScan || time.Since(l.startedAt) < scanInterval {
		return nil
	}
	l.startedScan++
	l.startedAt = time.Now()
	maps.DeleteFunc(l.byPath, func(_ string, file listedFile) bool { return time.Since(file.scannedAt) > listedLifetime })
	maps.DeleteFunc(l.playlists, func(_ string, playlist scannedPlaylist) bool { return time.Since(playlist.scannedAt) > listedLifetime })
	return &playlistScan{listedFiles: l, number: l.startedScan}
}

// playlistScan is one pass over the playlists of a stream.
type playlistScan struct {
	*listedFiles
	number   int
	platform Platform
	routes   *Routes
	// visited has the path of each playlist that the scan has reached.
	visited sync.Map
}

// readStream reads the renditions concurrently, so that one whose origin hangs delays no other's files.
func (s *playlistScan) readStream(ctx context.Context) {
	var reads sync.WaitGroup
	for _, tracks := range append(slices.Clip(s.stream.Ladders), s.stream.Others, []Track{{Playlist: s.stream.PassiveManifest}}) {
		for index := range tracks {
			reads.Go(func() { s.readPlaylist(ctx, tracks[index].Playlist, &tracks[index], 0) })
		}
	}
	reads.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishedScan = max(s.finishedScan, s.number)
}

// readPlaylist adds the files of the playlist at path, which belong to track. Below depth 0, it is an asset. That is read once,
// unless it is a live playlist.
func (s *playlistScan) readPlaylist(ctx context.Context, path string, track *Track, depth int) {
	if _, isVisited := s.visited.LoadOrStore(path, true); isVisited || path == "" || depth > maxScanDepth {
		return
	}
	s.mutex.Lock()
	playlist := s.playlists[path]
	s.mutex.Unlock()
	if depth == 0 || playlist.text == "" || hls.IsLive(playlist.text) {
		if status, text := s.platform.ReadFile(ctx, buildOriginURI(path, "")); status == statusOK && text != playlist.text {
			playlist = scannedPlaylist{text: text, references: s.listUnmatchedReferences(path, text)}
		}
	}
	s.recordPlaylist(path, playlist, track)
	for _, reference := range slices.Backward(playlist.references) {
		if reference.Kind == hls.KindPlaylist || reference.Kind == hls.KindAssetList {
			s.readPlaylist(ctx, reference.URI, &Track{SegmentBytes: track.SegmentBytes, PartBytes: track.PartBytes}, depth+1)
		}
	}
}

func (l *listedFiles) recordPlaylist(path string, playlist scannedPlaylist, track *Track) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	playlist.scannedAt = time.Now()
	l.playlists[path] = playlist
	for _, reference := range playlist.references {
		// A route without a ladder is served as it is requested.
		l.byPath[reference.URI] = listedFile{route: &route{kind: kindByReference[reference.Kind], stream: l.stream, track: track}, scannedAt: playlist.scannedAt}
	}
}

func (s *playlistScan) listUnmatchedReferences(playlistPath, text string) (references []hls.Reference) {
	for _, reference := range hls.ListReferences(s.stream.NormalizePlaylist(playlistPath, text)) {
		reference.URI = hls.ResolvePath(playlistPath, reference.URI)
		if matched, _ := s.routes.findRoute(reference.URI, s.stream.Channel); matched == nil && reference.URI != "" {
			references = append(references, reference)
		}
	}
	return references
}
