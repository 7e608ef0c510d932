package commands

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/reprise-grid/reprise/internal/lab/bench"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/node"
)

func newBenchCommand() *cobra.Command { return benchCommand(bench.Run) }

func benchCommand(run func(context.Context, bench.Options) (*bench.Report, error)) *cobra.Command {
	var (
		options         bench.Options
		scale, duration float64
		seed            uint64
		asJSON          bool
		overload        func(*workload.Workload) error
	)
	command := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a workload, check every answer, and report rates and waits",
		Long: "Run a workload file against a new cluster on this machine, or against a given one.\n\n" +
			"workloads/README.md describes the files, the six checks and the report. The exit code is 0 only if all six pass.",
		Example: "  reprise bench workloads/small.json\n" +
			"  reprise bench workloads/corvane.json --scale 4 --duration 30 --node-faults --json\n" +
			"  reprise bench workloads/stream.json --cluster /srv/grid",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if options.Workload, err = workload.Load(args[0], scale); err != nil {
				return err
			}
			if command.Flags().Changed("seed") {
				options.Workload.Seed = seed
			}
			if command.Flags().Changed("duration") {
				if !(duration >= 1) || math.IsInf(duration, 0) {
					return errors.New("--duration must be at least 1 second")
				}
				options.Workload.SetDuration(duration)
			}
			if err := overload(options.Workload); err != nil {
				return err
			}
			if err := prepareBench(command, &options); err != nil {
				return err
			}
			report, err := run(command.Context(), options)
			if report == nil {
				return err
			}
			if report.ChecksFailed > 0 {
				err = errors.Join(err, fmt.Errorf("%d of the %d checks failed, so the run is void", report.ChecksFailed, len(report.Checks)))
			}
			return errors.Join(err, writeBenchReport(command.OutOrStdout(), report, asJSON))
		},
	}
	flags := command.Flags()
	flags.Float64Var(&scale, "scale", 1, "multiply the researchers, jobs, devices and client messages by `K`")
	flags.Float64Var(&duration, "duration", 0, "run for so many `seconds`, with the events moved in proportion (default: as in the file)")
	flags.Uint64Var(&seed, "seed", 0, "seed the generator (default: as in the file)")
	// Measures failover. Off, so that the figures are a healthy cluster's: set it to check a change to failover. It gains no speed:
	// a route p99 of about 21 ms was 140 to 245 ms during a fault (journal/cost-of-correctness.md).
	flags.BoolVar(&options.NodeFaults, "node-faults", false, "inject the file's node faults")
	flags.DurationVar(&options.SlowBy, "slow-by", 0, "what a slow node adds to all that it sends, such as 20ms (default 200ms)")
	flags.UintVar(&options.StruckLane, "strike-lane", 0, "aim the faults of a journal node at the leader of lane `N` (default: the control lane, 0)")
	// Measures the loss of a rack. Off, as a workload's faults are of one node: set it to check a change to placement (journal/zones.md).
	flags.BoolVar(&options.StrikeZone, "strike-zone", false, "let each node fault strike its victim's whole zone")
	// Keeps faults that you cause from failing the checks. Off, as it would excuse idle devices in a healthy run: set it when you fail
	// nodes yourself. Gain not measured (journal/scale.md).
	flags.BoolVar(&options.OutsideFaults, "outside-faults", false, "nodes are being failed by other means, so allow idle device time")
	flags.IntVar(&options.ReplayWorkers, "replay-workers", 0, "processes that replay the grid (default: this one, with a worker for each core)")
	flags.IntVar(&options.Sites, "sites", 0, "run the providers on `N` other machines, each with reprise bench-site (default: in this process)")
	flags.StringVar(&options.Listen, "listen", ":7410", "wait for those at `HOST:PORT`")
	// Tells the machines' share of a wait from Reprise's. Off, as its syncs take from the cluster's disks, and it adds up to 20 s:
	// set it to judge a figure, and not to publish one. It gains no speed (journal/floor.md).
	flags.BoolVar(&options.Floor, "floor", false, "also time bare chains with a route's hops, quorums and syncs")
	flags.StringToStringVar(&options.Stations, "stations", nil, "for the floor of a given cluster, where reprise bench-station runs beside each node, as `NAME=HOST:PORT`")
	overload = addOverloadFlags(command)
	addBenchFlags(command, &options, &asJSON)
	command.MarkFlagsMutuallyExclusive("cluster", "slow-by")
	return command
}

// addBenchFlags adds the flags that choose a benchmark's cluster and the form of its report.
func addBenchFlags(command *cobra.Command, options *bench.Options, asJSON *bool) {
	flags := command.Flags()
	flags.DurationVar(&options.RoundTrip, "round-trip", 0, "add this round trip, such as 20ms, between all nodes, agents and clients, which then count as separate machines")
	// For scripts, and off for people. Gain not measured (journal/cli.md).
	flags.BoolVar(asJSON, "json", false, "print the report as one JSON object")
	flags.StringVar(&options.Cluster, "cluster", "", "use the running cluster whose reprise.toml, client.json and credentials are in `DIR`")
	flags.StringVar(&options.Dir, "dir", "", "keep the new cluster's files in `DIR` (default: a temporary folder)")
	flags.IntVar(&options.Shape.Journals, "journals", 0, "journal nodes (default 3)")
	sizing := []string{"dir", "journals", "round-trip"}
	shapeFlags(&options.Shape).VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "providers" {
			flags.AddFlag(flag)
			sizing = append(sizing, flag.Name)
		}
	})
	options.Shape.Providers = nil // a benchmark brings its own
	for _, name := range sizing {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
}

func prepareBench(command *cobra.Command, options *bench.Options) (err error) {
	node.PaceBenchmarksCollector(command.Context())
	go node.ProfileOnSignal(command.Context(), ".", slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
	options.ReplayWorker, options.Progress = []string{replayWorkerCommand}, command.ErrOrStderr()
	options.Binary, err = os.Executable()
	return err
}

func writeBenchReport(out io.Writer, report interface{ WriteText(io.Writer) error }, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(out).Encode(report)
	}
	return report.WriteText(out)
}

func newBenchSiteCommand() *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:     "bench-site HOST:PORT",
		Short:   "Run some of a benchmark's providers on this machine",
		Long:    "Join the `reprise bench --sites N` that listens at HOST:PORT, and run a share of its providers until it ends.",
		Example: "  reprise bench-site generator.example.org:7410 --cluster /srv/grid",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			node.PaceCollector(command.Context())
			return bench.ServeSite(command.Context(), dir, args[0], command.ErrOrStderr())
		},
	}
	command.Flags().StringVar(&dir, "cluster", ".", "the `DIR` of the cluster's reprise.toml, client.json and credentials")
	return command
}
