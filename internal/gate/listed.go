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
	scanInterval = 200 * time.Millisecond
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

	mutex  sync.Mutex
	byPath map[string]listedFile
	// playlists is the result of the newest scan, by path. It is replaced, never modified.
	playlists map[string]scannedPlaylist
	// Scans are numbered from 1 in the order of their starts.
	startedScan, finishedScan int
	startedAt                 time.Time
}

type listedFile struct {
	route     *route
	scannedAt time.Time
}

// scannedPlaylist is a playlist or an asset list, and those of its references that no pattern matches. Their URIs are paths.
type scannedPlaylist struct {
	text       string
	references []hls.Reference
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
	for {
		l.scanIfDue(ctx, platform, routes)
		found, _, finishedScan := l.findRoute(path)
		if found != nil || finishedScan > earlierScan || platform.Sleep(ctx, scanInterval/4) != nil {
			return found
		}
	}
}

func (l *listedFiles) scanIfDue(ctx context.Context, platform Platform, routes *Routes) {
	l.mutex.Lock()
	if time.Since(l.startedAt) < scanInterval {
		l.mutex.Unlock()
		return
	}
	l.startedScan++
	l.startedAt = time.Now()
	number := l.startedScan
	scan := playlistScan{
		platform: platform, routes: routes, stream: l.stream, previous: l.playlists,
		playlists: map[string]scannedPlaylist{}, files: map[string]listedFile{},
	}
	l.mutex.Unlock()

	scan.readStream(context.WithoutCancel(ctx))

	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.byPath, func(_ string, file listedFile) bool { return time.Since(file.scannedAt) > listedLifetime })
	if l.byPath == nil {
		l.byPath = map[string]listedFile{}
	}
	maps.Copy(l.byPath, scan.files)
	if number > l.finishedScan {
		l.finishedScan, l.playlists = number, scan.playlists
	}
}

// playlistScan is one pass over the playlists of a stream.
type playlistScan struct {
	platform            Platform
	routes              *Routes
	stream              *Stream
	previous, playlists map[string]scannedPlaylist
	files               map[string]listedFile
}

func (s *playlistScan) readStream(ctx context.Context) {
	for _, tracks := range append(slices.Clip(s.stream.Ladders), s.stream.Others) {
		for index := range tracks {
			s.readPlaylist(ctx, tracks[index].Playlist, &tracks[index], 0)
		}
	}
	s.readPlaylist(ctx, s.stream.PassiveManifest, &Track{}, 0)
}

// readPlaylist adds the files of the playlist at path, which belong to track. Below depth 0, it is an asset. That is read once,
// unless it is a live playlist.
func (s *playlistScan) readPlaylist(ctx context.Context, path string, track *Track, depth int) {
	if _, isScanned := s.playlists[path]; isScanned || path == "" || depth > maxScanDepth {
		return
	}
	playlist := s.previous[path]
	if depth == 0 || playlist.text == "" || hls.IsLive(playlist.text) {
		if status, text := s.platform.ReadFile(ctx, buildOriginURI(path, "")); status == statusOK && text != playlist.text {
			playlist = scannedPlaylist{text: text, references: s.listUnmatchedReferences(path, text)}
		}
	}
	s.playlists[path] = playlist
	for _, reference := range playlist.references {
		if _, isListed := s.files[reference.URI]; !isListed {
			// Without a ladder, the file is served as it is requested.
			s.files[reference.URI] = listedFile{route: &route{kind: kindByReference[reference.Kind], stream: s.stream, track: track}, scannedAt: time.Now()}
		}
		if reference.Kind == hls.KindPlaylist || reference.Kind == hls.KindAssetList {
			s.readPlaylist(ctx, reference.URI, &Track{SegmentBytes: track.SegmentBytes, PartBytes: track.PartBytes}, depth+1)
		}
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
