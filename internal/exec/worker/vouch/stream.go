package vouch

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
)

// markBytes is about what an output takes without its body.
const markBytes = 80

type output struct {
	epoch  model.Epoch
	mark   uint64
	weight int
	// It has one of these until it is done.
	crossing *Crossing
	packed   []byte
	// shelved has the packed form of a reply, or the body of a crossing, if that is on the disk.
	shelved stored.Bytes
	// travelling says that its body has been read from the disk, and counts in the purse.
	travelling bool
	// unkept says that it had room neither in the purse nor on the disk.
	unkept bool
}

type stream struct {
	gate.StreamID
	// outputs are numbered from first. So many of them are done.
	outputs []output
	first   uint64
	done    int
	// oldest is the epoch of the first.
	oldest model.Epoch
	due    bool
	// narrow says that the gate is short of room.
	narrow bool
	attempt
}

// attempt is how far a stream has come with one leader.
type attempt struct {
	// So many of the outputs have passed, and have been vouched for.
	passed, sent   int
	repeatAt, wait time.Duration
	repeating      bool
	// wanted says that the gate lacks the next body. It is not sent again before supplyAt.
	wanted   bool
	supplyAt time.Duration
	// The next output has waited since waitingAt, and been disputed since disputedAt, unless they are 0.
	waitingAt, disputedAt time.Duration
}

// lane is the one that the outputs travel to.
func (s *stream) lane() model.LaneID {
	if s.Channel == gate.Replies {
		return s.Cell.Lane()
	}
	return model.LaneID(s.Channel)
}

// floor counts the outputs that the gate may skip.
func (s *stream) floor() int {
	if s.Channel == gate.Replies {
		return max(s.done, s.passed)
	}
	return s.done
}

// open reports whether the stream waits for word from the gate.
func (s *stream) open() bool { return min(s.passed, s.floor()) < s.sent }

// within counts those of the first outputs that the gate has room for.
func (s *stream) within(end int) int {
	for i, weight := s.passed, 0; s.narrow && i < end; i++ {
		if weight += s.outputs[i].weight; weight >= narrowBytes {
			return i + 1
		}
	}
	return end
}

// checkStuck returns why the next output may never pass. Digests settle a dispute between copies whose records differ, but not one in a verified epoch.
func (s *stream) checkStuck(now time.Duration, verified model.Epoch) error {
	if s.passed == len(s.outputs) {
		return nil
	}
	s.waitingAt = cmp.Or(s.waitingAt, now)
	switch next := &s.outputs[s.passed]; {
	case s.disputedAt != 0 && now-s.disputedAt > disputeFor && next.epoch <= verified:
		return fmt.Errorf("the copies of %v differ in what it has sent, and no third has decided; a worker may have bad memory", s.Cell)
	case next.unkept && now-s.waitingAt > unkeptFor:
		return fmt.Errorf("the messages of %v have room to wait neither in memory nor on the disk; free some of the worker's disk", s.Cell)
	}
	return nil
}

func (s *stream) countTo(number uint64) int {
	return int(min(max(number+1, s.first)-s.first, uint64(len(s.outputs))))
}

func (s *stream) countThrough(epoch model.Epoch) int {
	return sort.Search(len(s.outputs), func(i int) bool { return s.outputs[i].epoch > epoch })
}

// drop keeps the array of a stream that flows steadily, which would otherwise grow a new one again and again.
func (s *stream) drop(n int) {
	const worthMoving = 16
	if n*worthMoving >= cap(s.outputs) {
		s.outputs = slices.Delete(s.outputs, 0, n)
	} else {
		s.outputs = s.outputs[n:]
	}
	if s.first += uint64(n); len(s.outputs) > 0 {
		s.oldest = s.outputs[0].epoch
	}
	s.done, s.passed, s.sent = s.done-n, s.passed-n, s.sent-n
}
