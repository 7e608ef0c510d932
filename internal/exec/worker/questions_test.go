package worker

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestOnlyAReplyThatMustBeTheFirstIsSure(t *testing.T) {
	part, sibling, service := model.CellOf(1, 0, 2), model.CellOf(1, 1, 2), model.CellOf(2, 0, 2)
	const askedIn = 10
	address := model.OwnAddress(model.SessionAddress(1<<40), 0, 1)
	for name, c := range map[string]struct {
		verified, crossedIn, repliedIn model.Epoch
		to, from                       model.CellID
		sure                           bool
	}{
		"after a call to a service":             {0, 10, 12, service, part, true},
		"after earlier word to another part":    {0, 9, 12, sibling, part, true},
		"with word to another part":             {0, 12, 12, sibling, part, true},
		"after word to another part":            {0, 11, 12, sibling, part, false},
		"from another part":                     {0, 10, 10, sibling, sibling, false},
		"to a question from before it was sent": {10, 9, 12, sibling, part, false},
	} {
		qs := questions{epoch: askedIn}
		qs.note(&model.Input{Kind: model.KindClient, Cell: part, Body: (&model.Item{Reservation: address}).Append(nil)}, c.verified)
		qs.crossed(&model.Input{Source: uint64(part), Cell: c.to, Epoch: c.crossedIn})
		first := &meshpb.Output{Address: address, Cell: uint64(c.from), Epoch: uint64(c.repliedIn)}
		second := &meshpb.Output{Address: address, Cell: uint64(c.from), Epoch: uint64(c.repliedIn)}
		if qs.mark([]*meshpb.Output{first, second}); first.Doubtful == c.sure || !second.Doubtful {
			t.Errorf("%s: the first is doubtful: %v; the second: %v", name, first.Doubtful, second.Doubtful)
		}
	}
}
