package gateway

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

func TestAnyonesContinuationKeepsTheTagsAndTheHold(t *testing.T) {
	job := &reprisev1.Job{Id: 1, Owner: "ada", Spec: &reprisev1.JobSpec{Tags: map[string]string{"paper": "fig3"}, Hold: true}}
	for _, owner := range []string{"ada", "bob"} {
		if spec := continuation(job, rerun.Program{}, owner); !spec.Hold || spec.Tags["paper"] != "fig3" {
			t.Errorf("%s's has %v", owner, spec)
		}
	}
}
