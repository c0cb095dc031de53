package playlists

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

const (
	// playlistLifetime and streamMapLifetime are the times for which one read serves all requests.
	playlistLifetime  = 100 * time.Millisecond
	streamMapLifetime = 2 * time.Second
	// idleTimeout is the time without a request after which a file, an index or a listing is dropped.
	idleTimeout            = time.Minute
	maxUnexpectedReadCount = 32
)

var (
	// errNotShared marks a playlist that the CDN must take from the packager.
	errNotShared = errors.New("no shared playlist")
	// errNotInStreamMap is no fault: an interstitial's playlist, for example, is in no map.
	errNotInStreamMap = fmt.Errorf("%w: the path is in no stream map", errNotShared)
	// errReading means that a playlist could list other URLs than another server's, or than this one's next.
	errReading = errors.New("the packager has not answered yet; try again")
)

// cache holds values until they are idle. Its keys must come from the deployment and the stream maps, and not from a request. It is safe for concurrent use.
type cache[K comparable, V any] struct {
	mutex   sync.Mutex
	entries map[K]*cacheEntry[V]
	sweptAt time.Time
}

type cacheEntry[V any] struct {
	value  V
	usedAt time.Time
}

// open returns the value of key, which is the zero value at first.
func (c *cache[K, V]) open(key K) *V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if now.Sub(c.sweptAt) > idleTimeout {
		kept := map[K]*cacheEntry[V]{}
		for key, entry := range c.entries {
			if now.Sub(entry.usedAt) <= idleTimeout {
				kept[key] = entry
			}
		}
		c.entries, c.sweptAt = kept, now
	}
	if c.entries[key] == nil {
		c.entries[key] = &cacheEntry[V]{}
	}
	c.entries[key].usedAt = now
	return &c.entries[key].value
}

// packager reads the media root over HTTP. Its requests do not grow with the groups.
type packager struct {
	client http.Client
	// files is keyed by URL, and segments by path.
	files    cache[string, remoteFile]
	segments cache[string, segmentIndex]
	// sizeRequests is the semaphore of the requests for segments' sizes.
	sizeRequests                         chan struct{}
	queuedSizeCount, unexpectedReadCount atomic.Int64

	routesMutex sync.Mutex
	// routes is the index of streamMaps.
	routes     *gate.Routes
	streamMaps []string
}

func buildFileURL(origin, path string) string {
	return strings.TrimSuffix(origin, "/") + (&url.URL{Path: path}).EscapedPath()
}

func (p *packager) buildPlaylistSource(origin, path string) fileSource {
	return fileSource{client: &p.client, url: buildFileURL(origin, path), lifetime: playlistLifetime, refreshDuration: refreshDuration, validate: validatePlaylist}
}

// readUnexpectedFile reads a numbered manifest that may be of an earlier ladder. A viewer can request any number, so nothing is kept, few
// requests run at once, and a failure is no fault.
func (p *packager) readUnexpectedFile(source fileSource) (string, error) {
	defer p.unexpectedReadCount.Add(-1)
	if p.unexpectedReadCount.Add(1) > maxUnexpectedReadCount {
		return "", errNotInStreamMap
	}
	text, err := source.download()
	if err != nil {
		return "", errNotInStreamMap
	}
	return text, nil
}

// validatePlaylist refuses an error page, and a file that the packager has emptied in order to write it.
func validatePlaylist(text string) error {
	if !hls.IsPlaylist(text) && !strings.Contains(text, "MPD") {
		return errors.New("the body is neither an HLS playlist nor an MPD")
	}
	return nil
}

// findPlaylist returns the entry of path in the stream maps. It waits for them, until deadline, only if their last contents lack path.
func (p *packager) findPlaylist(shared config.SharedPlaylists, path string, deadline time.Time) (gate.Playlist, error) {
	if playlist, err := p.searchStreamMaps(shared, path, time.Time{}); err == nil {
		return playlist, nil
	}
	return p.searchStreamMaps(shared, path, deadline)
}

// searchStreamMaps is findPlaylist with one look at the maps. An unreadable map keeps its last content, and affects no other.
func (p *packager) searchStreamMaps(shared config.SharedPlaylists, path string, deadline time.Time) (gate.Playlist, error) {
	var texts []string
	var problems []error
	for _, mapPath := range shared.StreamMaps {
		source := fileSource{client: &p.client, url: buildFileURL(shared.Origin, "/"+mapPath), lifetime: streamMapLifetime}
		version := p.files.open(source.url).read(source, deadline, deadline)
		if version.readAt.IsZero() {
			version.err = errReading
		}
		if version.text != "" {
			texts = append(texts, version.text)
		}
		problems = append(problems, version.err)
	}
	routes, err := p.indexStreamMaps(texts)
	if routes != nil {
		if playlist, found := routes.FindPlaylist(path); found {
			return playlist, nil
		}
	}
	if err := errors.Join(append(problems, err)...); err != nil {
		return gate.Playlist{}, fmt.Errorf("read shared_playlists.stream_maps: %w", err)
	}
	return gate.Playlist{}, errNotInStreamMap
}

// indexStreamMaps returns the previous routes, or nil, with an error.
func (p *packager) indexStreamMaps(texts []string) (*gate.Routes, error) {
	p.routesMutex.Lock()
	defer p.routesMutex.Unlock()
	if slices.Equal(texts, p.streamMaps) {
		return p.routes, nil
	}
	var files [][]byte
	for _, text := range texts {
		files = append(files, []byte(text))
	}
	routes, err := gate.ParseRoutes(files...)
	if err == nil {
		p.routes, p.streamMaps = routes, texts
	}
	return p.routes, err
}
