package commands

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

// forRecording makes a command whose argument is a job of the cluster or, unless it is a number, an evidence file.
func forRecording(command *cobra.Command, onCluster func(context.Context, remote, uint64, []string) error,
	offline func(*printer, *evidence.Verdict, *rerun.Recording) error,
) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	online := connected(command, forJob(onCluster)).RunE
	keyFlag(command)
	// Gives the API's own encoding, which is off as it writes numbers as strings. Set it to decode with the API's types. Gain not
	// measured (journal/cli.md).
	command.Flags().Bool(apiJSONFlag, false, "print the API's own JSON")
	_ = command.Flags().MarkHidden(apiJSONFlag) // The flag exists.
	command.RunE = func(command *cobra.Command, args []string) error {
		if strings.Trim(args[0], "0123456789") == "" {
			return online(command, args)
		}
		out, recording := &printer{command}, new(rerun.Recording)
		verdict, err := out.verify(args[0], recording.Watch)
		if err != nil {
			return err
		} else if err := recording.Check(verdict.Job, verdict.Report); err != nil {
			return fmt.Errorf("%s cannot be used: %w", args[0], err)
		}
		return offline(out, verdict, recording)
	}
	return command
}

// apiJSONFlag is for the Python package. What --json prints does not tell NaN from "NaN", 1.0 from 1, or bytes from a dict.
const apiJSONFlag = "api-json"

// recorded prints a message as result does, unless the API's own JSON is wanted.
func (p *printer) recorded(m proto.Message, object any, text string) error {
	if wanted, _ := p.command.Flags().GetBool(apiJSONFlag); !wanted {
		return p.result(object, text)
	}
	encoded, err := protojson.Marshal(m)
	if err != nil {
		return err
	}
	return writeJSON(p.command.OutOrStdout(), json.RawMessage(encoded))
}

func newCommandsCommand() *cobra.Command {
	var file outputFile
	command := forRecording(&cobra.Command{
		Use:   "commands JOB|EVIDENCE",
		Short: "List what a job sent to devices, and all that came back",
		Long: "List every command of a job in full: its program and inputs, its outcome and streamed results, and the device's\n" +
			"settings. The job need not have emitted any of it. A sweep's rows are shown as counts.\n" +
			"With --json or --out, each command is one line of JSON, which has the single shots too.\n" +
			"Given an evidence file, it contacts no cluster.",
		Example: "  reprise commands 7\n  reprise commands 7 --out commands.jsonl\n  reprise commands vqe.evidence --json | jq .value.counts",
	}, func(ctx context.Context, r remote, job uint64, _ []string) error {
		return r.showCommands(&file, func(yield func(*reprisev1.Command) error) error { return r.api.Commands(ctx, job, yield) })
	}, func(out *printer, _ *evidence.Verdict, recording *rerun.Recording) error {
		return out.showCommands(&file, func(yield func(*reprisev1.Command) error) error {
			for c := range recording.Commands {
				if err := yield(c); err != nil {
					return err
				}
			}
			return recording.CheckTrust()
		})
	})
	file.addFlags(command, "write them to this `FILE`")
	return command
}

func (p *printer) showCommands(file *outputFile, each func(func(*reprisev1.Command) error) error) error {
	if file.path == "" {
		return each(func(c *reprisev1.Command) error {
			if p.json() {
				return p.recorded(c, withCounts(c), "")
			}
			return p.recorded(c, nil, describeCommand(c)+"\n")
		})
	}
	count := 0
	err := file.write(func(f *os.File) error {
		lines := bufio.NewWriter(f)
		if err := each(func(c *reprisev1.Command) error { count++; return writeJSON(lines, withCounts(c)) }); err != nil {
			return err
		}
		return lines.Flush()
	})
	if err != nil {
		return err
	}
	return p.result(object("file", file.path, "commands", count), fmt.Sprintf("Wrote %d commands to %s.", count, file.path))
}

// describeCommand shows rows as their counts, and cuts nothing else short. It is empty for nil.
func describeCommand(c *reprisev1.Command) string {
	if c == nil {
		return ""
	}
	var text strings.Builder
	if c.Id == 0 && c.BorrowedJob != 0 {
		fmt.Fprintf(&text, "command borrowed from job %d, on %s\n", c.BorrowedJob, format.Text(c.Device))
	} else {
		fmt.Fprintf(&text, "command %d of part %d, in reservation %d on %s\n", c.Id, c.Part, c.Reservation, format.Text(c.Device))
	}
	add := func(label string, value any) {
		if shown := cell(value); shown != "-" {
			fmt.Fprintf(&text, "  %-9s %s\n", label, shown)
		}
	}
	if c.BorrowedCommand != 0 {
		add("borrowed", fmt.Sprintf("from command %d of job %d", c.BorrowedCommand, c.BorrowedJob))
	}
	add("sent", c.SentAt)
	add("request", format.Payload(c.Request))
	add("settings", format.Payload(c.Settings))
	for _, result := range c.Streamed {
		if text := result.GetJson(); strings.Contains(text, `"row"`) {
			add(describeRow("streamed", []byte(text)))
		} else {
			add("streamed", format.Payload(result))
		}
	}
	if shots, counts := countsOfShots(c.Streamed); shots > 0 {
		add("counts", describeCounts(shots, counts))
	}
	rows, isSweep := rowsIn(c.Value)
	for _, row := range rows {
		if isSweep {
			add(describeRow("value", row))
		}
	}
	if add("ended", c.EndedAt); !isSweep {
		add("value", format.Payload(c.Value))
	}
	add("error", c.Error)
	if c.Noisy {
		add("noisy", true)
	}
	return text.String()
}
