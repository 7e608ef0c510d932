package cell

import "github.com/tidwall/btree"

// A process's random stream is numbered by its pid, and pids go by the order of spawning, which borrowed
// outcomes change. So a loan also has the stream of each process that drew from it in the rerun.

// LentStreamBytes is about what a cell takes to hold one.
const LentStreamBytes = 64

type lentStreams struct {
	// of has those that are yet to be taken, by the process's name in a Lineage.
	of btree.Map[uint64, uint64]
	// promised has those that are the pid of a process yet to come, which must not draw the same numbers.
	promised btree.Set[uint64]
}

func (s *lentStreams) len() int { return s.of.Len() + s.promised.Len() }

func (c *Cell) addLentStream(process, stream uint64) {
	if c.loan.streams.of.Set(process, stream); partOf(stream) == uint64(c.id.Part()) {
		c.loan.streams.promised.Insert(stream)
	}
}

// takeStream gives a new process of a continuation its stream, and returns the number of that.
func (c *Cell) takeStream(p *process) uint64 {
	s, name := &c.loan.streams, c.loan.lineage.Name(p.pid)
	stream, lent := s.of.Delete(name)
	switch {
	case lent:
	case s.promised.Contains(p.pid):
		stream = name
	default:
		stream = p.pid
	}
	s.promised.Delete(p.pid)
	p.thread.Seed(c.seedOf(stream))
	return stream
}

func (s *lentStreams) walk(k *codec) {
	walkMap(k, &s.of, func(stream *uint64) { numbers(k, stream) })
	walkSet(k, &s.promised)
}
