package copies

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	raft "github.com/reprise-grid/reprise/internal/journal/replica"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// The lane commits an entry in each millisecond, with a marker and an input of inputBytes for each of fedShards.
const fedShards, inputBytes = 4, 2 << 10

var leaderNode, followerNode, workerNode = model.NodeOf(model.Journal, 1), model.NodeOf(model.Journal, 2), model.NodeOf(model.Worker, 1)

// turns is an actor made of two functions.
type turns struct {
	receive func(from actor.Addr, msg any)
	flush   func()
}

func (t turns) Receive(from actor.Addr, msg any) { t.receive(from, msg) }
func (t turns) Flush()                           { t.flush() }

type beat struct{}

func entryAt(index uint64) []byte {
	marker := model.Seal{Epoch: model.Epoch(index), Time: model.Time(index), Lanes: 1}.Input(model.KindMarker)
	entry := marker.Append(nil)
	for shard := range fedShards {
		job := model.JobID(1)
		for model.CellOf(job, 0, 1).Shard() != shard {
			job++
		}
		entry = (&model.Input{Kind: model.KindClient, Cell: model.CellOf(job, 0, 1), Seq: index, Body: make([]byte, inputBytes)}).Append(entry)
	}
	return entry
}

// counter is a machine that checks that it gets each of its inputs once, in order.
type counter struct {
	idleMachine
	t     *testing.T
	shard int
	had   uint64
	stuck bool
}

func (c *counter) Push(in *model.Input) error {
	if c.had++; in.Seq != c.had || in.Cell.Shard() != c.shard {
		c.t.Fatalf("shard %d expects input %d, and gets %d of shard %d", c.shard, c.had, in.Seq, in.Cell.Shard())
	}
	return nil
}

func (c *counter) Backlog() int {
	if c.stuck {
		return creditBytes
	}
	return 0
}

// fedWorker is a worker's tap and copies, and two replicas that have the same entries.
type fedWorker struct {
	*simnet.Sim
	t      *testing.T
	copies [fedShards]*counter
	window *Window
	// committed is the lane's last entry. The rest count what the replicas have fed.
	committed               uint64
	feeds, bytes, apartFrom map[model.NodeID]int
}

func newFedWorker(t *testing.T, seed uint64) *fedWorker {
	w := &fedWorker{Sim: simnet.New(seed), t: t, feeds: map[model.NodeID]int{}, bytes: map[model.NodeID]int{}, apartFrom: map[model.NodeID]int{}}
	w.Filter = func(from, to actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Feed); ok {
			w.feeds[from.Node]++
			if w.bytes[from.Node] += len(slices.Concat(m.Entries...)); to.Port != actor.TapPort(1) {
				w.apartFrom[from.Node]++
			}
		}
		return true
	}
	w.Add(leaderNode, w.startReplica)
	w.Add(followerNode, w.startReplica)
	w.Add(workerNode, w.startWorker)
	return w
}

func (w *fedWorker) startReplica(n *simnet.Node) {
	store, err := wal.Open(n.Disk(), wal.Options{ReserveBytes: 1})
	if err != nil {
		w.t.Fatal(err)
	}
	n.Spawn(actor.ReaderPort(1), func(env actor.Env) actor.Actor {
		return turns{func(from actor.Addr, msg any) { env.Send(from, msg.(*feed.Read).Do(store, 1)) }, func() {}}
	})
	n.Spawn(actor.LanePort(1), func(env actor.Env) actor.Actor {
		wal.Start(env, store)
		log := &logbook.Log{Env: env, Lane: 1, Store: store, Ledger: ledger.New(1), Raft: new(raft.Group)}
		feeder, written := feed.New(log), uint64(0)
		env.After(0, beat{})
		return turns{func(from actor.Addr, msg any) {
			switch m := msg.(type) {
			case beat:
				written++
				env.Send(log.Local(actor.PortLog), &wal.Write{Lane: 1, Entries: []wal.Entry{{Index: written, Term: 1, Data: entryAt(written)}}})
				env.After(time.Millisecond, m)
			case wal.Written:
				e := m.Write.Entries[0]
				log.Ledger.Index, w.committed = e.Index, max(w.committed, e.Index)
				feeder.Committed(e.Index, e.Data)
			case *meshpb.Subscribe:
				feeder.Subscribe(from, m)
			case *feed.Read:
				feeder.Fetched(m)
			}
		}, func() { feeder.Flush(0) }}
	})
}

func (w *fedWorker) startWorker(n *simnet.Node) {
	w.window = NewWindow(0)
	ticking := func(env actor.Env, tick func(), a turns) actor.Actor {
		actor.OnBeat(env, TickEvery, beat{})
		return turns{func(from actor.Addr, msg any) {
			if a.receive(from, msg); msg == (beat{}) {
				actor.OnBeat(env, TickEvery, msg)
				tick()
			}
		}, a.flush}
	}
	n.Spawn(actor.TapPort(1), func(env actor.Env) actor.Actor {
		filler := NewFiller(env, 1, w.window)
		filler.Follow(1<<fedShards-1, leaderNode, followerNode)
		return ticking(env, filler.Tick, turns{func(_ actor.Addr, msg any) {
			if m, ok := msg.(*meshpb.Feed); ok {
				filler.Take(m)
			}
		}, filler.Flush})
	})
	for shard := range w.copies {
		w.copies[shard] = &counter{t: w.t, shard: shard}
		n.Spawn(actor.ShardPort(1, shard), func(env actor.Env) actor.Actor {
			f := New(env, 1, shard, w.window, followerNode, w.copies[shard], func(any) {})
			f.Receive(replica, &meshpb.FoundCheckpoint{Session: f.session})
			return ticking(env, f.Tick, turns{func(from actor.Addr, msg any) { f.Receive(from, msg) }, func() { f.Draw(); f.Flush() }})
		})
	}
}

// wantCurrent runs for a while, during all of which those copies must be within ten entries of the lane, and the window within its bound.
func (w *fedWorker) wantCurrent(while time.Duration, copies ...*counter) {
	w.t.Helper()
	for end := w.Now() + while; w.Now() < end; w.Run(5 * time.Millisecond) {
		for _, c := range copies {
			if c.had+10 < w.committed {
				w.t.Fatalf("at %v, shard %d has had %d of %d entries", w.Now(), c.shard, c.had, w.committed)
			}
		}
		if held := w.window.unread(w.window.first); held > 2*w.window.span {
			w.t.Fatalf("at %v, the window holds %d MiB", w.Now(), held>>20)
		}
	}
}

// wantOneFeed demands that all copies keep up on one message from the leader for each entry.
func (w *fedWorker) wantOneFeed() {
	w.t.Helper()
	clear(w.feeds)
	if w.wantCurrent(500*time.Millisecond, w.copies[:]...); w.feeds[leaderNode] > 520 || w.feeds[followerNode] > 0 {
		w.t.Fatalf("500 entries took these feeds: %v", w.feeds)
	}
}

func TestAStuckCopyHoldsUpNoOtherAndComesBackToTheOneFeed(t *testing.T) {
	w := newFedWorker(t, 1)
	w.Run(100 * time.Millisecond)
	w.wantOneFeed()
	w.copies[0].stuck = true
	w.wantCurrent(3*time.Second, w.copies[1:]...)
	w.copies[0].stuck = false
	w.wantCurrent(time.Second, w.copies[1:]...)
	if w.wantOneFeed(); w.apartFrom[leaderNode] > 0 || w.apartFrom[followerNode] == 0 {
		t.Errorf("it was fed apart by %v, where only the follower should have", w.apartFrom)
	}
}

func TestAWorkerThatReturnsCatchesUpFromAFollowerInOnePass(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		w := newFedWorker(t, 1)
		w.Run(3 * time.Second)
		w.Node(workerNode).Kill()
		clear(w.bytes)
		before := int(w.committed)
		w.Node(workerNode).Start()
		w.copies[0].stuck = stuck
		if w.Run(4 * time.Second); stuck {
			w.wantCurrent(time.Second, w.copies[1:]...)
			continue
		}
		entries := func(from model.NodeID) int { return w.bytes[from] / len(entryAt(w.committed)) }
		if entries(followerNode) > before*5/4 || entries(leaderNode) > int(w.committed)-before+1000 {
			t.Errorf("for %d entries missed of %d, the follower sent %d and the leader %d", before, w.committed, entries(followerNode), entries(leaderNode))
		}
		w.wantOneFeed()
	}
}

func TestEachCopyGetsEachInputOnceThroughLossesStallsAndRestarts(t *testing.T) {
	for seed := range uint64(6) {
		w := newFedWorker(t, seed)
		calm := w.Network
		w.Network.Loss, w.Network.Duplicate, w.Network.Reorder = 0.02, 0.02, 0.02
		for range 20 {
			w.Run(200 * time.Millisecond)
			if c := w.copies[w.Rand().IntN(fedShards)]; w.Rand().IntN(10) > 0 {
				c.stuck = !c.stuck
			} else {
				w.Node(workerNode).Kill()
				w.Node(workerNode).Start()
			}
		}
		for _, c := range w.copies {
			c.stuck = false
		}
		w.Network = calm
		w.Run(4 * time.Second)
		w.wantCurrent(500*time.Millisecond, w.copies[:]...)
	}
}
