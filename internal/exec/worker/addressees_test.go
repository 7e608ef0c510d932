package worker

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestAReplySaysHowManyBeforeItWereOthers(t *testing.T) {
	ada, bob := model.SessionAddress(1<<40), model.SessionAddress(2<<40)
	var a addressees
	// The copy has begun after reply 10.
	for i, c := range []struct{ to, others uint64 }{{ada, 0}, {ada, 0}, {bob, 2}, {model.OwnAddress(ada, 0, 1), 0}, {ada, 2}, {bob, 2}} {
		a.note(&meshpb.Output{Cell: 2, Address: c.to, Number: uint64(1 + i)})
		out := &meshpb.Output{Cell: 1, Address: c.to, Number: uint64(11 + i)}
		if a.note(out); out.OthersBefore != c.others {
			t.Errorf("reply %d follows %d to others, not %d", out.Number, c.others, out.OthersBefore)
		}
	}
	for cell := range uint64(maxAddressees) {
		a.note(&meshpb.Output{Cell: 3 + cell, Address: ada, Number: 1})
	}
	out := &meshpb.Output{Cell: 1, Address: ada, Number: 17}
	if a.note(out); out.OthersBefore > 1 {
		t.Errorf("once it has forgotten, it claims %d", out.OthersBefore)
	}
}
