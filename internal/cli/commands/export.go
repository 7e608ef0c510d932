package commands

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/replay/evidence/telemetry"
)

const evidenceFormat = "evidence"

var telemetryFormats = map[string]func(io.Writer) telemetry.Writer{"parquet": telemetry.NewParquet, "jsonl": telemetry.NewJSONLines}

type exportOptions struct {
	out    outputFile
	format string
}

func newExportCommand() *cobra.Command {
	o := new(exportOptions)
	command := connected(&cobra.Command{
		Use:   "export JOB --out FILE",
		Short: "Write a job's signed evidence, or its telemetry, to a file",
		Long: "Write one signed file from which `reprise verify` replays a job offline.\n\n" +
			"A file named *.parquet or *.jsonl gets the job's telemetry instead, one row for each emitted value.\n" +
			"A job that is still running is exported as far as it has been verified.",
		Example: "  reprise export 7 --out vqe.evidence\n  reprise export 7 --out vqe.parquet",
		Args:    cobra.ExactArgs(1),
	}, forJob(o.run))
	o.out.addFlags(command, "the `FILE` to write")
	_ = command.MarkFlagRequired("out") // The flag exists.
	command.Flags().StringVar(&o.format, "format", "", "evidence, parquet or jsonl (default: by the file's name)")
	return command
}

func (o *exportOptions) run(ctx context.Context, r remote, job uint64, _ []string) error {
	if o.format == "" {
		if o.format = strings.ToLower(strings.TrimPrefix(filepath.Ext(o.out.path), ".")); telemetryFormats[o.format] == nil {
			o.format = evidenceFormat
		}
	}
	unit, fill := "bytes", func(file *os.File, progress func(uint64)) error {
		return fetchEvidence(ctx, r.api, job, file, progress)
	}
	if newWriter := telemetryFormats[o.format]; newWriter != nil {
		unit, fill = "rows", func(file *os.File, progress func(uint64)) error {
			return fetchTelemetry(ctx, r.api, job, newWriter(file), progress)
		}
	} else if o.format != evidenceFormat {
		return fmt.Errorf("--format %q is not evidence, parquet or jsonl", o.format)
	}
	var written uint64
	progress, end := r.progress(unit + " written")
	err := o.out.write(func(file *os.File) error {
		return fill(file, func(n uint64) {
			written = n
			progress(n, 0)
		})
	})
	if end(); err != nil {
		return err
	}
	return r.result(object("job", job, "file", o.out.path, "format", o.format, unit, written),
		fmt.Sprintf("Wrote %d %s of job %d to %s, as %s.", written, unit, job, o.out.path, o.format))
}

func fetchEvidence(ctx context.Context, api *client.Client, job uint64, file *os.File, progress func(bytes uint64)) error {
	var size uint64
	var starts int
	request := func() *reprisev1.ExportJobRequest { return &reprisev1.ExportJobRequest{Job: job} }
	err := client.Stream(ctx, api, client.API.ExportJob, request, func(piece *reprisev1.ExportJobResponse) error {
		// After a failover the offsets start again, and the new file replaces the old.
		if piece.Offset == 0 {
			if starts++; starts > len(api.Endpoints())+1 {
				return errors.New("the export broke off at every node; `reprise cluster` shows what is unhealthy")
			}
		}
		size = piece.Offset + uint64(len(piece.Data))
		progress(size)
		_, err := file.WriteAt(piece.Data, int64(piece.Offset))
		return err
	})
	return errors.Join(err, file.Truncate(int64(size)))
}

func fetchTelemetry(ctx context.Context, api *client.Client, job uint64, out telemetry.Writer, progress func(rows uint64)) error {
	var rows []telemetry.Row
	var count uint64
	found, err := api.Job(ctx, job)
	if err != nil {
		return err
	}
	if found.Unstarted && (found.Spec.GetArray() != nil || found.Spec.GetSchedule() != nil) {
		return fmt.Errorf("job %d %s", job, study.NeverRan(found))
	}
	unwanted := telemetry.NotEmittedBy(found)
	err = api.Logs(ctx, &reprisev1.LogsRequest{Job: job, Kinds: []string{"telemetry"}}, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			block.Records = slices.DeleteFunc(block.Records, unwanted)
			rows = telemetry.Rows(rows[:0], block)
			if _, err := out.Write(rows); err != nil {
				return err
			}
			count += uint64(len(rows))
		}
		progress(count)
		return nil
	})
	return errors.Join(err, out.Close())
}
