package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A new leader or copy may take inheritFor to find that no two copies have some replies.
	inheritFor = 1500 * time.Millisecond
	// onTheWay is how long those replies, or the notice of their loss, may then take to come.
	onTheWay        = time.Second
	inheritedWithin = inheritFor + onTheWay
)

// outputID names a command or a reply, which is the same whichever copy sends it.
type outputID struct{ cell, reservation, number uint64 }

func idOf(out *meshpb.Output) outputID { return outputID{out.Cell, out.Reservation, out.Number} }

// noteOutputs keeps the commands and replies that leave the cluster.
func (w *world) noteOutputs(to actor.Addr, msg any) {
	if detour, ok := msg.(*meshpb.Detour); ok {
		msg = detour.GetOutputs()
	}
	if m, ok := msg.(*meshpb.Outputs); ok && to.Node.Role() == model.Agent {
		w.outputs = append(w.outputs, m.GetOutputs()...)
	}
}

// notePassed keeps what a gate gives its relay, which includes the replies that nobody listens for.
func (w *world) notePassed(msg any) {
	passed, _ := msg.(lane.Outputs)
	for _, out := range passed {
		w.outputs = append(w.outputs, proto.CloneOf(out))
	}
}

// checkOutputs demands that all that left the cluster follows from the journal.
func (w *world) checkOutputs(p *past) {
	for _, out := range w.outputs {
		derived := p.outputs[idOf(out)]
		plain := proto.CloneOf(out)
		plain.OthersBefore, plain.Doubtful = 0, false
		if derived == nil || !bytes.Equal(model.Marshal(derived), model.Marshal(plain)) || !p.followsOthers(out) {
			w.violated(Saved, "%s sent out %v, but the journal gives %v", model.CellID(out.Cell), out, derived)
		}
	}
	w.result.Coverage.Outputs = len(w.outputs)
}

// followsOthers checks what a copy has added to a reply.
func (p *past) followsOthers(out *meshpb.Output) bool {
	for back := range out.OthersBefore {
		if before := p.outputs[outputID{cell: out.Cell, number: out.Number - 1 - back}]; before == nil || before.Address == out.Address {
			return false
		}
	}
	return true
}

// heardReplies are those that a provider's driver was given. It is excused if it has restarted, or been told of a loss.
type heardReplies struct {
	replies map[outputID]bool
	excused bool
}

func (w *world) missingReplies(p *past) (missing []*meshpb.Output) {
	for i, heard := range w.heard {
		for id, out := range p.outputs {
			if !heard.excused && id.reservation == 0 && out.Address == model.AgentAddress(w.agents[i].ID()) && !heard.replies[id] {
				missing = append(missing, out)
			}
		}
	}
	return missing
}

// checkReplies demands that every reply to an agent came to it. The jobs may end while a new leader still waits for word of
// earlier replies, so one may yet be missing, but only until its lane calls it delivered.
func (w *world) checkReplies(p *past) {
	calledDelivered := func(reply *meshpb.Output) bool {
		return model.Epoch(reply.Epoch) <= w.journal.ledgers[model.CellID(reply.Cell).Lane()].Delivered
	}
	missing := w.missingReplies(p)
	for limit := w.net.Now() + inheritedWithin; len(missing) > 0 && w.net.Now() < limit && !slices.ContainsFunc(missing, calledDelivered); {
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
