package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestAWithdrawalTakesBackOnlyTheEarlierCommandsThatHaveNotBegun(t *testing.T) {
	w := delivering(t)
	send := func(number uint64, json string) {
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: json}}
		w.post(&meshpb.Commands{Commands: []*meshpb.Command{{Cell: uint64(holder), Reservation: 1, Number: number, Payload: payload}}})
	}
	send(3, `{"program":"","shots":1,"inputs":{},"stream":false,"withdraws":true}`)
	send(4, `{"program":{"withdraws":true},"shots":1,"inputs":{},"stream":false}`)
	w.runTo(300 * ms)
	w.tell(func(r agent.Reporter) {
		if next := r.(agent.Joiner).Waiting(w.driver.running[0].Command, 10); len(next) > 0 {
			t.Errorf("%d commands may still join the running one", len(next))
		}
	})
	w.driver.holding = false
	if w.runTo(time.Second); !slices.Equal(w.driver.withdrawn, []uint64{2, 3}) {
		t.Errorf("it withdrew %v", w.driver.withdrawn)
	}
	w.checkStarted("1:1", "1:2", "1:3", "1:4")
}

// Only its questions show that it cannot reach the lane's leader, and needs a follower to stand in.
func TestAnAgentAsksAfterTheLaneOfAWindowThatHasNoCommands(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 5*time.Second, time.Minute)
	if w.runTo(5 * time.Second); w.askedAt != 0 {
		t.Errorf("it asked at %v, with no window open", w.askedAt)
	}
	if w.runTo(6 * time.Second); w.askedAt == 0 {
		t.Error("it has not asked")
	}
}
