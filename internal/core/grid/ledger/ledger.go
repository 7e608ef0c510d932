// Package ledger keeps sets of time spans. A device's calendar and its spare
// time are both ledgers of what is still free. It is pure.
package ledger

import (
	"math"
	"slices"
	"sort"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Span is the time from Start up to, but not including, End.
type Span struct {
	Start, End model.Time
}

// Length returns how long the span lasts, or 0 if it is empty.
func (s Span) Length() model.Time { return max(s.End-s.Start, 0) }

// Overlaps reports whether the spans share an instant.
func (s Span) Overlaps(other Span) bool { return s.Start < other.End && other.Start < s.End }

// After returns the part of the span that lies at or after t.
func (s Span) After(t model.Time) Span { return Span{max(s.Start, t), s.End} }

// Entry is a span in a ledger, with a label of the caller's choosing.
type Entry struct {
	Span
	Label uint64
}

// Ledger is a set of disjoint spans in time order. Neighbours with the same
// label are joined. The zero value is empty.
type Ledger []Entry

// Add puts a span into the ledger, in place of whatever it overlaps.
func (l *Ledger) Add(s Span, label uint64) {
	if s.Length() == 0 {
		return
	}
	l.Remove(s)
	entries := *l
	lo := entries.firstEndingAfter(s.Start)
	hi := lo
	if lo > 0 && entries[lo-1].End == s.Start && entries[lo-1].Label == label {
		lo--
		s.Start = entries[lo].Start
	}
	if hi < len(entries) && entries[hi].Start == s.End && entries[hi].Label == label {
		s.End = entries[hi].End
		hi++
	}
	*l = slices.Replace(entries, lo, hi, Entry{s, label})
}

// Remove takes a span out of the ledger.
func (l *Ledger) Remove(s Span) {
	lo, hi := l.overlap(s)
	if lo == hi {
		return
	}
	rest := make([]Entry, 0, 2)
	if first := (*l)[lo]; first.Start < s.Start {
		rest = append(rest, Entry{Span{first.Start, s.Start}, first.Label})
	}
	if last := (*l)[hi-1]; last.End > s.End {
		rest = append(rest, Entry{Span{s.End, last.End}, last.Label})
	}
	*l = slices.Replace(*l, lo, hi, rest...)
}

// Forget drops the entries that are over at t.
func (l *Ledger) Forget(t model.Time) { *l = (*l)[l.firstEndingAfter(t):] }

// Earliest returns the first span of the least length that starts at or after from
// and lies inside one entry. It is made as long as the entry allows, up to most.
func (l Ledger) Earliest(from, least, most model.Time) (Span, bool) {
	for _, entry := range l[l.firstEndingAfter(from):] {
		if hole := entry.After(from); hole.Length() >= least {
			return Span{hole.Start, hole.Start + min(most, hole.Length())}, true
		}
	}
	return Span{}, false
}

// Next returns the first instant at or after from that the ledger holds, or the end of time.
func (l Ledger) Next(from model.Time) model.Time {
	if i := l.firstEndingAfter(from); i < len(l) {
		return max(l[i].Start, from)
	}
	return math.MaxInt64
}

// Back returns the start of the entry that reaches up to t, or t if none does.
func (l Ledger) Back(t model.Time) model.Time {
	if i := l.firstEndingAfter(t - 1); i < len(l) {
		return min(l[i].Start, t)
	}
	return t
}

// Overlapping returns the entries that share an instant with s. They are valid
// until the ledger changes.
func (l Ledger) Overlapping(s Span) []Entry {
	lo, hi := l.overlap(s)
	return l[lo:hi]
}

func (l Ledger) overlap(s Span) (lo, hi int) {
	lo = l.firstEndingAfter(s.Start)
	hi = lo
	for hi < len(l) && l[hi].Start < s.End && s.Length() > 0 {
		hi++
	}
	return lo, hi
}

func (l Ledger) firstEndingAfter(t model.Time) int {
	return sort.Search(len(l), func(i int) bool { return l[i].End > t })
}
