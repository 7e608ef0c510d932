package history

import (
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// Expired returns the error for a read of epochs through a horizon.
func Expired(horizon model.Epoch) error {
	return fmt.Errorf("the history through epoch %d %w", horizon, ErrExpired)
}

// SubmissionCell returns the cell whose tape has the submission of a kept job that has not started, once the horizon has passed that.
func SubmissionCell(job *reprisev1.Job) model.CellID {
	return model.CellOf(model.JobID(job.Id), 0, int(job.Lanes))
}
