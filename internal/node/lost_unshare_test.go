package node_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestARewindKeepsAnUnshareThatTheArchiveHas(t *testing.T) {
	knownbug.Fails(t, "it is shared again")
	s := newSaga(t, "archive")
	job := s.Wait(s.Submit(returnsOne, &reprisev1.JobSpec{ReadableBy: []string{"eve"}}))
	s.archiveJob()
	s.newLineage()
	putBack := s.stopAndCopy()
	s.Start(s.Nodes()...)
	must(t, second(s.Client.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: job.Id, Unshare: []string{"eve"}})))
	s.archiveJob()
	putBack(s.Nodes()...)
	s.Rewind = true
	s.recoverWith(s.Archive, "")
	s.archiveJob()
	now, err := s.Client.Job(t.Context(), job.Id)
	if must(t, err); len(now.Spec.ReadableBy) > 0 {
		t.Errorf("it is shared again, with %v", now.Spec.ReadableBy)
	}
}
