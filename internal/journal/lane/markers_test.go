package lane

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/replica"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestANewLeaderGoesOnBetweenTwoPiecesOfAnEpoch(t *testing.T) {
	next := model.CellOf(2, 0, 1)
	marker := model.Seal{Epoch: 7, Time: 1, Lanes: 1, Semantics: model.Semantics}.Input(model.KindMarker)
	books := ledger.New(1)
	if err := books.Apply(1, (&model.Input{Kind: model.KindPiece, Cell: next}).Append(marker.Append(nil))); err != nil {
		t.Fatal(err)
	}
	books, err := ledger.Load(1, books.Save())
	if err != nil {
		t.Fatal(err)
	}
	topology := &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {}}}
	env := actortest.NewEnv(actor.Addr{})
	log := &logbook.Log{Env: env, Lane: 1, Topology: topology, Ledger: books, Raft: new(replica.Group)}
	writer := logbook.NewWriter(env, log, 1, model.Semantics, nil)
	s := newMarkerSources(log, writer, nil)
	if s.taken != 6 || writer.Undecided != next {
		t.Fatalf("it asks for what follows epoch %d, from %v on", s.taken, writer.Undecided)
	}
	if writer.Admitting() {
		t.Fatal("a message does not wait for the last piece")
	}
	writer.ContinueEpoch((&model.Input{Kind: model.KindPiece}).Append(nil))
	if s.pass(); s.taken != 7 || !writer.Admitting() {
		t.Errorf("the last piece did not end the epoch's decisions")
	}
	if books.Apply(2, (&model.Input{Kind: model.KindClient, Cell: next, Seq: 1}).Append(nil)) == nil {
		t.Error("the ledger takes a message that came before a cell's decisions")
	}
}
