package packs

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func TestAStoreSaysWhenTheLogAfterACheckpointIsGone(t *testing.T) {
	sim, env := simnet.New(1), actortest.NewEnv(actor.Addr{})
	var store *Store
	sim.Add(model.NodeOf(model.Journal, 1), func(n *simnet.Node) {
		log, err := wal.Open(n.Disk(), wal.Options{})
		if err != nil {
			t.Fatal(err)
		}
		n.Spawn(actor.PacksPort(1), func(simulated actor.Env) actor.Actor {
			wal.Start(simulated, log)
			simulated.Send(actor.Addr{Node: n.ID(), Port: actor.PortLog}, &wal.Write{Lane: 1, Snapshot: &wal.Snapshot{Index: 19, Term: 1}})
			store = NewStore(env, 1, log, n.Disk())
			return store
		})
	}).Start()
	sim.Run(time.Second)
	for _, at := range []uint64{19, 20} {
		store.commit(&journalpb.CheckpointRef{Epoch: at, ResumeIndex: at, Indexes: []uint64{at + 1}})
	}
	// Before epoch 19 there is only the start of the lane.
	for before, gone := range map[uint64]bool{21: false, 20: true, 19: true} {
		store.Receive(actor.Addr{Node: model.NodeOf(model.Worker, 1)}, &meshpb.FindCheckpoint{Before: before})
		if found := actortest.Take[*meshpb.FoundCheckpoint](env); len(found) != 1 || found[0].LogGone != gone {
			t.Errorf("before epoch %d: %v", before, found)
		}
	}
}
