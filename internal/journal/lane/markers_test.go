package lane

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

func TestANewLeaderGoesOnBetweenTwoPiecesOfAnEpoch(t *testing.T) {
	next := model.CellOf(2, 0, 1)
	marker := model.Seal{Epoch: 7, Time: 1, Lanes: 1}.Input(model.KindMarker)
	books := ledger.New(1)
	if err := books.Apply(1, (&model.Input{Kind: model.KindPiece, Cell: next}).Append(marker.Append(nil))); err != nil {
		t.Fatal(err)
	}
	books, err := ledger.Load(1, books.Save())
	if err != nil {
		t.Fatal(err)
	}
	topology := &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {}}}
	l := &leader{Lane: &Lane{Config: Config{ID: 1, Topology: topology}, ledger: books}, epoch: 7}
	d := &dataDuties{leader: l, markers: newMarkerSources(l)}
	if l.duties = d; d.markers.taken != 6 || d.markers.undecided != next || !l.deciding() {
		t.Fatalf("it asks for what follows epoch %d, from %v on", d.markers.taken, d.markers.undecided)
	}
	l.admitOrHold(heldOffer{offer: &meshpb.Offer{Inputs: (&model.Input{Kind: model.KindClient, Cell: next, Seq: 1}).Append(nil)}, queue: unpaced})
	if len(l.held.offers) != 1 || len(l.entry) > 0 {
		t.Fatal("a message does not wait for the last piece")
	}
	if d.markers.pass((&model.Input{Kind: model.KindPiece}).Append(nil)); d.markers.taken != 7 || l.deciding() {
		t.Errorf("the last piece did not end the epoch's decisions")
	}
	if books.Apply(2, (&model.Input{Kind: model.KindClient, Cell: next, Seq: 1}).Append(nil)) == nil {
		t.Error("the ledger takes a message that came before a cell's decisions")
	}
}
