package commands

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func newMapCommand() *cobra.Command {
	o, items := new(submitOptions), new(itemOptions)
	o.spec.Array = new(reprisev1.Array)
	command := o.command(&cobra.Command{
		Use:   "map FILE [-- ARGS]",
		Short: "Start an array: one job for each item, under one id",
		Long: "Start a Starlark program or a Python script once for each item. A program finds the item among its arguments,\n" +
			"and a script gets it as --NAME=VALUE, or as --NAME or --no-NAME if it is true or false.\n" +
			"Several --each, and --items, give every combination.\n\n" +
			"The array is a job, whose result lists those of its members. `reprise jobs 'parent = ID'` lists the members.",
		Example: "  reprise map examples/maxcut.star --each rounds=5,10,20 --wait\n  reprise map point.py --items angles.json --each repeat=1..10 --retries 2",
	}, func(command *cobra.Command, request *reprisev1.SubmitRequest) (err error) {
		request.ItemsJson, err = items.list(command, request.Spec.Hosting != nil)
		return err
	})
	flags := command.Flags()
	flags.StringVar(&items.file, "items", "", "a `FILE` with JSON objects, in a list or one after another; - is standard input")
	flags.StringArrayVar(&items.each, "each", nil, "the values of one argument, as `NAME=A,B,C` or NAME=1..100")
	flags.Uint32Var(&o.spec.Array.AtOnce, "at-once", 0, "how many members may run at a time (default 256)")
	flags.Uint32Var(&o.spec.Array.Retries, "retries", 0, "how often an item that fails is started again")
	return command
}

func newScheduleCommand() *cobra.Command {
	o, times, grace := new(submitOptions), new(reprisev1.Timetable), 10*time.Minute
	o.spec.Schedule = times
	command := o.command(&cobra.Command{
		Use:   "schedule FILE --cron TIMES --tz ZONE [-- ARGS]",
		Short: "Start a job at stated local times",
		Long: "Start a Starlark program or a Python script at stated local times. The schedule is a job:\n" +
			"`reprise status` shows its next time and those that it missed, and `reprise cancel` ends it.",
		Example: "  reprise schedule calibrate.py --cron '0 2 * * *' --tz Europe/Zurich",
	}, func(_ *cobra.Command, request *reprisev1.SubmitRequest) error {
		if grace < time.Second || grace.Seconds() > math.MaxUint32 {
			return errors.New("--grace must be from 1s to 100 years")
		}
		request.Spec.Schedule.GraceSeconds = uint32(grace.Seconds())
		return nil
	})
	flags := command.Flags()
	flags.StringVar(&times.Cron, "cron", "", "the `TIMES`: minute, hour, day, month and weekday, with any seconds first, or a word such as @daily")
	flags.StringVar(&times.TimeZone, "tz", "", "their time `ZONE`, such as Europe/Zurich")
	flags.DurationVar(&grace, "grace", grace, "how late a job may still start, as after an outage")
	// Starts every job on time. Off, as jobs would pile up behind a dead device: set it if they are independent. It has no gain to
	// measure (journal/studies.md).
	flags.BoolVar(&times.Overlap, "overlap", false, "start a job although the last still runs")
	_ = errors.Join(command.MarkFlagRequired("cron"), command.MarkFlagRequired("tz"), flags.MarkHidden("after"), flags.MarkHidden("after-any")) // The flags exist.
	return command
}

func newRetryCommand() *cobra.Command {
	var wait bool
	command := connected(&cobra.Command{
		Use:     "retry ARRAY",
		Short:   "Start an array that keeps another's results, and runs its failed items again",
		Example: "  reprise retry 7 --wait",
		Args:    cobra.ExactArgs(1),
	}, forJob(func(ctx context.Context, r remote, id uint64, _ []string) error {
		job, err := r.api.RetryArray(ctx, id)
		if err == nil && wait {
			job, err = r.await(ctx, job.Id)
		}
		if err != nil {
			return err
		}
		return r.showOutcome(job)
	}))
	// Gives the results in the same command. Off, as a window may be days away: set it when the next step needs them. Gain not
	// measured (journal/cli.md).
	command.Flags().BoolVar(&wait, "wait", false, "wait for the new array to end")
	return command
}

func describePlan(t *table, job *reprisev1.Job) {
	if job.Parent != 0 {
		t.detail("member of", fmt.Sprintf("job %d, index %d", job.Parent, job.Index))
	}
	t.detail("after", job.Spec.GetAfter())
	t.detail("retry of", nonZero(job.Spec.GetArray().GetRetryOf()))
	if times := job.Spec.GetSchedule(); times != nil {
		said := times.Cron + " in " + times.TimeZone
		if len(strings.Fields(times.Cron)) == 6 {
			said += ", with the seconds first"
		}
		t.detail("schedule", said)
		t.detail("next", job.Members.GetNext())
	}
	t.detail("items", nonZero(job.Spec.GetArray().GetSize()))
	t.detail("members", describeMembers(job.Members))
	for _, miss := range job.Members.GetMisses() {
		when := cell(miss.First)
		if miss.Count > 1 {
			when = fmt.Sprintf("%d times from %s to %s", miss.Count, when, cell(miss.Last))
		}
		t.detail("missed", when+", as "+miss.Why)
	}
}

func describeItems(done, total uint64) string {
	return fmt.Sprintf("%s %d of %d items", drawBar(done, total), done, total)
}

func describeMembers(m *reprisev1.Tally) string {
	if m == nil {
		return ""
	}
	text := fmt.Sprintf("%d running, %d succeeded, %d did not", m.Running, m.Succeeded, m.Failed)
	if m.Missed > 0 {
		text += fmt.Sprintf(", %d missed", m.Missed)
	}
	return text
}
