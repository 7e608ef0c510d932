package gate

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A copy that has said nothing through silentCalls of Abandon is not waited for, nor are two whose replies have stood still through stillCalls.
const silentCalls, stillCalls = 20, 50

// Assurance removes from a reply what its copy has added, and returns it as a number, of which a lower one promises less.
// Sound copies that began at different checkpoints differ in it, so the gate passes on only as much as both voters assure.
func Assurance(reply *meshpb.Output) uint64 {
	assurance := reply.OthersBefore
	if model.IsOwnAddress(reply.Address) && !reply.Doubtful {
		assurance = 1
	}
	reply.OthersBefore, reply.Doubtful = 0, false
	return assurance
}

func (g *Gate) passReply(shard int, body []byte, assurance uint64) {
	reply := new(meshpb.Output)
	if proto.Unmarshal(body, reply) != nil {
		return
	}
	if model.IsOwnAddress(reply.Address) {
		reply.Doubtful = assurance == 0
	} else {
		reply.OthersBefore = assurance
	}
	g.out.Outputs = append(g.out.Outputs, reply)
	g.hand(shard, model.Epoch(reply.Epoch))
}

// delivery is how far one shard's replies have come.
type delivery struct {
	// Each through covered has gone to the relay in this term, or its loss has, or it was delivered before.
	covered model.Epoch
	copies  []coverage
	// inTransit has the earliest epoch of each round that the relay still holds.
	inTransit []transit
	// uncoveredFor counts the calls of Abandon in a row that found no two copies to speak for the epoch after covered.
	uncoveredFor int
	// stillFor counts those since covered last rose that found a copy which began after it.
	stillFor int
}

type coverage struct {
	worker         model.NodeID
	after, through model.Epoch
	silentFor      int
}

type transit struct {
	round uint64
	from  model.Epoch
}

func (d *delivery) delivered() model.Epoch {
	through := d.covered
	for _, t := range d.inTransit {
		through = min(through, t.from-1)
	}
	return through
}

func (g *Gate) hand(shard int, epoch model.Epoch) {
	d := &g.shards[shard].delivery
	if last := len(d.inTransit) - 1; last >= 0 && d.inTransit[last].round == g.round {
		d.inTransit[last].from = min(d.inTransit[last].from, epoch)
	} else {
		d.inTransit = append(d.inTransit, transit{g.round, epoch})
	}
	g.handed = true
}

// Cover takes a worker's word on how far a shard's replies have passed, and reports whether it was meant for this gate.
func (g *Gate) Cover(worker model.NodeID, shard uint32, m *meshpb.Coverage) bool {
	if m.GetTerm() != g.term || shard >= model.ShardsPerLane {
		return false
	}
	d := &g.shards[shard].delivery
	d.copies = slices.DeleteFunc(d.copies, func(c coverage) bool { return c.worker == worker })
	d.copies = append(d.copies, coverage{worker: worker, after: model.Epoch(m.After), through: model.Epoch(m.Through)})
	said := make([]model.Epoch, 0, usualCopies)
	for _, c := range d.copies {
		if c.after <= d.covered {
			said = append(said, c.through)
		}
	}
	if through := Seconded(said); through > d.covered {
		d.covered, d.stillFor = through, 0
	}
	return true
}

// Abandon is called about ten times a second, with the number of a shard's copies and the lane's verified epoch. It gives up the replies that no two
// copies vouch for, once another that began after them could take over. It returns 0, or the epoch through which listeners must be told of a loss.
func (g *Gate) Abandon(shard, copies int, verified model.Epoch) model.Epoch {
	d := &g.shards[shard].delivery
	d.copies = slices.DeleteFunc(d.copies, func(c coverage) bool { return c.silentFor >= silentCalls })
	starts := make([]model.Epoch, 0, usualCopies)
	for i := range d.copies {
		d.copies[i].silentFor++
		starts = append(starts, d.copies[i].after)
	}
	slices.Sort(starts)
	holders, _ := slices.BinarySearch(starts, d.covered+1)
	next := max(1, holders)
	if next >= len(starts) || starts[next] > verified {
		d.uncoveredFor, d.stillFor = 0, 0
		return 0
	}
	if holders >= 2 {
		// One of them may be wrong, or far behind.
		if d.uncoveredFor, d.stillFor = 0, d.stillFor+1; d.stillFor < stillCalls {
			return 0
		}
	} else if d.uncoveredFor++; len(starts) < copies && d.uncoveredFor < silentCalls {
		return 0
	}
	g.hand(shard, d.covered+1)
	d.covered, d.stillFor = starts[next], 0
	return d.covered
}

// EndRound names the replies and losses since the last call, if there were any.
func (g *Gate) EndRound() (round uint64, handed bool) {
	round, handed = g.round, g.handed
	g.round, g.handed = round+1, false
	return round, handed
}

// Cleared says that the relay has let go of a round and all before it.
func (g *Gate) Cleared(round uint64) {
	for i := range g.shards {
		d := &g.shards[i].delivery
		d.inTransit = slices.DeleteFunc(d.inTransit, func(t transit) bool { return t.round <= round })
	}
}

// Delivered returns the epoch through which every reply of the lane has reached its listeners, or its loss is told.
func (g *Gate) Delivered() model.Epoch {
	through := g.shards[0].delivery.covered
	for i := range g.shards {
		through = min(through, g.shards[i].delivery.delivered())
	}
	return through
}
