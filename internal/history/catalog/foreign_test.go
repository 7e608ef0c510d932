package catalog

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// timedLane also has the times of its seals.
type timedLane struct{ *lane }

func (l timedLane) Times(_ context.Context, epoch, _ model.Epoch) ([]model.Time, error) {
	return timeOf(l.Journal, epoch)
}

func timeOf(j *journaltest.Journal, epoch model.Epoch) ([]model.Time, error) {
	for _, in := range j.Lanes[model.ControlLane].Epochs[epoch] {
		if seal, _ := in.Seal(); in.Kind == model.KindSeal {
			return []model.Time{seal.Time}, nil
		}
	}
	return nil, errors.New("no such seal")
}

func TestACatalogThatBeganWithAnotherClustersJobsIsBuiltAgain(t *testing.T) {
	j, path := busyJournal(t), disk.NewMem(1)
	src := timedLane{&lane{Journal: j, end: j.Epoch()}}
	c, stop := run(t, path, src)
	ask(t, c, nil, j.Epoch())
	stop()
	s, err := openStore(path)
	if err != nil {
		t.Fatal(err)
	}
	if oldest := s.oldestJobs(); len(oldest) == 0 || c.isForeign(t.Context(), oldest) {
		t.Fatalf("its own %d oldest jobs should pass", len(oldest))
	}
	s.jobs[1] = &reprisev1.Job{Id: 1, Owner: "stranger", State: reprisev1.JobState_JOB_STATE_SUCCEEDED, StartEpoch: 2, SubmittedAt: timestamppb.New(time.Unix(1e9, 0))}
	if err := errors.Join(s.save(s.opened), s.Close()); err != nil {
		t.Fatal(err)
	}

	c, _ = run(t, path, src)
	historytest.Eventually(t, "the cluster's own first job", func() bool {
		return ask(t, c, &journalpb.Query{Kind: &journalpb.Query_Job{Job: 1}}, j.Epoch()).Jobs[0].Owner == "user0"
	})
	wantGridsAnswers(t, c, j)
}
