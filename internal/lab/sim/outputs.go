package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A new leader or copy may take inheritFor to find that no two copies have some replies.
	inheritFor = 1500 * time.Millisecond
	// onTheWay is how long those replies, or the notice of their loss, may then take to come.
	onTheWay        = time.Second
	inheritedWithin = inheritFor + onTheWay
	// Two copies that differ on a reply wait 3 s for a third, and start again 5 s later.
	disputedFor = 8 * time.Second
)

// outputID names a command or a reply, which is the same whichever copy sends it.
type outputID struct{ cell, reservation, number uint64 }

func idOf(out *meshpb.Output) outputID { return outputID{out.Cell, out.Reservation, out.Number} }

// noteOutputs keeps the commands and replies that leave the cluster.
func (w *world) noteOutputs(msg any) {
	switch m := msg.(type) {
	case *meshpb.Commands:
		for _, c := range m.Commands {
			w.outputs = append(w.outputs, &meshpb.Output{
				Address: c.Address, Cell: c.Cell, Epoch: c.Epoch, Reservation: c.Reservation, Number: c.Number, Tag: c.Tag, Payload: proto.CloneOf(c.Payload),
				AfterFailure: c.AfterFailure,
			})
		}
	case *meshpb.Replies:
		for r := range replies.All(m.Packed) {
			w.outputs = append(w.outputs, &meshpb.Output{Address: r.Address, Cell: uint64(r.Cell), Epoch: uint64(r.Epoch), Number: r.Number, Tag: r.Tag, Payload: r.Payload()})
		}
	}
}

// notePassed keeps what a gate gives its relay, which includes the replies that nobody listens for.
func (w *world) notePassed(msg any) {
	passed, _ := msg.(replies.Passed)
	w.noteOutputs(&meshpb.Replies{Packed: slices.Concat(passed.Replies...)})
}

// checkOutputs demands that all that left the cluster follows from the journal.
func (w *world) checkOutputs(p *past) {
	for _, out := range w.outputs {
		derived := p.outputs[idOf(out)]
		if derived == nil || !bytes.Equal(model.Marshal(derived), model.Marshal(out)) {
			w.violated(Saved, "%s sent out %v, but the journal gives %v", model.CellID(out.Cell), out, derived)
		}
	}
	w.result.Coverage.Outputs = len(w.outputs)
}

// heardReplies are those that one incarnation's driver was given. It is excused if it has died or been replaced, or been told of a loss.
type heardReplies struct {
	provider int
	replies  map[outputID]bool
	excused  bool
	// It is owed the replies to the results with ownTags. If its provider has had no other, it is sole, and is owed all.
	ownTags map[int64]bool
	sole    bool
}

func (h *heardReplies) isOwed(reply *meshpb.Output) bool {
	return !h.excused && (h.sole || h.ownTags[reply.Tag])
}

func (w *world) missingReplies(p *past) (missing []*meshpb.Output) {
	for _, heard := range w.everHeard {
		for id, out := range p.outputs {
			if heard.isOwed(out) && id.reservation == 0 && out.Address == model.AgentAddress(w.agents[heard.provider].ID()) && !heard.replies[id] {
				missing = append(missing, out)
			}
		}
	}
	return missing
}

// handover is when a copy was given its checkpoint, or a lane's new leader first gave out work. It inherits the replies through an epoch.
type handover struct {
	at            time.Duration
	term, through uint64
}

func (w *world) noteHandover(from, to actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.FoundCheckpoint:
		w.journal.handovers[to.Port] = handover{at: w.net.Now(), through: max(m.VerifiedEpoch, m.Checkpoint.GetEpoch())}
	case *meshpb.Answers:
		for _, answer := range m.Passed {
			w.noteDisputes(answer)
		}
	case *meshpb.Assignments:
		if id, _ := from.Port.Lane(); m.Term > w.journal.handovers[from.Port].term && int(id) < len(w.journal.ledgers) {
			w.journal.handovers[from.Port] = handover{w.net.Now(), m.Term, uint64(w.journal.ledgers[id].Seal.Epoch)}
		}
	}
}

func (w *world) noteDisputes(m *meshpb.Passed) {
	for news := range gate.Streams(m) {
		if id := (outputID{cell: uint64(news.Cell), number: news.Passed + 1}); news.Channel == gate.Replies && news.Next == gate.Disputed {
			w.journal.disputes[id] = cmp.Or(w.journal.disputes[id], w.net.Now())
		}
	}
}

// overdue reports whether a reply should have come by now, or its loss been told. It may wait only for a recent handover,
// and only if that inherited the reply itself, or an earlier one of its cell that never passed, since they pass in order. It may also wait for a dispute on that one.
func (w *world) overdue(p *past, reply *meshpb.Output) bool {
	cell, first := model.CellID(reply.Cell), reply
	for id := idOf(reply); id.number > 1; first = p.outputs[id] {
		if id.number--; slices.ContainsFunc(w.outputs, func(out *meshpb.Output) bool { return idOf(out) == id }) {
			break
		}
	}
	inherits := func(port actor.Port) bool {
		h := w.journal.handovers[port]
		return first.Epoch <= h.through && w.net.Now() < h.at+inheritedWithin
	}
	since, disputed := w.journal.disputes[idOf(first)]
	disputed = disputed && w.net.Now() < since+disputedFor+inheritedWithin
	return model.Epoch(reply.Epoch) <= w.journal.ledgers[cell.Lane()].Delivered ||
		!disputed && !inherits(actor.LanePort(cell.Lane())) && !inherits(actor.ShardPort(cell.Lane(), cell.Shard()))
}

// checkReplies demands that every reply to an agent has come to it when the jobs have ended.
func (w *world) checkReplies(p *past) {
	overdue := func(reply *meshpb.Output) bool { return w.overdue(p, reply) }
	missing := w.missingReplies(p)
	limit := w.net.Now() + inheritedWithin
	if len(w.journal.disputes) > 0 {
		limit += disputedFor
	}
	for len(missing) > 0 && w.net.Now() < limit && !slices.ContainsFunc(missing, overdue) {
		w.net.Run(watchEvery)
		missing = w.missingReplies(p)
	}
	if len(missing) > 0 {
		first := slices.MinFunc(missing, func(a, b *meshpb.Output) int {
			return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Number, b.Number))
		})
		w.violated(Delivery, "%d replies never came to their agents, which were not told so; one is %v", len(missing), first)
	}
}
