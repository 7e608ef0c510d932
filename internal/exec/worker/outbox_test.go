package worker

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/exec/worker/vouch"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func meansOf(t *testing.T, memory int64) means {
	return means{pool: budget.New(memory, nil), files: spill.New(tempDisk(t), 0, quiet), errands: newErrands(nil, 1)}
}

func outboxOf(t *testing.T, memory int64, sent ...model.Input) *outbox {
	m := meansOf(t, memory)
	o := newOutbox(&governor{pool: m.pool, files: m.files})
	for i := range sent {
		o.add(&sent[i])
	}
	return &o
}

func numbered(job int, to model.CellID, epoch model.Epoch, size int) *model.Input {
	body := bytes.Repeat([]byte{byte(job), byte(epoch)}, size/2)
	return &model.Input{Kind: model.KindCrossing, Cell: to, Source: uint64(cellOf(job)), Seq: uint64(epoch), Epoch: epoch, Check: model.Checksum(body), Body: body}
}

func TestResultsThatComeTogetherWaitOnTheDiskAndLeaveInOrder(t *testing.T) {
	const memory, jobs, each = 80 << 20, 64, 1 << 20
	before := liveHeap()
	c := restoredCopy(t, meansOf(t, memory), nil)
	c.outbox.advance(model.Seal{Epoch: 2, Checkpoint: true})
	for job := 1; job <= jobs; job++ {
		c.Crossing(numbered(job, cellOf(99), 1, each), false)
		c.Crossing(numbered(job, cellOf(99), 2, 2), false)
	}
	_, saved := c.outbox.Save(true)
	if held := liveHeap() - before; held > memory/5 || saved.Size() < jobs*each {
		t.Fatalf("the copy holds %d MiB, with %d MiB in its checkpoint", held>>20, saved.Size()>>20)
	}
	first := gate.New(0, 0)
	exchange(c, first)
	c.Crossing(numbered(jobs+1, model.Grid, 1, each), true)
	if exchange(c, first); !slices.ContainsFunc(exchange(c, first), func(in model.Input) bool { return in.Cell == model.Grid }) {
		t.Fatal("a crossing to another lane waits too")
	}
	if stamped, _ := c.outputs.book.Progress(2); stamped != 0 {
		t.Fatal("the epoch counts as stamped while its crossings wait")
	}

	for _, restored := range []bool{false, true} {
		if restored {
			if err := c.RestoreStaged(stored.Memory(nil), saved); err != nil {
				t.Fatal(err)
			}
		}
		var last [jobs + 2]uint64
		c.follow(orders{term: c.orders.term + 1})
		g, passed := gate.New(c.orders.term, 0), map[model.LaneID]uint64{}
		for range 2 * jobs {
			c.env.Clock += time.Second
			c.reviewOutputs()
			if held := liveHeap() - before; held > memory/5 {
				t.Fatalf("the copy holds %d MiB", held>>20)
			}
			for _, sent := range exchange(c, g) {
				passed[sent.Cell.Lane()]++
				g.Stamped(sent.Cell.Lane(), passed[sent.Cell.Lane()])
				job := model.CellID(sent.Source).Job()
				if last[job]++; sent.Seq != last[job] || model.Checksum(sent.Body) != sent.Check {
					t.Fatalf("crossing %d of job %d is out of order, or changed", sent.Seq, job)
				}
			}
		}
		if slices.ContainsFunc(last[1:jobs+1], func(seq uint64) bool { return seq != 2 }) {
			t.Errorf("the jobs got through %v", last)
		}
	}
}

func TestACopyThatCatchesUpForgetsWhatHasArrivedAndStillAgrees(t *testing.T) {
	const epochs, each = 80, 1 << 20
	var sums []uint64
	for _, settledByNow := range []model.Epoch{0, epochs - 1} {
		o := outboxOf(t, 80<<20)
		o.advance(model.Seal{Epoch: epochs, Checkpoint: true})
		for epoch := range model.Epoch(epochs) {
			o.add(numbered(1, cellOf(2), epoch+1, each))
		}
		o.forget(settledByNow)
		forgets, held := settledByNow > 0, len(o.sent)
		sum, saved := o.Save(true)
		if sums = append(sums, sum); forgets != (held == 1) || forgets != (saved == nil) {
			t.Errorf("with epoch %d settled, it holds %d crossings, and keeps the checkpoint: %v", settledByNow, held, saved != nil)
		}
	}
	if sums[0] != sums[1] {
		t.Error("the copies disagree")
	}
}

func TestManySmallSendersWaitOnceTheWorkerIsOverdrawn(t *testing.T) {
	o := outboxOf(t, 5<<20, *numbered(99, cellOf(9), 1, 2))
	for epoch := range model.Epoch(100) {
		for job := 1; job <= 30; job++ {
			o.add(numbered(job, cellOf(9), epoch+1, 2))
		}
	}
	if waiting := o.hoarders(0); len(waiting) != 30 || slices.Contains(waiting, cellOf(99)) {
		t.Errorf("cells %v wait", waiting)
	}
}

func TestWithAFullDiskCellsWaitUntilTheirResultsHaveArrived(t *testing.T) {
	const memory, each = 80 << 20, 1 << 20
	c := fullDiskCopy(t, memory)
	c.outbox.advance(model.Seal{Epoch: 1})
	mayGrow := func() bool {
		account := c.governor.Open(cellOf(99))
		defer account.Close()
		return account.Room(each) > 0
	}
	for job := 1; mayGrow(); job++ {
		if c.Crossing(numbered(job, model.Grid, 1, each), true); job*each > memory/5 {
			t.Fatalf("%d results are in memory", job)
		}
	}
	g := gate.New(0, 0)
	g.Stamped(model.ControlLane, uint64(len(exchange(c, g))))
	exchange(c, g)
	if !mayGrow() {
		t.Error("cells wait for an epoch that cannot settle without them")
	}
}

func TestCopiesWhoseCellsWaitShareOneBoundOnTheirInputs(t *testing.T) {
	const memory, shards, each = 200 << 20, 8, 1 << 20
	m, backlog := meansOf(t, memory), 0
	for range shards {
		c := newShardCopy(actortest.NewEnv(actor.Addr{}), 1, 0, orders{}, nil, nil, new(cell.Programs), nil, m)
		if err := errors.Join(c.Restore(0, new(journalpb.ShardCheckpoint)), c.Push(new(markerOf(1, false)))); err != nil {
			t.Fatal(err)
		}
		for c.Backlog() < each {
			if err := c.Push(&model.Input{Kind: model.KindClient, Cell: cellOf(1), Body: make([]byte, each)}); err != nil {
				t.Fatal(err)
			}
			c.cells.Throttle([]model.CellID{cellOf(1)})
			c.cells.Run(sliceFuel)
		}
		backlog += c.cells.Backlog()
	}
	if backlog < heldBacklog || backlog > memory/5 {
		t.Errorf("the copies hold %d MiB of inputs", backlog>>20)
	}
}

func fullDiskCopy(t *testing.T, memory int64) *fedCopy {
	m := meansOf(t, memory)
	m.files = spill.New(&faultyDisk{FS: tempDisk(t), full: true}, 0, quiet)
	return restoredCopy(t, m, nil)
}

func TestWithAFullDiskUnverifiedDigestsAreDroppedAndDerivedAgain(t *testing.T) {
	const memory, epochs, cells = 80 << 20, 2000, 300
	c := fullDiskCopy(t, memory)
	session, before := c.subscriber.Session(), liveHeap()
	reported := 0
	report := func(complete model.Epoch) (through uint64) {
		c.subscriber.Report(copies.Status{Complete: complete})
		for _, m := range actortest.Take[*meshpb.Report](c.env) {
			digests, err := model.ReadDigests(m.Digests)
			if reported, through = reported+len(digests), m.Through; err != nil || reported != int(through)*cells {
				t.Fatalf("%d digests are reported through epoch %d: %v", reported, through, err)
			}
			c.Receive(feeder, &meshpb.ReportAck{Session: session, Have: through})
		}
		return through
	}
	for epoch := model.Epoch(1); epoch <= epochs; epoch++ {
		for cell := range model.CellID(cells) {
			c.subscriber.AddDigest(model.CellDigest{Epoch: epoch, Cell: cell + 1})
		}
		report(epoch)
	}
	if held := liveHeap() - before; held > memory/10 || c.subscriber.Session() != session {
		t.Fatalf("the copy holds %d MiB, or has started again before it had to", held>>20)
	}
	c.subscriber.News.Verified = model.Epoch(report(epochs))
	if report(epochs); c.subscriber.Session() == session {
		t.Error("it does not start again for the digests that it dropped")
	}
}

func TestACopyThatCatchesUpKeepsFewCrossings(t *testing.T) {
	const memory, epochs, each = 20 << 20, 1000, 100
	o := outboxOf(t, memory)
	o.advance(model.Seal{Epoch: epochs})
	for epoch := range model.Epoch(epochs) {
		for job := range each {
			o.add(numbered(job+1, cellOf(1), epoch+1, 2))
		}
		if epoch%100 == 0 {
			o.forget(epochs)
		}
	}
	if held := len(o.sent) * vouch.CrossingWeight; held > memory/4 {
		t.Fatalf("it holds %d MiB of crossings that have arrived", held>>20)
	}
}
