package cell_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

const echoingPart = `
def main(args):
    for n in range(0 if part() else 5):
        send(pid(1, 0), n, tag = n)
        recv()
    while True:
        m = recv()
        pass
        send(pid(0, 0), m.value, tag = m.tag)
`

// echoes gives part 1 five messages, and returns the tags in each crossing with which it answers.
func echoes(t *testing.T, source string, followed ...bool) (tags [][]int64) {
	l := newLane(t)
	l.mark(time.Millisecond)
	for part := range 2 {
		l.decide(cellOf(1, part), startOf(t, source, &reprisev1.JobSpec{Parts: 2}))
	}
	for range 4 {
		l.client(cellOf(1, 0), model.Item{})
	}
	l.run()
	l.mark(time.Second)
	sent := slices.DeleteFunc(l.crossings, func(in model.Input) bool { return in.Cell != cellOf(1, 1) })
	l.crossings = nil
	for i, in := range sent {
		in.Followed = followed[i]
		l.push(in)
	}
	l.end()
	for _, in := range l.crossings {
		if in.Cell == cellOf(1, 0) {
			var each []int64
			for letter := range cell.Letters(in.Body) {
				each = append(each, letter.Tag)
			}
			tags = append(tags, each)
		}
	}
	return tags
}

func TestWhatFollowedCrossingsCauseTravelsTogether(t *testing.T) {
	for name, c := range map[string]struct {
		step     string
		followed []bool
		want     [][]int64
	}{
		"two entries":          {"pass", []bool{true, true, false, true, false}, [][]int64{{0, 1, 2}, {3, 4}}},
		"none is followed":     {"pass", make([]bool, 5), [][]int64{{0}, {1}, {2}, {3}, {4}}},
		"the last never comes": {"pass", []bool{false, true, true, true, true}, [][]int64{{0}, {1, 2, 3, 4}}},
		"long steps":           {"mix(1, 300000)", []bool{true, true, true, true, false}, [][]int64{{0, 1}, {2, 3}, {4}}},
	} {
		got := echoes(t, strings.Replace(echoingPart, "pass", c.step, 1), c.followed...)
		if !slices.EqualFunc(got, c.want, slices.Equal) {
			t.Errorf("%s: the crossings hold %v, want %v", name, got, c.want)
		}
	}
}
