package lane

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A new leader waits adoptTicks to hear what the workers already run.
	adoptTicks = 5
	// deadTicks without a hello, a worker's shards go elsewhere.
	// Its twins carry on meanwhile, so only verification waits.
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
	// settled is the epoch through which some copy of each shard has had every crossing stamped.
	settled [model.ShardsPerLane]model.Epoch
	// stamped is the same for each copy.
	stamped map[copyID]model.Epoch
	ticks   int
	// first is the worker whose copy of each shard the leader feeds.
	first      [model.ShardsPerLane]model.NodeID
	roundTrips map[model.NodeID]roundTrips
	inquiries  inquiries
	cuts       cuts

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
	d := &dataDuties{leader: l, roundTrips: map[model.NodeID]roundTrips{}, stamped: map[copyID]model.Epoch{}}
	d.markers = newMarkerSources(l)
	d.cuts = cuts{map[model.NodeID]cutWord{}, map[model.LaneID]ledSpan{}}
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
	case *meshpb.LanesUnreached:
		d.noteCut(from.Node, m)
	case *meshpb.Leader:
		d.noteLed(from, m)
	case *meshpb.Hello:
		if from.Node.Role() == model.Worker {
			d.hello(from, m)
		}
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
		d.checkCuts()
		d.judgeWorkers()
		d.placement.Tick(deadTicks, &shards)
	}
	for shard, workers := range d.placement.Workers {
		d.View.setWorkers(shard, workers)
	}
	maps.DeleteFunc(d.roundTrips, func(_ model.NodeID, r roundTrips) bool { return d.env.Uptime()-r.heardAt > deadTicks*leaderTickEvery })
	maps.DeleteFunc(d.stamped, func(c copyID, _ model.Epoch) bool { return !slices.Contains(d.placement.Workers[c.shard], c.node) })
	d.askEnded()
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
	d.settled[divergence.Shard] = 0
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
		if slices.Contains(d.placement.Workers[shard], from.Node) {
			d.settled[shard] = max(d.settled[shard], d.settledBy(shard, from.Node, model.Epoch(r.Settled)))
		}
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
		d.chooseFirst(shard)
		a := &meshpb.Assignment{Shard: uint32(shard), Replica: uint32(d.env.Self().Node), Keeper: at == 0}
		a.Standby = d.feeds.aheadOn[shard] != 0 && from.Node != d.first[shard] && now >= d.checks.claims.hurryUntil[shard]
		if from.Node != d.first[shard] && len(followers) > 0 {
			a.Replica = uint32(followers[from.Node.Number()%len(followers)])
		}
		if disputed := d.verifier.shards[shard].Disputed; disputed != nil && copies.IsCell(disputed.Cell) {
			a.Quarantined = uint64(disputed.Cell)
		}
		reply.Shards = append(reply.Shards, a)
	}
	d.env.Send(from, reply)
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
