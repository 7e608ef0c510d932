package uplink

import "time"

// Recent is a map that forgets what has gone unused the longest. It holds
// between limit and twice that many entries, and is not safe for concurrent use.
type Recent[K comparable, V any] struct {
	limit      int
	young, old map[K]V
	// Until keepFor after turnedAt, young may grow to most.
	most     int
	keepFor  time.Duration
	turnedAt time.Time
}

// NewRecent returns an empty map.
func NewRecent[K comparable, V any](limit int) *Recent[K, V] {
	return &Recent[K, V]{limit: limit, young: map[K]V{}}
}

// Keeping lets the limit rise, up to most, for entries that were used within that time.
func (r *Recent[K, V]) Keeping(period time.Duration, most int) *Recent[K, V] {
	r.keepFor, r.most, r.turnedAt = period, most, time.Now()
	return r
}

// Get returns a key's value, if it is remembered.
func (r *Recent[K, V]) Get(key K) (V, bool) {
	value, ok := r.young[key]
	if !ok {
		if value, ok = r.old[key]; ok {
			r.Put(key, value)
		}
	}
	return value, ok
}

// Put sets a key's value.
func (r *Recent[K, V]) Put(key K, value V) {
	if len(r.young) >= r.limit && (len(r.young) >= r.most || time.Since(r.turnedAt) >= r.keepFor) {
		r.young, r.old, r.turnedAt = map[K]V{}, r.young, time.Now()
	}
	r.young[key] = value
}

// Delete forgets a key.
func (r *Recent[K, V]) Delete(key K) {
	delete(r.young, key)
	delete(r.old, key)
}
