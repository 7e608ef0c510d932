package budget

import "github.com/reprise-grid/reprise/internal/core/shard"

// Reserve reports whether a checkpoint of that size can now be loaded whole. If so, the room is set aside until Release.
func (p *Pool) Reserve(owner any, bytes int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.release(owner)
	need := shard.LoadFactor * bytes
	if need > p.share/smallOf && p.total+p.reserved+need > p.share {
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
