package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/lab/audit"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

const historyFile = "history.json.gz"

func newAuditCommand() *cobra.Command {
	var (
		options audit.Options
		faults  []string
		history string
		asJSON  bool
		names   []string
	)
	scenarios := audit.Scenarios()
	for _, scenario := range scenarios {
		names = append(names, scenario.Name)
	}
	command := &cobra.Command{
		Use:   "audit [" + strings.Join(names, "|") + "]",
		Short: "Check the five promises from outside, under load and faults",
		Long: "Load a new cluster on this machine, fail it, and check all that clients saw against the promises.\n\n" +
			"internal/lab/README.md describes the scenarios and checks. The exit code is 0 only if every check passes.\n" +
			"The scenarios disks and telemetry mount a disk in memory for each node, so they need root on Linux.",
		Example: "  reprise audit\n  reprise audit --faults kill:leader,forget-wiped --seed 7\n" +
			"  reprise audit --cluster /srv/grid --duration 5m\n  reprise audit --history run/" + historyFile,
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: names,
		RunE: func(command *cobra.Command, args []string) (err error) {
			options.Scenario, options.Progress = scenarios[slices.Index(names, append(args, names[0])[0])], command.ErrOrStderr()
			if command.Flags().Changed("faults") || options.Cluster != "" {
				options.Faults, options.Shuffle, options.Revoked = faults, false, 0
			}
			if !command.Flags().Changed("seed") {
				options.Seed = uint64(rand.Uint32())
			}
			if options.WhatIfs < 1 {
				return errors.New("--what-ifs must be at least 1")
			}
			var report *audit.Report
			if history == "" {
				report, err = runAudit(command, options)
			} else if saved, loadErr := trace.Load(history); loadErr == nil {
				report = audit.NewReport(saved)
			} else {
				err = loadErr
			}
			if report == nil {
				return err
			}
			if report.ChecksFailed > 0 {
				err = errors.Join(err, fmt.Errorf("%d of the %d checks failed", report.ChecksFailed, len(report.Results)))
			}
			if asJSON {
				return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(report))
			}
			return errors.Join(err, report.WriteText(command.OutOrStdout()))
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "seed the load and the order of faults (default: random)")
	flags.StringSliceVar(&faults, "faults", nil, "inject these faults, in this order (default: the scenario's)")
	flags.DurationVar(&options.Duration, "duration", 0, "keep the load up for at least this long")
	flags.IntVar(&options.WhatIfs, "what-ifs", 6, "how many logged faults get both containment tests")
	flags.StringVar(&options.Cluster, "cluster", "", "load the running cluster whose reprise.toml, client.json and credentials are in `DIR`, and inject nothing")
	flags.StringVar(&options.Dir, "dir", "", "keep the history and the new cluster in `DIR` (default: a temporary folder, kept if a check fails)")
	flags.StringVar(&history, "history", "", "judge the history in `FILE` again, and run nothing")
	// For scripts, and off for people. Gain not measured (journal/cli.md).
	flags.BoolVar(&asJSON, "json", false, "print the report as one JSON object")
	flags.IntVar(&options.Shape.Replicas, "replicas", 0, "journal nodes, which each hold every lane (default 3)")
	flags.IntVar(&options.Shape.Lanes, "lanes", 0, "data lanes (default 2)")
	flags.IntVar(&options.Shape.Workers, "workers", 0, "workers (default 3, or 6 for zones and soak)")
	flags.DurationVar(&options.Shape.Epoch, "epoch", 0, "the length of an epoch; a longer one needs fewer cores (default 10ms)")
	flags.DurationVar(&options.Shape.CheckpointEvery, "checkpoint-every", 10*time.Second, "the time between checkpoints")
	for _, name := range []string{"faults", "replicas", "lanes", "workers", "epoch", "checkpoint-every", "history"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
	return command
}

func runAudit(command *cobra.Command, options audit.Options) (report *audit.Report, err error) {
	if options.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	temporary := options.Dir == ""
	if temporary {
		options.Dir, err = os.MkdirTemp("", "reprise-audit-")
	} else {
		err = os.MkdirAll(options.Dir, 0o755)
	}
	if err != nil {
		return nil, err
	}
	history, err := audit.Run(command.Context(), options)
	if history != nil {
		report = audit.NewReport(history)
	}
	if temporary && (report == nil || report.ChecksFailed == 0) {
		return report, errors.Join(err, os.RemoveAll(options.Dir))
	}
	if history != nil {
		path := filepath.Join(options.Dir, historyFile)
		err = errors.Join(err, history.Save(path))
		fmt.Fprintln(options.Progress, "The history is in", path)
	}
	return report, err
}
