package replies

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// hop joins a sender to a receiver.
type hop struct {
	env      *actortest.Env
	sender   *Sender
	receiver Receiver
	drops    func() bool
	got      []uint64
	notices  int
}

func newHop() *hop {
	env := actortest.NewEnv(actor.Addr{})
	return &hop{env: env, sender: NewSender(env, false), drops: func() bool { return false }}
}

func (h *hop) carry(messages ...*meshpb.Outputs) {
	for _, m := range messages {
		if h.drops() {
			continue
		}
		outputs, lost := h.receiver.Take(h.env, m)
		for _, output := range outputs {
			h.got = append(h.got, output.Number)
		}
		if lost {
			h.notices++
		}
	}
}

func (h *hop) send(outputs ...*meshpb.Output) { h.carry(slices.Collect(h.sender.Batches(outputs))...) }

func (h *hop) settle() {
	for h.sender.Waiting() {
		h.carry(h.sender.Probe())
		for _, answer := range actortest.Take[*meshpb.OutputsTaken](h.env) {
			if !h.drops() {
				h.carry(h.sender.Confirm(answer)...)
			}
		}
	}
}

func TestRepliesArriveOnceAndInOrderOverALossyHop(t *testing.T) {
	h, random := newHop(), rand.New(rand.NewPCG(1, 1))
	h.drops = func() bool { return random.IntN(4) == 0 }
	var want []uint64
	for number := range uint64(500) {
		want = append(want, number)
		if h.send(&meshpb.Output{Number: number}); number%20 == 19 {
			h.settle()
		}
	}
	if !slices.Equal(h.got, want) || h.notices != 0 {
		t.Errorf("got %v, and %d notices of loss", h.got, h.notices)
	}
}

func TestCommandsPassAHoleAndAreNotKept(t *testing.T) {
	h := newHop()
	for range h.sender.Batches([]*meshpb.Output{{Number: 1}}) {
	}
	h.send(&meshpb.Output{Number: 2}, &meshpb.Output{Number: 70, Reservation: 5})
	if h.settle(); !slices.Equal(h.got, []uint64{70, 1, 2}) {
		t.Errorf("got %v", h.got)
	}
}

func TestProbesThatCrossARepeatCauseNoOther(t *testing.T) {
	h := newHop()
	for range h.sender.Batches([]*meshpb.Output{{Number: 1}}) {
	}
	h.carry(h.sender.Probe(), h.sender.Probe())
	repeats := 0
	for _, answer := range actortest.Take[*meshpb.OutputsTaken](h.env) {
		repeats += len(h.sender.Confirm(answer))
	}
	if repeats != 1 {
		t.Errorf("the batch was repeated %d times", repeats)
	}
}

func TestALossIsToldOnce(t *testing.T) {
	large := &meshpb.Output{Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, KeptBytes/2)}}}
	for name, c := range map[string]struct {
		act     func(*hop)
		notices int
	}{
		"overflow of what has come": {func(h *hop) { h.send(large, large, large) }, 0},
		"overflow of what has not": {func(h *hop) {
			for range h.sender.Batches([]*meshpb.Output{large, large, large}) {
			}
		}, 1},
		"a loss before the sender": {func(h *hop) { h.sender.Lost(AllBefore(0)) }, 1},
		"a sender that took over":  {func(h *hop) { h.sender = NewSender(h.env, false) }, 0},
		"one that came late":       {func(h *hop) { h.sender = NewSender(h.env, true) }, 1},
	} {
		h := newHop()
		h.send(&meshpb.Output{})
		h.settle()
		c.act(h)
		h.send(&meshpb.Output{Number: 9})
		if h.settle(); h.notices != c.notices || h.got[len(h.got)-1] != 9 {
			t.Errorf("%s: %d notices, and replies %v", name, h.notices, h.got)
		}
	}
}
