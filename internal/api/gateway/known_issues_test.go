package gateway

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/test/knownbug"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestARepeatedSubmissionLeavesAReleasedSourceAlone(t *testing.T) {
	t.Parallel()
	tier.RealClock(t)
	knownbug.Fails(t, "it is on hold again")
	c := startCluster(t)
	source := submit(t, c.operator, echoProgram).Id
	dependent := &reprisev1.SubmitRequest{Source: echoProgram, RequestId: "again", Spec: &reprisev1.JobSpec{After: []uint64{source}, Hold: true}}
	call(t, c.operator, client.API.Submit, dependent)
	call(t, c.operator, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: source, Hold: new(false)})
	if call(t, c.operator, client.API.Submit, dependent); must(c.operator.Job(t.Context(), source)).Spec.Hold {
		t.Error("it is on hold again")
	}
}
