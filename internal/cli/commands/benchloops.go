package commands

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/lab/bench"
	"github.com/reprise-grid/reprise/internal/lab/bench/loops"
)

func newBenchLoopsCommand() *cobra.Command {
	var (
		options bench.Options
		plan    loops.Plan
		seconds uint32
		asJSON  bool
	)
	command := &cobra.Command{
		Use:   "bench-loops",
		Short: "Time closed loops, in which each result decides the next command",
		Long: "Run jobs in plain Starlark that each drive a device of their own, on a new cluster on this machine or on a given one.\n\n" +
			"Every command and every job's result is checked. The exit code is 0 only if all are right.",
		Example: "  reprise bench-loops\n" +
			"  reprise bench-loops --jobs 500 --device-time 100ms --cluster /srv/grid --json",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if plan.Duration = time.Duration(seconds) * time.Second; !command.Flags().Changed("seed") {
				plan.Seed = uint64(rand.Uint32())
			}
			if err := prepareBench(command, &options); err != nil {
				return err
			}
			report, err := bench.RunLoops(command.Context(), options, plan)
			if report == nil {
				return err
			}
			if report.WrongJobs > 0 {
				err = errors.Join(err, fmt.Errorf("%d of the %d jobs went wrong, so the run is void", report.WrongJobs, report.Jobs))
			}
			return errors.Join(err, writeBenchReport(command.OutOrStdout(), report, asJSON))
		},
	}
	flags := command.Flags()
	flags.IntVar(&plan.Jobs, "jobs", 2000, "how many loops run at once")
	flags.Uint32Var(&seconds, "duration", 60, "run for so many `seconds`")
	flags.DurationVar(&plan.DeviceTime, "device-time", 0, "the mean time that a device takes for a command (default: none, which saturates the cluster)")
	flags.Uint64Var(&plan.Seed, "seed", 0, "seed the devices (default: a new seed)")
	addBenchFlags(command, &options, &asJSON)
	return command
}
