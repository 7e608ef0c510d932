package worker

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/model"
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
