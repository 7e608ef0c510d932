package commands

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

func newConfirmCommand() *cobra.Command {
	var allowRepeats bool
	command := connected(&cobra.Command{
		Use:   "confirm JOB",
		Short: "Let a job go on that a recovery or restore has suspended",
		Long: "Let a job go on that a recovery or restore has suspended, or the members of an array or schedule.\n\n" +
			"The job goes on from where the surviving history ends. It gets the windows that cannot have been open since, and its\n" +
			"commands in any other get outcome_unknown without running. If its program would then send the same work again\n" +
			"in a later window, and that must not happen, cancel it instead.",
		Example: "  reprise jobs 'setback = suspended'\n  reprise confirm 7",
		Args:    cobra.ExactArgs(1),
	}, forJob(func(ctx context.Context, r remote, id uint64, _ []string) error {
		job, err := r.api.Confirm(ctx, id, allowRepeats)
		if err == nil && client.Final(job.State) {
			err = fmt.Errorf("job %d has ended as %s, so it cannot go on; submit it again if its work may be repeated", id, format.Name(job.State))
		}
		if err == nil {
			job, err = r.api.Job(ctx, id)
		}
		if err != nil {
			return err
		}
		return r.showJob(job)
	}))
	// Gives the job all its windows, and lets it book. Off, as it may then repeat commands that ran in the lost history: set it when
	// that does no harm. It has no gain to measure (journal/restore-keeps-the-calendar.md).
	command.Flags().BoolVar(&allowRepeats, "allow-repeats", false, "also give it windows that may have been open, and let it book more, so that it may repeat commands")
	return command
}

// describeSetback says what a recovery or restore still means for a job.
func describeSetback(job *reprisev1.Job) string {
	if client.Final(job.State) {
		return ""
	}
	until := fmt.Sprintf(" until `reprise confirm %d --allow-repeats`", job.Id)
	return map[reprisev1.Setback]string{
		reprisev1.Setback_SETBACK_UNBOOKED:   "by a recovery or restore, so it gets no device time" + until,
		reprisev1.Setback_SETBACK_BOOKED:     "by a recovery or restore, so it keeps its windows, and gets no others" + until,
		reprisev1.Setback_SETBACK_RESTRICTED: "by a recovery or restore, so it gets only windows that cannot have been open" + until,
	}[job.Setback]
}
