package playlists

import (
	"bytes"
	"math/rand/v2"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/gate/hls"
)

// parsePlaylists returns nil for a rendition that fails.
func (g *generatedPackager) parsePlaylists() map[string]*hls.MediaPlaylist {
	playlists := map[string]*hls.MediaPlaylist{}
	for rung, path := range g.paths {
		recorder := httptest.NewRecorder()
		g.servePlaylist(recorder, rung)
		playlists[path], _ = hls.ParseMediaPlaylist(path, recorder.Body.String())
	}
	return playlists
}

func TestSharedTextEqualsTheTextOfOneRequest(t *testing.T) {
	for seed := range 40 {
		synctest.Test(t, func(t *testing.T) {
			g := newGeneratedPackager(t, seed)
			g.windowLength, g.startedAt = 200, time.Now().Add(-7*time.Minute)
			versions := []map[string]*hls.MediaPlaylist{g.parsePlaylists()}
			time.Sleep(2 * time.Second)
			versions = append(versions, g.parsePlaylists())
			requested := versions[0][g.paths[3]]
			if requested == nil {
				return
			}
			cache := hls.NewTextCache(len(requested.KeepSegments().Format()))
			var groups sync.WaitGroup
			for index := range uint64(4) {
				groups.Go(func() {
					random := rand.New(rand.NewPCG(uint64(seed), index))
					sources := hls.Sources{Paths: g.paths[:3], Read: func(path string) (*hls.MediaPlaylist, bool) {
						if lower := versions[random.IntN(2)][path]; lower != nil {
							return new(*lower), false
						}
						return nil, true
					}}
					for range 50 {
						playlist := *requested
						playlist.Truncate(max(0, len(playlist.Segments)-random.IntN(3)))
						rungs, rung := make([]hls.Rung, len(playlist.Segments)), hls.Rung(random.IntN(4))
						for position := range rungs {
							// Most changes are at the ends of blocks.
							if sequence := playlist.FirstSequence + int64(position); random.IntN(300) == 0 || (sequence+1)%32 < 2 && random.IntN(4) == 0 {
								rung = hls.Rung(random.IntN(4))
							}
							rungs[position] = rung
						}
						spliced := new(hls.Listing).SpliceRungs(&playlist, rungs, sources, time.Now())
						if spliced != nil && !bytes.Equal(spliced.AppendText(nil, cache), spliced.AppendText(nil, nil)) {
							t.Errorf("seed %d: the shared text is\n%s\nexpected\n%s", seed, spliced.AppendText(nil, cache), spliced.Format())
							return
						}
					}
				})
			}
			groups.Wait()
		})
	}
}
