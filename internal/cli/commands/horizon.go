package commands

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/history/search"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

const (
	// A dry run lists the archive.
	dryRunWithin   = 10 * time.Minute
	collectedEvery = 200 * time.Millisecond
	// After collectedSoon, a move says what it is waiting for.
	collectedSoon = 15 * time.Second

	alsoRestored = ", and any cluster that was restored from this archive loses it too"
)

func newHoldCommand() *cobra.Command {
	return amendingCommand(&cobra.Command{
		Use:     "hold JOB",
		Short:   "Keep a job's log, replay and files when older history is deleted",
		Example: "  reprise hold 7\n  reprise jobs 'hold = true'",
		Args:    cobra.ExactArgs(1),
	}, func(_ context.Context, _ remote, request *reprisev1.AmendJobRequest, _ []string) error {
		request.Hold = new(true)
		return nil
	})
}

func newUnholdCommand() *cobra.Command {
	return amendingCommand(&cobra.Command{
		Use:     "unhold JOB",
		Short:   "End a hold; a job that ended before the horizon expires at once",
		Example: "  reprise unhold 7",
		Args:    cobra.ExactArgs(1),
	}, func(_ context.Context, _ remote, request *reprisev1.AmendJobRequest, _ []string) error {
		request.Hold = new(false)
		return nil
	})
}

func newHorizonCommand() *cobra.Command {
	command := connected(&cobra.Command{
		Use:     "horizon",
		Short:   "Show where the cluster's history begins, or delete old history",
		Long:    "Show where the cluster's history begins. A job that ended before the horizon has expired, unless it is on hold.",
		Example: "  reprise horizon\n  reprise horizon move 90d --dry-run\n  reprise horizon keep 90d --yes",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, r remote, _ []string) error { return r.showHorizon(ctx) })
	command.AddCommand(newMoveHorizonCommand(), newKeepCommand())
	return command
}

func (r remote) showHorizon(ctx context.Context) error {
	h, err := r.api.Horizon(ctx)
	if err != nil {
		return err
	}
	return r.result(format.Message(h), describeHorizon(h).String())
}

func describeHorizon(h *reprisev1.Horizon) *table {
	t := new(table)
	if h.Epoch == 0 {
		t.detail("horizon", "none, so the whole history is kept")
	} else {
		t.detail("horizon", h.Time)
		t.detail("epoch", h.Epoch)
		t.detail("hash", fmt.Sprintf("%x", h.Hash))
	}
	if period := h.Retention.AsDuration(); period%(24*time.Hour) != 0 {
		t.detail("retention", period.String())
	} else if period != 0 {
		t.detail("retention", fmt.Sprintf("%dd", period/(24*time.Hour)))
	}
	if h.Collecting {
		t.detail("collecting", "some expired history has yet to be deleted")
	}
	if h.Versioned {
		t.detail("not erased", "the bucket keeps versions, so deleted history remains there until a rule expires noncurrent versions")
	}
	return t
}

func newMoveHorizonCommand() *cobra.Command {
	request := new(reprisev1.MoveHorizonRequest)
	var confirmed bool
	command := connected(&cobra.Command{
		Use:   "move WHEN",
		Short: "Delete the history before a time, for good",
		Long: "Move the horizon to the last checkpoint by WHEN, and wait until the archive is rid of what lies before it. Operators only.\n" +
			"WHEN is a date, an age such as 90d, epoch:NUMBER, or now. Running jobs, and jobs on hold, keep all of their history.",
		Example: "  reprise horizon move 90d --dry-run\n  reprise horizon move 2027-01-31 --yes",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		if !confirmed && !request.DryRun {
			return errors.New("deleted history cannot be brought back" + alsoRestored + "; see what would go with --dry-run, and then add --yes")
		} else if err := r.aimHorizon(ctx, request, args[0]); err != nil {
			return err
		}
		if request.DryRun {
			preview, err := client.CallSlow(ctx, r.api, dryRunWithin, client.API.MoveHorizon, request)
			if err != nil {
				return err
			}
			return r.result(format.Message(preview), describePreview(preview).String())
		} else if _, err := client.CallSlow(ctx, r.api, time.Second, client.API.MoveHorizon, request); err != nil {
			return err
		} else if err := r.awaitCollected(ctx); err != nil {
			return fmt.Errorf("%w; the horizon has moved, and the cluster goes on deleting", err)
		}
		return r.showHorizon(ctx)
	})
	// Changes nothing. Off, as the command is for deleting: set it first, to see which jobs would expire (journal/horizon.md).
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "list what would go, and delete nothing")
	// Deletes. Off, as that cannot be undone: set it after a dry run (journal/horizon.md).
	command.Flags().BoolVar(&confirmed, "yes", false, "confirm that the history is to be deleted")
	addVersionsFlag(command, &request.VersionsMayStay)
	return command
}

func addVersionsFlag(command *cobra.Command, mayStay *bool) {
	// Lets a bucket with versions be used. Off, as its history would only seem erased: set it once a rule expires them (journal/bugs/a-bucket-was-taken-on-trust.md).
	command.Flags().BoolVar(mayStay, "versions-may-stay", false, "go on although the bucket keeps old versions of what is deleted")
}

func (r remote) aimHorizon(ctx context.Context, request *reprisev1.MoveHorizonRequest, when string) error {
	const epochPrefix = "epoch:"
	if when == "now" {
		epoch, err := operator.Checkpoint(ctx, r.api)
		request.To = &reprisev1.MoveHorizonRequest_Epoch{Epoch: uint64(epoch)}
		return err
	}
	if epoch, err := strconv.ParseUint(strings.TrimPrefix(when, epochPrefix), 10, 63); err == nil && strings.HasPrefix(when, epochPrefix) {
		request.To = &reprisev1.MoveHorizonRequest_Epoch{Epoch: epoch}
	} else if at, err := search.ParseTime(when, time.Now(), time.Local); err == nil {
		request.To = &reprisev1.MoveHorizonRequest_Time{Time: timestamppb.New(at)}
	} else {
		return fmt.Errorf("%q is no time; write 2027-01-31, 2027-01-31T09:00:00+01:00, an age such as 90d, epoch:NUMBER or now", when)
	}
	return nil
}

func (r remote) awaitCollected(ctx context.Context) error {
	for noteAt := time.Now().Add(collectedSoon); ; history.Sleep(ctx, collectedEvery) {
		if h, err := r.api.Horizon(ctx); err != nil || !h.Collecting {
			return err
		} else if !noteAt.IsZero() && time.Now().After(noteAt) {
			r.note("The horizon has moved. Deleting goes on if you stop waiting, and `reprise cluster` shows anything that holds it up.")
			noteAt = time.Time{}
		}
	}
}

func describePreview(preview *reprisev1.MoveHorizonResponse) *table {
	t := describeHorizon(preview.Horizon)
	if len(preview.ExpiringJobs) == 0 {
		t.detail("would expire", "no job")
	} else if preview.MoreExpiring {
		t.detail("would expire", cell(preview.ExpiringJobs)+" and older jobs")
	} else {
		t.detail("would expire", preview.ExpiringJobs)
	}
	t.detail("would keep", preview.KeptJobs)
	for _, g := range preview.Garbage {
		t.detail("would delete", fmt.Sprintf("%.1f MiB of %s, in %d objects", float64(g.Bytes)/(1<<20), g.Kind, g.Objects))
	}
	return t
}

func newKeepCommand() *cobra.Command {
	request := new(reprisev1.SetRetentionRequest)
	var confirmed bool
	command := connected(&cobra.Command{
		Use:     "keep PERIOD",
		Short:   "Have the cluster delete history once it is this old",
		Long:    "Have the cluster move the horizon by itself, starting at once. `reprise horizon move PERIOD --dry-run` lists what would go. Operators only.",
		Example: "  reprise horizon keep 90d --yes\n  reprise horizon keep forever",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		if args[0] != "forever" {
			period, err := search.ParseAge(args[0])
			if err != nil {
				return fmt.Errorf("%q is no period; write 90d, 36h or forever", args[0])
			} else if !confirmed {
				return fmt.Errorf("this deletes the history before %s at once, and for good%s; see what would go with `reprise horizon move %s --dry-run`, and then add --yes",
					time.Now().Add(-period).Format(time.RFC3339), alsoRestored, args[0])
			}
			request.Retention = durationpb.New(period)
		}
		if _, err := client.Call(ctx, r.api, client.API.SetRetention, request); err != nil {
			return err
		}
		return r.showHorizon(ctx)
	})
	// Deletes. Off, as that cannot be undone, and 6m is six minutes: set it after a dry run (journal/horizon.md).
	command.Flags().BoolVar(&confirmed, "yes", false, "confirm that the history is to be deleted")
	addVersionsFlag(command, &request.VersionsMayStay)
	return command
}
