package worker

import (
	"container/list"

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
	cells map[model.CellID]*asked
	count int
}

// asked are one cell's questions.
type asked struct {
	// open has those without a reply, by address.
	open map[uint64]*question
	// unshared lists, in order, those since which the cell has written to no other part.
	unshared list.List
}

type question struct {
	epoch model.Epoch
	// shared is 0, or the epoch in which another part may have learnt its address.
	shared model.Epoch
	place  *list.Element
}

// note takes an input. The replies of epochs through verified may never be sent, and so never be marked.
func (qs *questions) note(in *model.Input, verified model.Epoch) {
	var item model.Item
	if in.Kind != model.KindClient || qs.epoch <= verified {
		return
	} else if _, err := item.Read(in.Body); err != nil || !model.IsOwnAddress(item.Reservation) {
		return
	}
	if qs.count++; qs.cells == nil || qs.count > maxQuestions {
		qs.cells, qs.count = map[model.CellID]*asked{}, 1
	}
	a := qs.cells[in.Cell]
	if a == nil {
		a = &asked{open: map[uint64]*question{}}
		qs.cells[in.Cell] = a
	}
	q := &question{epoch: qs.epoch}
	a.open[item.Reservation], q.place = q, a.unshared.PushBack(q)
}

// crossed takes a crossing that a cell has sent.
func (qs *questions) crossed(in *model.Input) {
	from := model.CellID(in.Source)
	if a := qs.cells[from]; a != nil && in.Cell.Job() == from.Job() {
		for first := a.unshared.Front(); first != nil && first.Value.(*question).epoch <= in.Epoch; first = a.unshared.Front() {
			a.unshared.Remove(first).(*question).shared = in.Epoch
		}
	}
}

// mark takes outputs in their cells' order. Within an epoch, the part that was asked comes first.
func (qs *questions) mark(outputs []*meshpb.Output) {
	for _, out := range outputs {
		if !model.IsOwnAddress(out.Address) {
			continue
		}
		out.Doubtful = true
		if a := qs.cells[model.CellID(out.Cell)]; a != nil && a.open[out.Address] != nil {
			q := a.open[out.Address]
			out.Doubtful = q.shared != 0 && q.shared < model.Epoch(out.Epoch)
			a.unshared.Remove(q.place)
			delete(a.open, out.Address)
			if qs.count--; len(a.open) == 0 {
				delete(qs.cells, model.CellID(out.Cell))
			}
		}
	}
}
