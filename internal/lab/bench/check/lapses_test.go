package check

import (
	"math"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
)

func TestAWindowThatOpensOnTimeExplainsNoLapse(t *testing.T) {
	const start, now = int64(time.Second), int64(3 * time.Second)
	own, other := model.CellOf(1, 0, 1), model.CellOf(2, 0, 1)
	for _, c := range []struct {
		length, late time.Duration
		lost         bool
	}{
		{time.Second, time.Millisecond, false},
		{time.Second, 50 * time.Millisecond, true},
		{5 * time.Millisecond, time.Second, true},
		{16 * time.Millisecond, 15 * time.Millisecond, false},
		{16 * time.Millisecond, 16 * time.Millisecond, true},
	} {
		w, opened := window{1, reservation{id: 7}, start, start + int64(c.length)}, start+int64(c.late)
		// Until then the device is idle, or its agent follows an old schedule.
		for _, before := range []load.Turn{{End: opened}, {Cell: other, Reservation: 7, End: opened}} {
			turns := []load.Turn{before, {Cell: own, Reservation: 7, Start: opened, End: math.MaxInt64}}
			if lost := w.lostIn(turns, now); lost != c.lost {
				t.Errorf("a window of %v that opened %v late, after %+v: lost is %v", c.length, c.late, before, lost)
			}
		}
	}
}

func TestOnlyAWindowThatWasStillGrantedIsKeptAtItsRelease(t *testing.T) {
	const second = int64(time.Second)
	for _, revoked := range []bool{false, true} {
		g := &gridLog{windows: make([][]window, 1), ended: make([][]window, 1)}
		w := window{1, reservation{id: 7}, second, 3 * second}
		if g.grant(0, w, 0); revoked {
			g.takeBack(0, w, 0)
		}
		if g.keepBegun(0, w, 2*second); (len(g.ended[0]) == 0) != revoked {
			t.Errorf("revoked: %t; a lapse may name %v", revoked, g.ended[0])
		}
	}
}

func TestTimeThatWentToAnotherWindowIsLimited(t *testing.T) {
	const second = int64(time.Second)
	own, other := model.CellOf(1, 0, 1), model.CellOf(2, 0, 1)
	for late, violations := range map[int64]int{second / 100: 0, second / 10: 1} {
		turns := []load.Turn{{Cell: other, Reservation: 7, End: second + late}, {Cell: own, Reservation: 7, Start: second + late, End: math.MaxInt64}}
		g := &gridLog{checker: &checker{Evidence: new(Evidence)}, windows: make([][]window, 1), ended: make([][]window, 1), turns: map[int][]load.Turn{0: turns}}
		g.grant(0, window{1, reservation{id: 7}, second, 2 * second}, 0)
		g.retire(0, 2*second)
		if g.checkMisplaced(time.Second); g.misplaced != late || g.verdict.Results[Devices-1].Violations != violations {
			t.Errorf("of %d ns that went to another window, %d are counted; the verdict is %+v", late, g.misplaced, g.verdict.Results[Devices-1])
		}
	}
}
