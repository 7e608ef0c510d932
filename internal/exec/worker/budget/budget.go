// Package budget keeps the cells of one worker within its memory.
//
// When they outgrow their share, the largest and idlest are told to leave for the disk, and come back when
// they have work. But a cell can be saved only once it has settled, and may grow to its limit before that.
// So one cell at a time, the runner, may pass the share. The others that would grow wait, and then the
// runner leaves too. Whatever the cells want together, only one has to fit in what is left.
package budget

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// The cells' live data gets one part in shareOf of a worker's memory. The rest is for
	// the checkpoints of that data, the collector, and the runner.
	shareOf = 5
	// One cell's limit may be a part in partOf.
	partOf = 4
	// While others wait, a cell may still grow by one part in smallOf of the share.
	smallOf   = 256
	leastRoom = 256 << 10
)

// LargestPart returns the highest memory limit that a part may have on workers with that much memory.
func LargestPart(memory int64) int64 { return memory / partOf }

// endangeredShares times the cells' share leave the collector little room within the budget.
const endangeredShares = 3

// Heap is the process's real memory.
type Heap interface {
	// Bytes returns the size of its objects, dead ones included.
	Bytes() int64
	// Live returns the size of those that the last collection kept.
	Live() int64
	// Collect frees the dead ones in the background, and then calls done.
	Collect(done func())
}

// Pool is the memory of one worker. It is safe for concurrent use.
type Pool struct {
	share int64
	heap  Heap

	// pressed says that there is a runner, or that some cell is leaving.
	pressed atomic.Bool

	mu       sync.Mutex
	accounts []*Account
	leaving  []*Account
	// total is the size of all accounts, and freeing of those that are leaving.
	total, freeing int64
	// reserved is the sum of loading, which is what each owner has set aside for a checkpoint.
	reserved int64
	loading  map[any]int64
	shared   map[any]*holding
	runner   *Account
	// collecting counts the former runners whose memory is not yet free for the next.
	collecting atomic.Int32

	purses purses
}

// New returns the pool of a worker with that much memory. Cells are weighed
// only while the heap is large. If it is nil, they always are, and their sizes alone decide.
func New(memory int64, heap Heap) *Pool {
	return &Pool{share: memory / shareOf, heap: heap, loading: map[any]int64{}, shared: map[any]*holding{}, purses: purses{byLane: map[model.LaneID]int64{}}}
}

// Share returns what the cells may hold together.
func (p *Pool) Share() int64 { return p.share }

// Scarce reports whether the cells could be past their share, were several to allocate that much at once.
func (p *Pool) Scarce(allocating int64) bool {
	const several = 16
	return p.heap == nil || p.pressed.Load() || p.heap.Bytes()+several*allocating > p.share
}

// Filling reports whether the cells could hold so much that admission must know their sizes.
func (p *Pool) Filling() bool { return p.Scarce(0) || p.heap.Live() > p.share/3 }

// Endangered reports whether the worker holds so much that it must drop what it can derive again, even at great cost.
func (p *Pool) Endangered() bool { return p.heap == nil || p.heap.Live()/endangeredShares > p.share }

// Short reports whether the cells leave too little room for copies of their states.
func (p *Pool) Short() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.total > p.share/4*3
}

// Account is the part of a pool that one cell has while it is in memory. It implements shard.Account.
type Account struct {
	pool  *Pool
	cell  model.CellID
	owner any
	index int

	// held is what the cell shares with others, if anything.
	held *holding
	size int64
	// admitted was the size when the pool last had room for it.
	admitted int64
	// freeing is its part of the pool's.
	freeing int64
	usedAt  atomic.Int64
	leaving atomic.Bool
}

// Open adds the account of a cell that the owner runs.
func (p *Pool) Open(cell model.CellID, owner any) *Account {
	p.mu.Lock()
	defer p.mu.Unlock()
	a := &Account{pool: p, cell: cell, owner: owner, index: len(p.accounts)}
	p.accounts = append(p.accounts, a)
	return a
}

// Scarce is the pool's.
func (a *Account) Scarce(allocating int64) bool { return a.pool.Scarce(allocating) }

// Used notes that the cell has had work at that time.
func (a *Account) Used(at model.Time) { a.usedAt.Store(int64(at)) }

// Leaving reports whether the cell should go to the disk.
func (a *Account) Leaving() bool { return a.leaving.Load() }

// Note records the cell's size.
func (a *Account) Note(bytes int64) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.grow(bytes - a.size); p.total <= p.share {
		a.admitted = bytes
	}
	p.judge()
}

func (a *Account) grow(bytes int64) {
	a.pool.total += bytes
	if a.size += bytes; a.Leaving() {
		a.pool.freeing += bytes
		a.freeing += bytes
	}
}

// Room returns how far the cell may grow after allocating that much, or 0 if it must wait.
func (a *Account) Room(allocating int64) int64 {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	size, total, step := a.size+allocating, p.total-p.overrun()+allocating, int64(4)
	switch {
	case p.runner == a:
	case size > a.admitted+p.share/smallOf && p.Jammed():
		return 0
	case total <= p.share/2:
		step = 2
	case !a.Leaving() && total <= p.share+p.share/4:
		a.admitted = size
	case size <= a.admitted+p.share/smallOf:
	case p.runner != nil:
		p.dismiss(p.runner)
		return 0
	case p.collecting.Load() > 0:
		return 0
	default:
		p.runner = a
	}
	a.grow(allocating)
	p.judge()
	return max(leastRoom, size/step)
}

// overrun is the part of the runner that no other cell has to make room for.
func (p *Pool) overrun() int64 {
	if p.runner == nil {
		return 0
	}
	return max(0, p.runner.size-p.share/2)
}

// Close removes the account.
func (a *Account) Close() {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.accounts) - 1
	p.accounts[a.index] = p.accounts[last]
	p.accounts[a.index].index = a.index
	p.accounts = slices.Delete(p.accounts, last, last+1)
	if p.runner == a {
		if p.runner = nil; p.heap != nil && a.size > p.share/16 {
			p.collecting.Add(1)
			p.heap.Collect(func() { p.collecting.Add(-1) })
		}
	}
	if p.total -= a.size; a.leaving.Swap(false) {
		p.freeing -= a.freeing
		p.leaving = slices.DeleteFunc(p.leaving, func(other *Account) bool { return other == a })
	}
	a.letGo()
	p.judge()
}

func (p *Pool) dismiss(a *Account) {
	if !a.leaving.Swap(true) {
		a.freeing = a.frees()
		p.leaving, p.freeing = append(p.leaving, a), p.freeing+a.freeing
	}
}

// judge follows every change. It frees more than it must, so that it seldom has to sort the accounts.
func (p *Pool) judge() {
	if p.total <= p.share {
		p.runner = nil
	}
	standing := p.total - p.freeing
	if p.runner != nil && !p.runner.Leaving() {
		standing -= p.overrun()
	}
	switch {
	case p.total <= p.share/4*3:
		for _, a := range p.leaving {
			a.leaving.Store(false)
		}
		p.leaving, p.freeing = nil, 0
	case standing > p.share:
		for _, a := range p.byWaste() {
			p.dismiss(a)
			if standing -= a.freeing; standing <= p.share/8*7 {
				break
			}
		}
	}
	p.pressed.Store(p.runner != nil || len(p.leaving) > 0)
}

// byWaste ranks the cells that could leave by their size, times how long they have been idle.
func (p *Pool) byWaste() []*Account {
	// An hour's idleness says no more than a minute's, and small cells should stay.
	const least, most = time.Second, time.Minute
	var now int64
	for _, a := range p.accounts {
		now = max(now, a.usedAt.Load())
	}
	var ranked []*Account
	waste := make([]int64, len(p.accounts))
	for i, a := range p.accounts {
		if a != p.runner && !a.Leaving() && a.size > 0 {
			ranked, waste[i] = append(ranked, a), a.frees()*min(least+time.Duration(now-a.usedAt.Load()), most).Milliseconds()
		}
	}
	slices.SortFunc(ranked, func(a, b *Account) int {
		return cmp.Or(cmp.Compare(waste[b.index], waste[a.index]), cmp.Compare(b.cell, a.cell))
	})
	return ranked
}

// Leaving lists the owner's cells that should go to the disk.
func (p *Pool) Leaving(owner any) (cells []model.CellID) {
	if !p.pressed.Load() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range p.leaving {
		if a.owner == owner {
			cells = append(cells, a.cell)
		}
	}
	return cells
}
