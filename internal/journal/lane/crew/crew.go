// Package crew is how a data lane's leader deals with its workers. It answers their hellos with
// the shards that they should run, and gives [placement.Lane] what it needs to judge them and to move copies.
package crew

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/agreement"
	"github.com/reprise-grid/reprise/internal/journal/lane/ceilings"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/journal/lane/reach"
	"github.com/reprise-grid/reprise/internal/journal/zones"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A new leader waits AdoptTicks to hear what the workers already run.
	AdoptTicks = 5
	// deadTicks without a hello, a worker's shards go elsewhere.
	// The other two copies carry on meanwhile.
	deadTicks = 20
	// A copy within caughtUpEpochs of the lane can take over from another.
	caughtUpEpochs = 30
	// lopsidedMillicores is the least difference between two copies' loads that is more than noise.
	lopsidedMillicores = 50
	// heavyAccountGap spares a heavy lane's leader most of its workers' packets.
	heavyAccountGap = time.Millisecond
)

// Crew is a lane's workers, for one term.
type Crew struct {
	Placement placement.Lane
	Wishes    ceilings.Table
	brakes    ceilings.Brakes
	// As of the last tick, Millicores is what one copy of the cells used, and WakeSoon says that some cell's timer is near.
	Millicores int
	WakeSoon   bool
	// ShorthandedMillicores are those of the shards that wait for a copy to catch up.
	ShorthandedMillicores int

	env    actor.Env
	log    *logbook.Log
	writer *logbook.Writer
	links  *reach.Links
	record *Record
	shards []*agreement.Shard

	// settled is the epoch through which two copies of each shard have had every crossing stamped.
	settled [model.ShardsPerLane]model.Epoch
	// stamped is the same for each copy.
	stamped  map[copyID]model.Epoch
	ticks    int
	hearings map[model.NodeID]hearing
	feeders  feeders
	// straggled counts the ticks in a row for which each shard has had stragglers.
	straggled [model.ShardsPerLane]int
	// coming says that a new copy should wait for the checkpoint that is being stored.
	coming [model.ShardsPerLane]bool
}

type copyID struct {
	shard int
	node  model.NodeID
}

// New takes the comparisons of the lane's shards, which show how far each copy has come.
func New(log *logbook.Log, writer *logbook.Writer, links *reach.Links, record *Record, shards []*agreement.Shard) *Crew {
	c := &Crew{
		env: log.Env, log: log, writer: writer, links: links, record: record, shards: shards,
		hearings: map[model.NodeID]hearing{}, stamped: map[copyID]model.Epoch{},
		feeders: feeders{restsUntil: map[model.NodeID]int{}},
	}
	c.Placement.Number = log.Lane
	c.upholdVerdicts()
	return c
}

// Tick is called every logbook.TickEvery. It reports whether some worker has just been found slow.
func (c *Crew) Tick() (news bool) {
	c.WakeSoon, c.Millicores = false, 0
	var shards [model.ShardsPerLane]placement.Shard
	for i := range shards {
		shards[i] = c.describe(i)
		c.Millicores += shards[i].Millicores
	}
	if c.ticks++; c.ticks > AdoptTicks {
		news = c.judgeWorkers()
		c.noteStragglers(&shards)
		c.Placement.Spoiler = c.record.Spoiler
		c.Placement.Tick(deadTicks, &shards)
	}
	c.planFeeders()
	maps.DeleteFunc(c.hearings, func(_ model.NodeID, h hearing) bool { return c.env.Uptime()-h.heardAt > deadTicks*logbook.TickEvery })
	maps.DeleteFunc(c.stamped, func(id copyID, _ model.Epoch) bool { return !slices.Contains(c.Placement.Workers[id.shard], id.node) })
	return news
}

// Settled returns the epoch through which every shard has had all its crossings stamped.
func (c *Crew) Settled() model.Epoch { return slices.Min(c.settled[:]) }

// Describe adds the workers and shards to the lane's status.
func (c *Crew) Describe(status *reprisev1.LaneStatus) {
	for _, node := range c.Placement.Those(placement.Deaf) {
		status.Problems = append(status.Problems,
			fmt.Sprintf("%s hears lane %d late or not at all; check its machine, and its links to the lane's nodes", node, c.log.Lane))
	}
	_, slow := c.Placement.Crew()
	for _, node := range slow {
		status.SlowWorkers = append(status.SlowWorkers, node.String())
	}
	for i, agreed := range c.shards {
		shard := &reprisev1.ShardStatus{
			Shard: uint32(i), VerifiedEpoch: uint64(agreed.Agreed), Quarantined: agreed.Disputed != nil,
			Millicores: uint32(c.describe(i).Millicores),
		}
		for _, run := range c.copiesOf(i) {
			reached := c.reached(i, run.Worker)
			shard.Workers, shard.ReachedEpochs = append(shard.Workers, run.Worker.String()), append(shard.ReachedEpochs, uint64(reached))
			if !run.KeepsUp || reached == 0 {
				shard.CatchingUp = append(shard.CatchingUp, run.Worker.String())
			}
		}
		status.Shards = append(status.Shards, shard)
	}
}

func (c *Crew) describe(shard int) placement.Shard {
	agreed := c.shards[shard]
	s := placement.Shard{Disputed: agreed.Disputed != nil, Uploading: len(c.log.Ledger.States[shard]) > 0, CaughtUp: func(node model.NodeID) bool {
		run := agreed.Find(node)
		return run != nil && run.Reported && run.Have+caughtUpEpochs >= c.writer.Epoch
	}}
	measured := false
	var loads []int
	for _, node := range c.Placement.Workers[shard] {
		run := agreed.Find(node)
		if run == nil {
			continue
		}
		loads = append(loads, run.Millicores)
		// A copy that is catching up looks heavier than the shard is.
		if run.Millicores > 0 && (!measured || run.Millicores < s.Millicores) {
			s.Millicores, measured = run.Millicores, true
		}
		c.WakeSoon = c.WakeSoon || run.Wake != 0 && run.Wake < c.log.Ledger.Seal.Time+model.Time(logbook.BusyFor+logbook.IdleEpoch)
	}
	s.Lopsided = len(loads) > 0 && slices.Max(loads) > 2*slices.Min(loads)+lopsidedMillicores
	return s
}

// Hello answers a worker with its assignments.
func (c *Crew) Hello(from actor.Addr, m *meshpb.Hello) {
	var running []int
	var sizes [model.ShardsPerLane]int64
	maps.DeleteFunc(c.stamped, func(c copyID, _ model.Epoch) bool { return c.node == from.Node })
	for _, r := range m.Running {
		shard := int(r.Shard % model.ShardsPerLane)
		running, sizes[shard] = append(running, shard), int64(r.Bytes)
		c.stamped[copyID{shard, from.Node}] = model.Epoch(r.Settled)
		c.Placement.NoteCells(from.Node, shard, int(r.Cells))
	}
	c.Placement.Hello(from.Node, m.Leaving, running)
	c.Placement.Memory(from.Node, int64(m.RoomBytes), &sizes)
	c.Placement.Cores(from.Node, int(m.Millicores))
	c.Placement.Machine(from.Node, placement.Machine(m.Machine), placement.Sharing{
		Lanes: int(m.Sharing.GetLanes()), Seats: int(m.Sharing.GetSeats()), Millicores: int(m.Sharing.GetMillicores()), Used: int(m.Sharing.GetUsedMillicores()),
	})
	c.Placement.Zone(from.Node, zones.OfWorker(c.log.Topology, uint32(from.Node), m.Zone))

	now, followers := c.env.Uptime(), c.links.FeedersOf(from.Node)
	c.Placement.NoteDelay(from.Node, c.timeHello(from.Node, m))
	reply := &meshpb.Assignments{Term: c.writer.Term, Stamp: int64(now), Replica: uint32(c.env.Self().Node), Feeder: uint32(c.feeders.of(from.Node))}
	if seal := c.log.Ledger.Seal; rules.Of(seal).BrakesSenders() {
		reply.Present = int64(seal.Time)
		c.brakes.Hear(from.Node, m.Floods, m.Freed, now)
	}
	reply.Whole, reply.AccountGap = c.feeders.whole[from.Node], int64(c.writer.AccountGap())
	if c.log.Raft.Heavy() {
		reply.AccountGap = max(reply.AccountGap, int64(heavyAccountGap))
	}
	if len(followers) > 0 { // A worker that catches up then costs the leader nothing.
		reply.Replica = uint32(followers[from.Node.Number()%len(followers)])
	}
	for shard, workers := range c.Placement.Workers {
		at := slices.Index(workers, from.Node)
		if at < 0 {
			continue
		}
		c.settle(shard)
		// Any two copies include one that sends bodies. The keeper has other work, so it is the one that is spared.
		reply.Shards = append(reply.Shards, &meshpb.Assignment{
			Shard: uint32(shard), Keeper: at == 0, Terse: at == 0 && len(workers) > 2, Hurried: c.shorthanded(shard), Coming: c.coming[shard],
		})
	}
	c.env.Send(from, reply)
}

// settle takes two workers' word, since every lane drops a crossing that comes after its epoch has settled.
func (c *Crew) settle(shard int) {
	var said []model.Epoch
	for _, node := range c.Placement.Workers[shard] {
		said = append(said, c.stamped[copyID{shard, node}])
	}
	c.settled[shard] = max(c.settled[shard], gate.Seconded(said))
}
