package replies

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Cursor is a listener's place in the replies of every lane.
type Cursor struct {
	env   actor.Env
	run   uint64
	lanes map[uint32]*place
}

type place struct {
	// So many batches of that term's log have been taken. In the rounds before askedIn, it has asked for more.
	term, taken, askedIn uint64
	// Every reply through one epoch has been taken, but for a gap through the other, which has been reported.
	through, gap model.Epoch
	// latest has each cell's last reply, if that is of a later epoch.
	latest map[model.CellID]numbered
}

type numbered struct {
	number uint64
	epoch  model.Epoch
}

// NewCursor is for a listener that has had no reply.
func NewCursor(env actor.Env) *Cursor {
	return &Cursor{env: env, run: env.Rand().Uint64(), lanes: map[uint32]*place{}}
}

// Listen makes the listener known to every relay, so that a new leader's need not be found. It is due at least twice a second.
func (c *Cursor) Listen(topology *journalpb.Topology, m *meshpb.Listen) {
	m.Run = c.run
	for _, node := range topology.GetNodes() {
		c.env.Send(actor.Addr{Node: model.NodeID(node.Id), Port: actor.PortMain}, m)
	}
}

// SkipPast is for a listener that has asked nothing yet. It passes over the epochs that the message's lane has ended.
func (c *Cursor) SkipPast(m *meshpb.Replies) { c.of(m.Lane).reach(model.Epoch(m.Ended)) }

func (c *Cursor) of(lane uint32) *place {
	if c.lanes[lane] == nil {
		c.lanes[lane] = &place{latest: map[model.CellID]numbered{}}
	}
	return c.lanes[lane]
}

// Step is how far a message has moved a cursor in one lane.
type Step struct {
	// Unless Gap is 0, some replies through that epoch will not come. They may lie before any of Packed.
	Gap model.Epoch
	// Packed are new replies, each cell's in order.
	Packed []byte
	// With those, all have come through this epoch.
	Through model.Epoch
}

// Take reports whether a relay's message is in its turn, and answers it if it must.
func (c *Cursor) Take(from actor.Addr, m *meshpb.Replies) (step Step, inTurn bool) {
	p := c.of(m.Lane)
	if m.Term < p.term {
		return step, false
	} else if m.Term > p.term {
		p.term, p.taken, p.askedIn = m.Term, 0, 0
	}
	if inTurn = m.From <= p.taken; inTurn {
		if lacks := model.Epoch(m.Lacks); lacks > max(p.through, p.gap) {
			p.gap, step.Gap = lacks, lacks
		}
		p.taken, step.Packed = max(p.taken, m.To), p.dropRepeats(m.Packed)
		p.reach(model.Epoch(m.Through))
		step.Through = p.through
	}
	if m.Probe || !inTurn && p.askedIn <= m.Round {
		c.env.Send(from, &meshpb.RepliesTaken{Lane: m.Lane, Term: m.Term, Taken: p.taken, Through: uint64(p.through), Hole: !inTurn, Round: m.Round})
	}
	if !inTurn {
		p.askedIn = m.Round + 1
	}
	return step, inTurn
}

func (p *place) reach(through model.Epoch) {
	if through > p.through {
		p.through = through
		maps.DeleteFunc(p.latest, func(_ model.CellID, last numbered) bool { return last.epoch <= through })
	}
}

// dropRepeats copies nothing unless there is one.
func (p *place) dropRepeats(packed []byte) (fresh []byte) {
	var r Reply
	for at, n := 0, r.read(packed); n > 0; n = r.read(packed[at:]) {
		if r.Epoch > p.through && r.Number > p.latest[r.Cell].number {
			if p.latest[r.Cell] = (numbered{r.Number, r.Epoch}); len(fresh) == at {
				fresh = slices.Clip(packed[:at+n])
			} else {
				fresh = append(fresh, packed[at:at+n]...)
			}
		}
		at += n
	}
	return fresh
}
