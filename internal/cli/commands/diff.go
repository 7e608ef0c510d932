package commands

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

func newDiffCommand() *cobra.Command {
	var request reprisev1.DiffRequest
	command := connected(&cobra.Command{
		Use:   "diff JOB JOB",
		Short: "Find where two runs first differ",
		Long: "Find where two runs first differ. Each process, each reservation and each part's replies are compared\n" +
			"on their own, so the way in which they interleave does not count. Nor do epochs, times, the queue for a\n" +
			"window, or the ids of jobs, faults and sessions. Of Python's sessions and scripts, it compares the\n" +
			"requests, outcomes, output and emitted values. The exit code is 0 whether or not the runs differ.\n\n" + placeHelp,
		Example: "  reprise diff 7 8\n  reprise diff 7 8 --kind telemetry --json",
		Args:    cobra.ExactArgs(2),
	}, forJob(func(ctx context.Context, r remote, job uint64, rest []string) (err error) {
		if request.OtherJob, err = parseID("job", rest[0]); err != nil {
			return err
		}
		request.Job = job
		progress, end := r.progress("epochs compared")
		comparison, err := r.api.Diff(ctx, &request, progress)
		if end(); err != nil {
			return err
		}
		return r.result(format.Message(comparison), describeComparison(comparison, job, request.OtherJob))
	}))
	command.Flags().StringSliceVar(&request.Kinds, "kind", nil, "compare only these `kinds` of record, such as telemetry or delivery")
	command.Flags().Uint32Var(&request.Limit, "limit", 5, "the most differences to show, up to 100")
	return command
}

func describeComparison(c *reprisev1.Comparison, job, other uint64) string {
	var out strings.Builder
	labels := [2]string{fmt.Sprintf("job %d", job), fmt.Sprintf("job %d", other)}
	if len(c.Settings) > 0 {
		settings := newTable("SETTING", strings.ToUpper(labels[0]), strings.ToUpper(labels[1]))
		for _, s := range c.Settings {
			settings.add(s.Name, s.Value, s.OtherValue)
		}
		fmt.Fprintln(&out, settings)
	}
	for i, d := range c.Differences {
		heading := "Then"
		if i == 0 {
			heading = "The first difference is"
		}
		rows := new(table)
		for run, event := range []*reprisev1.Event{d.Event, d.OtherEvent} {
			if event == nil {
				rows.add("  "+labels[run], nil, "nothing more")
			} else {
				rows.addEvent("  "+labels[run], event)
			}
		}
		if d.Detail != "" {
			rows.add(" ", " ", d.Detail)
		}
		fmt.Fprintf(&out, "%s in %s, at its record %d:\n%s\n", heading, d.Thread, d.Matched+1, rows)
	}
	out.WriteString(more("", c.Differing, len(c.Differences), "that differ; raise --limit"))
	if c.Differing == 0 {
		fmt.Fprintf(&out, "No difference in %d records.\n", c.Matched)
	} else if first := c.Differences[0]; first.Event != nil {
		fmt.Fprintf(&out, "Its cause: reprise why %s\n", placeText(first.Event.Place))
	} else {
		fmt.Fprintf(&out, "Its cause: reprise why %s\n", placeText(first.OtherEvent.Place))
	}
	if !c.Complete {
		out.WriteString("Not all was compared: a job is still running, or one run is too far ahead of the other.\n")
	}
	return out.String() + describeBasis(c.Basis)
}
