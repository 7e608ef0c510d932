package cell

import (
	"iter"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// Follower hears what no record tells of a cell's run. It must not call the cell.
type Follower interface {
	// Listened follows each listen, and Addressed each message from a client or a caller.
	Listened()
	Addressed(to uint64)
	// Waits follows the start of a sleep or a timeout, and Expired comes before its end.
	Waits(until model.Time)
	Expired(Wait)
	// Commands says that a process issues a command, before that is sent.
	Commands(process, command uint64)
}

// Wait is a process's sleep or timeout.
type Wait struct {
	PID   uint64
	Until model.Time
	// ForUnasked says that it would end with a message from a client or a caller, and ForFinish with the order to finish.
	ForUnasked, ForFinish bool
	Listens               bool
}

// Listens reports whether clients' and callers' messages can go to a process.
func (c *Cell) Listens(pid uint64) bool {
	return slices.Contains(c.listeners, pid) || len(c.listeners) == 0 && pid == c.mainPID()
}

func (c *Cell) waitOf(p *process) Wait {
	takes := func(kind reprisev1.MessageKind) bool { return p.wait == waitMessage && p.wants(&message{kind: kind}) }
	return Wait{
		PID: p.pid, Until: p.at,
		ForUnasked: takes(kindClient) || takes(kindCall), ForFinish: takes(kindFinish), Listens: c.Listens(p.pid),
	}
}

// Waits yields those that end by a time, in no order.
func (c *Cell) Waits(by model.Time) iter.Seq[Wait] {
	return func(yield func(Wait) bool) {
		for _, w := range c.shelvedWaits() {
			if w.Until <= by && !yield(w) {
				return
			}
		}
		for left := []int{0}; len(left) > 0; {
			i := left[len(left)-1]
			if left = left[:len(left)-1]; i >= len(c.timers.heap) || c.timers.heap[i].alarm().at > by {
				continue
			}
			if p, is := c.timers.heap[i].(*process); is && !yield(c.waitOf(p)) {
				return
			}
			left = append(left, 2*i+1, 2*i+2)
		}
	}
}

// ListenersWaits yields those of the processes that listen.
func (c *Cell) ListenersWaits(yield func(Wait) bool) {
	for _, w := range c.shelvedWaits() {
		if w.Listens && !yield(w) {
			return
		}
	}
	for key := range max(1, len(c.listeners)) {
		if p := c.processes.get(pick(c.listeners, uint64(key), c.mainPID())); p != nil && p.order != 0 && !yield(c.waitOf(p)) {
			return
		}
	}
}

func (c *Cell) noteWait(p *process) {
	if c.env.Follower != nil {
		c.env.Follower.Waits(p.at)
	}
}

func (c *Cell) noteListen() {
	if c.env.Follower != nil {
		c.env.Follower.Listened()
	}
}

// receiverOf returns the process for a message from a client or a caller.
func (c *Cell) receiverOf(key uint64) uint64 {
	pid := pick(c.listeners, key, c.mainPID())
	if c.env.Follower != nil {
		c.env.Follower.Addressed(pid)
	}
	return pid
}

func (c *Cell) noteExpiry(due sleeper) {
	if p, is := due.(*process); is && c.env.Follower != nil {
		c.env.Follower.Expired(c.waitOf(p))
	}
}
