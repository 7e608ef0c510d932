package uplink

import (
	"iter"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Bookmarks let a retry go on reading a long log where the last one gave up. The zero value has none.
type Bookmarks struct {
	mu   sync.Mutex
	from *simplelru.LRU[Question, uint64]
}

// Set notes that the questions have no reply before an epoch.
func (b *Bookmarks) Set(questions iter.Seq[Question], epoch uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for q := range questions {
		later := max(b.get(q), epoch)
		b.from.Add(q, later)
	}
}

// Earliest returns 0 unless each of the questions has one.
func (b *Bookmarks) Earliest(questions iter.Seq[Question]) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	least := uint64(math.MaxUint64)
	for q := range questions {
		least = min(least, b.get(q))
	}
	return least
}

func (b *Bookmarks) get(q Question) uint64 {
	if b.from == nil {
		b.from, _ = simplelru.NewLRU[Question, uint64](1<<16, nil) // The size is positive.
	}
	epoch, _ := b.from.Get(q)
	return epoch
}
