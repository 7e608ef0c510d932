package spans

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// The reference holds a label for each instant, or 0 where the set has nothing.
func TestSetAgreesWithAnArray(t *testing.T) {
	const end = 120
	random := rand.New(rand.NewPCG(1, 1))
	var l Set
	var instants [end]uint64
	for range 20_000 {
		start := model.Time(random.IntN(end))
		s := Span{start, min(start+model.Time(random.IntN(25)), end)}
		label := uint64(random.IntN(3))
		if label == 0 {
			l.Remove(s)
		} else {
			l.Add(s, label)
		}
		for at := s.Start; at < s.End; at++ {
			instants[at] = label
		}

		var want []Entry
		for at, label := range instants {
			if label != 0 && at > 0 && instants[at-1] == label {
				want[len(want)-1].End++
			} else if label != 0 {
				want = append(want, Entry{Span{model.Time(at), model.Time(at + 1)}, label})
			}
		}
		if got := slices.Collect(l.Overlapping(Always())); !slices.Equal(got, want) {
			t.Fatalf("after %v with label %d:\n got %v\nwant %v", s, label, got, want)
		}

		length := model.Time(1 + random.IntN(12))
		var first Span
		for at := end - length; at >= start; at-- {
			if run := instants[at : at+length]; run[0] != 0 && slices.Min(run) == slices.Max(run) {
				first = Span{at, at + length}
			}
		}
		if got, found := l.Earliest(start, length, length); got != first || found != (first.Length() > 0) {
			t.Fatalf("the earliest %d from %d in %v is %v, not %v", length, start, want, first, got)
		}
		probe := Span{start, start + length}
		if got := slices.Collect(l.Overlapping(probe)); !slices.Equal(got, slices.DeleteFunc(want, func(e Entry) bool { return !e.Overlaps(probe) })) {
			t.Fatalf("%v overlaps %v in %v", probe, got, want)
		}
	}
}

func TestForgetKeepsWhatIsNotOver(t *testing.T) {
	var l Set
	for _, s := range []Span{{0, 5}, {7, 10}, {12, 20}} {
		l.Add(s, 0)
	}
	l.Forget(10)
	if got := slices.Collect(l.Overlapping(Always())); !slices.Equal(got, []Entry{{Span: Span{12, 20}}}) {
		t.Fatal(got)
	}
}
