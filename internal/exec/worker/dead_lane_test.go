package worker

import (
	"maps"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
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

// stalledCopy has a cell send so many crossings of that size, one in each epoch. Each is stamped, and no epoch settles.
func stalledCopy(t *testing.T, semantics uint32, epochs model.Epoch, size int) *fedCopy {
	c, g := restoredCopy(t, meansOf(t, 1<<40), nil), gate.New(0, 0)
	for epoch := model.Epoch(1); epoch <= epochs; epoch++ {
		c.outbox.advance(model.Seal{Epoch: epoch, Time: model.Time(epoch) * model.Time(100*time.Millisecond), Semantics: semantics})
		c.Crossing(numbered(1, cellOf(9), epoch, size), false)
		exchange(c, g)
		g.Stamped(1, uint64(epoch))
		exchange(c, g)
		c.tick()
	}
	if unstamped := c.outputs.book.CrossingBytes(); unstamped != 0 {
		t.Fatalf("%d bytes are not stamped", unstamped)
	}
	return c
}

func TestCrossingsThatTheirOwnLaneHasStampedHoldNobodyBack(t *testing.T) {
	const each = 1 << 20
	if waiting := stalledCopy(t, model.Semantics, maxUnsettled/each+1, each).outbox.hoarders(0); len(waiting) > 0 {
		t.Errorf("cells %v wait for the other lanes", waiting)
	}
	// A leader of that release could not ask a lane for its stamps.
	if waiting := stalledCopy(t, 6, maxUnsettled/each+1, each).outbox.hoarders(0); len(waiting) == 0 {
		t.Error("crossings are forgotten before the upgrade is finalized")
	}
}

func TestACopyThatForgetsAStallsCrossingsKeepsLittleAndStillAgrees(t *testing.T) {
	const epochs, each = 5 * blockEpochs, 8 << 10
	before := liveHeap()
	c := stalledCopy(t, model.Semantics, epochs, each)
	actortest.Take[any](c.env)
	if held := liveHeap() - before; held > 512<<10 || len(c.outbox.forgotten.blocks) == 0 {
		t.Errorf("it holds %d bytes, and has %d blocks on the disk", held, len(c.outbox.forgotten.blocks))
	}
	for _, settled := range []model.Epoch{0, blockEpochs + 7, epochs - 1, epochs} {
		var want uint64
		for epoch := settled + 1; epoch <= epochs; epoch++ {
			want += packs.Term(numbered(1, cellOf(9), epoch, each))
		}
		c.outbox.advance(model.Seal{Epoch: epochs + 1, Settled: settled, Checkpoint: true})
		if sum, saved := c.outbox.Save(true); sum != want || (saved != nil) != (settled == epochs) {
			t.Errorf("with epoch %d settled, it agrees: %v, and keeps the checkpoint: %v", settled, sum == want, saved != nil)
		}
	}
}
