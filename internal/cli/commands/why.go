package commands

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

func newWhyCommand() *cobra.Command {
	var request reprisev1.WhyRequest
	var tag int64
	var reservation uint64
	command := connected(&cobra.Command{
		Use:   "why JOB|PLACE [WHAT]",
		Short: "Follow something that happened back to the input that caused it",
		Long: "Follow a record back, across processes, parts, links and the grid, to the journaled input that caused it.\n\n" +
			"With only a job, the record is the job's end or, while it runs, its latest. Otherwise it is the last\n" +
			"that matches WHAT and the flags. WHAT is one of: " + strings.Join(debugger.Subjects(), ", ") + ".\n\n" + placeHelp,
		Example: "  reprise why 7\n  reprise why 7 rejection\n  reprise why 7 message --process 3 --tag 12\n" +
			"  reprise why 7 --name energy --epoch 900\n  reprise why 7.0@412:3",
		Args: cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, r remote, args []string) error {
		at, err := parsePlace(args[0], request.Epoch)
		if err != nil {
			return err
		}
		request.Job, request.Part, request.Epoch, request.Index, request.What = at.job, at.part, at.epoch, at.index, strings.Join(args[1:], "")
		if r.command.Flags().Changed("tag") {
			request.Tag = &tag
		}
		if r.command.Flags().Changed("reservation") {
			request.Reservation = &reservation
		}
		if at.index != nil && (request.What+request.Name != "" || request.Tag != nil || request.Reservation != nil || request.Process != nil) {
			return errors.New(args[0] + " names one record already; leave out what would select another")
		}
		progress, end := r.progress("epochs searched and replayed")
		explanation, err := r.api.Why(ctx, &request, progress)
		if end(); err != nil {
			return err
		}
		return r.result(format.Message(explanation), describeExplanation(explanation))
	})
	flags := command.Flags()
	flags.Uint64Var(&request.Epoch, "epoch", 0, "the last record at or before this `epoch`")
	flags.Var(pidFlag{&request.Process}, "process", "a record of this process: its `pid`, or PART.N")
	flags.Int64Var(&tag, "tag", 0, "a message with this `tag`")
	flags.Uint64Var(&reservation, "reservation", 0, "a record about the reservation with this `id`")
	flags.StringVar(&request.Name, "name", "", "telemetry of this `name`")
	return command
}

func describeExplanation(e *reprisev1.Explanation) string {
	rows, first, last := new(table), e.Steps[0], e.Steps[len(e.Steps)-1]
	for i, step := range e.Steps {
		if e.Omitted > 0 && i == int(e.OmittedAt) {
			rows.rows = append(rows.rows, fmt.Sprintf("\t\t... %d more steps; `reprise why` with a place above goes on from there", e.Omitted))
		}
		if i == 0 {
			rows.addEvent("what", step)
		} else {
			rows.addEvent("because", step)
		}
	}
	text := rows.String() + "\n"
	switch e.Root {
	case "input":
		text += fmt.Sprintf("The chain begins with the last line: an input journaled in epoch %d, at %s.\n", last.Epoch, cell(last.Time))
	case "private":
		text += "The chain goes on in a job that you may not see; its owner or an operator can follow it.\n"
	case "expired":
		text += "The chain goes on in history that has been deleted; `reprise horizon` shows what is kept.\n"
	default:
		text += fmt.Sprintf("The chain goes on: reprise why %s\n", placeText(last.Place))
	}
	if first.Related != nil {
		text += fmt.Sprintf("The reason for the rejection: reprise why %s\n", placeText(first.Related))
	}
	if first.Place != nil && e.Basis == nil {
		text += fmt.Sprintf("The state at that moment:  reprise inspect %s\n", placeText(first.Place))
	}
	if len(e.After) > 0 && first.Place != nil {
		text += fmt.Sprintf("The jobs that it waited for: reprise why %d start\n", first.Place.Job)
	}
	if last.Fault != 0 {
		text += fmt.Sprintf("The run without the fault: reprise whatif %d\n", last.Fault)
	}
	return text + describeBasis(e.Basis)
}
