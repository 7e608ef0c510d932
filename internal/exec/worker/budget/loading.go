package budget

// loadFactor is about how much memory a checkpoint takes for each of its bytes, while it is loaded.
const loadFactor = 3

// Reserve reports whether the owner may now load a checkpoint of that size. If so, the room is
// set aside until Release. A checkpoint that does not fit waits until it is the only one, and
// the cells are within their share: loading it then dooms the largest jobs, which makes room for the next.
func (p *Pool) Reserve(owner any, bytes int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.release(owner)
	need := loadFactor * bytes
	small, fits, alone := need <= p.share/smallOf, p.total+p.reserved+need <= p.share, p.reserved == 0 && p.total <= p.share
	if !small && !fits && !alone {
		return false
	}
	p.loading[owner], p.reserved = need, p.reserved+need
	return true
}

// Release gives back what the owner has reserved, if anything.
func (p *Pool) Release(owner any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.release(owner)
}

func (p *Pool) release(owner any) {
	p.reserved -= p.loading[owner]
	delete(p.loading, owner)
}
