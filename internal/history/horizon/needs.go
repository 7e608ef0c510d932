package horizon

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// Expired reports whether a job has expired by the journal's horizon or by a record, which may be nil.
// The record says more after a rewind, which gives up moves and the ends of holds, but brings back nothing that was deleted.
func Expired(job *reprisev1.Job, journaled uint64, record *historypb.Horizon) bool {
	if len(archive.KeptJob(record, job.Id).GetCells()) == 0 {
		journaled = max(journaled, record.GetEpoch())
	}
	return grid.Expired(job, journaled) || deleted(job, record)
}

func deleted(job *reprisev1.Job, record *historypb.Horizon) bool {
	return job.EndEpoch != 0 && job.EndEpoch <= record.GetEpoch() && archive.KeptJob(record, job.Id) == nil
}
