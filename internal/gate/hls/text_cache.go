package hls

import (
	"bytes"
	"sync"
	"weak"
)

const (
	// blockLength is the number of segments whose text is shared as a whole. Groups whose ceilings differ at times share the other blocks.
	blockLength = 64
	// maxTextRatio bounds the bytes of a TextCache, relative to those of its playlist.
	maxTextRatio = 6
)

// TextCache has the text of blocks of segments, for all results of splicing one parsed playlist. It is safe for concurrent use.
type TextCache struct {
	maxBytes int
	mutex    sync.Mutex
	table    *blockTable
}

// NewTextCache returns the cache for a playlist of playlistBytes.
func NewTextCache(playlistBytes int) *TextCache {
	return &TextCache{maxBytes: maxTextRatio * playlistBytes, table: &blockTable{}}
}

// blockTable is guarded by TextCache.mutex. It is replaced instead of being cleared, since requests in progress have its identifiers.
type blockTable struct {
	// sourceIDs start at 1.
	sourceIDs map[sourceKey]uint8
	texts     map[blockKey][]byte
	byteCount int
}

// sourceKey identifies a version of a playlist under one numbering.
type sourceKey struct {
	dates          weak.Pointer[dateIndex]
	sequenceOffset int64
}

// blockKey has all that the text of a block depends on.
type blockKey struct {
	firstSequence int64
	// sourceIDs has that of the previous segment, whose map and keys are in force, and then that of each segment. The others are 0.
	sourceIDs [1 + blockLength]uint8
}

// openTable returns the identifier of the playlist of each rung of s. A full table makes way for a new version of one.
func (c *TextCache) openTable(s *Spliced) (table *blockTable, idByRung *[MaxRungCount + 1]uint8) {
	keyByRung := map[Rung]sourceKey{}
	for rung, lower := range s.lowers {
		if lower != nil {
			keyByRung[Rung(rung)] = sourceKey{weak.Make(lower.dates), lower.sequenceOffset}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keyByRung {
		if c.table.sourceIDs[key] == 0 && (c.table.byteCount >= c.maxBytes || len(c.table.sourceIDs)+len(keyByRung) >= MaxRungCount) {
			c.table = &blockTable{}
		}
	}
	if c.table.sourceIDs == nil {
		c.table.sourceIDs, c.table.texts = map[sourceKey]uint8{}, map[blockKey][]byte{}
	}
	idByRung = &[MaxRungCount + 1]uint8{keptRung: uint8(keptRung)}
	for rung, key := range keyByRung {
		if c.table.sourceIDs[key] == 0 {
			c.table.sourceIDs[key] = uint8(len(c.table.sourceIDs) + 1)
		}
		idByRung[rung] = c.table.sourceIDs[key]
	}
	return c.table, idByRung
}

// appendSegments appends all segments of f, and formats only the blocks that c lacks.
func (c *TextCache) appendSegments(text []byte, f *formatter) []byte {
	table, idByRung := c.openTable(f.Spliced)
	for first, end := 0, 0; first < len(f.playlist.Segments); first = end {
		key := blockKey{firstSequence: f.playlist.FirstSequence + int64(first)}
		end = min(len(f.playlist.Segments), first+blockLength-int(uint64(key.firstSequence)%blockLength))
		for index := max(first-1, 0); index < end; index++ {
			key.sourceIDs[index-first+1] = idByRung[f.getRung(index)]
		}
		c.mutex.Lock()
		block := table.texts[key]
		c.mutex.Unlock()
		start := len(text)
		if text = append(text, block...); block == nil {
			text = f.appendSegments(text, first, end)
			c.storeBlock(table, key, text[start:])
		}
	}
	return text
}

func (c *TextCache) storeBlock(table *blockTable, key blockKey, block []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if table.byteCount < c.maxBytes {
		table.texts[key] = bytes.Clone(block)
		table.byteCount += len(block)
	}
}
