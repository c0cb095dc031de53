package hls

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

func TestTextCacheIsBoundedAndServesEqualBlocksOnce(t *testing.T) {
	text := "#EXTM3U\n" + strings.Repeat("#EXTINF:2,\n1.m4s\n", 10*blockLength)
	parse := func(path string) (*MediaPlaylist, bool) {
		playlist, err := ParseMediaPlaylist(path, text)
		require.NoError(t, err)
		return playlist, false
	}
	requested, _ := parse("/high/index.m3u8")
	cache := NewTextCache(len(text))
	for range 3 {
		requested.KeepSegments().AppendText(nil, cache)
	}
	if count := len(cache.table.texts); count != 10 {
		t.Errorf("three equal playlists left %d blocks, expected 10", count)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 2 * MaxRungCount {
		rungs := make([]Rung, len(requested.Segments))
		for index := range rungs {
			rungs[index] = Rung(random.IntN(2))
		}
		new(Listing).SpliceRungs(requested, rungs, Sources{Paths: []string{"/low/index.m3u8"}, Read: parse}, time.Time{}).AppendText(nil, cache)
		if table := cache.table; table.byteCount > (maxTextRatio+1)*len(text) || len(table.sourceIDs) >= MaxRungCount {
			t.Fatalf("the cache has %d bytes and %d sources, for a playlist of %d bytes", table.byteCount, len(table.sourceIDs), len(text))
		}
	}
}
