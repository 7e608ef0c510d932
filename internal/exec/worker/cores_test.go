package worker

import (
	"maps"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
)

const spin = "while True: [i * i for i in range(1000)]; recv(timeout = 0)"

func TestBusyCellsOfOneShardRunSideBySide(t *testing.T) {
	const crunch = "while True:\n        m = recv()\n        [i * i for i in range(1000)]\n        reply(m.origin)"
	bodies := []string{"[[i * i for i in range(1000)] and None for _ in range(200)]", crunch, crunch, echo}
	plain, b := newBench(t, 0, bodies...), newBench(t, 1<<40, bodies...)
	for _, b := range []*bench{plain, b} {
		for range 300 {
			b.ping(cellOf(2))
			b.ping(cellOf(3))
		}
		b.End()
	}
	for b.Set.Run(sliceFuel) {
	}
	if len(b.away) != 3 {
		t.Errorf("%d of 3 busy cells have left the shard's thread", len(b.away))
	}
	plain.drain()
	b.drain()
	if b.replies != 600 || b.Backlog() != 0 || !maps.Equal(plain.outputs, b.outputs) || b.Fuel() > plain.Fuel()/3 {
		t.Errorf("%d replies; the shard's thread did %d of %d fuel, or the outputs differ", b.replies, b.Fuel(), plain.Fuel())
	}
}

func TestALaggingCellThatIsToStopGoesFirst(t *testing.T) {
	b := newBench(t, 1<<40, spin, spin)
	for range 10 {
		b.mark(false)
	}
	b.stop(2)
	for fuel := int64(0); fuel < 20e6; fuel = b.Inspect(cellOf(1)).Fuel {
		b.Run(sliceFuel)
		b.finishErrands()
	}
	for b.Set.Run(sliceFuel) {
	}
	var ranks []shard.Rank
	for _, e := range b.away {
		ranks = append(ranks, e.Rank)
	}
	if slices.Sort(ranks); !slices.Equal(ranks, []shard.Rank{shard.Stopping, shard.Lengthy}) {
		t.Errorf("the errands have the ranks %v", ranks)
	}
	b.managed.Close()
	b.finishErrands()
}

func TestPlacesGoByRankAndThenInOrder(t *testing.T) {
	p, start, order := places{count: 1}, make(chan struct{}), make(chan int, 8)
	p.add(shard.Lengthy, func() { <-start })
	ranks := []shard.Rank{shard.Lengthy, shard.Short, shard.Lengthy, shard.Short, shard.Short, shard.Short, shard.Stopping, shard.Stopping}
	for i, rank := range ranks {
		p.add(rank, func() { order <- i })
	}
	got := []int{<-order, <-order} // those that are to stop do not wait for the place
	close(start)
	for len(got) < len(ranks) {
		got = append(got, <-order)
	}
	if !slices.Equal(got, []int{6, 7, 1, 3, 4, 0, 5, 2}) {
		t.Errorf("the tasks ran in the order %v", got)
	}
}

func TestABusyCellsBacklogLeavesTheFeedOpenWhileMemoryIsPlentiful(t *testing.T) {
	for memory, open := range map[int64]bool{1 << 40: true, 1: false} {
		b := newBench(t, 1<<40, spin)
		for b.Set.Run(sliceFuel) {
		}
		if err := b.Push(&model.Input{Kind: model.KindClient, Cell: cellOf(1), Body: make([]byte, 8<<20)}); err != nil {
			t.Fatal(err)
		}
		c := &shardCopy{cells: b.managed, governor: governor{pool: budget.New(memory, fullHeap{}), errands: len(b.away)}}
		c.outbox = newOutbox(&c.governor)
		if backlog := c.Backlog(); open != (backlog == 0) {
			t.Errorf("with %d bytes of memory and %d cells away, %d bytes count against the feed", memory, len(b.away), backlog)
		}
		b.managed.Close()
		b.finishErrands()
	}
}

// fullHeap holds a gibibyte.
type fullHeap struct{}

func (fullHeap) Bytes() int64   { return 1 << 30 }
func (fullHeap) Live() int64    { return 1 << 30 }
func (fullHeap) Collect(func()) {}
