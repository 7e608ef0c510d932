package worker

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

const (
	// retryEvery is how often a cell that waits for memory asks again.
	retryEvery = 10 * time.Millisecond
	// heldBacklog of inputs may pile up behind cells that wait, before the shard's other cells get none.
	heldBacklog = 16 << 20
	// busyBacklog is the same for cells that compute too slowly, while memory is plentiful. It is meant to last until they have a ceiling.
	busyBacklog = 96 << 20
	// While some cell is that many epochs behind, inputs are copied out of their feed.
	farBehind = 20
	// After overdueAfter without a marker, the cells that wait for it give up their memory to others. Even an idle lane has two in that time.
	overdueAfter = 2 * logbook.IdleEpoch
	// smallBacklog is not worth a look at the memory.
	smallBacklog = 1 << 20
)

type retryHeld struct{}

// means are what the copies of one worker share.
type means struct {
	pool    *budget.Pool
	files   *spill.Store
	errands *errands
}

// governor is the part of a copy that keeps its cells within the worker's means.
type governor struct {
	pool  *budget.Pool
	files *spill.Store
	envs  *idleEnvs
	// away and keep implement shard.Governor's.
	away func(shard.Errand)
	keep func(epoch model.Epoch) int

	retrying bool
	// current is the session in which the copy has caught up.
	current uint64
	loadsAt time.Duration
	// errands counts the cells that are away.
	errands int
	// bytes is about what the cells would take in memory, were all there.
	bytes int64
	// census is the last that the manager was sent.
	census census
	// lost says why the cells cannot go on.
	lost error
	// These cells wait for their crossings to be stamped, or to be settled.
	unstamped, unsettled []model.CellID
}

func (g *governor) Open(id model.CellID) shard.Account      { return g.pool.Open(id, g) }
func (g *governor) Away(e shard.Errand)                     { g.away(e) }
func (g *governor) Keep(epoch model.Epoch) int              { return g.keep(epoch) }
func (g *governor) Short() bool                             { return g.pool.Short() }
func (g *governor) Create(bytes int64) (stored.File, error) { return g.files.Create(bytes) }
func (g *governor) Lost(id model.CellID, err error)         { g.lost = fmt.Errorf("%v: %w", id, err) }

// shelve returns nil if the disk has no room.
func (g *governor) shelve(data []byte) stored.Bytes {
	file, err := g.files.CreateBrief(int64(len(data)))
	if err == nil {
		_, err = file.Write(data)
	}
	if err != nil {
		return nil
	}
	return file
}

// startGoverning must follow the making of the subscriber.
func (c *shardCopy) startGoverning(m means) {
	g := &c.governor
	g.pool, g.files, g.envs, c.errands = m.pool, m.files, &m.errands.envs, m.errands
	c.outbox = newOutbox(g)
	g.keep = func(epoch model.Epoch) int { return c.subscriber.Keep(epoch, c.orders.uploader) }
	g.away = func(e shard.Errand) {
		g.errands++
		m.errands.run(c.env, e, func(took time.Duration) {
			g.errands--
			c.busy += took
			e.Back(took)
		})
	}
}

// Stage implements copies.Spiller.
func (c *shardCopy) Stage(bytes int64) (stored.File, error) {
	c.closeCells() // those of a copy that starts again would hold on to the room that it needs
	if c.governor.pool.Reserve(&c.governor, bytes) {
		return nil, nil
	}
	return c.governor.Create(bytes)
}

// Allowance implements copies.Spiller.
func (c *shardCopy) Allowance() int64 { return c.governor.pool.Allowance() }

// Shelve implements copies.Spiller.
func (c *shardCopy) Shelve(data []byte) stored.Bytes {
	if shelved := c.governor.shelve(data); shelved != nil || c.governor.pool.Endangered() {
		return shelved
	}
	return stored.Memory(data)
}

// govern follows each run of the cells.
func (c *shardCopy) govern() {
	g := &c.governor
	c.sendLoads()
	if evicted := c.cells.Evict(g.pool.Leaving(g)); (evicted || c.cells.Held()) && !g.retrying {
		g.retrying = true
		c.env.After(retryEvery, retryHeld{})
	}
}

// review runs at each tick.
func (c *shardCopy) review() {
	g := &c.governor
	if g.pool.Filling() || c.cells.Spilled() > 0 {
		g.bytes = max(1, c.cells.Weigh())
	} else {
		g.bytes = max(1, c.cells.Size())
	}
	if c.env.Uptime() > c.commands.freshAt+overdueAfter {
		c.cells.Oust(g.pool.Leaving(g))
	}
	c.sendCensus()
	c.sendBacklogs()
	c.sendSenders()
	settled := c.subscriber.News.Settled
	c.outputs.book.Stalled = c.outbox.stall.Lasts()
	c.outbox.noteStamps(c.outputs.book)
	c.outbox.forget(settled)
	// Only later epochs wait, or the next one could never settle.
	unsettled := slices.DeleteFunc(c.outbox.hoarders(settled), func(id model.CellID) bool {
		epoch, _ := c.cells.Position(id)
		return epoch <= settled+1
	})
	if len(unsettled)+len(g.unsettled) > 0 {
		g.unsettled = unsettled
		c.throttle()
	}
}

func (c *shardCopy) throttle() {
	if c.subscriber.Restored() {
		c.cells.Throttle(slices.Concat(c.governor.unstamped, c.governor.unsettled))
	}
}

// Backlog decides how much more of the feed may come.
func (c *shardCopy) Backlog() int {
	backlog := c.cells.Backlog()
	room := c.outbox.purse.Backlog(int64(backlog))
	beyond := func(allowed int64) int { return max(0, backlog-int(min(allowed, room))) }
	if !c.cells.Held() {
		if backlog > smallBacklog && c.governor.errands > 0 && !c.running && !c.governor.pool.Filling() {
			return beyond(busyBacklog)
		}
		return backlog
	}
	// The cells that wait may be waiting for one that needs the next marker before it can leave.
	if slices.ContainsFunc(c.governor.pool.Leaving(&c.governor), c.cells.AwaitsMarker) {
		return 0
	}
	return beyond(heldBacklog)
}

// roomFor returns what is left of the cells' share for one lane, beside the worker's others.
func (m *Manager) roomFor(lane *servedLane) int64 {
	room := m.means.pool.Share()
	for _, other := range m.lanes {
		for _, c := range other.copies {
			if c != nil && other != lane {
				room -= c.standing.bytes
			}
		}
	}
	return max(room, 1)
}
