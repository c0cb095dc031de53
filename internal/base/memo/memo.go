// Package memo keeps the results of a function of immutable data.
package memo

import "sync"

// maxEntryCount is the number of results at which a Map forgets them all.
const maxEntryCount = 64

// Map has a bounded number of results. The zero value is empty. It is safe for concurrent use.
type Map[K comparable, V any] struct {
	mutex   sync.Mutex
	entries map[K]func() V
}

// Get returns the result for key. Only the first caller runs compute, and concurrent ones wait for it.
func (m *Map[K, V]) Get(key K, compute func() V) V {
	m.mutex.Lock()
	getResult := m.entries[key]
	if getResult == nil {
		if m.entries == nil || len(m.entries) == maxEntryCount {
			m.entries = map[K]func() V{}
		}
		getResult = sync.OnceValue(compute)
		m.entries[key] = getResult
	}
	m.mutex.Unlock()
	return getResult()
}
