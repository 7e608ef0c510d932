package worker

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// maxQuestions are remembered at once. To forget them is safe, as their calls then read the log.
const maxQuestions = 1 << 14

// questions are the messages whose calls wait for a first reply. Any push may be lost or overtaken,
// so a call takes only one that this copy knows to be the first. The zero value is ready for use.
type questions struct {
	// epoch is the open one.
	epoch model.Epoch
	// open holds the epoch of each that has no reply.
	open map[correspondents]model.Epoch
}

// correspondents are a cell, and an address that it may reply to.
type correspondents struct{ cell, address uint64 }

// note takes an input. The replies of epochs through verified may never be sent, and so never be marked.
func (qs *questions) note(in *model.Input, verified model.Epoch) {
	var item model.Item
	if in.Kind != model.KindClient || qs.epoch <= verified {
		return
	} else if _, err := item.Read(in.Body); err != nil || !model.IsOwnAddress(item.Reservation) {
		return
	}
	if qs.open == nil || len(qs.open) >= maxQuestions {
		qs.open = map[correspondents]model.Epoch{}
	}
	qs.open[correspondents{uint64(in.Cell), item.Reservation}] = qs.epoch
}

// mark takes replies in their cells' order. Within an epoch, the part that was asked comes first. After
// the question's, another part may have learnt the address: from a message, a service, a device or a client.
func (qs *questions) mark(out *meshpb.Output) {
	if pair := (correspondents{out.Cell, out.Address}); model.IsOwnAddress(out.Address) {
		askedIn, open := qs.open[pair]
		out.Doubtful = !open || out.Siblings && askedIn < model.Epoch(out.Epoch)
		delete(qs.open, pair)
	}
}
