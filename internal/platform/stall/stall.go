// Package stall notices what has stopped advancing. Whatever an operator depends on gives a Mark again and
// again, and a Board turns those that stand still into the problems that `reprise cluster` lists.
package stall

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// Limit is how long something may stand still. A failover, or the replacement of a worker, takes less.
const Limit = 5 * time.Second

// Mark says how far one thing has come.
type Mark struct {
	// What names it as the subject of a sentence, and is the same each time.
	What string
	// At changes whenever it advances.
	At uint64
	// Idle says that it has nothing to do.
	Idle bool
	// Cause is what it waits for. It is shown only if the thing stands still.
	Cause string
}

// Ask is a question to an actor of the same node. The answer is a Mark.
type Ask struct{}

// Board remembers since when each thing has stood still. The zero value is ready. It is safe for concurrent use.
type Board struct {
	mu      sync.Mutex
	entries []entry
}

type entry struct {
	Mark
	since time.Duration
}

// Note takes the marks of all that is watched, and forgets whatever is not among them.
func (b *Board) Note(now time.Duration, marks ...Mark) { b.note(now, marks) }

func (b *Board) note(now time.Duration, marks []Mark) []entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	entries := make([]entry, len(marks))
	for i, mark := range marks {
		entries[i] = entry{mark, now}
		at := slices.IndexFunc(b.entries, func(e entry) bool { return e.What == mark.What })
		if at >= 0 && b.entries[at].At == mark.At && !b.entries[at].Idle && !mark.Idle {
			entries[i].since = b.entries[at].since
		}
	}
	b.entries = entries
	return entries
}

// Problems takes marks as Note does, and describes those that have stood still for Limit.
func (b *Board) Problems(now time.Duration, marks ...Mark) (problems []string) {
	for _, e := range b.note(now, marks) {
		if still := now - e.since; still >= Limit {
			problems = append(problems, fmt.Sprintf("%s has not advanced for %v: %s", e.What, still.Truncate(time.Second), e.Cause))
		}
	}
	return problems
}
