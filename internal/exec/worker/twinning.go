package worker

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A command waits commandPatience for the twin, since its window is running out, and a cell's end or failure waits endPatience.
	// Neither waits at all for a twin that is further behind. Both are several times what the leader takes to see a dispute.
	commandPatience = 250 * time.Millisecond
	endPatience     = 500 * time.Millisecond
	// disputeFor after word of a dispute, nothing leaves on one copy's word. It outlasts a change of leader.
	disputeFor = 2 * time.Second
	// claimEvery, whatever still waits is claimed again.
	claimEvery = 50 * time.Millisecond
	// maxClaims bounds one message.
	maxClaims = 1 << 14
)

// twinning holds back what cannot be undone until a second worker has the same to send: a cell's
// end, its failure and its commands. Its zero value is that of a copy which has just started.
type twinning struct {
	testimony testimony
	marker    copies.Marker
	inForce   bool

	ends     []awaiting[crossing]
	commands []awaiting[*meshpb.Output]
	// claims are those of the above. Each says whether it is seconded.
	claims map[uint64]bool
	// unsent are yet to go to the leader, and due says that something may be free to leave.
	unsent []uint64
	due    bool
	// claimAt is when a claimTick will come, or 0.
	claimAt time.Duration

	// The leader said this at heardAt.
	compared                        model.Epoch
	twinLag, disputedUntil, heardAt time.Duration
	twinTardy                       bool
}

type awaiting[T any] struct {
	what  T
	mark  uint64
	epoch model.Epoch
	since time.Duration
}

type claimTick struct{ at time.Duration }

func (t *twinning) advance(marker model.Seal) {
	inForce, err := rules.For(marker.Semantics)
	t.inForce = err == nil && inForce.AwaitsTwins()
	t.testimony.advance(marker)
}

// claim reports whether the mark is new.
func (t *twinning) claim(mark uint64) bool {
	if _, claimed := t.claims[mark]; claimed {
		return false
	}
	if t.claims == nil {
		t.claims = map[uint64]bool{}
	}
	t.claims[mark], t.unsent = false, append(t.unsent, mark)
	return true
}

// frees reports whether something may leave, and if so forgets its claim.
func frees[T any](t *twinning, a *awaiting[T], patience, now time.Duration) bool {
	alone := (now-a.since >= patience || t.twinLag >= patience && t.heardAt > a.since) && now >= t.disputedUntil
	if !alone && !t.claims[a.mark] && a.epoch > t.compared {
		return false
	}
	delete(t.claims, a.mark)
	return true
}

// isFinal reports whether a crossing to the grid gives its job a result or a failure.
func isFinal(c *crossing) bool {
	var body journalpb.Requests
	return c.last || proto.Unmarshal(c.Body, &body) == nil &&
		slices.ContainsFunc(body.Requests, func(r *journalpb.Request) bool { return r.GetEscalate() != nil })
}

// siftCrossings returns those that may go on now, of those just sent and those held before.
func (t *twinning) siftCrossings(sent []crossing, now time.Duration) []crossing {
	if !t.inForce {
		return sent
	}
	// A cell's crossings to the grid are stamped in order, so all wait behind one that does.
	var waiting map[uint64]bool
	wait := func(source uint64) {
		if waiting == nil {
			waiting = map[uint64]bool{}
		}
		waiting[source] = true
	}
	var freed []crossing
	t.ends = slices.DeleteFunc(t.ends, func(a awaiting[crossing]) bool {
		if waiting[a.what.Source] || !frees(t, &a, endPatience, now) {
			wait(a.what.Source)
			return false
		}
		freed = append(freed, a.what)
		return true
	})
	sent = slices.DeleteFunc(sent, func(c crossing) bool {
		if c.Cell != model.Grid || !waiting[c.Source] && !isFinal(&c) {
			return false
		}
		wait(c.Source)
		mark := copies.Dated(t.marker.Crossing(&c.Input), c.Epoch)
		t.claim(mark)
		t.ends = append(t.ends, awaiting[crossing]{c, mark, c.Epoch, now})
		return true
	})
	return slices.Insert(sent, 0, freed...)
}

// siftOutputs is siftCrossings for commands and replies. An agent puts commands in order by itself.
func (t *twinning) siftOutputs(sent []*meshpb.Output, now time.Duration) []*meshpb.Output {
	if !t.inForce {
		return sent
	}
	sent = slices.DeleteFunc(sent, func(out *meshpb.Output) bool {
		if out.Reservation == 0 || model.Epoch(out.Epoch) <= t.compared {
			return false
		}
		if mark := copies.Dated(t.marker.Output(out), model.Epoch(out.Epoch)); t.claim(mark) {
			t.commands = append(t.commands, awaiting[*meshpb.Output]{out, mark, model.Epoch(out.Epoch), now})
		}
		return true
	})
	if t.due {
		t.due = false
		t.commands = slices.DeleteFunc(t.commands, func(a awaiting[*meshpb.Output]) bool {
			patience := commandPatience
			if t.twinTardy && t.heardAt > a.since {
				patience = 0
			}
			free := frees(t, &a, patience, now)
			if free {
				sent = append(sent, a.what)
			}
			return free
		})
	}
	return sent
}

// complete lowers an epoch to one through which no crossing waits.
func (t *twinning) complete(through model.Epoch) model.Epoch {
	for i := range t.ends {
		through = min(through, t.ends[i].epoch-1)
	}
	return through
}

func (t *twinning) hear(m *meshpb.Seconded, now time.Duration) {
	for _, mark := range m.Marks {
		if _, claimed := t.claims[mark]; claimed {
			t.claims[mark] = true
		}
	}
	t.compared, t.twinLag, t.due = max(t.compared, model.Epoch(m.Compared)), time.Duration(m.TwinLag), true
	if t.heardAt, t.twinTardy = now, m.TwinTardy; m.Disputed {
		t.disputedUntil = now + disputeFor
	}
}

// claimAgain allows for a lost message or a new leader.
func (t *twinning) claimAgain() {
	t.unsent, t.due, t.claimAt = t.unsent[:0], true, 0
	for i := range t.ends {
		t.unsent = append(t.unsent, t.ends[i].mark)
	}
	for i := range t.commands {
		t.unsent = append(t.unsent, t.commands[i].mark)
	}
}

// receiveAboutTwins takes the messages of twinning and testimony.
func (c *shardCopy) receiveAboutTwins(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case claimTick:
		if m.at == c.twinning.claimAt {
			c.twinning.claimAgain()
		}
	case *meshpb.Seconded:
		if from.Node.Role() == model.Journal && m.Session == c.subscriber.Session() {
			c.twinning.hear(m, c.env.Uptime())
		}
	case *meshpb.Audit:
		if from.Node.Role() == model.Journal {
			c.testify(m)
		}
	}
}

// holdCommands follows siftCrossings in each flush, and sends the claims of both.
func (c *shardCopy) holdCommands() {
	t, now := &c.twinning, c.env.Uptime()
	c.ready.outputs = t.siftOutputs(c.ready.outputs, now)
	if len(t.unsent) == 0 {
		return
	}
	for marks := range slices.Chunk(t.unsent, maxClaims) {
		c.env.Send(actor.Addr{Node: c.orders.leader, Port: actor.LanePort(c.lane)},
			&meshpb.Claims{Shard: uint32(c.subscriber.Shard()), Session: c.subscriber.Session(), Marks: marks, Commands: len(t.commands) > 0})
	}
	if t.unsent = nil; t.claimAt == 0 {
		t.claimAt = now + claimEvery
		c.env.After(claimEvery, claimTick{t.claimAt})
	}
}
