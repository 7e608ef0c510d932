package spans

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func (n *node[T]) height() int {
	if n.kids == nil {
		return 1
	}
	return 1 + n.kids[0].height()
}

// The tree grows to three levels and shrinks to nothing, twice. Each span lies within a slot of its own.
func TestTreeAgreesWithASortedList(t *testing.T) {
	const slots, slotLength, turn = 6000, 50, 12_000
	random := rand.New(rand.NewPCG(3, 3))
	var tree Tree[int]
	var list, listThen []Item[int]
	var frozen [][]Item[int]
	tallest := 0
	for step := range 4 * turn {
		growing := step/turn%2 == 0
		slot := model.Time(random.IntN(slots)) * slotLength
		if !growing && len(list) > 0 && random.IntN(4) > 0 {
			slot = list[[]int{0, len(list) - 1, random.IntN(len(list))}[step%3]].Start / slotLength * slotLength
		}
		start := slot + model.Time(random.IntN(10))
		item := Item[int]{Span{start, start + 1 + model.Time(random.IntN(40))}, step, random.IntN(3) == 0}
		i, taken := slices.BinarySearchFunc(list, slot, func(e Item[int], slot model.Time) int { return cmp.Compare(e.Start/slotLength*slotLength, slot) })
		switch {
		case taken && growing:
			tree.Replace(list[i].Start, item)
			list[i] = item
		case taken:
			tree.Delete(list[i].Start)
			list = slices.Delete(list, i, i+1)
		case growing:
			tree.Insert(item)
			list = slices.Insert(list, i, item)
		}
		tallest = max(tallest, tree.root.height())

		at, length := model.Time(random.IntN(slots*slotLength)), model.Time(1+random.IntN(42))
		rank, _ := slices.BinarySearchFunc(list, at, func(e Item[int], at model.Time) int { return cmp.Compare(e.End, at+1) })
		if got, found := tree.EndingAfter(at); tree.Len() != len(list) || tree.Rank(at) != rank || found != (rank < len(list)) || found && got != list[rank] {
			t.Fatalf("step %d: after %d comes %v, number %d of %d; want number %d of %d", step, at, got, tree.Rank(at), tree.Len(), rank, len(list))
		}
		if last := len(list) - 1; last >= 0 && (Span{tree.LastStart(), tree.End()}) != list[last].Span || last < 0 && tree.End() != 0 {
			t.Fatalf("step %d: the last span is from %d to %d", step, tree.LastStart(), tree.End())
		}
		for _, bounds := range [][2]model.Time{{0, length}, {length, math.MaxInt64}} {
			want := slices.IndexFunc(list[rank:], func(e Item[int]) bool {
				return !e.Hidden && e.Start >= at && bounds[0] <= e.Length() && e.Length() <= bounds[1]
			})
			if got, found := tree.FirstWithLength(at, bounds[0], bounds[1]); found != (want >= 0) || found && got != list[rank+want] {
				t.Fatalf("step %d: the first from %d with a length in %v is not %v", step, at, bounds, got)
			}
		}
		if step%50 == 0 {
			if !slices.Equal(slices.Concat(frozen...), listThen) {
				t.Fatalf("step %d: what was frozen has changed", step)
			}
			frozen, listThen = tree.Freeze(), slices.Clone(list)
		}
		if step%500 == 0 && !slices.Equal(slices.Collect(tree.From(at)), slices.DeleteFunc(slices.Clone(list), func(e Item[int]) bool { return e.Start < at })) {
			t.Fatalf("step %d: the spans from %d differ", step, at)
		}
	}
	if tallest != 3 || tree.Len() != 0 {
		t.Errorf("the tree had up to %d levels, and ends with %d spans", tallest, tree.Len())
	}
}

// Every operation follows one or two paths down the tree, so its height bounds them all.
func TestTreeStaysShallow(t *testing.T) {
	const count, tallest = 1 << 15, 4 // with every node half full
	random := rand.New(rand.NewPCG(2, 2))
	for name, place := range map[string]func(i int) int{
		"rising": func(i int) int { return i }, "falling": func(i int) int { return count - i }, "random": func(int) int { return random.IntN(count) },
	} {
		var l Set
		for i := range count {
			start := model.Time(2 * place(i))
			l.Add(Span{start, start + 1}, 0)
			if i%3 == 0 {
				l.Remove(Span{start / 2, start/2 + 2})
			}
		}
		if height := l.tree.root.height(); height > tallest {
			t.Errorf("%s: the height is %d", name, height)
		}
	}
}
