package catalog

import (
	"context"
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// damagedLane cannot give one of its epochs.
type damagedLane struct {
	lane
	bad model.Epoch
}

func (l *damagedLane) Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	if from > l.bad {
		return l.lane.Tape(ctx, cell, from, through, yield)
	}
	return errors.Join(l.Journal.Tape(ctx, cell, from, l.bad-1, yield), history.ErrDamaged)
}

func TestTheCatalogGoesOnPastDamagedHistory(t *testing.T) {
	j, path := busyJournal(t), disk.NewMem(1)
	for range 2 {
		c, stop := run(t, path, &damagedLane{lane{Journal: j, end: j.Epoch()}, 30})
		if wantGridsAnswers(t, c, j); c.Problem(0) == nil {
			t.Fatal("the gap is not reported")
		} else if c.Problem(20) == nil || c.Problem(40) != nil {
			t.Errorf("after a partial restore before the gap: %v; after one behind it: %v", c.Problem(20), c.Problem(40))
		}
		stop()
	}
}

func TestAJobThatEndedInAGapIsNeitherRunningNorUnknown(t *testing.T) {
	s, err := openStore(disk.NewMem(1))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.noteJob(&reprisev1.Job{Id: 1, State: reprisev1.JobState_JOB_STATE_RUNNING, Spec: new(reprisev1.JobSpec)})
	forgetful, err := grid.Load(nil)
	if err == nil {
		err = s.noteGap(forgetful, 0, 0, "a test says so")
	}
	if err != nil {
		t.Fatal(err)
	}
	s.gap.LastJob = 2
	v := &view{store: s}
	for id, lost := range map[uint64]bool{1: true, 2: true, 3: false} {
		query, answer := &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}}, new(journalpb.Answer)
		if v.answer(query, answer); errors.Is(s.lostWith(query, answer), history.ErrDamaged) != lost {
			t.Errorf("job %d is answered with %v", id, answer)
		}
	}
	listed := new(journalpb.Answer)
	if v.listJobs("", new(reprisev1.ListJobsRequest), listed); len(listed.Jobs) > 0 {
		t.Errorf("listed: %v", listed)
	}
}
