package worker

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/worker/floods"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Cells that send more than their lane can carry owe more with each epoch, and only a brake can end that.
func TestCellsThatFloodEachOtherAreSlowedUntilTheyCatchUp(t *testing.T) {
	const epochs, outage = 200, time.Minute
	b := newBench(t, 1<<30)
	b.startMain(cellOf(1), "while True: send(pid(1, 0), 'x' * 4000); sleep(0)", &reprisev1.JobSpec{Parts: 2})
	b.startMain(cellOf(2), "while True: send(pid(1, 0), 'x'); sleep(0.1)", &reprisev1.JobSpec{Parts: 2})
	var watch floods.Watch
	// run returns how many messages are sent under a brake that follows the worker's word.
	run := func(lag time.Duration) int {
		before := b.crossings
		for range epochs {
			b.mark(false)
			now := time.Duration(b.epoch) * 1e7
			watch.Note(now, model.Time(now+lag), b.managed.Senders())
			named := watch.Named(now)
			if slices.Contains(named, uint64(cellOf(2))) {
				t.Fatal("a cell that sends next to nothing is named")
			}
			b.decide(cellOf(1), &journalpb.Decision{Kind: &journalpb.Decision_Brake{Brake: len(named) > 0}})
			b.drain()
		}
		return b.crossings - before
	}
	free := run(0)
	if run(outage); free < epochs {
		t.Fatalf("the flood has only %d messages", free)
	}
	for range 20 {
		if slowed := run(outage); slowed > free/7 {
			t.Fatalf("while it is behind, %d messages of %d are still sent", slowed, free)
		}
	}
	if again := run(0); again < epochs {
		t.Errorf("once it has caught up, only %d messages of %d are sent", again, free)
	}
}

func TestOnlyACellThatComputesOfItsOwnAccordSpins(t *testing.T) {
	const work = "text = 'x' * 700000\n    while True:\n        for i in range(20): text.find('y')\n        "
	for wait, spins := range map[string]bool{"recv(timeout = 0)": true, "recv()": false} {
		b := newBench(t, 1<<30, work+wait)
		for epoch := range 60 {
			b.mark(false)
			for i := 0; i < 10 && !spins || i == 0 && epoch%10 == 0; i++ {
				b.ping(cellOf(1))
			}
			b.drain()
		}
		if s := b.managed.Standing(cellOf(1)); (s.Spinning >= 100*time.Millisecond) != spins {
			t.Errorf("with %s, it has spun for %v", wait, s.Spinning)
		}
	}
}

func TestACellThatIsFarBehindLeavesItsNeighboursTheirFeed(t *testing.T) {
	c := restoredCopy(t, meansOf(t, 1<<30), nil)
	defer c.closeCells()
	b := &bench{t: t, Set: c.cells.Set}
	b.mark(false)
	b.startMain(cellOf(1), "while True: recv()", nil)
	c.cells.Throttle([]model.CellID{cellOf(1)}) // as its own messages do while it catches up
	body := (&model.Item{Payload: make([]byte, 4000)}).Append(nil)
	for range 20_000 {
		b.mark(false)
		b.push(model.Input{Kind: model.KindClient, Cell: cellOf(1), Source: 9, Body: body})
		if b.drain(); !c.subscriber.HasRoom() {
			t.Fatalf("with one cell %d epochs behind, its neighbours get no more inputs", b.epoch)
		}
	}
}

func TestInputsThatWaitedOnTheDiskChangeNothing(t *testing.T) {
	run := func(behind bool) (outputs map[string]string, most int) {
		b := newBench(t, 1<<30)
		b.outputs = map[string]string{}
		b.startMain(cellOf(1), "while True:\n        m = recv(timeout = 0.025)\n        emit('got', m and (m.tag, len(m.value)))", nil)
		if b.drain(); behind {
			b.managed.Throttle([]model.CellID{cellOf(1)})
		}
		for epoch := range 1500 {
			if b.mark(epoch == 700); epoch%100 == 99 {
				b.decide(cellOf(1), &journalpb.Decision{Kind: &journalpb.Decision_Slow{Slow: &journalpb.Slow{Worker: 1, Millicores: 900}}})
			}
			for i := range max(0, epoch%9-3) {
				item := model.Item{Tag: int64(10*epoch + i), Payload: make([]byte, 7000+epoch)}
				b.push(model.Input{Kind: model.KindClient, Cell: cellOf(1), Source: 9, Body: item.Append(nil)})
			}
			b.drain()
			most = max(most, b.Backlog())
		}
		b.managed.Throttle(nil)
		b.mark(false)
		if b.drain(); b.Backlog() != 0 || b.Complete() != b.epoch-1 {
			t.Errorf("%d bytes are left, and the cell is done through epoch %d", b.Backlog(), b.Complete())
		}
		return b.outputs, most
	}
	want, _ := run(false)
	if got, most := run(true); !maps.Equal(got, want) || len(want) < 1000 || most > 3<<20 {
		t.Errorf("with up to %d bytes in memory, its %d outputs are the same: %v", most, len(want), maps.Equal(got, want))
	}
}
