package gate

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// usualCopies sizes the lists that have a place for each worker.
const usualCopies = 3

// spareBallots is the most that a stream keeps for its next outputs.
const spareBallots = 256

type stream struct {
	StreamID
	passed, stamped uint64
	// ballots are for numbers after passed, in order.
	ballots []*ballot
	// spare begins a list of about so many that are free.
	spare  *ballot
	spares int
	floors []floor
	// epoch is the latest of any output.
	epoch model.Epoch
	// idle says that no copy has named it since the last sweep.
	idle, announced, blocked bool

	// The lists begin here, since a leader of many small jobs waits mostly for memory.
	room struct {
		floors  [usualCopies]floor
		ballots [1]*ballot
		ballot  ballot
	}
}

func newStream(id StreamID) *stream {
	s := &stream{StreamID: id}
	s.floors, s.ballots, s.spare = s.room.floors[:0], s.room.ballots[:0], &s.room.ballot
	return s
}

// floor is a worker's word that the outputs through a number need not pass.
type floor struct {
	worker model.NodeID
	number uint64
}

// raiseFloor skips what two workers say is done. It returns the bytes that it frees, as skipTo and drop do.
func (s *stream) raiseFloor(worker model.NodeID, number uint64) (freed int) {
	at := slices.IndexFunc(s.floors, func(f floor) bool { return f.worker == worker })
	if at < 0 {
		at, s.floors = len(s.floors), append(s.floors, floor{worker: worker})
	}
	if s.floors[at].number = number; number <= s.stamped || s.Channel == Replies && number <= s.passed {
		return 0
	}
	said := make([]uint64, 0, usualCopies)
	for _, f := range s.floors {
		said = append(said, f.number)
	}
	done := Seconded(said)
	if s.Channel != Replies {
		s.stamped = max(s.stamped, done)
	}
	return s.skipTo(done)
}

func (s *stream) skipTo(number uint64) (freed int) {
	s.passed = max(s.passed, number)
	n, _ := s.find(s.passed + 1)
	return s.drop(n)
}

func (s *stream) drop(n int) (freed int) {
	for _, b := range s.ballots[:n] {
		if freed += b.dropBodies(); s.spares < spareBallots {
			b.nextSpare, s.spare, s.spares = s.spare, b, s.spares+1
		}
	}
	s.ballots = dropFirst(s.ballots, n)
	return freed
}

// dropFirst keeps a queue's array, unless that would move many more items than it drops.
func dropFirst[T any](queue []T, n int) []T {
	const worthMoving = 16
	if len(queue)-n > worthMoving*n {
		return queue[n:]
	}
	return slices.Delete(queue, 0, n)
}

func (s *stream) find(number uint64) (int, bool) {
	if len(s.ballots) == 0 || number < s.ballots[0].number {
		return 0, false
	}
	// They are consecutive, unless a vouch was lost.
	if first, count := s.ballots[0].number, uint64(len(s.ballots)); s.ballots[count-1].number-first == count-1 {
		return int(min(number-first, count)), number-first < count
	}
	return slices.BinarySearchFunc(s.ballots, number, func(b *ballot, n uint64) int { return cmp.Compare(b.number, n) })
}

func (s *stream) ballot(number uint64) *ballot {
	at, found := s.find(number)
	if !found {
		b := s.spare
		if b != nil {
			s.spare, s.spares = b.nextSpare, s.spares-1
		} else {
			b = new(ballot)
		}
		b.number, b.votes = number, b.room[:0]
		s.ballots = slices.Insert(s.ballots, at, b)
	}
	return s.ballots[at]
}

// next returns the votes for the output whose turn it is.
func (s *stream) next() votes {
	if len(s.ballots) == 0 || s.ballots[0].number != s.passed+1 {
		return nil
	}
	return s.ballots[0].votes
}

func (s *stream) describe() Progress {
	p := Progress{StreamID: s.StreamID, Passed: s.passed, Stamped: s.stamped}
	if _, agreed := s.next().outcome(); agreed && !s.blocked {
		p.Next = LacksBody
	} else if !agreed && len(s.next()) > 1 {
		p.Next = Disputed
	}
	return p
}

// ballot has each worker's latest word on one output.
type ballot struct {
	number    uint64
	votes     votes
	nextSpare *ballot
	room      [2]vote
}

type votes []vote

type vote struct {
	worker model.NodeID
	mark   uint64
	// body is nil, or the gate itself has found it to have that mark.
	body []byte
}

// cast replaces the worker's earlier vote, and returns by how many bytes the ballot has grown. It keeps equal bodies once.
func (b *ballot) cast(v vote) (grown int) {
	at := slices.IndexFunc(b.votes, func(earlier vote) bool { return earlier.worker == v.worker })
	if v.body != nil && b.votes.haveBody(v.mark) {
		v.body = nil
	}
	if at < 0 {
		b.votes = append(b.votes, v)
		return len(v.body)
	}
	earlier := b.votes[at]
	if v.body == nil && v.mark == earlier.mark {
		v.body = earlier.body
	}
	b.votes[at] = v
	return len(v.body) - len(earlier.body)
}

func (b *ballot) dropBodies() (freed int) {
	for i := range b.votes {
		freed, b.votes[i].body = freed+len(b.votes[i].body), nil
	}
	b.room[0].body, b.room[1].body = nil, nil // The votes may have outgrown it.
	return freed
}

func (all votes) haveBody(mark uint64) bool {
	for i := range all {
		if all[i].mark == mark && all[i].body != nil {
			return true
		}
	}
	return false
}

// outcome reports whether two workers have the same mark. If either has brought the body, it returns that.
func (all votes) outcome() (body []byte, agreed bool) {
	for i := range all {
		for j := range i { // Each worker has one vote.
			if a, b := &all[i], &all[j]; a.mark != b.mark {
				continue
			} else if agreed = true; a.body != nil {
				return a.body, true
			} else if b.body != nil {
				return b.body, true
			}
		}
	}
	return nil, agreed
}
