package uplink

// Recent is a map that forgets what has gone unused the longest. It holds
// between limit and twice that many entries, and is not safe for concurrent use.
type Recent[K comparable, V any] struct {
	limit      int
	young, old map[K]V
}

// NewRecent returns an empty map.
func NewRecent[K comparable, V any](limit int) *Recent[K, V] {
	return &Recent[K, V]{limit: limit, young: map[K]V{}}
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
	if len(r.young) >= r.limit {
		r.young, r.old = map[K]V{}, r.young
	}
	r.young[key] = value
}

// Delete forgets a key.
func (r *Recent[K, V]) Delete(key K) {
	delete(r.young, key)
	delete(r.old, key)
}
