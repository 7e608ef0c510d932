// Package budget keeps the cells of one worker within its memory.
//
// A worker cannot just drop a cell, or stop it for good: another copy may have
// gone further, and the journal alone says what happens to a job. So when the
// cells outgrow their share, the largest jobs are doomed. The worker asks the
// grid to terminate them, and each must then still be run as far as that
// decision. They make this last stretch one at a time while the others wait, so
// that only one cell's growth has to fit in what is left.
package budget

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// The cells' live data gets one part in shareOf of a worker's memory. The rest is for
	// the checkpoints of that data, the collector, and the one cell that may overrun.
	shareOf = 5
	// One cell's limit may be a part in partOf.
	partOf = 4
	// While others wait, a cell that is not doomed may still grow by one part in smallOf of the share.
	smallOf   = 256
	leastRoom = 256 << 10
)

// LargestPart returns the highest memory limit that a part may have on workers with that much memory.
func LargestPart(memory int64) int64 { return memory / partOf }

// Heap is the process's real memory.
type Heap interface {
	// Bytes returns the size of its objects, dead ones included.
	Bytes() int64
	// Collect frees the dead ones in the background, and then calls done.
	Collect(done func())
}

// Pool is the memory of one worker. It is safe for concurrent use.
type Pool struct {
	share int64
	heap  Heap

	anyDoomed atomic.Bool

	mu       sync.Mutex
	accounts []*Account
	doomed   []*Account
	total    int64
	// reserved is the sum of loading, which is what each owner has set aside for a checkpoint.
	reserved int64
	loading  map[any]int64
	shared   map[any]*holding
	// judged is the total when the doomed were last picked.
	judged int64
	// runner is the one doomed cell that may grow.
	runner *Account
	// collecting counts the former runners whose memory is not yet free for the next.
	collecting atomic.Int32
}

// New returns the pool of a worker with that much memory. Cells are weighed
// only while the heap is large. If it is nil, they always are, and their sizes alone decide.
func New(memory int64, heap Heap) *Pool {
	return &Pool{share: memory / shareOf, heap: heap, loading: map[any]int64{}, shared: map[any]*holding{}}
}

// Share returns what the cells may hold together.
func (p *Pool) Share() int64 { return p.share }

// Scarce reports whether the cells could be past their share, were several to allocate that much at once.
func (p *Pool) Scarce(allocating int64) bool {
	const several = 16
	return p.heap == nil || p.anyDoomed.Load() || p.heap.Bytes()+several*allocating > p.share
}

// Account is one cell's part of a pool. It implements shard.Account.
type Account struct {
	pool  *Pool
	cell  model.CellID
	owner any
	index int

	// held is what the cell shares with others, if anything, and place its position among them.
	held  *holding
	place int

	// size includes what is held, if this account pays for it.
	size int64
	// admitted was the size when the pool last had room for it.
	admitted int64
	exact    bool
	// A cell is doomed for as long as the pool lacks room for its job, or for good once it is condemned.
	doomed, condemned bool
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

// Note records the cell's size.
func (a *Account) Note(bytes int64, exact bool) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.pays() {
		bytes += a.held.bytes
	}
	p.total += bytes - a.size
	a.size, a.exact = bytes, exact
	if p.total <= p.share {
		a.admitted = bytes
	}
	p.judge()
}

// Room returns how far the cell may grow, or 0 if it must wait.
func (a *Account) Room() int64 {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.total <= p.share/2:
		return max(leastRoom, a.size/2)
	case !a.doomed && p.total <= p.share+p.share/4:
		a.admitted = a.size
	case a.size <= a.admitted, !a.doomed && a.size <= a.admitted+p.share/smallOf:
	case a.doomed && (p.runner == a || p.runner == nil && p.collecting.Load() == 0):
		p.runner = a
	default:
		return 0
	}
	return max(leastRoom, a.size/4)
}

// Doomed reports whether the cell's job has been picked to make room.
func (a *Account) Doomed() bool {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	return a.doomed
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
	p.total -= a.size
	a.letGo()
	if p.runner == a && p.heap != nil && a.size > p.share/16 {
		p.collecting.Add(1)
		p.heap.Collect(func() { p.collecting.Add(-1) })
	}
	if a.doomed {
		a.doomed = false
		p.setDoomed(slices.DeleteFunc(p.doomed, func(other *Account) bool { return other == a }))
	}
	p.judge()
}

func (p *Pool) setDoomed(doomed []*Account) {
	p.doomed = doomed
	p.anyDoomed.Store(len(doomed) > 0)
	if p.runner != nil && !p.runner.doomed {
		p.runner = nil
	}
}

// judge dooms the largest jobs until the rest fit. It sorts them all, so it waits for a change worth that.
func (p *Pool) judge() {
	over, changed := p.total > p.share, max(p.total-p.judged, p.judged-p.total) > p.share/64
	if current := over == (len(p.doomed) > 0); current && (!over || !changed) {
		return
	}
	p.judged = p.total
	sizes, standing := map[model.JobID]int64{}, int64(0)
	var jobs []model.JobID
	for _, a := range p.accounts {
		if job := a.cell.Job(); !a.condemned && a.size > 0 {
			if sizes[job] == 0 {
				jobs = append(jobs, job)
			}
			sizes[job] += a.size
			standing += a.size
		}
	}
	// Of equals the newest goes, as it has the least work to lose.
	slices.SortFunc(jobs, func(a, b model.JobID) int { return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(b, a)) })
	picked := map[model.JobID]bool{}
	for ; standing > p.share; jobs = jobs[1:] {
		picked[jobs[0]] = true
		standing -= sizes[jobs[0]]
	}
	var doomed []*Account
	for _, a := range p.accounts {
		if a.doomed = a.condemned || picked[a.cell.Job()]; a.doomed {
			doomed = append(doomed, a)
		}
	}
	p.setDoomed(doomed)
}

// Doomed lists the owner's doomed cells.
func (p *Pool) Doomed(owner any) (cells []model.CellID) {
	if !p.anyDoomed.Load() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range p.doomed {
		if a.owner == owner {
			cells = append(cells, a.cell)
		}
	}
	return cells
}

// Condemn makes the doom of a cell's job final, and returns what that job holds. It returns
// 0 if this was done before, or if the cell is not doomed on the strength of an exact size.
func (p *Pool) Condemn(cell model.CellID) (bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.ContainsFunc(p.doomed, func(a *Account) bool { return a.cell == cell && a.exact && !a.condemned }) {
		return 0
	}
	for _, a := range p.doomed {
		if a.cell.Job() == cell.Job() {
			a.condemned = true
			bytes += a.size
		}
	}
	return bytes
}
