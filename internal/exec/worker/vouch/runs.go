package vouch

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
)

// A run takes no more bodies once it has runBytes of them. The gate asks for the rest.
const runBytes = 4 << 20

// A gate that has had no room for a stream's crossings gets only narrowBytes of them beyond those that have passed, until none is left.
// If it were sent all again, it would drop most again, and a lane that is behind would spend its time on that.
const narrowBytes = 256 << 10

// Runs gives send what is to be sent now, which it must not keep. A terse copy sends only the bodies that the gate asks for, as any copy does with those on its disk.
func (b *Book) Runs(now time.Duration, terse bool, send func(*gate.Run)) error {
	for _, s := range b.due {
		if s.due = false; s.repeating || !s.open() {
			s.repeatAt = now + max(s.wait, firstWait)
		}
		from, end := s.sent, b.sendable(s)
		var bodies [][]byte
		var err error
		if s.wanted = s.wanted && s.done <= s.passed && s.passed < end; s.wanted {
			s.narrow = s.Channel != gate.Replies && s.outputs[s.passed].shelved == nil
		}
		within := s.within(end)
		if s.narrow = within < end; !terse && s.narrow {
			end = max(within, from)
		}
		if s.wanted {
			if bodies, err = b.bodies(s, s.outputs[s.passed:within]); len(bodies) > 0 {
				from, s.wanted, s.supplyAt = s.passed, false, now+longestWait
				if !terse {
					end = within
				}
			}
		} else if !terse && !s.repeating {
			// A new leader gets the marks of those that are done, and then the others whole.
			if from < s.done {
				send(b.run(s, from, s.done, nil))
				from = s.done
			}
			bodies, err = b.bodies(s, s.outputs[from:end])
		}
		if err != nil {
			return fmt.Errorf("%v: %w", s.Cell, err)
		}
		if from < end || s.repeating && end > 0 {
			send(b.run(s, from, end, bodies))
		}
		clear(b.room.bodies[:])
		s.sent, s.repeating = end, false
	}
	clear(b.due)
	b.due = b.due[:0]
	return nil
}

// sendable counts a stream's outputs, but for a cell's end that must wait.
func (b *Book) sendable(s *stream) int {
	n := len(s.outputs)
	if n > s.sent && s.outputs[n-1].crossing != nil && s.outputs[n-1].crossing.Last && b.load.cells[s.Cell].toCells > 0 {
		return n - 1
	}
	return n
}

// run describes some outputs. With none, it only draws an answer.
func (b *Book) run(s *stream, from, end int, bodies [][]byte) *gate.Run {
	run := &b.room.run
	*run = gate.Run{
		StreamID: s.StreamID, Floor: s.first + uint64(s.floor()) - 1, First: s.first + uint64(from),
		Epoch: s.outputs[end-1].epoch, Bodies: bodies, Marks: slices.Grow(b.room.marks[:0], end-from),
	}
	for _, o := range s.outputs[from:end] {
		run.Marks = append(run.Marks, o.mark)
	}
	return run
}

// bodies returns those of the first of some outputs, as far as they may go now.
func (b *Book) bodies(s *stream, outputs []output) (bodies [][]byte, err error) {
	bodies = b.room.bodies[:0]
	for i, size := 0, 0; i < len(outputs) && size < runBytes; i++ {
		o := &outputs[i]
		body := o.packed
		if o.shelved != nil {
			if !s.wanted || !o.travelling && !b.purse.Travel(s.lane(), o.shelved.Size()) {
				break
			}
			o.travelling = true
			if body, err = stored.Read(o.shelved); err != nil {
				return nil, err
			}
		}
		if c := o.crossing; c != nil {
			in := c.Input
			if o.shelved != nil {
				in.Body = body
			}
			body = pack(&in)
		}
		bodies, size = append(slices.Grow(bodies, len(outputs)-i), body), size+len(body)
	}
	return bodies, nil
}

func pack(in *model.Input) []byte { return in.Append(make([]byte, 0, in.Size())) }
