package worker

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Past maxUnsettled bytes in one outbox, the cells that have more than hoardBytes there wait.
// That also bounds the decisions that the grid holds for those epochs.
const (
	maxUnsettled = 64 << 20
	hoardBytes   = 256 << 10
)

// outbox keeps the crossings that a checkpoint must hold: those that its epoch's
// marker does not yet call settled. That follows from the lane alone, so both
// copies save the same bytes.
type outbox struct {
	sent []model.Input
	// cuts are the markers whose checkpoints are still being saved.
	cuts    []model.Seal
	settled model.Epoch
}

func (o *outbox) advance(marker model.Seal) {
	o.settled = marker.Settled
	if marker.Checkpoint {
		o.cuts = append(o.cuts, marker)
	}
}

func (o *outbox) trim() {
	floor := o.settled
	if len(o.cuts) > 0 {
		floor = o.cuts[0].Settled
	}
	o.sent = slices.DeleteFunc(o.sent, func(in model.Input) bool { return in.Epoch <= floor })
}

// hoarders returns the cells that should send no more until later epochs than this one have settled.
func (o *outbox) hoarders(settled model.Epoch) (cells []model.CellID) {
	size := func(in *model.Input) int {
		if in.Epoch <= settled {
			return 0
		}
		return crossingWeight + len(in.Body)
	}
	total := 0
	for i := range o.sent {
		total += size(&o.sent[i])
	}
	if total <= maxUnsettled {
		return nil
	}
	sizes := map[uint64]int{}
	for i := range o.sent {
		in := &o.sent[i]
		before := sizes[in.Source]
		if sizes[in.Source] += size(in); before <= hoardBytes && sizes[in.Source] > hoardBytes {
			cells = append(cells, model.CellID(in.Source))
		}
	}
	return cells
}

// save packs the outbox of the oldest checkpoint that is still being saved.
func (o *outbox) save() []byte {
	o.trim()
	epoch := o.cuts[0].Epoch
	o.cuts = o.cuts[1:]
	due := slices.DeleteFunc(slices.Clone(o.sent), func(in model.Input) bool { return in.Epoch > epoch })
	slices.SortFunc(due, func(a, b model.Input) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Cell.Lane(), b.Cell.Lane()), cmp.Compare(a.Seq, b.Seq))
	})
	var packed []byte
	for i := range due {
		packed = due[i].Append(packed)
	}
	return packed
}

// endsCell reports whether a saved crossing is the last of its cell.
func endsCell(in *model.Input) bool {
	var body journalpb.Requests
	return in.Cell == model.Grid && proto.Unmarshal(in.Body, &body) == nil &&
		slices.ContainsFunc(body.Requests, func(r *journalpb.Request) bool { return r.GetEnded() != nil })
}
