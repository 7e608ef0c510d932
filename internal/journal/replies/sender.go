// Package replies carries cells' replies over one hop of the mesh, which may drop messages: from a copy to a relay,
// or from a relay to a listener. They arrive in order, or the receiver is told that some are gone.
//
// A sender never repeats a batch because time has passed, which would burden a link that is only slow.
// It sends a probe, and repeats what the probe has overtaken. Commands ride along, and have retries of their own.
package replies

import (
	"iter"
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// KeptBytes bounds the replies that a sender keeps unconfirmed.
	KeptBytes = 32 << 20
	// batchBytes closes one message. All of a shard's resent commands may be more than the mesh carries in one.
	batchBytes = 1 << 20
	// overhead is about what an output holds besides its payload.
	overhead = 128
)

// Size returns about how much memory an output holds.
func Size(output *meshpb.Output) int {
	return overhead + len(output.Payload.GetRaw()) + len(output.Payload.GetJson())
}

func isCommand(output *meshpb.Output) bool { return output.Reservation != 0 }

// Sender numbers batches of replies, and keeps them until they are confirmed.
type Sender struct {
	self           actor.Addr
	stream         uint64
	late           bool
	first, dropped uint64
	// losses counts the calls of Lost, of which the receiver has confirmed told. round counts the repeats.
	losses, told, round uint64
	kept                []batch
	bytes               int
}

type batch struct {
	replies []*meshpb.Output
	bytes   int
}

// NewSender begins a stream. late says that replies before it may have been dropped.
func NewSender(env actor.Env, late bool) *Sender {
	return &Sender{self: env.Self(), stream: env.Rand().Uint64(), late: late, first: 1}
}

func (s *Sender) last() uint64 { return s.first + uint64(len(s.kept)) - 1 }

func (s *Sender) message(number uint64, outputs []*meshpb.Output) *meshpb.Outputs {
	b := &meshpb.Batch{
		Stream: s.stream, Number: number, First: s.first, Dropped: s.dropped, Late: s.late, Round: s.round,
		Node: uint32(s.self.Node), Port: uint32(s.self.Port),
	}
	if s.losses > s.told {
		b.Losses = s.losses
	}
	return &meshpb.Outputs{Outputs: outputs, Batch: b}
}

// Batches yields the messages that carry some outputs, which must not change afterwards.
func (s *Sender) Batches(outputs []*meshpb.Output) iter.Seq[*meshpb.Outputs] {
	return func(yield func(*meshpb.Outputs) bool) {
		for len(outputs) > 0 {
			n := 0
			for size := 0; n < len(outputs) && size < batchBytes; n++ {
				size += Size(outputs[n])
			}
			if !yield(s.next(outputs[:n:n])) {
				return
			}
			outputs = outputs[n:]
		}
	}
}

func (s *Sender) next(outputs []*meshpb.Output) *meshpb.Outputs {
	b := batch{replies: outputs}
	if slices.ContainsFunc(outputs, isCommand) {
		b.replies = slices.DeleteFunc(slices.Clone(outputs), isCommand)
	}
	if len(b.replies) == 0 {
		return &meshpb.Outputs{Outputs: outputs}
	}
	for _, reply := range b.replies {
		b.bytes += Size(reply)
	}
	for len(s.kept) > 0 && s.bytes+b.bytes > KeptBytes {
		s.dropped = s.first
		s.forgetFirst()
	}
	s.kept, s.bytes = append(s.kept, b), s.bytes+b.bytes
	return s.message(s.last(), outputs)
}

// Lost tells the receiver that replies which may have been its own never reached this sender.
func (s *Sender) Lost() { s.losses++ }

func (s *Sender) forgetFirst() {
	s.first, s.bytes = s.first+1, s.bytes-s.kept[0].bytes
	s.kept[0], s.kept = batch{}, s.kept[1:]
}

// Waiting reports whether anything is unconfirmed.
func (s *Sender) Waiting() bool { return len(s.kept) > 0 || s.dropped != 0 || s.losses > s.told }

// Probe returns a message that asks how far the batches have come. It must travel the way that they did.
func (s *Sender) Probe() *meshpb.Outputs { return s.message(s.last(), nil) }

// Confirm takes the answer to a probe, and returns the messages to send again.
func (s *Sender) Confirm(m *meshpb.OutputsTaken) []*meshpb.Outputs {
	if m.Stream != s.stream {
		return nil
	}
	for len(s.kept) > 0 && s.first+m.InTransit <= m.Taken {
		s.forgetFirst()
	}
	if s.told = max(s.told, m.Losses); s.dropped <= m.Taken {
		s.dropped = 0
	}
	// The receiver has dropped what came after a hole. A probe that was on its way while that was sent again proves nothing.
	if m.Taken >= m.Probed || m.Round != s.round {
		return nil
	}
	return slices.DeleteFunc(s.Unconfirmed(), func(again *meshpb.Outputs) bool { return again.Batch.Number <= m.Taken })
}

// Unconfirmed returns the messages that a receiver may lack, to be sent again.
func (s *Sender) Unconfirmed() (again []*meshpb.Outputs) {
	s.round++
	for i, b := range s.kept {
		again = append(again, s.message(s.first+uint64(i), b.replies))
	}
	return again
}
