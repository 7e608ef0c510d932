package worker

import (
	"cmp"
	"maps"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/exec/worker/shares"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// ceilingBehind returns the lowest ceiling that a worker asks for, when its cores are full of cells that get messages and fall ever further behind.
func ceilingBehind() uint32 {
	const cores, cells, outage = 3, 32, time.Minute
	planner, lowest := shares.New(cores), cell.FullPace
	for now := shares.Every; now < time.Minute; now += shares.Every {
		for job := range cells {
			planner.Note(now, shard.Standing{
				Cell: cellOf(job + 1), At: model.Time(now / 2), Lag: outage + now/2,
				AwayTime: shares.Every * cores / cells, AwayFuel: 25_000, Inputs: 2,
			})
		}
		for _, c := range planner.Plan(now) {
			lowest = min(lowest, cmp.Or(c.Millicores, lowest))
		}
	}
	return uint32(lowest)
}

// Cells that send more than their lane can carry owe more with each epoch, and only a ceiling could end that.
func TestCellsThatFloodEachOtherAreSlowedUntilTheyCatchUp(t *testing.T) {
	knownbug.Fails(t, "it still sends")
	const epochs = 200
	sent := func(millicores uint32) int {
		b := newBench(t, 0)
		b.startMain(cellOf(1), "while True: send(pid(1, 0), 'x' * 4000); sleep(0)", &reprisev1.JobSpec{Parts: 2})
		b.decide(cellOf(1), &journalpb.Decision{Kind: &journalpb.Decision_Slow{Slow: &journalpb.Slow{Worker: 1, Millicores: millicores}}})
		for range epochs {
			b.mark(false)
		}
		b.drain()
		return b.crossings
	}
	ceiling := ceilingBehind()
	if free, slowed := sent(0), sent(ceiling); free < epochs {
		t.Fatalf("the flood has only %d messages", free)
	} else if slowed >= free {
		t.Errorf("under a ceiling of %d millicores, it still sends all its %d messages", ceiling, free)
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
