package lane

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ceilings"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A new leader waits adoptTicks to hear what the workers already run.
	adoptTicks = 5
	// deadTicks without a hello, a worker's shards go elsewhere.
	// The other two copies carry on meanwhile.
	deadTicks = 20
	// A copy within caughtUpEpochs of the lane can take over from another.
	caughtUpEpochs = 30
	// Reports to the control lane are between reportGap and reportTicks apart.
	reportGap   = 20 * time.Millisecond
	reportTicks = 5
	// maxReportDigests bounds one.
	maxReportDigests = 1024
)

// dataDuties are those of a data lane's leader.
type dataDuties struct {
	*leader
	markers   markerSources
	placement placement.Lane
	// settled is the epoch through which two copies of each shard have had every crossing stamped.
	settled [model.ShardsPerLane]model.Epoch
	// stamped is the same for each copy.
	stamped   map[copyID]model.Epoch
	ticks     int
	hearings  map[model.NodeID]hearing
	inquiries inquiries
	outlet    *outlet
	ceilings  ceilings.Table

	wakeSoon bool
	reported progress
	reportAt time.Duration
	work     workCount
	// millicores is what one copy of the cells used, as of the last tick.
	millicores int
}

// progress is what the control lane waits to hear about.
type progress struct {
	busy bool
	// settled is the lane's own, and final is the epoch through which its digests and balances are.
	settled, final model.Epoch
	// mebibytes are those of the cells.
	mebibytes int64
}

func newDataDuties(l *leader) *dataDuties {
	d := &dataDuties{leader: l, hearings: map[model.NodeID]hearing{}, stamped: map[copyID]model.Epoch{}}
	d.markers = newMarkerSources(l)
	d.outlet = newOutlet(l.env, l.ID, l.term, l.Topology, l.ledger)
	d.upholdVerdicts()
	return d
}

func (d *dataDuties) receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.Markers:
		d.gotMarkers(from, m)
	case *meshpb.GridAnswer:
		d.heardCancelling(from.Node, m.Answer)
		d.forgetEnded(from, m.Answer.GetEnded())
	case *meshpb.GetProgress:
		d.inquire(from, m)
	case *meshpb.Progress:
		d.progressed(from, m)
	case *meshpb.Report:
		d.outlet.gate.Cover(from.Node, m.Shard, m.Coverage)
	case *meshpb.Hello:
		if from.Node.Role() == model.Worker {
			d.hello(from, m)
		}
	case *journalpb.Overload:
		if from.Node.Role() == model.Worker {
			d.ceilings.Ask(from.Node, m, d.env.Uptime())
			d.decideCeilings()
		}
	default:
		d.outlet.receive(from, msg)
	}
}

func (d *dataDuties) tick() {
	d.watchMarkers()
	d.expireInquiries()
	d.timeCommits()
	d.askCancelling()
	d.advise(d.markers.better, d.markers.cutOff)
	d.wakeSoon, d.millicores = false, 0
	var shards [model.ShardsPerLane]placement.Shard
	for i := range shards {
		shards[i] = d.describe(i)
		d.millicores += shards[i].Millicores
	}
	if d.ticks++; d.ticks > adoptTicks {
		d.judgeWorkers()
		d.placement.Spoiler = d.vitals.spoiler
		d.placement.Tick(deadTicks, &shards)
	}
	for shard, workers := range d.placement.Workers {
		d.View.setWorkers(shard, workers)
	}
	maps.DeleteFunc(d.hearings, func(_ model.NodeID, h hearing) bool { return d.env.Uptime()-h.heardAt > deadTicks*leaderTickEvery })
	maps.DeleteFunc(d.stamped, func(c copyID, _ model.Epoch) bool { return !slices.Contains(d.placement.Workers[c.shard], c.node) })
	d.askEnded()
	d.decideCeilings()
	d.outlet.tick(&d.placement.Workers, d.ledger)
	if d.ticks%reportTicks == 0 {
		d.report()
	}
}

// lopsidedMillicores is the least difference between two copies' loads that is more than noise.
const lopsidedMillicores = 50

func (d *dataDuties) describe(shard int) placement.Shard {
	agreed := d.verifier.shards[shard]
	s := placement.Shard{Disputed: agreed.Disputed != nil, Uploading: len(d.ledger.States[shard]) > 0, CaughtUp: func(node model.NodeID) bool {
		run := agreed.Find(node)
		return run != nil && run.Reported && run.Have+caughtUpEpochs >= d.epoch
	}}
	measured := false
	var loads []int
	for _, node := range d.placement.Workers[shard] {
		run := agreed.Find(node)
		if run == nil {
			continue
		}
		loads = append(loads, run.Millicores)
		// A copy that is catching up looks heavier than the shard is.
		if run.Millicores > 0 && (!measured || run.Millicores < s.Millicores) {
			s.Millicores, measured = run.Millicores, true
		}
		d.wakeSoon = d.wakeSoon || run.Wake != 0 && run.Wake < d.ledger.Seal.Time+model.Time(busyFor+idleEpoch)
	}
	s.Lopsided = len(loads) > 0 && slices.Max(loads) > 2*slices.Min(loads)+lopsidedMillicores
	return s
}

func (d *dataDuties) busy() bool { return d.wakeSoon || d.env.Uptime() < d.busyUntil }

func (d *dataDuties) flush() {
	if at := d.outlet.flush(&d.placement.Workers); at != 0 {
		d.wakeBy(at)
	}
	if now := d.progress(); now.busy != d.reported.busy || now != d.reported && d.env.Uptime() >= d.reportAt {
		d.report()
	}
}

func (d *dataDuties) progress() progress {
	return progress{d.busy(), min(d.ledger.Verified, slices.Min(d.settled[:])), min(d.ledger.Verified, d.ledger.Seal.Settled), d.placement.Bytes() >> 20}
}

func (d *dataDuties) report() {
	d.reported, d.reportAt = d.progress(), d.env.Uptime()+reportGap
	first := d.ledger.FirstUnchained()
	report := &meshpb.LaneReport{
		Lane: uint32(d.ID), First: uint64(first), Settled: uint64(d.reported.settled), Busy: d.reported.busy, Divergences: d.ledger.Divergences,
		CellBytes: uint64(d.placement.Bytes()), InputsSinceCheckpoint: d.inputsSinceCheckpoint(),
		Epoch: uint64(d.ledger.Seal.Epoch),
		Bytes: d.ledger.Bytes, Millicores: uint32(d.millicores), Cells: uint32(d.placement.Cells()), Crew: d.crew(),
	}
	for epoch := first; epoch <= d.reported.final && epoch < first+maxReportDigests; epoch++ {
		report.Balances = append(report.Balances, d.ledger.Balance(epoch))
	}
	report.Digests = model.JoinHashes(d.ledger.Unchained[:len(report.Balances)])
	d.toControlReplicas(actor.LanePort(model.ControlLane), report)
}

func (d *dataDuties) outvoted(divergence *journalpb.Divergence) {
	d.placement.Outvote(int(divergence.Shard), model.NodeID(divergence.Worker))
}

func (d *dataDuties) hello(from actor.Addr, m *meshpb.Hello) {
	var running []int
	var sizes [model.ShardsPerLane]int64
	maps.DeleteFunc(d.stamped, func(c copyID, _ model.Epoch) bool { return c.node == from.Node })
	for _, r := range m.Running {
		shard := int(r.Shard % model.ShardsPerLane)
		running, sizes[shard] = append(running, shard), int64(r.Bytes)
		d.stamped[copyID{shard, from.Node}] = model.Epoch(r.Settled)
		d.placement.NoteCells(from.Node, shard, int(r.Cells))
	}
	d.placement.Hello(from.Node, m.Leaving, running)
	d.placement.Memory(from.Node, int64(m.RoomBytes), &sizes)

	now, followers := d.env.Uptime(), d.feedersOf(from.Node)
	d.placement.NoteDelay(from.Node, d.timeHello(from.Node, m))
	reply := &meshpb.Assignments{Term: d.term, Stamp: int64(now)}
	for shard, workers := range d.placement.Workers {
		at := slices.Index(workers, from.Node)
		if at < 0 {
			continue
		}
		d.settle(shard)
		// Any two copies include one that sends bodies. The keeper has other work, so it is the one that is spared, and a follower feeds it.
		a := &meshpb.Assignment{Shard: uint32(shard), Replica: uint32(d.env.Self().Node), Keeper: at == 0, Terse: at == 0 && len(workers) > 2}
		if a.Terse && len(followers) > 0 {
			a.Replica = uint32(followers[from.Node.Number()%len(followers)])
		}
		reply.Shards = append(reply.Shards, a)
	}
	d.env.Send(from, reply)
}

// settle takes two workers' word, since every lane drops a crossing that comes after its epoch has settled.
func (d *dataDuties) settle(shard int) {
	var said []model.Epoch
	for _, node := range d.placement.Workers[shard] {
		said = append(said, d.stamped[copyID{shard, node}])
	}
	d.settled[shard] = max(d.settled[shard], gate.Seconded(said))
}

func (l *leader) healthyFollowers() (nodes []model.NodeID) {
	for _, peer := range l.raft.Peers() {
		if peer.Healthy && peer.Voter && peer.Node != l.env.Self().Node {
			nodes = append(nodes, peer.Node)
		}
	}
	return nodes
}

// idleEpoch is the time between seals while nothing happens.
const idleEpoch = 500 * time.Millisecond
