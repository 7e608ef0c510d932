package fence

import (
	"bytes"
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// answerBytes closes an answer. The replica asks again for the rest.
const answerBytes = 4 << 20

// Tail is the end of a lane as one worker knows it: the entries that it has been fed, and does not know to be committed.
type Tail struct {
	committed uint64
	// entries follow committed, and all came from the leader of term.
	entries []entry
	term    uint64
	// released is the last entry that the copies may run. None is released ahead of the commit before thaw is committed.
	released, thaw uint64
}

type entry struct {
	data  []byte
	check uint64
}

// Feed is some consecutive entries from one replica.
type Feed struct {
	First   uint64
	Entries [][]byte
	// Committed is the last entry that the sender knows to be. Checks has one for each of the entries after it.
	Committed uint64
	Checks    []uint64
	// Term is that of the leader whose log the sender has, or 0.
	Term uint64
}

// Reset drops the entries, and goes on after a committed one. It keeps every promise.
func (t *Tail) Reset(committed uint64) {
	*t = Tail{committed: committed, released: committed, thaw: t.thaw}
}

// Committed returns the last entry that is both released and committed. A new feed must begin no later than the one after it.
func (t *Tail) Committed() uint64 { return t.committed }

// Take calls release with each further entry that the copies may run, and with its term unless it is committed. If the lane has done without
// one that was released, it stops there and returns false. The caller must then undo all after Committed, and Reset.
func (t *Tail) Take(f Feed, release func(data []byte, term uint64)) bool {
	for i, data := range f.Entries {
		t.confirm(f, release)
		index, end := f.First+uint64(i), t.end()
		switch unchecked := len(f.Entries) - len(f.Checks); {
		case index <= f.Committed && index == t.committed+1:
			if len(t.entries) == 0 || !bytes.Equal(t.entries[0].data, data) {
				if t.released >= index {
					return false
				}
				t.entries = append(t.entries[:0], entry{data: data})
			}
			t.commit(index, release)
		// A leader that knows of fewer commits than this worker may have another log before the entry.
		case index > f.Committed && index == end+1 && i >= unchecked && f.Committed >= t.committed && (len(t.entries) == 0 || f.Term == t.term):
			t.entries, t.term = append(t.entries, entry{data, f.Checks[i-unchecked]}), f.Term
		}
	}
	if t.confirm(f, release); t.committed >= t.thaw {
		t.release(t.end(), t.term, release)
	}
	return true
}

// confirm takes a leader's word for its own entries. Another's must be compared.
func (t *Tail) confirm(f Feed, release func([]byte, uint64)) {
	if f.Term == t.term && f.Committed > t.committed {
		t.commit(min(f.Committed, t.end()), release)
	}
}

func (t *Tail) commit(through uint64, release func([]byte, uint64)) {
	t.release(through, 0, release)
	t.entries, t.committed = slices.Delete(t.entries, 0, int(through-t.committed)), through
}

func (t *Tail) release(through, term uint64, release func([]byte, uint64)) {
	for ; t.released < through; t.released++ {
		release(t.entries[t.released-t.committed].data, term)
	}
}

func (t *Tail) end() uint64 { return t.committed + uint64(len(t.entries)) }

// NeedsAgain reports whether a feed that would go on from next has passed entries that the tail lacks, or has yet to compare.
func (t *Tail) NeedsAgain(f Feed, next uint64) bool {
	return next > t.end()+1 || next > t.committed+1 && f.Committed > t.committed
}

// Answer stops the worker from running further ahead, and hands back what the replica lacks.
func (t *Tail) Answer(m *meshpb.Fence) *meshpb.Fenced {
	answer, size := &meshpb.Fenced{Fence: m}, 0
	if m.Last < t.committed {
		return answer // That replica cannot win.
	}
	t.thaw = max(t.thaw, max(m.Last, t.released)+1)
	for index := m.Last; m.Term == t.term && index < t.released && size < answerBytes; index++ {
		e := t.entries[index-t.committed]
		answer.Entries, answer.Checks, size = append(answer.Entries, e.data), append(answer.Checks, e.check), size+len(e.data)
	}
	return answer
}
