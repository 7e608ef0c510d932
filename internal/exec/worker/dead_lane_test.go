package worker

import (
	"maps"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/exec/copies"
)

func TestACellOfALaneThatIsDownGivesUpItsMemory(t *testing.T) {
	const share, hoarder = 4 << 20, "recv()\n    kept = [word.stream(1 << 20)]" + serveHoard
	c := restoredCopy(t, meansOf(t, 5*share), nil)
	defer c.closeCells()
	b := &bench{t: t, Set: c.cells.Set, managed: c.cells, governor: &c.governor}
	c.governor.away = func(e shard.Errand) { b.away = append(b.away, e) }
	b.mark(false)
	b.startMain(cellOf(1), hoarder, nil)
	b.settle()
	b.ping(cellOf(1))
	b.round()
	other := c.governor.pool.Open(cellOf(2), "a copy of another lane")
	for ; other.Room(2*share) == 0; c.env.Clock += copies.TickEvery {
		if c.review(); c.env.Clock > 2*overdueAfter {
			t.Fatal("another lane's cell waits for this lane's next marker")
		}
		b.round()
	}
}

func TestCellsThatTakeTurnsWithinAnEpochGiveTheSameOutputs(t *testing.T) {
	const share = 4 << 20
	run := func(memory int64) (b *bench, spilled int) {
		hoarder := hoards["at once"] + serveHoard
		b = newBench(t, memory, hoarder, hoarder, hoarder)
		b.hashOnly = true
		b.settle()
		for epoch := range 4 {
			b.mark(epoch == 2)
			for turn := range 6 {
				before := b.replies
				b.ping(cellOf(1 + turn%3))
				for rounds := 0; b.round() || b.replies == before; rounds++ {
					if b.managed.Oust(b.governor.pool.Leaving(b.governor)); rounds > 20 {
						t.Fatalf("message %d of epoch %d is not answered", turn, b.epoch)
					}
				}
				spilled = b.managed.Spilled()
			}
		}
		b.settle()
		return b, spilled
	}
	roomy, _ := run(1 << 40)
	if b, spilled := run(5 * share); spilled != 2 || !maps.Equal(b.outputs, roomy.outputs) || b.sum != roomy.sum {
		t.Errorf("with %d cells on the disk, the outputs are the same: %v", spilled, maps.Equal(b.outputs, roomy.outputs))
	}
}
