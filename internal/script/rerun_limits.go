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

// confine gives another's script the limits that the user has not set. Its owner chose the job's, so the machine's memory bounds those.
// A job that ran on its owner's machine had none, and a sound one may need far more than a runner's default.
func (o *RerunOptions) confine(r *record.Record) {
	memory := process.SpareMiB()
	if hosting := r.Job.Spec.GetHosting(); hosting != nil && o.Program == "" && o.Args == nil {
		memory = min(memory, slack*int64(cmp.Or(hosting.MemoryMib, record.DefaultMemoryMiB)))
	}
	o.MemoryMiB = cmp.Or(o.MemoryMiB, memory)
	if o.Time == 0 && o.Debug == nil {
		if o.Time = record.DefaultSeconds * time.Second; len(r.Entries) > 0 {
			o.Time = max(o.Time, slack*r.Entries[len(r.Entries)-1].Elapsed)
		}
	}
}

func (o *RerunOptions) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if o.Time == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, o.Time, process.Exceeded(fmt.Sprintf("the script passed its time limit of %v; give it a higher --time", o.Time)))
}
