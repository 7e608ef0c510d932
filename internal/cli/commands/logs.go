package commands

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/platform/format"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

func newLogsCommand() *cobra.Command {
	var request reprisev1.LogsRequest
	var output bool
	command := connected(&cobra.Command{
		Use:   "logs [JOB]",
		Short: "List what a job or the whole grid did, in the original order",
		Long: "List the verified records of a job, in their original order. Without a job, an operator gets those\n" +
			"of every job and the grid, merged. With --json, each record is one object on a line of its own.",
		Example: "  reprise logs 7 --kind telemetry --follow\n  reprise logs 7 --output\n  reprise logs --grid-only --kind fault,scope --from 1200 --json",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, r remote, args []string) (err error) {
		if request.Job, err = optionalID("job", args); err != nil {
			return err
		} else if request.Job != 0 && request.GridOnly {
			return errors.New("--grid-only lists no job's records; leave out either it or the job")
		}
		write, out := writeRecordText, bufio.NewWriter(r.command.OutOrStdout())
		if r.json() {
			write = writeRecordJSON
		}
		if output {
			if write, err = r.outputWriter(ctx, request.Job, out); err != nil {
				return err
			}
			request.Kinds = []string{"telemetry"}
		}
		isEmpty := true
		err = r.api.Logs(ctx, &request, func(response *reprisev1.LogsResponse) error {
			for _, block := range response.Blocks {
				for _, record := range block.Records {
					isEmpty = false
					if err := write(out, block, record); err != nil {
						return err
					}
				}
			}
			return out.Flush()
		})
		if request.Follow && errors.Is(err, context.Canceled) {
			return nil // Ctrl-C is how following ends.
		} else if err == nil && isEmpty && request.Job != 0 {
			if job, err := r.api.Job(ctx, request.Job); err == nil && study.NeverRan(job) != "" {
				r.note("Job %d %s.", job.Id, study.NeverRan(job))
			}
		}
		return err
	})
	flags := command.Flags()
	// Shows records as they come. Off, so that the command ends by itself: set it to watch a running job. Gain not measured, and no
	// journal entry covers it.
	flags.BoolVarP(&request.Follow, "follow", "f", false, "keep listing until the job ends")
	flags.StringSliceVar(&request.Kinds, "kind", nil, "only these `kinds`: "+strings.Join(recordKinds(), ", "))
	flags.Uint64Var(&request.FromEpoch, "from", 0, "the first `epoch`")
	flags.Uint64Var(&request.ThroughEpoch, "through", 0, "the last `epoch`")
	// Leaves out the records of jobs' parts. Off, so that the log is whole: set it to study bookings and faults. Gain not measured, and
	// no journal entry covers it.
	flags.BoolVar(&request.GridOnly, "grid-only", false, "only the grid's own decisions")
	// Gives what a script printed, as it printed it. Off, so that the log is whole: set it to read a script's results. Gain not
	// measured (journal/reading-scripts.md).
	flags.BoolVar(&output, "output", false, "only what the job's Python script printed, each line once and to its own stream")
	command.MarkFlagsMutuallyExclusive("output", "kind")
	return command
}

type recordWriter = func(io.Writer, *reprisev1.Block, *reprisev1.Record) error

// outputWriter returns a writer of a script's printed lines.
func (r remote) outputWriter(ctx context.Context, id uint64, stdout *bufio.Writer) (recordWriter, error) {
	job, err := r.api.Job(ctx, id)
	if err == nil {
		_, err = script.New(job)
	}
	stderr := r.command.ErrOrStderr()
	tamed := map[string]io.Writer{script.Stdout: tame(stdout, r.command.OutOrStdout()), script.Stderr: tame(stderr, stderr)}
	return func(_ io.Writer, block *reprisev1.Block, record *reprisev1.Record) (err error) {
		line, isLine := script.Decode(record.GetTelemetry()).(*script.Line)
		switch {
		case !isLine || tamed[line.Stream] == nil:
			return nil
		case r.json():
			return writeJSON(stdout, object("time", format.Time(block.Time.AsTime()), "stream", line.Stream, "thread", line.Strand, "text", line.Text))
		case line.Stream == script.Stderr:
			err = stdout.Flush()
		}
		if err == nil {
			_, err = io.WriteString(tamed[line.Stream], line.Text)
		}
		return err
	}, err
}

func recordKinds() (kinds []string) {
	fields := new(reprisev1.Record).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		kinds = append(kinds, string(fields.Get(i).Name()))
	}
	return kinds
}

// content returns a record's kind, and the message that it holds.
func content(record *reprisev1.Record) (kind string, message proto.Message) {
	m := record.ProtoReflect()
	field := m.WhichOneof(m.Descriptor().Oneofs().Get(0))
	if field == nil {
		return "unknown", record
	}
	return string(field.Name()), m.Get(field).Message().Interface()
}

func writeRecordJSON(w io.Writer, block *reprisev1.Block, record *reprisev1.Record) error {
	kind, message := content(record)
	return writeJSON(w, object("epoch", block.Epoch, "time", format.Time(block.Time.AsTime()), "job", block.Job, "part", block.Part,
		"kind", kind, "record", format.Message(message)))
}

// packedShots matches a row's shots, which would fill screens. With --json they are whole.
var packedShots = regexp.MustCompile(`(\],"packed":"[0-9a-f]{40})[0-9a-f]+`)

func writeRecordText(w io.Writer, block *reprisev1.Block, record *reprisev1.Record) error {
	kind, message := content(record)
	machine := fmt.Sprintf("job %d.%d", block.Job, block.Part)
	if block.Job == 0 {
		machine = "grid"
	}
	fields := format.Sparse(message)
	if t := record.GetTelemetry(); t != nil {
		// Its name and its value read best as one pair.
		fields = slices.DeleteFunc(fields, func(f format.Field) bool { return f.Key == "name" })
		for i, f := range fields {
			if list, isList := f.Value.([]any); isList && len(list) == 1 {
				fields[i].Value = list[0]
			}
			if f.Key != "process" {
				fields[i].Key = format.Text(t.Name)
			}
		}
	}
	line := fmt.Sprintf("%s %d %s %s", cell(block.Time), block.Epoch, machine, kind)
	for _, f := range fields {
		line += " " + f.Key + "=" + format.Text(f.Value)
	}
	if record.GetSent() != nil {
		line = packedShots.ReplaceAllString(line, "$1…")
	}
	_, err := fmt.Fprintln(w, line)
	return err
}
