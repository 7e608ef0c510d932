package worker

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// retryEvery is how often a cell that waits for memory asks again.
	retryEvery = 10 * time.Millisecond
	// heldBacklog of inputs may pile up behind cells that wait, before the shard's other cells get none.
	heldBacklog = 16 << 20
)

type retryHeld struct{}

// governor is the part of a copy that keeps its cells within the worker's means.
type governor struct {
	pool *budget.Pool
	// away and keep implement shard.Governor's.
	away func(fuel int64, work, back func())
	keep func(epoch model.Epoch) int

	retrying bool
	// errands counts the cells that are away.
	errands int
	// savedBytes is the size of the cells in their last checkpoint, and liveBytes in memory, if that is scarce.
	savedBytes, liveBytes int64
	// These cells wait for their crossings to be stamped, or to be settled.
	unstamped, unsettled []model.CellID
}

func (g *governor) Open(id model.CellID) shard.Account { return g.pool.Open(id, g) }
func (g *governor) Away(fuel int64, work, back func()) { g.away(fuel, work, back) }
func (g *governor) Keep(epoch model.Epoch) int         { return g.keep(epoch) }

func (*governor) Start(task func(pause func())) (resume func()) { return startOnStack(task) }

// startGoverning must follow the making of the follower.
func (c *shardCopy) startGoverning(pool *budget.Pool, errands *errands) {
	g := &c.governor
	g.pool = pool
	g.keep = func(epoch model.Epoch) int { return c.follower.Keep(epoch, c.orders.keeper) }
	g.away = func(fuel int64, work, back func()) {
		g.errands++
		errands.run(c.env, fuel, work, func(took time.Duration) {
			g.errands--
			c.busy += took
			back()
		})
	}
	c.follower.MayLoad = func(bytes int64) bool {
		c.closeCells() // those of a copy that starts again would hold on to the room that it waits for
		return pool.Reserve(g, bytes)
	}
}

// govern follows each run of the cells.
func (c *shardCopy) govern() {
	g := &c.governor
	if c.cells.Held() && !g.retrying {
		g.retrying = true
		c.env.After(retryEvery, retryHeld{})
	}
	for _, id := range g.pool.Doomed(g) {
		// A copy that is catching up sees the past, and the job may have shrunk or ended since.
		if epoch, _ := c.cells.Position(id); epoch <= c.follower.News.Verified {
			continue
		}
		if bytes := g.pool.Condemn(id); bytes > 0 {
			c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.PortMain},
				&journalpb.Shed{Job: uint64(id.Job()), Bytes: uint64(bytes), Share: uint64(g.pool.Share())})
		}
	}
}

// review runs at each tick.
func (c *shardCopy) review() {
	g := &c.governor
	if g.liveBytes = 0; g.pool.Scarce(0) {
		g.liveBytes = c.cells.Weigh()
	}
	// Only later epochs wait, or the next one could never settle.
	settled := c.follower.News.Settled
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
	if c.follower.Restored() {
		c.cells.Throttle(slices.Concat(c.governor.unstamped, c.governor.unsettled))
	}
}

// Backlog decides how much more of the feed may come.
func (c *shardCopy) Backlog() int {
	if !c.cells.Held() {
		return c.cells.Backlog()
	}
	// The cells that wait may be waiting for one that needs the decision to end it.
	for _, id := range c.governor.pool.Doomed(&c.governor) {
		if _, idle := c.cells.Position(id); idle {
			return 0
		}
	}
	return max(0, c.cells.Backlog()-heldBacklog)
}

// roomFor returns what is left of the cells' share for one lane, beside the worker's others.
func (m *Manager) roomFor(lane *servedLane) int64 {
	room := m.pool.Share()
	for _, other := range m.lanes {
		for _, c := range other.copies {
			if c != nil && other != lane {
				room -= c.bytes
			}
		}
	}
	return max(room, 1)
}

// shed asks the grid to terminate a job. Repeats do nothing, so the input belongs to no stream.
func (m *Manager) shed(job *journalpb.Shed) {
	m.env.Log().Warn("memory is short, so the largest job is to be terminated; add workers or raise node_memory_mib",
		"job", job.Job, "job_mib", job.Bytes>>20, "share_mib", job.Share>>20)
	m.producer.Add(&model.Input{
		Kind: model.KindControl, Cell: model.Grid, Source: model.SourceOf(m.env.Self().Node, 0),
		Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Shed{Shed: job}}),
	})
}
