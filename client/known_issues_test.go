package client

import (
	"testing"

	"github.com/reprise-grid/reprise/test/knownbug"
)

// After a gap in its replies, a session lists them all, and a gateway looks each one up.
func TestASessionKeepsNoJobThatItHasForgotten(t *testing.T) {
	knownbug.Fails(t, "it still lists 1000 jobs")
	s := &Session{replies: &inbox{firstEpochs: map[uint64]uint64{}}}
	for job := range uint64(1000) {
		s.replies.write(job+1, 1)
		s.Forget(job + 1)
	}
	if kept := len(s.replies.written); kept > 0 {
		t.Errorf("it still lists %d jobs", kept)
	}
}
