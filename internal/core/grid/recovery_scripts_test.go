package grid_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestALossEndsSubmittedScriptsSoThatTheirPlansGoOn(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 1}, Hosting: new(reprisev1.Hosting)}))
	p.want("started", p.started(), []int{2})
	p.after(1000*ms, control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: []uint32{0}}}}))
	p.want("the member's reason", p.jobs[2].Reason, "REASON_OUTCOME_UNKNOWN")
}
