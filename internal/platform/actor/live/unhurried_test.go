package live

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func TestUnhurriedMessagesWaitForCompanyAndKeepTheirOrder(t *testing.T) {
	journal, worker := connected(t)
	got := make(chan int64, 10)
	to := sink(journal, actor.PortLog, func(msg any) { got <- msg.(*wrapperspb.Int64Value).Value })
	worker.Spawn(actor.PortLog, func(env actor.Env) actor.Actor {
		return simnet.Func(func(_ actor.Addr, msg any) {
			within := msg.(time.Duration)
			env.SendWithin(within, to, wrapperspb.Int64(int64(within)))
		})
	})
	// The first goes with the second, the third with the fourth, and that by itself.
	for _, pair := range [][]time.Duration{{time.Hour, 0}, {time.Hour, time.Millisecond}} {
		for _, within := range pair {
			worker.Post(actor.Addr{Node: worker1, Port: actor.PortLog}, within)
		}
		for _, want := range pair {
			if within := time.Duration(<-got); within != want {
				t.Fatalf("the message that could wait %v came in place of the one for %v", within, want)
			}
		}
	}
}
