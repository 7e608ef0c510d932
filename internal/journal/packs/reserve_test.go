package packs

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// Its log cannot be compacted without them.
func TestANodeInItsReserveFetchesLastingPacks(t *testing.T) {
	const reserve = 64 << 20
	s, sim := newSeries(t), simnet.New(1)
	s.add(randomBytes(1<<16, 0))
	ref := &journalpb.CheckpointRef{Epoch: s.epoch, Total: 1, Indexes: []uint64{1}, Layout: s.last.layout}
	pack := ref.Layout.Packs[0]
	data, err := s.files.Read(Whole(pack))
	roomy, short := model.NodeOf(model.Journal, 1), model.NodeOf(model.Journal, 2)
	for _, id := range []model.NodeID{roomy, short} {
		sim.Add(id, func(n *simnet.Node) {
			if id == short {
				n.Disk().SetCapacity(reserve / 2)
			} else if err == nil {
				err = Files{n.Disk(), 1}.Write(pack, data)
			}
			log, failure := wal.Open(n.Disk(), wal.Options{ReserveBytes: reserve})
			if err != nil || failure != nil {
				t.Fatal(err, failure)
			}
			n.Spawn(actor.PacksPort(1), func(env actor.Env) actor.Actor {
				env.Send(env.Self(), Roles{Replicas: []model.NodeID{roomy, short}, Leader: roomy})
				env.Send(env.Self(), Committed{ref})
				return NewStore(env, 1, log, n.Disk())
			})
		}).Start()
	}
	if sim.Run(10 * time.Second); !(Files{sim.Node(short).Disk(), 1}).Has(pack) {
		t.Fatal("it has not fetched the pack")
	}
}
