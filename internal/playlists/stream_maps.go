package playlists

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/gate"
)

// streamMapLifetime is the time for which one read of a stream map serves all requests.
const streamMapLifetime = 2 * time.Second

// streamMap is indexed by itself, beside the requests. So a map that is invalid or changes affects no other.
type streamMap struct {
	file remoteFile
	// index is that of the last valid content, or nil.
	index atomic.Pointer[streamMapIndex]
}

type streamMapIndex struct {
	text   string
	routes *gate.Routes
}

// updateIndex implements fileSource.validate.
func (m *streamMap) updateIndex(text string) error {
	if known := m.index.Load(); known != nil && known.text == text {
		return nil
	}
	routes, err := gate.ParseRoutes([]byte(text))
	if err == nil {
		m.index.Store(&streamMapIndex{text, routes})
	}
	return err
}

// findPlaylist returns the entry of path, and the stream map that has it. It reads only the map that recordStreamMap named, if that
// still has path, and waits for the others, until deadline, only if their last contents lack it.
func (p *packager) findPlaylist(shared config.SharedPlaylists, path string, deadline time.Time) (playlist gate.Playlist, mapPath string, err error) {
	if known := p.mapByPlaylist.find(path); known != nil {
		if mapPath, _ := known.Load().(string); slices.Contains(shared.StreamMaps, mapPath) {
			if playlist, _, err := p.searchStreamMaps(shared.Origin, []string{mapPath}, path, time.Time{}); err == nil {
				return playlist, mapPath, nil
			}
		}
	}
	if playlist, mapPath, err = p.searchStreamMaps(shared.Origin, shared.StreamMaps, path, time.Time{}); err == nil {
		return playlist, mapPath, nil
	}
	return p.searchStreamMaps(shared.Origin, shared.StreamMaps, path, deadline)
}

// recordStreamMap follows findPlaylist for a path that no viewer can have invented.
func (p *packager) recordStreamMap(path, mapPath string) { p.mapByPlaylist.open(path).Store(mapPath) }

// searchStreamMaps prefers a map that lists path itself to one with a pattern for it.
func (p *packager) searchStreamMaps(origin string, mapPaths []string, path string, deadline time.Time) (best gate.Playlist, bestPath string, err error) {
	var problems []error
	for _, mapPath := range mapPaths {
		fileURL := buildFileURL(origin, "/"+mapPath)
		m := p.streamMaps.open(fileURL)
		version := m.file.read(fileSource{client: &p.client, url: fileURL, lifetime: streamMapLifetime, validate: m.updateIndex}, deadline, deadline)
		if version.readAt.IsZero() {
			version.err = errReading
		}
		problems = append(problems, version.err)
		if index := m.index.Load(); index != nil {
			if playlist, found := index.routes.FindPlaylist(path); found && len(playlist.Numbers) == 0 {
				return playlist, mapPath, nil
			} else if found && bestPath == "" {
				best, bestPath = playlist, mapPath
			}
		}
	}
	if bestPath != "" {
		return best, bestPath, nil
	}
	if err := errors.Join(problems...); err != nil {
		return best, "", fmt.Errorf("read shared_playlists.stream_maps: %w", err)
	}
	return best, "", errNotInStreamMap
}
