package worker

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// No epoch settles while any lane is down.
func TestCrossingsThatTheirOwnLaneHasStampedHoldNobodyBack(t *testing.T) {
	knownbug.Fails(t, "wait for the other lanes")
	const each = 1 << 20
	c, g := restoredCopy(t, meansOf(t, 1<<40), nil), gate.New(0, 0)
	for epoch := range model.Epoch(maxUnsettled/each + 1) {
		c.Crossing(numbered(1, cellOf(9), epoch+1, each), false)
		exchange(c, g)
		g.Stamped(1, uint64(epoch+1))
		exchange(c, g)
	}
	if unstamped := c.outputs.book.CrossingBytes(); unstamped != 0 {
		t.Fatalf("%d bytes are not stamped", unstamped)
	}
	if waiting := c.outbox.hoarders(0); len(waiting) > 0 {
		t.Errorf("cells %v wait for the other lanes", waiting)
	}
}

// A cell leaves for the disk only between two epochs, and a lane that is down ends none.
func TestACellOfALaneThatIsDownGivesUpItsMemory(t *testing.T) {
	knownbug.Fails(t, "waits for this lane's next marker")
	const share = 4 << 20
	b := newBench(t, 5*share, "recv()\n    kept = [word.stream(1 << 20)]"+serveHoard)
	b.settle()
	b.ping(cellOf(1))
	b.round()
	other := b.governor.pool.Open(cellOf(2), "a copy of another lane")
	getsRoom := func() bool {
		for range 100 {
			if b.round(); other.Room(2*share) > 0 {
				return true
			}
		}
		return false
	}
	if getsRoom() {
		return
	} else if b.mark(false); !getsRoom() {
		t.Fatal("the other cell never gets room")
	}
	t.Error("another lane's cell waits for this lane's next marker")
}
