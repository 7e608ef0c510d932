package worker

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestOnlyAReplyThatMustBeTheFirstIsSure(t *testing.T) {
	part, sibling := model.CellOf(1, 0, 2), model.CellOf(1, 1, 2)
	const askedIn = 10
	address := model.OwnAddress(model.SessionAddress(1<<40), 0, 1)
	for name, c := range map[string]struct {
		verified, repliedIn model.Epoch
		from                model.CellID
		siblings, sure      bool
	}{
		"later, from the only part":             {0, 12, part, false, true},
		"at once, from one of several":          {0, 10, part, true, true},
		"later, from one of several":            {0, 11, part, true, false},
		"from another part":                     {0, 10, sibling, true, false},
		"to a question from before it was sent": {10, 12, part, false, false},
	} {
		qs := questions{epoch: askedIn}
		qs.note(&model.Input{Kind: model.KindClient, Cell: part, Body: (&model.Item{Reservation: address}).Append(nil)}, c.verified)
		first := &meshpb.Output{Address: address, Cell: uint64(c.from), Epoch: uint64(c.repliedIn), Siblings: c.siblings}
		second := &meshpb.Output{Address: address, Cell: uint64(c.from), Epoch: uint64(c.repliedIn), Siblings: c.siblings}
		qs.mark(first)
		if qs.mark(second); first.Doubtful == c.sure || !second.Doubtful {
			t.Errorf("%s: the first is doubtful: %v; the second: %v", name, first.Doubtful, second.Doubtful)
		}
	}
}
