package packs

import (
	"bytes"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

var asker, peer = model.NodeOf(model.Journal, 1), model.NodeOf(model.Journal, 2)

// lackingStore starts two stores, of which the first is about to hear of a committed pack that it lacks.
func lackingStore(t *testing.T, peerHasIt bool) (*simnet.Sim, *Store, *journalpb.Pack) {
	s, sim := newSeries(t), simnet.New(1)
	s.add(randomBytes(1<<16, 0))
	ref := &journalpb.CheckpointRef{Epoch: s.epoch, Total: 1, Indexes: []uint64{1}, Layout: s.last.layout}
	pack := ref.Layout.Packs[0]
	data, err := s.files.Read(Whole(pack))
	stores := map[model.NodeID]*Store{}
	for _, id := range []model.NodeID{asker, peer} {
		sim.Add(id, func(n *simnet.Node) {
			if id == peer && peerHasIt && err == nil {
				err = Files{n.Disk(), 1}.Write(pack, data)
			}
			log, failure := wal.Open(n.Disk(), wal.Options{})
			if err != nil || failure != nil {
				t.Fatal(err, failure)
			}
			n.Spawn(actor.PacksPort(1), func(env actor.Env) actor.Actor {
				env.Send(env.Self(), Roles{Replicas: []model.NodeID{asker, peer}, Leader: asker})
				env.After(100*time.Millisecond, Committed{ref})
				stores[id] = NewStore(env, 1, log, n.Disk())
				return stores[id]
			})
		}).Start()
	}
	sim.Run(50 * time.Millisecond)
	return sim, stores[asker], pack
}

// A store that awaits a pack is a problem of the cluster's, and holds up whoever waits for its health.
func TestAPackIsNotAwaitedLongAfterASilentPeerIsBack(t *testing.T) {
	for name, c := range map[string]struct {
		from, until time.Duration
		hasIt       bool
	}{
		"it has the pack":                      {0, 80 * time.Second, true},
		"nobody has it":                        {0, 80 * time.Second, false},
		"nobody has it, and one answer misses": {3 * time.Second, 6 * time.Second, false},
		"all had denied having it":             {time.Minute, 140 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			sim, store, pack := lackingStore(t, c.hasIt)
			sim.After(c.from, func() { sim.Isolate(peer) })
			if sim.Run(c.until); store.lack(false).Awaited == 0 {
				t.Fatal("nothing is awaited of a peer that is silent")
			}
			sim.Heal()
			sim.Run(10 * time.Second)
			if awaited, has := store.lack(false).Awaited, store.has(pack); awaited > 0 || has != c.hasIt {
				t.Errorf("%d packs are awaited; it has the pack: %t", awaited, has)
			}
		})
	}
}

func TestSlowUploadsDoNotKeepACommittedPackWaiting(t *testing.T) {
	sim, store, pack := lackingStore(t, true)
	hold := &meshpb.HoldPacks{Epoch: pack.Epoch + 1}
	for i := range 4 * packsAtOnce {
		hold.Packs = append(hold.Packs, &journalpb.Pack{Epoch: hold.Epoch, Size: 1, Hash: bytes.Repeat([]byte{byte(i)}, len(pack.Hash))})
	}
	sim.Add(model.NodeOf(model.Worker, 1), func(n *simnet.Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			env.Send(env.Self(), storeTick{})
			return simnet.Func(func(_ actor.Addr, msg any) {
				if msg == (storeTick{}) {
					env.Send(actor.Addr{Node: asker, Port: actor.PacksPort(1)}, hold)
					env.After(storeTickEvery, msg)
				}
			})
		})
	}).Start()
	if sim.Run(time.Second); store.has(pack) {
		t.Error("the upload did not go first")
	}
	if sim.Run(4 * time.Second); !store.has(pack) {
		t.Error("the committed pack has not been fetched")
	}
}

// An upload ends once a majority has its packs. A replica that waited for it each time could not keep up with frequent checkpoints.
func TestACommittedPackIsNotAwaitedFromItsUpload(t *testing.T) {
	sim, store, pack := lackingStore(t, true)
	sim.Add(model.NodeOf(model.Worker, 1), func(n *simnet.Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			env.Send(actor.Addr{Node: asker, Port: actor.PacksPort(1)}, &meshpb.HoldPacks{Epoch: pack.Epoch, Packs: []*journalpb.Pack{pack}})
			return simnet.Func(func(actor.Addr, any) {})
		})
	}).Start()
	if sim.Run(silentFor / 2); !store.has(pack) {
		t.Error("the committed pack has not been fetched")
	}
}

// A node that replaces a dead one fetches every pack of the lane, which runs on one replica fewer until it has.
func TestADeadPeerIsNotAskedFirstForEveryPack(t *testing.T) {
	const shards = model.ShardsPerLane
	dead, leader := model.NodeOf(model.Journal, 2), model.NodeOf(model.Journal, 3)
	s, sim := newSeries(t), simnet.New(1)
	contents := map[*journalpb.Pack][]byte{}
	var refs []*journalpb.CheckpointRef
	for shard := range uint32(shards) {
		s.add(randomBytes(1<<12, byte(shard)))
		pack := s.last.layout.Packs[len(s.last.layout.Packs)-1]
		data, err := s.files.Read(Whole(pack))
		if err != nil {
			t.Fatal(err)
		}
		contents[pack] = data
		refs = append(refs, &journalpb.CheckpointRef{Shard: shard, Epoch: s.epoch, Total: 1, Indexes: []uint64{1}, Layout: s.last.layout})
	}
	stores := map[model.NodeID]*Store{}
	for _, id := range []model.NodeID{asker, leader} {
		sim.Add(id, func(n *simnet.Node) {
			log, err := wal.Open(n.Disk(), wal.Options{})
			for pack, data := range contents {
				if id == leader && err == nil {
					err = Files{n.Disk(), 1}.Write(pack, data)
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			n.Spawn(actor.PacksPort(1), func(env actor.Env) actor.Actor {
				env.Send(env.Self(), Roles{Replicas: []model.NodeID{asker, dead, leader}, Leader: leader})
				for _, ref := range refs {
					env.After(100*time.Millisecond, Committed{ref})
				}
				stores[id] = NewStore(env, 1, log, n.Disk())
				return stores[id]
			})
		}).Start()
	}
	sim.Run(2 * silentFor)
	for pack := range contents {
		if !stores[asker].has(pack) {
			t.Fatalf("of %d packs, %d are still awaited", len(contents), stores[asker].lack(false).Awaited)
		}
	}
}

// fillSlowStore has a store fetch so many old packs, while new ones come faster than its disk takes them.
func fillSlowStore(t *testing.T, old int) (*Store, []*journalpb.CheckpointRef) {
	const seconds = 40
	s, sim := newSeries(t), simnet.New(1)
	contents := map[ID][]byte{}
	var refs []*journalpb.CheckpointRef
	for i := range old + 10*seconds {
		s.add(randomBytes(1<<10+i, byte(i)))
		pack := s.last.layout.Packs[len(s.last.layout.Packs)-1]
		data, err := s.files.Read(Whole(pack))
		if err != nil {
			t.Fatal(err)
		}
		contents[IDOf(pack)] = data
		refs = append(refs, &journalpb.CheckpointRef{Epoch: s.epoch, Total: 1, Indexes: []uint64{1}, Layout: &journalpb.Layout{Packs: []*journalpb.Pack{pack}}})
	}
	var store *Store
	for _, id := range []model.NodeID{asker, peer} {
		sim.Add(id, func(n *simnet.Node) {
			n.Disk().SetSpeed(disk.Speed{})
			log, err := wal.Open(n.Disk(), wal.Options{})
			for _, ref := range refs {
				if pack := ref.Layout.Packs[0]; id == peer && err == nil {
					err = Files{n.Disk(), 1}.Write(pack, contents[IDOf(pack)])
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			n.Spawn(actor.PacksPort(1), func(env actor.Env) actor.Actor {
				env.Send(env.Self(), Roles{Replicas: []model.NodeID{asker, peer}, Leader: peer, Current: true})
				if id == peer {
					return NewStore(env, 1, log, n.Disk())
				}
				for i, ref := range refs {
					env.After(time.Duration(max(1, i-old))*100*time.Millisecond, Committed{ref})
				}
				store = NewStore(env, 1, log, n.Disk())
				n.Disk().SetSpeed(disk.Speed{Sync: 100 * time.Millisecond})
				return store
			})
		}).Start()
	}
	sim.Run(seconds * time.Second)
	return store, refs
}

func TestAStoreIsFilledThoughPacksComeFasterThanItsDiskTakesThem(t *testing.T) {
	if store, _ := fillSlowStore(t, 10); store.lack(false).Awaited > 0 {
		t.Errorf("%d packs are still awaited", store.lack(false).Awaited)
	}
}

// A node that was emptied votes only once it has the old packs.
func TestNewPacksDoNotStarveAStoreThatIsBeingFilled(t *testing.T) {
	const old = 120
	store, refs := fillSlowStore(t, old)
	had := 0
	for _, ref := range refs[:old] {
		had += store.holds(ref.Layout.Packs)
	}
	if newer := len(store.held) - had; had < old || newer < old/3 {
		t.Errorf("it has %d of %d old packs, and %d new ones", had, old, newer)
	}
}
