package copies

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestDisksAreBlamedOnlyOnceEveryReplicaLacksTheCheckpoint(t *testing.T) {
	other := model.NodeOf(model.Journal, replica.Node.Number()+1)
	pack := &journalpb.Pack{Size: 100}
	for answering := range 3 {
		f, env := picky(nil)
		f.Receive(replica, &meshpb.FoundCheckpoint{Session: f.session, Checkpoint: &journalpb.CheckpointRef{Epoch: 5, Layout: &journalpb.Layout{Packs: []*journalpb.Pack{pack}, Ranges: []uint32{0, 0, 100}}}})
		asked := actortest.Take[*meshpb.GetPiece](env)[0]
		for _, nodes := range [][2]model.NodeID{{replica.Node, other}, {other, replica.Node}}[:answering] {
			f.Receive(actor.Addr{Node: nodes[0], Port: store.Port}, &meshpb.GotPiece{Asked: asked, Others: []uint32{uint32(nodes[1])}})
		}
		told := ""
		for range 8 {
			told = troubles(f, env)
		}
		if !strings.Contains(told, "its checkpoint") || strings.Contains(told, "disks") != (answering == 2) {
			t.Errorf("where %d of 2 replicas say that they lack it, the copy says %q", answering, told)
		}
	}
}

func TestACopyThatKeepsLoadingCheckpointsIsNotCalledStuck(t *testing.T) {
	f, env := picky(nil)
	for range 10 {
		if offer(f, replica, 5); !f.Restored() {
			t.Fatal("it has not loaded the checkpoint")
		}
		f.Begin()
		if told := troubles(f, env); told != "" {
			t.Fatalf("it says %q", told)
		}
	}
}
