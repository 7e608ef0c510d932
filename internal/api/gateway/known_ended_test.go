package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/journal/replies"
)

func TestEndedJobsAreKnownAsLongAsTheirRepliesAndThenOnlyAFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs := newEndedJobs()
		for id := range uint64(3 * oldEndedJobs) {
			jobs.put(id, new(outline))
		}
		time.Sleep(replies.KeptFor - time.Millisecond)
		if jobs.get(0) == nil || jobs.byID.Len() != 3*oldEndedJobs {
			t.Fatalf("%d jobs are known while their replies are kept", jobs.byID.Len())
		}
		time.Sleep(time.Millisecond)
		jobs.put(3*oldEndedJobs, new(outline))
		if jobs.get(0) == nil || jobs.get(1) != nil || jobs.byID.Len() != oldEndedJobs {
			t.Errorf("%d jobs are known later, want the %d that were used last", jobs.byID.Len(), oldEndedJobs)
		}
	})
}
