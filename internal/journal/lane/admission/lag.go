package admission

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const (
	// timedMarkers are remembered. An older one counts as the oldest of them.
	timedMarkers = 256
	// lagLife is how long a copy's word holds.
	lagLife = time.Second
)

// workersLag measures how long new work waits for a data lane's workers.
// Each copy says by which marker it last had nothing left to run. A cell that is busy on a core of its own, or slowed, holds up no new work, and does not count.
type workersLag struct {
	// began has when each of the latest markers was proposed, of those from first through last.
	began       [timedMarkers]time.Duration
	first, last model.Epoch
	copies      [model.ShardsPerLane][]copyLag
	// lag is that of the median shard's second fastest copy, unless there is news. One hot shard, or one slow worker, slows nobody else.
	lag  time.Duration
	news bool
}

type copyLag struct {
	worker  model.NodeID
	lag, at time.Duration
}

func (w *workersLag) beginEpoch(epoch model.Epoch, now time.Duration) {
	if w.first == 0 {
		w.first = epoch
	}
	w.began[epoch%timedMarkers], w.last = now, epoch
	if epoch-w.first >= timedMarkers {
		w.first++
	}
}

// HearCopy takes a report that counts.
func (d *Desk) HearCopy(worker model.NodeID, m *meshpb.Report) {
	w, word := &d.workers, copyLag{worker: worker, at: d.env.Uptime()}
	if next := max(model.Epoch(m.Rested)+1, w.first); m.Rested != 0 && next <= w.last {
		distance, _ := d.writer.CommitTimes()
		word.lag = max(0, word.at-w.began[next%timedMarkers]-distance)
	}
	others := slices.DeleteFunc(w.copies[m.Shard], func(c copyLag) bool { return c.worker == worker })
	w.copies[m.Shard], w.news = append(others, word), true
}

// WorkersLag returns how long new work waits for a data lane's workers.
func (d *Desk) WorkersLag() time.Duration {
	if w := &d.workers; w.news {
		var shards [model.ShardsPerLane]time.Duration
		for shard := range shards {
			copies := slices.DeleteFunc(w.copies[shard], func(c copyLag) bool { return d.env.Uptime()-c.at > lagLife })
			slices.SortFunc(copies, func(a, b copyLag) int { return int(a.lag - b.lag) })
			if w.copies[shard] = copies; len(copies) > 0 {
				shards[shard] = copies[min(1, len(copies)-1)].lag
			}
		}
		slices.Sort(shards[:])
		w.lag, w.news = shards[len(shards)/2], false
	}
	return d.workers.lag
}
