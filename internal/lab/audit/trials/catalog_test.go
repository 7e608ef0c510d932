package trials_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/test/tier"
)

// meddled is a sound catalog, but for what meddle does to its answer about one job.
type meddled struct {
	sound  trials.Catalog
	job    uint64
	meddle func(*journalpb.Answer) error
}

func (m meddled) Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	answer, err := m.sound.Catalog(ctx, query, atLeast)
	if err == nil && query.GetJob() == m.job {
		err = m.meddle(answer)
	}
	return answer, err
}

func TestACatalogIsBlamedForItsAnswersButNotForAnInterruption(t *testing.T) {
	tier.RealClock(t)
	c := nodetest.New(t, local.Shape{})
	c.Start(c.Nodes()...)
	var jobs []*trace.Job
	var last uint64
	for range 3 {
		job := c.Wait(c.Submit("def main(args): return 1", nil))
		jobs, last = append(jobs, &trace.Job{ID: job.Id}), job.EndEpoch
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	for _, test := range []struct {
		finding string
		meddle  func(*journalpb.Answer) error
	}{
		{"has wrong", func(answer *journalpb.Answer) error { answer.Jobs[0].EndEpoch++; return nil }},
		{"asking the catalog", func(*journalpb.Answer) error { return errors.New("planted") }},
		{"", func(*journalpb.Answer) error { interrupt(); return ctx.Err() }},
	} {
		recorder := trace.NewRecorder("", 0).Until(ctx.Done())
		recorder.Edit(func(t *trace.Trace) { t.Jobs, t.LastEpoch = jobs, last })
		trials.Catalogs(ctx, recorder, c.Client, slices.Repeat([]trials.Catalog{meddled{c.History(), jobs[1].ID, test.meddle}}, 3))
		failed := slices.DeleteFunc(recorder.Trace().Trials, func(trial trace.Trial) bool { return trial.Want == trial.Got })
		if len(failed) != 3*min(len(test.finding), 1) || len(failed) > 0 && !strings.Contains(failed[0].What, test.finding) {
			t.Errorf("the findings are %v, want %q", failed, test.finding)
		}
	}
}
