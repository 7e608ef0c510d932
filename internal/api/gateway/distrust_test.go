package gateway

import (
	"context"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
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
