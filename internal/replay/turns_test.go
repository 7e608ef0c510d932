package replay_test

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// cramped is a node with room for one full part. It counts those whose tapes have been begun and not finished.
type cramped struct {
	history.Source
	last  model.Epoch
	mutex sync.Mutex
	open  map[model.CellID]bool
	most  int
}

func (c *cramped) Tape(ctx context.Context, id model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	c.mutex.Lock()
	c.open[id] = true
	c.most = max(c.most, len(c.open))
	c.mutex.Unlock()
	err := c.Source.Tape(ctx, id, from, through, yield)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if through == c.last {
		delete(c.open, id)
	}
	return err
}

func (c *cramped) room(allocating int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.open) > 1 || allocating > 2*cell.DefaultMemoryMiB<<20 {
		return errors.New("too little memory")
	}
	return nil
}

func TestAJobReplaysWhereOnlyOneOfItsPartsFits(t *testing.T) {
	j := journaltest.New(12, 2)
	id, err := j.Submit("ada", "def main(args):\n  while True:\n    sleep(0.07)\n    emit('t', now())\n", &reprisev1.JobSpec{Parts: 3})
	must(t, err)
	j.Run(4500)
	node := &cramped{Source: j, last: j.Epoch(), open: map[model.CellID]bool{}}
	report, err := replay.Job(replay.WithRoom(t.Context(), node.room), node, j.Jobs[id], replay.JobOptions{})
	must(t, err)
	checkChain(t, j, id, report)
	if node.most != 1 { // These parts are too small for the replay to ask for room as it goes.
		t.Errorf("%d parts were in memory at once", node.most)
	}
}

func TestPartsThatTakeTurnsGiveTheSameReport(t *testing.T) {
	j := eventful(t, 13)
	alterMessage(t, j)
	short := replay.WithRoom(t.Context(), (&cramped{}).room)
	for _, job := range j.Jobs {
		want, err := replay.Job(t.Context(), j, job, replay.JobOptions{})
		must(t, err)
		got, err := replay.Job(short, j, job, replay.JobOptions{})
		must(t, err)
		if want.Divergence != nil { // Each may have read further.
			got.LogicalTime = want.LogicalTime
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("job %d: got %+v, want %+v", job.Id, got, want)
		}
	}
}
