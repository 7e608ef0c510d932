package queue

import (
	"cmp"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// age orders requests by when they were made, and those of one epoch by when their jobs were submitted.
type age struct {
	since model.Time
	cell  model.CellID
}

func (a age) compare(b age) int {
	return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.cell, b.cell))
}

// summary describes some requests. It has no floats, whose sums would depend on the shape of a tree.
type summary struct {
	count  int
	least  model.Time
	workMs int64
	oldest age
	// express counts those that are short enough to be express and, above their researcher, are.
	express int
}

func (s summary) plus(t summary) summary {
	switch {
	case s.count == 0:
		return t
	case t.count == 0:
		return s
	case t.oldest.compare(s.oldest) < 0:
		s.oldest = t.oldest
	}
	return summary{s.count + t.count, min(s.least, t.least), s.workMs + t.workMs, s.oldest, s.express + t.express}
}

type ordered[T any] interface {
	comparable
	compare(T) int
}

// tree is a treap whose nodes summarise all below them, which no library's tree does. Nil is the empty one.
type tree[T ordered[T]] struct {
	item        T
	own, all    summary
	left, right *tree[T]
	height      uint64
}

func (t *tree[T]) sum() summary {
	if t == nil {
		return summary{}
	}
	return t.all
}

func (t *tree[T]) summed() *tree[T] {
	t.all = t.left.sum().plus(t.own).plus(t.right.sum())
	return t
}

// with returns the tree with a further node.
func (t *tree[T]) with(n *tree[T]) *tree[T] {
	switch {
	case t == nil || n.height > t.height:
		n.left, n.right = t.split(n.item)
		return n.summed()
	case n.item.compare(t.item) < 0:
		t.left = t.left.with(n)
	default:
		t.right = t.right.with(n)
	}
	t.all = t.all.plus(n.own)
	return t
}

func (t *tree[T]) split(at T) (before, after *tree[T]) {
	switch {
	case t == nil:
		return nil, nil
	case at.compare(t.item) < 0:
		before, t.left = t.left.split(at)
		return before, t.summed()
	}
	t.right, after = t.right.split(at)
	return t.summed(), after
}

// without returns the tree less one of its items.
func (t *tree[T]) without(item T) *tree[T] {
	switch {
	case t.item == item:
		return t.left.join(t.right)
	case item.compare(t.item) < 0:
		t.left = t.left.without(item)
	default:
		t.right = t.right.without(item)
	}
	return t.summed()
}

func (t *tree[T]) join(later *tree[T]) *tree[T] {
	switch {
	case t == nil || later == nil:
		return cmp.Or(t, later)
	case t.height > later.height:
		t.right = t.right.join(later)
		return t.summed()
	}
	later.left = t.join(later.left)
	return later.summed()
}

// sieve stands for the requests that can do with some length, and perhaps only for the express ones.
type sieve struct {
	length  model.Time
	express bool
}

func (v sieve) stops(s *summary) bool { return s.least > v.length || v.express && s.express == 0 }

// visit yields, in order, the items that may have such a request. It reports whether it got to the end.
func (t *tree[T]) visit(v sieve, yield func(T) bool) bool {
	return t == nil || v.stops(&t.all) || t.left.visit(v, yield) && (v.stops(&t.own) || yield(t.item)) && t.right.visit(v, yield)
}

// front summarises the items for which a condition holds. They must come before all others.
func (t *tree[T]) front(holds func(T) bool) (s summary) {
	for t != nil {
		if holds(t.item) {
			s, t = s.plus(t.left.sum()).plus(t.own), t.right
		} else {
			t = t.left
		}
	}
	return s
}
