package gateway

import (
	"context"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/ahead"
)

func TestAContinuationHasTheMarkThatItsSourceGotLater(t *testing.T) {
	jobs := map[uint64]*reprisev1.Job{1: {Id: 1, Mismatch: &reprisev1.Mismatch{Fault: 9}}, 2: {Id: 2}}
	for id := uint64(3); id <= 6; id++ {
		jobs[id] = &reprisev1.Job{Id: id, Spec: &reprisev1.JobSpec{Continues: id - 2}}
	}
	var read func(context.Context, uint64) (*reprisev1.Job, error)
	read = func(ctx context.Context, id uint64) (*reprisev1.Job, error) {
		return withLendersMark(ctx, jobs[id], read)
	}
	for id := range jobs {
		if got := must(read(t.Context(), id)).Mismatch.GetFault(); got != id%2*9 {
			t.Errorf("job %d is marked by fault %d", id, got)
		}
	}
}

// markedPast is a catalog in which job 4, of an early release, continues job 3, which is untrusted.
type markedPast struct{ ahead.Saved }

func (h markedPast) Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	if query.GetJobs() != nil {
		return &journalpb.Answer{Jobs: []*reprisev1.Job{{Id: 4, Spec: &reprisev1.JobSpec{Continues: 3}}}}, nil
	} else if query.GetJob() == 3 {
		return &journalpb.Answer{Jobs: []*reprisev1.Job{{Id: 3, Spec: new(reprisev1.JobSpec), Mismatch: &reprisev1.Mismatch{Fault: 9}}}}, nil
	}
	return h.Saved.Catalog(ctx, query, atLeast)
}

func TestAListShowsThatMarkToo(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g, direct := c.gateways[0], c.client(c.token, c.endpoints[0])
	g.history = markedPast{g.history}
	// The retries take those ids, of which the grid then has no jobs.
	must(direct.Submit(t.Context(), &reprisev1.SubmitRequest{Source: echoProgram, ItemsJson: "[{}]", Spec: &reprisev1.JobSpec{Array: &reprisev1.Array{Retries: 2}}}))
	if listed := call(t, direct, client.API.ListJobs, &reprisev1.ListJobsRequest{}).Jobs; listed[0].Mismatch.GetFault() != 9 {
		t.Errorf("the list is %v", listed)
	}
}
