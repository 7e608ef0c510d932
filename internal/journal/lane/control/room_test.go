package control

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A congested lane refuses only what starts a job, so that cancelling always works.
func TestOnlyASubmissionStartsAJob(t *testing.T) {
	offer := func(control *journalpb.Control) []byte {
		return (&model.Input{Kind: model.KindControl, Body: model.Marshal(control)}).Append(nil)
	}
	submit := offer(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{}}})
	cancel := offer(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: 1}})
	if submissionIn(submit) == nil || submissionIn(cancel) != nil {
		t.Errorf("a submission holds %v, and a cancellation %v", submissionIn(submit), submissionIn(cancel))
	}
}
