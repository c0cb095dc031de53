package edge

import (
	"slices"
	"unsafe"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/runtime/clock"
)

const cacheLineSize = 64

// HandlePolls is polling.Handler.HandlePolls, with the cache misses of the sessions overlapped.
func (e *Edge) HandlePolls(now clock.Millis, polls []polling.Poll) {
	for chunk := range slices.Chunk(polls, prefetchCount) {
		e.prefetchPolledSessions(chunk)
		e.Handler.HandlePolls(now, chunk)
		for index := range chunk {
			chunk[index].IsUndirected = e.isFrozen || !e.env.Settings.IsSteered(chunk[index].State.GetKey())
		}
	}
}

func (e *Edge) prefetchPolledSessions(polls []polling.Poll) {
	var keys [prefetchCount]uint64
	for index := range polls {
		keys[index] = polls[index].State.GetKey()
	}
	e.sessions.prefetch(keys[:len(polls)])
	extensions := make([]*extension, 0, prefetchCount)
	for index := range polls {
		if _, s := e.sessions.locate(polls[index].State.GetKey()); s != nil && s.extensionIndex != 0 {
			extensions = append(extensions, e.extensions.get(s.extensionIndex))
		}
	}
	var sum byte
	for _, extended := range extensions {
		content := (*[unsafe.Sizeof(extension{})]byte)(unsafe.Pointer(extended))
		for offset := 0; offset < len(content); offset += cacheLineSize {
			sum += content[offset]
		}
	}
	e.sessions.prefetched += uint64(sum)
}
