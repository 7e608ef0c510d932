package live

import (
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

type briefActor struct{ actor.Actor }

func (briefActor) Brief() bool { return true }

func spawnBrief(n *Node, port actor.Port, receive func(env actor.Env, msg any)) actor.Addr {
	n.Spawn(port, func(env actor.Env) actor.Actor {
		return briefActor{simnet.Func(func(_ actor.Addr, msg any) { receive(env, msg) })}
	})
	return actor.Addr{Node: n.ID(), Port: port}
}

func TestBusyActorsThatOneMessageLeadsToRunTogether(t *testing.T) {
	if testing.Short() || runtime.GOMAXPROCS(0) < 2 {
		t.Skip("it needs a real clock and two threads")
	}
	journal, worker := connected(t)
	meeting, met := make(chan struct{}), make(chan bool, 2)
	work := func(_ actor.Env, msg any) {
		time.Sleep(4 * choreTime)
		together := true
		if msg.(*wrapperspb.BoolValue).Value {
			select {
			case meeting <- struct{}{}:
			case <-meeting:
			case <-time.After(5 * time.Second):
				together = false
			}
		}
		met <- together
	}
	first, second := spawnBrief(worker, actor.ShardPort(1, 0), work), spawnBrief(worker, actor.ShardPort(1, 1), work)
	tap := spawnBrief(worker, actor.TapPort(1), func(env actor.Env, msg any) {
		env.Send(first, msg)
		env.Send(second, msg)
	})
	for round := range 10 {
		journal.Post(tap, wrapperspb.Bool(round >= 5)) // The first rounds show how long the turns take.
		if a, b := <-met, <-met; !a || !b {
			t.Fatalf("in round %d, one actor's turn waited for the other's", round)
		}
	}
}
