// Package memo keeps the results of a function of immutable data.
package memo

import "sync"

// Map has a bounded number of results. The zero value is empty. It is safe for concurrent use.
type Map[K comparable, V any] struct {
	mutex   sync.Mutex
	entries map[K]func() V
}

// Get returns the result for key. Only the first caller runs compute, and concurrent ones wait for it. A new result that would exceed
// maxCount replaces all others.
func (m *Map[K, V]) Get(key K, maxCount int, compute func() V) V {
	m.mutex.Lock()
	getResult := m.entries[key]
	if getResult == nil {
		if m.entries == nil || len(m.entries) >= maxCount {
			m.entries = map[K]func() V{}
		}
		getResult = sync.OnceValue(compute)
		m.entries[key] = getResult
	}
	m.mutex.Unlock()
	return getResult()
}
