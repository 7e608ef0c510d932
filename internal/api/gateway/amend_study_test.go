package gateway

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Its owner's rate first allows too few changes, and then enough.
func TestAHoldOfAStudyIsWholeOrAbsent(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	ada, _ := c.researcher("ada")
	var study []uint64
	for _, after := range [][2]int{{}, {}, {}, {0, 3}, {2, 4}, {3, 5}} {
		spec := &reprisev1.JobSpec{After: study[after[0]:after[1]]}
		study = append(study, must(ada.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: spec})).Id)
	}
	g, hold := c.gateways[0], &reprisev1.AmendJobRequest{Job: study[len(study)-1], Hold: new(true)}
	for _, test := range []struct{ allowed, held int }{{3, 0}, {len(study), len(study)}} {
		g.door.mu.Lock()
		g.door.allowanceNamed("ada").buckets[controls] = rate.NewLimiter(0, test.allowed)
		g.door.mu.Unlock()
		_, err := g.amend(access.AsHolder(ctx, &journalpb.Token{User: "ada"}), hold)
		held := 0
		for _, id := range study {
			if must(c.operator.Job(ctx, id)).Spec.Hold {
				held++
			}
		}
		if held != test.held || (err == nil) != (held > 0) {
			t.Errorf("with %d changes allowed, %d of the study's %d jobs are on hold, and the answer is %v", test.allowed, held, len(study), err)
		}
	}
}

// failedArray returns an array whose only item has failed.
func failedArray(t *testing.T, api *client.Client) uint64 {
	array := &reprisev1.SubmitRequest{Source: "def main(args):\n    fail('no')\n", ItemsJson: "[{}]", Spec: &reprisev1.JobSpec{Array: &reprisev1.Array{}}}
	return must(api.Wait(t.Context(), must(api.Submit(t.Context(), array)).Id)).Id
}

func TestARepeatedShareOfAnArraySucceedsUntilItIsUndone(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	share := &reprisev1.ShareRequest{Job: failedArray(t, c.operator), With: []string{"bob"}, Revision: new(uint64(0))}
	call(t, c.operator, client.API.Share, share)
	call(t, c.operator, client.API.Share, share)
	call(t, c.operator, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: share.Job, Unshare: share.With})
	refused(t, connect.CodeFailedPrecondition, c.operator, client.API.Share, share)
}

func TestARepeatedHoldLeavesAReleasedSourceAlone(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	source := submit(t, c.operator, echoProgram).Id
	dependent := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{After: []uint64{source}}})).Id
	// In the second round the dependent is on hold already.
	for round := range 2 {
		hold := &reprisev1.AmendJobRequest{Job: dependent, Hold: new(true), Revision: new(must(c.operator.Job(ctx, dependent)).Revision)}
		for _, want := range []bool{true, false} {
			if call(t, c.operator, client.API.AmendJob, hold); must(c.operator.Job(ctx, source)).Spec.Hold != want {
				t.Errorf("in round %d, the source's hold is not %v", round, want)
			}
			call(t, c.operator, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: source, Hold: new(false)})
		}
	}
}

func TestARepeatedRetryGetsItsArrayAfterTheOldOneHasChanged(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	retry := &reprisev1.RetryArrayRequest{Job: failedArray(t, c.operator), RequestId: "again"}
	first := call(t, c.operator, client.API.RetryArray, retry).Job
	call(t, c.operator, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: retry.Job, Tags: map[string]string{"paper": "fig3"}, Hold: new(true)})
	if again := call(t, c.operator, client.API.RetryArray, retry).Job; again.Id != first.Id {
		t.Errorf("it gets job %d, and had %d", again.Id, first.Id)
	}
}

func TestARepeatedRetryLeavesAReleasedArrayAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	retry := &reprisev1.RetryArrayRequest{Job: failedArray(t, c.operator), RequestId: "again"}
	for _, hold := range []bool{true, false} {
		call(t, c.operator, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: retry.Job, Hold: new(hold)})
		call(t, c.operator, client.API.RetryArray, retry)
	}
	if must(c.operator.Job(t.Context(), retry.Job)).Spec.Hold {
		t.Error("it is on hold again")
	}
}

// A tag takes the revision of either job between the look and the offer.
func TestAChangeToAStudyIsWholeThoughARivalTakesARevision(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ctx, g := access.AsHolder(t.Context(), &journalpb.Token{User: "operator", Operator: true}), c.gateways[0]
	for rival := range 2 {
		first := failedArray(t, c.operator)
		study := []uint64{first, must(c.operator.Wait(ctx, call(t, c.operator, client.API.RetryArray, &reprisev1.RetryArrayRequest{Job: first}).Job.Id)).Id}
		share := &reprisev1.AmendJobRequest{Job: study[1], SharedWith: []string{"bob"}, Revision: new(uint64(0))}
		tag := grid.AmendmentOf(must(c.operator.Job(ctx, study[rival])), &reprisev1.AmendJobRequest{Tags: map[string]string{"x": "1"}})
		answer, err := g.amendStudy(ctx, &amending{req: share}, func(ctx context.Context, controls ...*journalpb.Control) error {
			return g.control(ctx, append([]*journalpb.Control{{Kind: &journalpb.Control_Amendment{Amendment: tag}}}, controls...)...)
		})
		if err != nil || answer.Stale {
			t.Fatalf("beside a tag of job %d, it gets %v, %v", study[rival], answer, err)
		}
		for i, id := range study {
			if job := must(c.operator.Job(ctx, id)); !shows(job, share) || i == rival && job.Spec.Tags["x"] != "1" {
				t.Errorf("beside a tag of job %d, job %d has %v", study[rival], id, job.Spec)
			}
		}
	}
}
