package simnet

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

var (
	server = actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.PortMain}
	client = actor.Addr{Node: model.NodeOf(model.Worker, 1), Port: actor.PortMain}
)

// store saves each number as a byte before it acknowledges it, unless it is careless.
func store(careless bool) func(*Node) {
	return func(n *Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			f, err := n.Disk().Open("f")
			if err != nil {
				f = must(n.Disk().Create("f"))
				must(0, n.Disk().SyncDir("."))
			}
			return Func(func(from actor.Addr, msg any) {
				must(f.WriteAt([]byte{1}, msg.(*wrapperspb.Int64Value).Value))
				if careless {
					env.Send(from, msg)
				}
				must(0, f.Sync())
				if !careless {
					env.Send(from, msg)
				}
			})
		})
	}
}

// counter sends the next number every millisecond, and notes the answers.
func counter(answers *[]int64) func(*Node) {
	return func(n *Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			env.After(0, int64(0))
			return Func(func(_ actor.Addr, msg any) {
				switch m := msg.(type) {
				case int64:
					env.Send(server, wrapperspb.Int64(m))
					env.After(time.Millisecond, m+1)
				case *wrapperspb.Int64Value:
					*answers = append(*answers, m.Value)
				}
			})
		})
	}
}

func pair(seed uint64, careless bool) (*Sim, *[]int64) {
	sim, answers := New(seed), new([]int64)
	sim.Add(server.Node, store(careless))
	sim.Add(client.Node, counter(answers))
	return sim, answers
}

func TestSeedRepeats(t *testing.T) {
	run := func(seed uint64) uint64 {
		sim, _ := pair(seed, false)
		sim.Network.Loss, sim.Network.Duplicate, sim.Network.Reorder = 0.1, 0.1, 0.1
		sim.After(20*time.Millisecond, sim.Node(server.Node).Crash)
		sim.After(30*time.Millisecond, sim.Node(server.Node).Start)
		sim.Run(100 * time.Millisecond)
		return sim.Checksum()
	}
	if first, again, other := run(1), run(1), run(2); first != again || first == other {
		t.Fatalf("checksums %x, %x and, for another seed, %x", first, again, other)
	}
}

func TestCrashLandsBetweenWriteAndSync(t *testing.T) {
	losses := func(careless bool) (lost int) {
		for seed := range uint64(200) {
			sim, answers := pair(seed, careless)
			sim.Run(10*time.Millisecond + sim.upTo(time.Millisecond))
			sim.Node(server.Node).Crash()
			sim.Run(10 * time.Millisecond)
			data := must(disk.ReadFile(sim.Node(server.Node).Disk(), "f"))
			if len(data) <= int(slices.Max(*answers)) {
				lost++
			}
		}
		return lost
	}
	if careful, careless := losses(false), losses(true); careful != 0 || careless == 0 {
		t.Fatalf("acknowledged writes lost: %d when synced first, and %d when not", careful, careless)
	}
}

func TestNetworkFaults(t *testing.T) {
	whole := func(a []int64) bool { return len(a) > 90 && slices.IsSorted(a) && int(a[len(a)-1]) == len(a)-1 }
	none := func(a []int64) bool { return len(a) == 0 }
	for name, c := range map[string]struct {
		fault func(*Sim)
		want  func([]int64) bool
	}{
		"healthy":   {func(*Sim) {}, whole},
		"loss":      {func(s *Sim) { s.Network.Loss = 0.3 }, func(a []int64) bool { return len(a) < 80 && slices.IsSorted(a) }},
		"duplicate": {func(s *Sim) { s.Network.Duplicate = 0.2 }, func(a []int64) bool { return len(a) > 100 }},
		"reorder":   {func(s *Sim) { s.Network.Reorder = 0.3 }, func(a []int64) bool { return !slices.IsSorted(a) }},
		"one way":   {func(s *Sim) { s.Cut(server.Node, client.Node) }, none},
		"isolated":  {func(s *Sim) { s.Isolate(server.Node) }, none},
		"healed":    {func(s *Sim) { s.Isolate(server.Node); s.Heal() }, whole},
		"slow":      {func(s *Sim) { s.Node(server.Node).SendDelay = time.Second }, none},
		"paused":    {func(s *Sim) { s.Node(server.Node).Pause() }, none},
		"resumed": {func(s *Sim) {
			s.Node(server.Node).Pause()
			s.After(20*time.Millisecond, s.Node(server.Node).Resume)
		}, whole},
	} {
		sim, answers := pair(1, false)
		c.fault(sim)
		sim.Run(100 * time.Millisecond)
		if !c.want(*answers) {
			t.Errorf("%s: answers %v", name, *answers)
		}
	}
}

func TestOnlyJournalNodesCanBeDialled(t *testing.T) {
	sim := New(1)
	echo := func(n *Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return Func(env.Send) })
	}
	journal, worker := sim.Add(server.Node, echo), sim.Add(client.Node, echo)
	reaches := func(n *Node, to actor.Addr) bool { return n.Call(to, wrapperspb.Int64(1), time.Second) != nil }
	if reaches(journal, client) || !reaches(worker, server) || !reaches(journal, client) {
		t.Fatal("a worker must be reachable just when it has dialled")
	}
}

func TestSkewMovesOnlyTheWallClock(t *testing.T) {
	var env actor.Env
	sim := New(1)
	node := sim.Add(server.Node, func(n *Node) {
		n.Spawn(actor.PortMain, func(e actor.Env) actor.Actor { env = e; return Func(nil) })
	})
	node.Skew = -time.Minute
	sim.Run(time.Second)
	if env.Now() != Origin-model.Time(59*time.Second) || env.Uptime() != time.Second {
		t.Fatalf("now %d, uptime %v", env.Now()-Origin, env.Uptime())
	}
}

// BenchmarkRoundTrip covers a timer, two messages between nodes, a write and a sync.
func BenchmarkRoundTrip(b *testing.B) {
	sim, _ := pair(1, false)
	for b.Loop() {
		sim.Run(time.Millisecond)
	}
}
