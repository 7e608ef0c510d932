package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/history/search"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/script"
	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func newStatusCommand() *cobra.Command {
	var wait bool
	command := connected(&cobra.Command{
		Use:     "status JOB",
		Short:   "Show a job's state and result, and whether it keeps up",
		Example: "  reprise status 7\n  reprise status 7 --wait --json",
		Args:    cobra.ExactArgs(1),
	}, forJob(func(ctx context.Context, r remote, id uint64, _ []string) error {
		look, show := r.api.JobWithPace, r.showJob
		if wait {
			look, show = r.await, r.showOutcome
		}
		job, err := look(ctx, id)
		if err != nil {
			return err
		}
		return show(job)
	}))
	// Makes the exit code the job's. Off, as a job may run for days: set it when the next step needs its end. Gain not measured
	// (journal/cli.md).
	command.Flags().BoolVar(&wait, "wait", false, "wait for the job to end, and exit with 1 unless it succeeds")
	return command
}

// gather reads pages until it has that many items, and returns where the next would begin.
func gather[T any](before uint64, limit uint32, read func(before uint64, limit uint32) ([]T, uint64, error)) (all []T, next uint64, _ error) {
	for {
		page, next, err := read(before, limit-uint32(len(all)))
		if all, before = append(all, page...), next; err != nil || next == 0 || len(all) >= int(limit) {
			return all, next, err
		}
	}
}

func noteOn(job *reprisev1.Job) string {
	note := cmp.Or(describeMembers(job.Members), format.Name(job.Reason), job.WaitingFor)
	if first := job.Spec.GetContinues(); note == "" && first != 0 {
		note = fmt.Sprint("continues job ", first)
	}
	if job.Unconfirmed {
		note = strings.TrimSuffix("state not confirmed; "+note, "; ")
	}
	if job.Expired {
		note = strings.TrimSuffix("expired; "+note, "; ")
	}
	if job.Mismatch != nil {
		return strings.TrimSuffix("untrusted; "+note, "; ")
	}
	return note
}

func newCancelCommand() *cobra.Command {
	return endingCommand(&cobra.Command{
		Use:     "cancel JOB",
		Short:   "Stop a job now, and release its device time",
		Example: "  reprise cancel 7",
	}, (*client.Client).Cancel, true)
}

func newFinishCommand() *cobra.Command {
	return endingCommand(&cobra.Command{
		Use:     "finish JOB",
		Short:   `Make a job refuse new inputs, drain, and receive "finish"`,
		Example: "  reprise finish 7 --wait",
	}, (*client.Client).Finish, false)
}

// endingCommand completes cancel or finish. A cancelled job always ends at once,
// so that is waited for; a finishing one may take as long as its program likes.
func endingCommand(command *cobra.Command, ask func(*client.Client, context.Context, uint64) (*reprisev1.Job, error), cancels bool) *cobra.Command {
	var wait bool
	command.Args = cobra.ExactArgs(1)
	// Returns only once the job has ended. Off unless it is cancelled, as it may run on for long: set it when the next step needs its
	// end. Gain not measured (journal/cli.md).
	command.Flags().BoolVar(&wait, "wait", cancels, "wait for the job to end")
	return connected(command, forJob(func(ctx context.Context, r remote, id uint64, _ []string) error {
		job, err := ask(r.api, ctx, id)
		if err == nil && job.SubmittedAt == nil { // A maintainer is shown no more.
			return r.result(object("id", id, "owner", job.Owner, "state", format.State(job)), fmt.Sprintf("Job %d of %s is %s.", id, cell(job.Owner), format.State(job)))
		}
		if err == nil && wait && !client.Final(job.State) {
			job, err = r.await(ctx, id)
		}
		if err != nil {
			return err
		} else if cancels {
			if client.Final(job.State) {
				script.Forget(job, r.note)
			}
			return r.showJob(job)
		}
		return r.showOutcome(job)
	}))
}

func newSourceCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:     "source JOB",
		Short:   "Print a job's Starlark program or Python script",
		Example: "  reprise source 7 > vqe.star",
		Args:    cobra.ExactArgs(1),
	}, forJob(func(ctx context.Context, r remote, id uint64, _ []string) error {
		file, err := r.api.Source(ctx, id)
		if err != nil {
			return err
		} else if r.json() {
			return r.result(object("filename", file.Filename, "source", string(file.Source)), "")
		}
		_, err = tame(r.command.OutOrStdout(), r.command.OutOrStdout()).Write(file.Source)
		return err
	}))
}

// await returns the job once it has ended, and says meanwhile what holds it up.
func (r remote) await(ctx context.Context, id uint64) (*reprisev1.Job, error) {
	told := ""
	var report func(done, total uint64)
	end := func() {}
	defer func() { end() }()
	job, err := r.api.Follow(ctx, id, func(job *reprisev1.Job) {
		if size := job.Spec.GetArray().GetSize(); size > 0 && job.Members != nil {
			if report == nil {
				report, end = r.showProgress(describeItems)
			}
			report(job.Members.Succeeded+job.Members.Failed, uint64(size))
		}
		if job.WaitingFor != told && job.WaitingFor != "" {
			r.note("Job %d is waiting for %s", id, format.Text(job.WaitingFor))
		}
		told = job.WaitingFor
	})
	if connect.CodeOf(err) == connect.CodeDataLoss {
		return nil, fmt.Errorf("%w; `reprise jobs` shows whether the job that was number %d is left", err, id)
	} else if err != nil {
		return nil, fmt.Errorf("%w; job %d is not affected, and `reprise status %d --wait` waits again", err, id, id)
	}
	return job, nil
}

// showOutcome prints a job, and fails if it has ended without success, or is untrusted.
func (p *printer) showOutcome(job *reprisev1.Job) error {
	err := p.showJob(job)
	if job.Mismatch != nil {
		err = errors.Join(err, fmt.Errorf("job %d is untrusted: %s", job.Id, untrusted(job)))
	}
	if !client.Final(job.State) || job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED {
		return err
	}
	message := fmt.Sprintf("job %d ended as %s", job.Id, format.Name(job.State))
	if reason := format.Name(job.Reason); reason != "" && reason != format.Name(job.State) {
		message += " (" + reason + ")"
	}
	if job.Error != "" && p.json() {
		message += ": " + job.Error
	}
	if isScript := record.ManifestOf(job.Spec) != nil; isScript && strings.Contains(job.Error, "outcome_unknown") {
		message += fmt.Sprintf("; an outage lost the outcome of a command that may have run. `reprise rerun %d --continue` runs its batch again "+
			"and goes on, and `reprise run --retry-unknown` would have done so by itself", job.Id)
	} else if isScript {
		message += fmt.Sprintf("; `reprise why %d` shows where and after what", job.Id)
	} else if len(job.Faults) > 0 {
		message += fmt.Sprintf("; `reprise faults --job %d` shows what happened to each process", job.Id)
	}
	return errors.Join(err, errors.New(message))
}

func (p *printer) showJob(job *reprisev1.Job) error {
	return p.result(format.Message(job), describeJob(job).String())
}

func describeJob(job *reprisev1.Job) *table {
	t := new(table)
	t.detail("job", job.Id)
	t.detail("name", job.Spec.GetName())
	t.detail("owner", job.Owner)
	if m := record.ManifestOf(job.Spec); m != nil {
		t.detail("script", m.CommandLine())
		t.detail("requirements", packages.Requirements(m.Requirements).Brief())
		t.detail("continues job", nonZero(m.Continues))
	}
	t.detail("continues job", nonZero(job.Spec.GetContinues()))
	t.detail("unused outcomes", nonZero(uint64(job.UnusedOutcomes)))
	t.detail("tags", listTags(job.Spec.GetTags()))
	t.detail("shared with", job.Spec.GetSharedWith())
	t.detail("readable by", job.Spec.GetReadableBy())
	t.detail("state", format.State(job))
	t.detail("not confirmed", unconfirmed(job))
	for _, warning := range job.Warnings {
		t.detail("warning", warning)
	}
	if job.Expired {
		t.detail("history", "expired, so its log, replay and files are gone")
	} else if job.Spec.GetHold() {
		t.detail("history", "on hold")
	}
	t.detail("waiting for", job.WaitingFor)
	t.detail("set back", describeSetback(job))
	describePlace(t, job.Queue)
	describePlan(t, job)
	t.detail("behind", job.Behind)
	t.detail("submitted", job.SubmittedAt)
	t.detail("submitted by", format.Author(job.SubmittedBy))
	t.detail("cancelled by", format.Author(job.CancelledBy))
	t.detail("took", took(job))
	devices, _ := search.Show(job, "device", nil) // That is a field.
	t.detail("devices", devices)
	if t.detail("faults", job.Faults); job.FaultsOmitted {
		t.detail("", "and perhaps earlier ones, of the jobs whose results it took")
	}
	t.detail("untrusted", untrusted(job))
	t.detail("reason", format.Name(job.Reason))
	t.detail("error", strings.TrimSpace(job.Error))
	t.detail("result", format.Payload(job.Result))
	return t
}

func unconfirmed(job *reprisev1.Job) string {
	if !job.Unconfirmed {
		return ""
	} else if client.Final(job.State) {
		return "its log is slow to read, so its warnings and unused outcomes may be missing; ask again"
	}
	return "its log is slow to read, so its script may have been interrupted or resumed; ask again"
}

// untrusted says why a job's outputs may be wrong, if they may.
func untrusted(job *reprisev1.Job) string {
	if job.Mismatch == nil {
		return ""
	}
	return fmt.Sprintf("fault %d, a divergence: a faulty worker sent something wrong from or to this job, "+
		"so its result, error, replies and device outcomes may be wrong; run it again", job.Mismatch.Fault)
}

func took(job *reprisev1.Job) any {
	if job.EndedAt == nil || job.SubmittedAt == nil {
		return nil
	}
	return job.EndedAt.AsTime().Sub(job.SubmittedAt.AsTime()).Round(time.Millisecond)
}
