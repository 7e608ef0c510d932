package live

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/test/tier"
)

var (
	journal1, journal2 = model.NodeOf(model.Journal, 1), model.NodeOf(model.Journal, 2)
	worker1            = model.NodeOf(model.Worker, 1)
	authority          = must(pki.NewAuthority())
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func mainOf(node model.NodeID) actor.Addr { return actor.Addr{Node: node, Port: actor.PortMain} }

// start runs a node whose main actor answers with the name of the sender.
func start(t testing.TB, ca *pki.Authority, id model.NodeID, options ...func(*Config)) *Node {
	config := Config{TLS: must(ca.Credentials(pki.Identity{Node: id})), Log: slog.New(slog.DiscardHandler)}
	if id.Role() == model.Journal {
		config.Listen = "127.0.0.1:0"
	}
	for _, option := range options {
		option(&config)
	}
	n := must(Start(config))
	t.Cleanup(func() { n.Close() })
	n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
		return simnet.Func(func(from actor.Addr, _ any) { env.Send(from, wrapperspb.String(from.Node.String())) })
	})
	return n
}

func address(n *Node) string { return n.config.Listener.Addr().String() }

func connected(t testing.TB) (journal, worker *Node) {
	journal, worker = start(t, authority, journal1), start(t, authority, worker1)
	worker.Learn(journal1, address(journal))
	mustReach(t, worker, journal1)
	return journal, worker
}

func reaches(n *Node, to model.NodeID, tries int) bool {
	for range tries {
		ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
		reply, err := n.Call(ctx, mainOf(to), wrapperspb.Bool(true))
		cancel()
		if err == nil {
			return reply.(*wrapperspb.StringValue).Value == n.ID().String()
		}
	}
	return false
}

func mustReach(t testing.TB, n *Node, to model.NodeID) {
	t.Helper()
	if !reaches(n, to, 100) {
		t.Fatalf("%s cannot reach %s under its own name", n.ID(), to)
	}
}

func sink(n *Node, port actor.Port, f func(msg any)) actor.Addr {
	n.Spawn(port, func(actor.Env) actor.Actor { return simnet.Func(func(_ actor.Addr, msg any) { f(msg) }) })
	return actor.Addr{Node: n.ID(), Port: port}
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	journal, worker := connected(t)
	mustReach(t, journal, worker1)
	sizes := make(chan int, 5000)
	to := sink(journal, actor.PortLog, func(msg any) { sizes <- len(msg.(*wrapperspb.BytesValue).Value) })
	for size := range cap(sizes) {
		worker.Post(to, wrapperspb.Bytes(make([]byte, size)))
	}
	for want := range cap(sizes) {
		if got := <-sizes; got != want {
			t.Fatalf("message %d came in place of %d", got, want)
		}
	}
}

func TestOnlyJournalNodesExchangeSnapshots(t *testing.T) {
	journal, worker := connected(t)
	other := start(t, authority, journal2)
	other.Learn(journal1, address(journal))
	sizes := make(chan int, 2)
	to := sink(journal, actor.PortLog, func(msg any) { sizes <- len(msg.(*wrapperspb.BytesValue).Value) })
	snapshot := wrapperspb.Bytes(make([]byte, 256<<20))
	worker.Post(to, snapshot)
	other.Post(to, snapshot)
	if size := <-sizes; size != len(snapshot.Value) || worker.Stats().Dropped != 1 {
		t.Fatalf("%d bytes arrived, and the worker dropped %d", size, worker.Stats().Dropped)
	}
}

// laborious is a message that is measured at once, and takes longer to encode than a link may be silent.
type laborious struct {
	*wrapperspb.BytesValue
	uses atomic.Int32
}

func (l *laborious) ProtoReflect() protoreflect.Message {
	if l.uses.Add(1) == 2 {
		time.Sleep(silence + heartbeat)
	}
	return l.BytesValue.ProtoReflect()
}

func TestALinkIsNotSilentWhileItEncodes(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	journal, worker := connected(t)
	links := func() *link {
		p := journal.peer(worker1)
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.link
	}
	before, slow := links(), &laborious{BytesValue: wrapperspb.Bytes(make([]byte, 2*largeFrame))}
	worker.Post(mainOf(journal1), slow)
	if mustReach(t, worker, journal1); links() != before || slow.uses.Load() < 2 {
		t.Fatalf("the link was replaced, or the message was not encoded: %d uses", slow.uses.Load())
	}
}

func TestStrangersAndImpostorsAreRefused(t *testing.T) {
	t.Parallel()
	journal, worker := connected(t)
	stranger := start(t, must(pki.NewAuthority()), model.NodeOf(model.Worker, 2))
	stranger.Learn(journal1, address(journal))
	worker.Learn(journal2, address(journal))
	before := journal.Stats().FramesReceived
	if reaches(stranger, journal1, 3) || reaches(worker, journal2, 3) || journal.Stats().FramesReceived != before {
		t.Fatal("a message got through")
	}
}

func TestAllowDropsMessages(t *testing.T) {
	t.Parallel()
	journal := start(t, authority, journal1, func(c *Config) {
		c.Allow = func(from pki.Identity, _ actor.Port, _ proto.Message) error {
			if from.Node == worker1 {
				return errors.New("no")
			}
			return nil
		}
	})
	refused, allowed := start(t, authority, worker1), start(t, authority, journal2)
	refused.Learn(journal1, address(journal))
	allowed.Learn(journal1, address(journal))
	mustReach(t, allowed, journal1)
	if reaches(refused, journal1, 3) {
		t.Fatal("a refused message was answered")
	}
}

func TestNodesThatDialAtOnceShareOneConnection(t *testing.T) {
	for range 20 {
		a, b := start(t, authority, journal1), start(t, authority, journal2)
		a.Learn(journal2, address(b))
		b.Learn(journal1, address(a))
		a.Post(mainOf(journal2), wrapperspb.Bool(true))
		mustReach(t, b, journal1)
		mustReach(t, a, journal2)
	}
}

func TestReconnectsAfterRestart(t *testing.T) {
	journal, worker := connected(t)
	journal.Close()
	start(t, authority, journal1, func(c *Config) { c.Listen = address(journal) })
	mustReach(t, worker, journal1)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestReconnectsPastABlackHole(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	journal, worker := start(t, authority, journal1), start(t, authority, worker1)
	proxy := must(net.Listen("tcp", "127.0.0.1:0"))
	defer proxy.Close()
	// Connections numbered up to swallowed stay open, but carry nothing.
	var accepted, swallowed atomic.Int32
	forward := func(number int32, to, from net.Conn) {
		_, _ = io.Copy(writerFunc(func(p []byte) (int, error) {
			if number <= swallowed.Load() {
				return len(p), nil
			}
			return to.Write(p)
		}), from)
	}
	go func() {
		for in, err := proxy.Accept(); err == nil; in, err = proxy.Accept() {
			number, out := accepted.Add(1), must(net.Dial("tcp", address(journal)))
			defer in.Close()
			defer out.Close()
			go forward(number, in, out)
			go forward(number, out, in)
		}
	}()
	worker.Learn(journal1, proxy.Addr().String())
	mustReach(t, worker, journal1)
	swallowed.Store(accepted.Load())
	mustReach(t, worker, journal1)
}

func TestStalledActorIsBoundedAndBlocksNoOther(t *testing.T) {
	journal, worker := connected(t)
	release := make(chan struct{})
	defer close(release)
	to := sink(journal, actor.PortTelemetry, func(any) { <-release })
	block := wrapperspb.Bytes(make([]byte, 1<<20))
	for range 4 * mailboxBytes >> 20 {
		worker.Post(to, block)
		mustReach(t, worker, journal1)
	}
	if dropped := journal.Stats().Dropped; dropped < 2*mailboxBytes>>20 {
		t.Fatalf("only %d MiB were dropped", dropped)
	}
}

func TestTimersSpawnAndFail(t *testing.T) {
	n, failure := start(t, authority, worker1), errors.New("disk on fire")
	var order []any
	n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
		env.After(time.Millisecond, "first")
		env.After(20*time.Millisecond, "second")
		env.After(20*time.Millisecond, "after the replacement")
		return simnet.Func(func(_ actor.Addr, msg any) {
			if order = append(order, msg); msg != "second" {
				return
			}
			env.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
				return simnet.Func(func(_ actor.Addr, msg any) {
					order = append(order, msg)
					env.Fail(failure)
				})
			})
			env.Send(env.Self(), "third")
		})
	})
	<-n.Done()
	n.Close()
	if fmt.Sprint(order) != "[first second third]" || !errors.Is(n.Err(), failure) {
		t.Fatalf("order %v, error %v", order, n.Err())
	}
}

func BenchmarkStream(b *testing.B) {
	for _, size := range []int{64, 4 << 10, 256 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			journal, worker := connected(b)
			inFlight, seen, drained := min(4096, 4<<20/size), 0, make(chan struct{}, 4)
			to := sink(journal, actor.PortLog, func(any) {
				if seen++; seen%inFlight == 0 {
					drained <- struct{}{}
				}
			})
			msg := wrapperspb.Bytes(make([]byte, size))
			b.SetBytes(int64(size))
			for sent := 1; b.Loop(); sent++ {
				if worker.Post(to, msg); sent%inFlight == 0 && sent > inFlight {
					<-drained
				}
			}
		})
	}
}

func BenchmarkCall(b *testing.B) {
	journal, worker := connected(b)
	for name, from := range map[string]*Node{"local": journal, "remote": worker} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(from.Call(b.Context(), mainOf(journal1), wrapperspb.Bool(true)))
			}
		})
	}
}

func TestALinkEndsWithTheAuthorityThatVouchedForIt(t *testing.T) {
	t.Parallel()
	journal, worker := connected(t)
	next := must(pki.NewAuthority())
	replace := func(n *Node) {
		if err := n.Credentials().Replace(must(next.Credentials(pki.Identity{Node: n.ID()}))); err != nil {
			t.Fatal(err)
		}
	}
	replace(journal)
	for began := time.Now(); reaches(worker, journal1, 3); time.Sleep(heartbeat / 10) {
		if time.Since(began) > time.Minute {
			t.Fatal("a certificate of the old authority still gets through")
		}
	}
	replace(worker)
	mustReach(t, worker, journal1)
}
