package budget

import "slices"

// holding is memory that cells share, such as a decoded program. It counts once: the first holder pays.
type holding struct {
	key     any
	bytes   int64
	holders []*Account
}

// Hold says that the cell holds something that others may share, from its next Note on.
// It holds one such thing, so repeats do nothing.
func (a *Account) Hold(shared any, bytes int64) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.held != nil {
		return
	}
	if a.held = p.shared[shared]; a.held == nil {
		a.held = &holding{key: shared, bytes: bytes}
		p.shared[shared] = a.held
	}
	a.place, a.held.holders = len(a.held.holders), append(a.held.holders, a)
}

func (a *Account) pays() bool { return a.held != nil && a.place == 0 }

// letGo leaves what a closed account held to the other holders. It is called with the pool's lock held.
func (a *Account) letGo() {
	h := a.held
	if h == nil {
		return
	}
	last := len(h.holders) - 1
	next := h.holders[last]
	h.holders[a.place], next.place = next, a.place
	if h.holders = slices.Delete(h.holders, last, last+1); last == 0 {
		delete(a.pool.shared, h.key)
	} else if next.pays() {
		next.size += h.bytes
		next.admitted += h.bytes
		a.pool.total += h.bytes
	}
}
