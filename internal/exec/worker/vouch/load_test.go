package vouch

import (
	"runtime"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// No second worker agrees, so nothing passes.
func TestALoneWorkersRepliesStayWithinItsMemory(t *testing.T) {
	const memory, copies, cellsEach = 256 << 20, 64, 6
	for _, bodyBytes := range []int{0, 8, 200} {
		pool, before := budget.New(memory, nil), liveBytes()
		var books []*Book
		for range copies {
			books = append(books, New(pool.NewPurse(), 1, 0))
		}
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, bodyBytes)}}
		for number, running := uint64(1), true; running; number++ {
			running = false
			for _, b := range books {
				if len(b.Throttled(false)) == cellsEach {
					continue
				}
				for job := range model.JobID(cellsEach) {
					b.AddReply(&meshpb.Output{Cell: uint64(model.CellOf(1+job, 0, 1)), Number: number, Epoch: 1, Payload: payload})
				}
				running = true
			}
		}
		if held := liveBytes() - before; held > pool.Share()/2 {
			t.Errorf("replies of %d bytes hold %d MiB of a worker's %d", bodyBytes, held>>20, memory>>20)
		}

		other := New(pool.NewPurse(), 1, 0)
		if other.AddReply(replyOf(1)); other.Throttled(false) != nil {
			t.Error("a copy with one reply waits for the others'")
		}
		for _, b := range books {
			b.Forget(1, 1)
		}
		for epoch := range model.Epoch(2000) {
			other.AddReply(replyOf(2 + epoch))
		}
		if other.Throttled(false) != nil {
			t.Error("replies that were delivered still count")
		}
	}
}

func TestACrowdedWorkerKeepsNoReplyThatItsLeaderHas(t *testing.T) {
	const count = 20_000
	b := New(budget.New(64<<20, nil).NewPurse(), 1, 0)
	for epoch := range model.Epoch(count) {
		b.AddReply(replyOf(1 + epoch))
	}
	b.Hear(&meshpb.Passed{Term: 1, Covered: count - 1}, 0)
	b.Forget(0, 0)
	if _, coverage := b.Progress(count); coverage.After != count-1 || b.Throttled(false) != nil {
		t.Errorf("it keeps the replies after epoch %d, and %v wait", coverage.After, b.Throttled(false))
	}
}
