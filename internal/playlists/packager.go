package playlists

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/manifest"
)

const (
	// playlistLifetime and streamMapLifetime are the times for which one read serves all requests.
	playlistLifetime  = 100 * time.Millisecond
	streamMapLifetime = 2 * time.Second
	// readTimeout is below the time for which a CDN waits for an edge.
	readTimeout = 800 * time.Millisecond
	// idleTimeout is the time without a request after which a file or a listing is dropped.
	idleTimeout = time.Minute
)

// errNotShared marks a playlist that the CDN must take from the packager.
var errNotShared = errors.New("no shared playlist")

// cache holds values until they are idle. It is safe for concurrent use.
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
	// files is keyed by URL.
	files cache[string, remoteFile]
	// sizes is keyed by URL, and sizeRequests is the semaphore of its requests.
	sizes        cache[string, segmentSize]
	sizeRequests chan struct{}

	routesMutex sync.Mutex
	// routes is the index of streamMaps.
	routes     *gate.Routes
	streamMaps []string
}

type remoteFile struct {
	sync.Mutex
	// text is from the last successful read, and err from the last read, which ended at readAt.
	text   string
	err    error
	readAt time.Time
}

// readFile returns the file at path, as it was at most lifetime ago. With an error, it returns the last readable version, or "".
func (p *packager) readFile(origin, path string, lifetime time.Duration) (string, error) {
	fileURL := buildFileURL(origin, path)
	file := p.files.open(fileURL)
	file.Lock()
	defer file.Unlock()
	if time.Since(file.readAt) > lifetime {
		var text string
		if text, file.err = p.download(fileURL); file.err == nil {
			file.text = text
		}
		file.readAt = time.Now()
	}
	return file.text, file.err
}

func buildFileURL(origin, path string) string {
	return strings.TrimSuffix(origin, "/") + (&url.URL{Path: path}).EscapedPath()
}

func (p *packager) download(fileURL string) (string, error) {
	response, err := p.client.Get(fileURL)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%w: GET %s: %s", errNotShared, fileURL, response.Status)
	}
	content, err := io.ReadAll(io.LimitReader(response.Body, manifest.MaxBytes+1))
	if len(content) > manifest.MaxBytes {
		return "", fmt.Errorf("%w: %s is larger than %d bytes", errNotShared, fileURL, manifest.MaxBytes)
	}
	return string(content), err
}

// findPlaylist returns the entry of path in the stream maps. An unreadable map keeps its last content, and affects no other.
func (p *packager) findPlaylist(shared config.SharedPlaylists, path string) (gate.Playlist, error) {
	texts, problems := make([]string, len(shared.StreamMaps)), make([]error, len(shared.StreamMaps))
	var reads sync.WaitGroup
	for index, mapPath := range shared.StreamMaps {
		reads.Go(func() { texts[index], problems[index] = p.readFile(shared.Origin, "/"+mapPath, streamMapLifetime) })
	}
	reads.Wait()
	routes, err := p.indexStreamMaps(slices.DeleteFunc(texts, func(text string) bool { return text == "" }))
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

// errNotInStreamMap is no fault: an interstitial's playlist, for example, is in no map.
var errNotInStreamMap = fmt.Errorf("%w: the path is in no stream map", errNotShared)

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
