package commands

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

func newInspectCommand() *cobra.Command {
	var request reprisev1.InspectRequest
	var from *uint64
	command := connected(&cobra.Command{
		Use:   "inspect JOB|PLACE",
		Short: "Stop a replay at an epoch, and show stacks, variables and mailboxes",
		Long: "Replay a job to the end of an epoch, or to one record, and show each process's stack, variables and\n" +
			"mailbox. Without an epoch, a running job is shown as it is now, and any other as it began to end:\n" +
			"after an error, with the variables of the process that failed. The job itself is not touched.\n\n" + placeHelp,
		Example: "  reprise inspect 7\n  reprise inspect 7 --epoch 412 --process 3\n  reprise inspect 7.0@412:3 --json",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		at, err := parsePlace(args[0], request.Epoch)
		if err != nil {
			return err
		}
		request.Job, request.Part, request.Epoch, request.Index = at.job, at.part, at.epoch, at.index
		if from != nil {
			request.FromProcess = *from
		}
		progress, end := r.progress("epochs replayed")
		inspection, err := r.api.Inspect(ctx, &request, progress)
		if end(); err != nil {
			return err
		}
		if inspection.NextProcess != 0 {
			defer r.note("For more processes, add --from %s", debugger.ProcessName(inspection.NextProcess))
		}
		return r.result(format.Message(inspection), describeInspection(inspection))
	})
	flags := command.Flags()
	flags.Uint64Var(&request.Epoch, "epoch", 0, "stop at the end of this `epoch`")
	flags.Var(pidFlag{&request.Process}, "process", "only this process: its `pid`, or PART.N")
	flags.Var(pidFlag{&from}, "from", "only processes from this `pid` on")
	flags.Uint32Var(&request.Limit, "limit", 100, "the most processes to show, up to 1,000")
	return command
}

// sheet writes an inspection as indented lines.
type sheet struct {
	strings.Builder
	now time.Time
}

func (s *sheet) line(depth int, layout string, args ...any) {
	s.WriteString(strings.Repeat("  ", depth) + format.Text(fmt.Sprintf(layout, args...)) + "\n")
}

// relative writes a time as a distance from the moment that is shown.
func (s *sheet) relative(t *timestamppb.Timestamp) string {
	d := t.AsTime().Sub(s.now).Round(time.Millisecond)
	if d < 0 {
		return fmt.Sprintf("%v ago", -d)
	}
	return fmt.Sprintf("in %v", d)
}

func describeInspection(in *reprisev1.Inspection) string {
	s := &sheet{now: in.Time.AsTime()}
	if in.StoppedAt == nil {
		s.line(0, "Job %d at the end of epoch %d, %s", in.Job, in.Epoch, cell(in.Time))
	} else {
		s.line(0, "Job %d in epoch %d, %s", in.Job, in.Epoch, cell(in.Time))
		stop := new(table)
		stop.addEvent("stopped at", in.StoppedAt)
		s.WriteString(stop.String())
	}
	if len(in.Parts) == 0 {
		s.line(0, "The part had no state then: it had not started, or had ended.")
	}
	for _, part := range in.Parts {
		s.part(part)
	}
	return s.String()
}

func (s *sheet) part(part *reprisev1.PartState) {
	heading := fmt.Sprintf("part %d: %d live, %d fuel used", part.Part, part.LiveProcesses, part.FuelUsed)
	if part.Finishing {
		heading += ", finishing"
	}
	s.line(0, "")
	s.line(0, "%s", heading)
	s.variables(1, "global ", part.Globals)
	for _, r := range part.Reservations {
		state := "asked for"
		if r.Start != nil {
			state = fmt.Sprintf("start %s, end %s", s.relative(r.Start), s.relative(r.End))
		}
		s.line(1, "reservation %d of process %s on %s: %s; open commands: %d", r.Id, debugger.ProcessName(r.Process), cell(r.Device), state, r.OpenCommands)
	}
	s.WriteString(more("  ", uint64(part.HeldReservations), len(part.Reservations), "reservations"))
	for _, p := range part.Processes {
		s.process(p)
	}
}

func (s *sheet) process(p *reprisev1.ProcessState) {
	traits := format.Name(p.Domain)
	if p.Name != "" {
		traits = p.Name + ", " + traits
	}
	if p.Supervisor != 0 {
		traits += fmt.Sprintf(", supervisor %d", p.Supervisor)
	}
	state := p.State
	if !slices.Contains([]string{"runnable", "running", "returned", "failed"}, state) {
		state = "waiting in " + state
	}
	if p.Until != nil {
		state += ", due " + s.relative(p.Until)
	}
	s.line(0, "")
	s.line(1, "process %s (%s): %s", debugger.ProcessName(p.Process), traits, state)
	for i, f := range p.Stack {
		if i == len(p.Stack)/2 {
			s.WriteString(more("    ", uint64(p.StackDepth), len(p.Stack), "frames"))
		}
		s.line(2, "%s:%d in %s   %s", f.File, f.Line, f.Function, f.Source)
		s.variables(3, "", f.Variables)
	}
	if p.MailboxSize > 0 {
		s.line(2, "mailbox, oldest first:")
	}
	for _, m := range p.Mailbox {
		from := ""
		if m.Kind == "message" || m.Kind == "exit" {
			from = " from process " + debugger.ProcessName(m.Sender)
		}
		s.line(3, "%s%s, tag %d: %s", m.Kind, from, m.Tag, m.Value)
	}
	s.WriteString(more("      ", p.MailboxSize, len(p.Mailbox), "messages"))
}

func (s *sheet) variables(depth int, prefix string, variables []*reprisev1.Variable) {
	for _, v := range variables {
		s.line(depth, "%s%s = %s", prefix, v.Name, v.Value)
	}
}
