package uplink

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestFeedNeverHidesAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokenReads := 0
		f := newFeed(func() { tokenReads++ })
		push := func(since, epoch uint64) {
			f.add(&meshpb.GridUpdate{Since: since, Epoch: epoch, Jobs: []*reprisev1.Job{{Id: 1}}})
		}
		expect := func(after uint64, want string) {
			t.Helper()
			updates, whole, _ := f.After(after)
			var epochs []uint64
			for _, u := range updates {
				epochs = append(epochs, u.Epoch)
			}
			if got := fmt.Sprint(epochs, whole); got != want {
				t.Errorf("after %d: %s, want %s", after, got, want)
			}
		}
		push(0, 2)
		push(0, 2)
		push(4, 6)
		expect(0, "[2] true")
		push(2, 4)
		push(4, 6)
		expect(2, "[4 6] true")

		push(8, 9)
		time.Sleep(gapPatience)
		push(9, 10)
		expect(6, "[10] false")
		expect(9, "[10] true")
		if tokenReads == 0 {
			t.Error("a gap may hide a revocation, so the tokens must be read again")
		}

		time.Sleep(2 * keptTime)
		if f.Stalled() == nil {
			t.Error("not stalled")
		}
		push(10, 11)
		expect(9, "[11] false")
	})
}
