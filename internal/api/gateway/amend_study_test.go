package gateway

import (
	"testing"

	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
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
