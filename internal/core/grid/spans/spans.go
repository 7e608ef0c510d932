// Package spans keeps sets of time spans, such as the time that is still free on a device. It is pure.
//
// Each operation takes time logarithmic in the number of spans, and linear in those that it returns or removes.
package spans

import (
	"iter"
	"math"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Span is the time from Start up to, but not including, End.
type Span struct {
	Start, End model.Time
}

// Always is all of time.
func Always() Span { return Span{math.MinInt64, math.MaxInt64} }

// Length returns how long the span lasts, or 0 if it is empty.
func (s Span) Length() model.Time {
	if s.End <= s.Start {
		return 0
	}
	return s.End - s.Start
}

// Overlaps reports whether the spans share an instant.
func (s Span) Overlaps(other Span) bool { return s.Start < other.End && other.Start < s.End }

// After returns the part of the span that lies at or after t.
func (s Span) After(t model.Time) Span { return Span{max(s.Start, t), s.End} }

// Within returns the part of the span that lies inside another.
func (s Span) Within(other Span) Span { return Span{max(s.Start, other.Start), min(s.End, other.End)} }

// Entry is a span in a set, with a label of the caller's choosing.
type Entry struct {
	Span
	Label uint64
}

// Set is a set of disjoint spans in time order. Neighbours with the same
// label are joined. The zero value is empty.
type Set struct{ tree Tree[uint64] }

// Add puts a span into the set, in place of whatever it overlaps.
func (l *Set) Add(s Span, label uint64) {
	if s.Length() == 0 {
		return
	}
	l.Remove(s)
	before, joinsBefore := l.tree.EndingAfter(s.Start - 1)
	joinsBefore = joinsBefore && before.End == s.Start && before.Value == label
	after, joinsAfter := l.tree.EndingAfter(s.End)
	joinsAfter = joinsAfter && after.Start == s.End && after.Value == label
	switch {
	case joinsBefore && joinsAfter:
		l.tree.Delete(after.Start)
		l.resize(before, Span{before.Start, after.End})
	case joinsBefore:
		l.resize(before, Span{before.Start, s.End})
	case joinsAfter:
		l.resize(after, Span{s.Start, after.End})
	default:
		l.tree.Insert(Item[uint64]{Span: s, Value: label})
	}
}

// Remove takes a span out of the set.
func (l *Set) Remove(s Span) {
	for s.Start < s.End {
		e, found := l.tree.EndingAfter(s.Start)
		if !found || e.Start >= s.End {
			return
		}
		switch before, after := (Span{e.Start, s.Start}), (Span{s.End, e.End}); {
		case before.Length() > 0:
			if l.resize(e, before); after.Length() > 0 {
				l.tree.Insert(Item[uint64]{Span: after, Value: e.Value})
			}
		case after.Length() > 0:
			l.resize(e, after)
		default:
			l.tree.Delete(e.Start)
		}
		s.Start = e.End
	}
}

func (l *Set) resize(e Item[uint64], to Span) {
	l.tree.Replace(e.Start, Item[uint64]{Span: to, Value: e.Value})
}

// End returns that of the last entry, or 0.
func (l *Set) End() model.Time { return l.tree.End() }

// Forget drops the entries that are over at t.
func (l *Set) Forget(t model.Time) {
	for e, found := l.tree.First(); found && e.End <= t; e, found = l.tree.First() {
		l.tree.Delete(e.Start)
	}
}

// Earliest returns the first span of the least length that starts at or after from
// and lies inside one entry. It is made as long as the entry allows, up to most.
func (l *Set) Earliest(from, least, most model.Time) (Span, bool) {
	e, found := l.tree.EndingAfter(from)
	if found && e.After(from).Length() < least {
		e, found = l.tree.FirstWithLength(e.End, least, math.MaxInt64)
	}
	if !found {
		return Span{}, false
	}
	hole := e.After(from)
	return Span{hole.Start, hole.Start + min(most, hole.Length())}, true
}

// Next returns the first instant at or after from that the set holds, or the end of time.
func (l *Set) Next(from model.Time) model.Time {
	if e, found := l.tree.EndingAfter(from); found {
		return max(e.Start, from)
	}
	return math.MaxInt64
}

// Back returns the start of the entry that reaches up to t, or t if none does.
func (l *Set) Back(t model.Time) model.Time {
	if e, found := l.tree.EndingAfter(t - 1); found {
		return min(e.Start, t)
	}
	return t
}

// Overlapping yields the entries that share an instant with s, in order. The set must not change meanwhile.
func (l *Set) Overlapping(s Span) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for item := range l.tree.Overlapping(s) {
			if !yield(Entry{item.Span, item.Value}) {
				return
			}
		}
	}
}
