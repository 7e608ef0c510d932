package budget

// holding is memory that cells share, such as a decoded program. It counts once.
type holding struct {
	key     any
	bytes   int64
	holders int64
}

// Hold says that the cell holds something that others may share.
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
		p.total += bytes
	}
	a.held.holders++
}

// frees returns about what the pool gains when the cell leaves.
func (a *Account) frees() int64 {
	if a.held == nil {
		return a.size
	}
	return a.size + a.held.bytes/a.held.holders
}

// letGo leaves what a closed account held to the other holders. It is called with the pool's lock held.
func (a *Account) letGo() {
	if h := a.held; h != nil {
		if h.holders--; h.holders == 0 {
			delete(a.pool.shared, h.key)
			a.pool.total -= h.bytes
		}
	}
}
