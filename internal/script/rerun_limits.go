package script

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A rerun may need slack times the memory that its job was allowed, or the time that it took, on another machine.
const slack = 2

// defaultMemoryMiB is the limit of another's script. Its owner chose the job's, so the machine bounds that.
// A job that ran on its owner's machine had none, and a sound one may need far more than a runner's default.
func (h *host) defaultMemoryMiB() int64 {
	spare := process.SpareMiB() + h.recordBytes()>>20 // The record counts, and has taken its memory already.
	if hosting := h.record.Job.Spec.GetHosting(); hosting != nil && !h.changed {
		return min(spare, slack*int64(cmp.Or(hosting.MemoryMib, record.DefaultMemoryMiB)))
	}
	return spare
}

// defaultTime is the limit of another's script, or 0 while a person watches it.
func (h *host) defaultTime(debug *Debug) time.Duration {
	const least = record.DefaultSeconds * time.Second
	if entries := h.record.Entries; debug != nil {
		return 0
	} else if len(entries) > 0 {
		return max(least, slack*entries[len(entries)-1].Elapsed)
	}
	return least
}

func (o *RerunOptions) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if o.Time == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, o.Time, process.Exceeded(fmt.Sprintf("the script passed its time limit of %v; give it a higher --time", o.Time)))
}
