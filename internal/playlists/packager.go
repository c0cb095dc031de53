package playlists

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/gate/hls"
)

const (
	// playlistLifetime is the time for which one read serves all requests.
	playlistLifetime = 100 * time.Millisecond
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
	// errReadingSizes is that of a server which has just started, or of a variant that was unused.
	errReadingSizes = fmt.Errorf("read the sizes of the segments: %w", errReading)
	// errNeedsNoCeiling is no fault either.
	errNeedsNoCeiling = fmt.Errorf("%w: the packager has not answered yet, and no ceiling applies", errNotShared)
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

// find returns nil unless key has been opened.
func (c *cache[K, V]) find(key K) *V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key]; entry != nil {
		return &entry.value
	}
	return nil
}

// listRecentKeys returns the keys that were opened within maxAge.
func (c *cache[K, V]) listRecentKeys(maxAge time.Duration) (keys []K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, entry := range c.entries {
		if time.Since(entry.usedAt) <= maxAge {
			keys = append(keys, key)
		}
	}
	return keys
}

// packager reads the media root over HTTP. Its requests do not grow with the groups.
type packager struct {
	client http.Client
	// files and streamMaps are keyed by URL, and the other caches by a playlist's path. mapByPlaylist holds strings.
	files               cache[string, remoteFile]
	streamMaps          cache[string, streamMap]
	mapByPlaylist       cache[string, atomic.Value]
	segments            cache[string, segmentIndex]
	oldSizes            sizeQueue
	unexpectedReadCount atomic.Int64
}

func buildFileURL(origin, path string) string {
	return strings.TrimSuffix(origin, "/") + (&url.URL{Path: path}).EscapedPath()
}

func (p *packager) buildPlaylistSource(origin, path string) fileSource {
	return fileSource{client: &p.client, url: buildFileURL(origin, path), lifetime: playlistLifetime, refreshDuration: refreshDuration, validate: validatePlaylist}
}

// readUnexpectedFile reads a numbered manifest that may be of an earlier ladder. A viewer can request any number, so nothing is kept, few
// requests run at once, and a failure is no fault.
func (p *packager) readUnexpectedFile(source fileSource) (*fileContent, error) {
	defer p.unexpectedReadCount.Add(-1)
	if p.unexpectedReadCount.Add(1) > maxUnexpectedReadCount {
		return nil, errNotInStreamMap
	}
	content, _, err := source.download(nil, "")
	if err != nil {
		return nil, errNotInStreamMap
	}
	return content, nil
}

// validatePlaylist refuses an error page, and a file that the packager has emptied in order to write it.
func validatePlaylist(text string) error {
	if !hls.IsPlaylist(text) && !strings.Contains(text, "MPD") {
		return errors.New("the body is neither an HLS playlist nor an MPD")
	}
	return nil
}
