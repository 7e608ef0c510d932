package spans

import (
	"iter"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Tree holds disjoint spans in time order, each with a value. The zero value is empty.
//
// It is a B-tree whose nodes know how short and how long the spans below them can be, so that a search by
// length skips whole nodes; the libraries' trees offer no such summary. A grid has thousands of trees and
// visits each rarely, so their cost is in cache misses. Nodes therefore lie inside their parents, and the
// first and the last span are reached without a search.
type Tree[T any] struct{ root node[T] }

// Item is a span in a tree.
type Item[T any] struct {
	Span
	Value T
	// Hidden items are passed over by searches by length.
	Hidden bool
}

// A node is split when it has more than so many items or kids, and is dropped when it has none.
const maxItems, maxKids = 63, 31

// node has either items or kids.
type node[T any] struct {
	items []Item[T]
	kids  []node[T]
	count int
	// frozen says that Freeze has given the items out.
	frozen bool
	// end is that of its last span.
	end model.Time
	// No span that a search by length can find lies outside these bounds. A search that they mislead tightens them.
	shortest, longest model.Time
}

// Len returns the number of spans.
func (t *Tree[T]) Len() int { return t.root.count }

// End returns that of the last span, or 0.
func (t *Tree[T]) End() model.Time { return t.root.end }

// locate returns the index of the first item or kid that ends after a time. If none does, it is the last.
func (n *node[T]) locate(at model.Time) int {
	last := len(n.items) + len(n.kids) - 1
	switch {
	case at >= n.end || last == 0:
		return last
	case n.endOf(0) > at:
		return 0
	}
	low, high := 1, last
	for low < high {
		if middle := (low + high) / 2; n.endOf(middle) > at {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

func (n *node[T]) endOf(i int) model.Time {
	if n.kids != nil {
		return n.kids[i].end
	}
	return n.items[i].End
}

// EndingAfter returns the first span that ends after a time.
func (t *Tree[T]) EndingAfter(at model.Time) (first Item[T], found bool) {
	n := &t.root
	if n.count == 0 || n.end <= at {
		return first, false
	}
	for n.kids != nil {
		n = &n.kids[n.locate(at)]
	}
	return n.items[n.locate(at)], true
}

// First returns the first span.
func (t *Tree[T]) First() (Item[T], bool) { return t.EndingAfter(math.MinInt64) }

// Rank returns how many spans end at or before a time.
func (t *Tree[T]) Rank(at model.Time) (rank int) {
	n := &t.root
	if n.count == 0 || n.end <= at {
		return n.count
	}
	for n.kids != nil {
		i := n.locate(at)
		for k := range i {
			rank += n.kids[k].count
		}
		n = &n.kids[i]
	}
	return rank + n.locate(at)
}

// Overlapping yields the spans that share an instant with s, in order. The tree must not change meanwhile.
func (t *Tree[T]) Overlapping(s Span) iter.Seq[Item[T]] {
	return func(yield func(Item[T]) bool) {
		if s.Start < s.End {
			t.root.visit(s.Start, func(item Item[T]) bool { return item.Start < s.End && yield(item) })
		}
	}
}

// From yields the spans that start at or after a time, in order. The tree must not change meanwhile.
func (t *Tree[T]) From(from model.Time) iter.Seq[Item[T]] {
	return func(yield func(Item[T]) bool) {
		t.root.visit(from, func(item Item[T]) bool { return item.Start < from || yield(item) })
	}
}

func (n *node[T]) visit(after model.Time, yield func(Item[T]) bool) bool {
	if n.count == 0 || n.end <= after {
		return true
	}
	first := n.locate(after)
	for i := first; i < len(n.items); i++ {
		if !yield(n.items[i]) {
			return false
		}
	}
	for i := first; i < len(n.kids); i++ {
		if !n.kids[i].visit(after, yield) {
			return false
		}
	}
	return true
}

// FirstWithLength returns the first span that is not hidden, starts at or after from, and has a length
// from least to most. It is logarithmic, over many calls, if one of those bounds excludes nothing.
func (t *Tree[T]) FirstWithLength(from, least, most model.Time) (Item[T], bool) {
	return t.root.firstWithLength(from, least, most)
}

func (n *node[T]) firstWithLength(from, least, most model.Time) (first Item[T], found bool) {
	if n.count == 0 || n.end <= from || n.longest < least || n.shortest > most {
		return first, false
	}
	for _, item := range n.items {
		if !item.Hidden && item.Start >= from && least <= item.Length() && item.Length() <= most {
			return item, true
		}
	}
	for i := range n.kids {
		if first, found = n.kids[i].firstWithLength(from, least, most); found {
			return first, true
		}
	}
	n.summarise()
	return first, false
}

func (n *node[T]) summarise() {
	n.count, n.shortest, n.longest = len(n.items), math.MaxInt64, 0
	for i := range n.items {
		n.end = n.items[i].End
		n.cover(&n.items[i])
	}
	for i := range n.kids {
		kid := &n.kids[i]
		n.count, n.end, n.shortest, n.longest = n.count+kid.count, kid.end, min(n.shortest, kid.shortest), max(n.longest, kid.longest)
	}
}

func (n *node[T]) cover(item *Item[T]) {
	if !item.Hidden {
		n.shortest, n.longest = min(n.shortest, item.Length()), max(n.longest, item.Length())
	}
}

// Freeze returns all the spans, in runs that later changes leave alone. It copies none: a change copies its own run first.
func (t *Tree[T]) Freeze() [][]Item[T] { return t.root.freeze(nil) }

func (n *node[T]) freeze(runs [][]Item[T]) [][]Item[T] {
	if len(n.items) > 0 {
		n.frozen, runs = true, append(runs, n.items)
	}
	for i := range n.kids {
		runs = n.kids[i].freeze(runs)
	}
	return runs
}

func (n *node[T]) thaw() {
	if n.frozen {
		n.frozen, n.items = false, slices.Clone(n.items)
	}
}

// Insert adds a span, which must not be empty or overlap another.
func (t *Tree[T]) Insert(item Item[T]) {
	if t.root.count == 0 {
		t.root.items = append(t.root.items, item)
		t.root.summarise()
	} else if later, split := t.root.insert(&item); split {
		t.root = node[T]{kids: []node[T]{t.root, later}}
		t.root.summarise()
	}
}

// insert returns the node's later part, if it has had to split.
func (n *node[T]) insert(item *Item[T]) (later node[T], split bool) {
	n.thaw()
	i, atEnd := n.locate(item.Start), item.Start >= n.end
	n.count, n.end = n.count+1, max(n.end, item.End)
	n.cover(item)
	if n.kids != nil {
		if later, split = n.kids[i].insert(item); split {
			n.kids = slices.Insert(n.kids, i+1, later)
		}
		if len(n.kids) <= maxKids {
			return later, false
		}
		later = node[T]{}
		n.kids, later.kids = halve(n.kids)
	} else {
		if atEnd {
			i++
		}
		if n.items = slices.Insert(n.items, i, *item); len(n.items) <= maxItems {
			return later, false
		}
		n.items, later.items = halve(n.items)
	}
	n.summarise()
	later.summarise()
	return later, true
}

func halve[E any](list []E) (first, second []E) {
	half := len(list) / 2
	return slices.Clone(list[:half]), append(make([]E, 0, len(list)), list[half:]...)
}

// Replace puts an item in the place of the one that starts at a time. That must leave the order as it is.
func (t *Tree[T]) Replace(start model.Time, item Item[T]) {
	for n := &t.root; ; {
		i := n.locate(start)
		if n.cover(&item); i == len(n.items)+len(n.kids)-1 && n.lastStart() == start {
			n.end = item.End
		}
		if n.kids == nil {
			n.thaw()
			n.items[i] = item
			return
		}
		n = &n.kids[i]
	}
}

// LastStart returns the start of the last span, or 0.
func (t *Tree[T]) LastStart() model.Time {
	if t.root.count == 0 {
		return 0
	}
	return t.root.lastStart()
}

func (n *node[T]) lastStart() model.Time {
	for n.kids != nil {
		n = &n.kids[len(n.kids)-1]
	}
	return n.items[len(n.items)-1].Start
}

// Delete removes the span that starts at a time, which there must be.
func (t *Tree[T]) Delete(start model.Time) {
	t.root.delete(start)
	for len(t.root.kids) == 1 {
		t.root = t.root.kids[0]
	}
}

func (n *node[T]) delete(start model.Time) {
	i := n.locate(start)
	wasLast := i == len(n.items)+len(n.kids)-1
	if n.kids == nil {
		n.thaw()
		n.items = without(n.items, i)
	} else if n.kids[i].delete(start); n.kids[i].count == 0 {
		n.kids = without(n.kids, i)
	}
	if n.count--; n.count == 0 {
		n.kids, n.end = nil, 0
	} else if wasLast {
		n.end = n.endOf(len(n.items) + len(n.kids) - 1)
	}
}

// without closes the gap from the nearer end. A list of one keeps its room.
func without[E any](list []E, i int) []E {
	if i >= len(list)/2 {
		return slices.Delete(list, i, i+1)
	}
	copy(list[1:], list[:i])
	clear(list[:1])
	return list[1:]
}
