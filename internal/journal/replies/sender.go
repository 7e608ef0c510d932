// Package replies carries cells' replies from a relay to a listener, over a mesh that may drop messages.
// They arrive in order, or the listener is told that some are gone.
//
// A sender never repeats a batch because time has passed, which would burden a link that is only slow.
// It sends a probe, and repeats what the probe has overtaken. Commands ride along, and have retries of their own.
//
// No set of failures hides a loss, since each holder of a reply answers for it until another does:
//
//  1. The copies keep a reply until the relay beside their leader lets go, and give it to each new leader meanwhile. The lane
//     saves with its digests how far that has come. A leader tells of the loss of later replies that no two copies have: see package gate.
//  2. A relay lets go once its listeners have confirmed the reply, or have been out of touch for LongestTransit.
//     In the second case it must itself have been in touch with the control lane's replicas for that long: see Presence.
//  3. A listener that was out of touch with a relay for that long, while those replicas did not call the relay
//     silent, needs that same run of the relay to account for the time. Otherwise it tells of a loss: see Relays.
//     It first tries to reach that relay by way of another: see ByWayOf.
package replies

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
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

// Promised reports whether an output is a reply whose loss must be told. A call that waits for its own reads the log.
func Promised(output *meshpb.Output) bool {
	return !isCommand(output) && !model.IsOwnAddress(output.Address)
}

// Never is later than every epoch.
const Never model.Epoch = math.MaxUint64

// Sender numbers batches of replies, and keeps them until they are confirmed.
type Sender struct {
	env            actor.Env
	stream         uint64
	late           bool
	first, dropped uint64
	// losses counts the calls of Lost, of which the receiver has confirmed told. round counts the repeats.
	losses, told, round uint64
	// lost covers those that it has not.
	lost  Loss
	kept  []batch
	bytes int
}

type batch struct {
	replies []*meshpb.Output
	bytes   int
}

// NewSender begins a stream. late says that replies before it may have been dropped.
func NewSender(env actor.Env, late bool) *Sender {
	return &Sender{env: env, stream: env.Rand().Uint64(), late: late, first: 1}
}

func (s *Sender) last() uint64 { return s.first + uint64(len(s.kept)) - 1 }

func (s *Sender) message(number uint64, outputs []*meshpb.Output) *meshpb.Outputs {
	self := s.env.Self()
	b := &meshpb.Batch{
		Stream: s.stream, Number: number, First: s.first, Dropped: s.dropped, Late: s.late, Round: s.round,
		Node: uint32(self.Node), Port: uint32(self.Port),
	}
	if s.losses > s.told {
		b.Losses, b.LossAge, b.LossEpoch = s.losses, int64(s.env.Uptime()-s.lost.Before), uint64(s.lost.Through)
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

// Loss says which replies may be lost, so that a listener that began later is left alone.
type Loss struct {
	// They were sent before that uptime, and are of no epoch after Through.
	Before  time.Duration
	Through model.Epoch
}

// AllBefore is the loss of replies of any epoch.
func AllBefore(uptime time.Duration) Loss { return Loss{uptime, Never} }

// And covers both losses.
func (l Loss) And(other Loss) Loss {
	return Loss{max(l.Before, other.Before), max(l.Through, other.Through)}
}

// Lost tells the receiver that replies which may have been its own never reached this sender.
func (s *Sender) Lost(loss Loss) {
	if s.telling() {
		loss = loss.And(s.lost)
	}
	s.losses, s.lost = s.losses+1, loss
}

// telling reports whether a loss has yet to be confirmed.
func (s *Sender) telling() bool { return s.losses > s.told }

func (s *Sender) forgetFirst() {
	s.first, s.bytes = s.first+1, s.bytes-s.kept[0].bytes
	s.kept[0], s.kept = batch{}, s.kept[1:]
}

// Waiting reports whether anything is unconfirmed.
func (s *Sender) Waiting() bool { return len(s.kept) > 0 || s.dropped != 0 || s.telling() }

// Probe returns a message that asks how far the batches have come. It must travel the way that they did.
func (s *Sender) Probe() *meshpb.Outputs { return s.message(s.last(), nil) }

// Confirm takes the answer to a probe, and returns the messages to send again.
func (s *Sender) Confirm(m *meshpb.OutputsTaken) []*meshpb.Outputs {
	if m.Stream != s.stream {
		return nil
	}
	for len(s.kept) > 0 && s.first <= m.Taken {
		s.forgetFirst()
	}
	if s.told = max(s.told, m.Losses); s.dropped <= m.Taken {
		s.dropped = 0
	}
	// The receiver has dropped what came after a hole. A probe that was on its way while that was sent again proves nothing.
	if m.Taken >= m.Probed || m.Round != s.round {
		return nil
	}
	return slices.DeleteFunc(s.unconfirmed(), func(again *meshpb.Outputs) bool { return again.Batch.Number <= m.Taken })
}

// unconfirmed returns the messages that a receiver may lack, to be sent again.
func (s *Sender) unconfirmed() (again []*meshpb.Outputs) {
	s.round++
	for i, b := range s.kept {
		again = append(again, s.message(s.first+uint64(i), b.replies))
	}
	return again
}
