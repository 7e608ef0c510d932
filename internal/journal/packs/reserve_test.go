package packs

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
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

// Without them, a lane whose majority is full has no later checkpoint to compact behind.
func TestUploadsGetARationOfTheReserve(t *testing.T) {
	const reserve, stateBytes = 16 << 20, 300 << 10 // Three fit in a ration.
	s, sim := newSeries(t), simnet.New(1)
	uploader, short := model.NodeOf(model.Worker, 1), model.NodeOf(model.Journal, 1)
	store := actor.Addr{Node: short, Port: actor.PacksPort(1)}
	sim.Add(short, func(n *simnet.Node) {
		n.Disk().SetCapacity(reserve - 1)
		log, err := wal.Open(n.Disk(), wal.Options{ReserveBytes: reserve})
		if err != nil {
			t.Fatal(err)
		}
		n.Spawn(store.Port, func(env actor.Env) actor.Actor { return NewStore(env, 1, log, n.Disk()) })
	}).Start()
	source := &packSource{files: s.files}
	sim.Add(uploader, func(n *simnet.Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			source.env = env
			return source
		})
	}).Start()
	sim.Run(time.Second)
	for i := range 8 {
		s.add(randomBytes(stateBytes, byte(i)))
		packs := s.last.layout.Packs
		source.env.Send(store, &meshpb.HoldPacks{Upload: s.epoch, Epoch: s.epoch, Packs: packs})
		sim.Run(2 * time.Second)
		if held := (Files{sim.Node(short).Disk(), 1}).Has(packs[0]); held != (i < 3) {
			t.Errorf("it holds upload %d: %v", i, held)
		}
	}
}

type packSource struct {
	env   actor.Env
	files Files
}

func (p *packSource) Receive(from actor.Addr, msg any) {
	if m, ok := msg.(*meshpb.GetPiece); ok {
		data, _ := p.files.Read(Range{m.Pack, m.Offset, m.Size})
		p.env.Send(from, &meshpb.GotPiece{Asked: m, Data: data})
	}
}

func (*packSource) Flush() {}
