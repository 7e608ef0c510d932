package commands

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node/local"
)

const (
	defaultClusterDir = ".reprise"
	startLimit        = 2 * time.Minute
)

// shapeFlags returns the flags that size a new cluster.
func shapeFlags(shape *local.Shape) *pflag.FlagSet {
	flags := pflag.NewFlagSet("shape", pflag.ContinueOnError)
	flags.IntVar(&shape.Replicas, "replicas", 0, "replicas of each lane (default 3; 5 is recommended in production)")
	flags.IntVar(&shape.Lanes, "lanes", 0, "a fixed number of data lanes (default: one for every three workers up to eight, and more as the load grows; on a single machine, one for every 24 cores)")
	flags.Uint16Var(&shape.Zones, "zones", 0, "deal the nodes of each kind to zone-1 to zone-`N` in turn")
	flags.IntVar(&shape.Workers, "workers", 0, "workers (default 3)")
	flags.StringSliceVar(&shape.Providers, "providers", local.DefaultProviders, "providers of simulated devices")
	flags.DurationVar(&shape.Epoch, "epoch", 0, "the length of an epoch (default 10ms)")
	flags.DurationVar(&shape.CheckpointEvery, "checkpoint-every", 0, "the time between checkpoints (default 30s)")
	// Gives a backup, and lets nodes drop old history. Off, as only the operator knows a place that outlives these disks: set it for any
	// cluster that is to last. Without it, corvane's inputs add over a terabyte a day (journal/archive.md).
	flags.StringVar(&shape.Archive, "archive", "", "an s3:// URL or a folder, relative to --dir, to archive the journal to")
	return flags
}

func newUpCommand() *cobra.Command {
	var (
		dir, aer string
		detach   bool
		shape    local.Shape
	)
	sizing := shapeFlags(&shape)
	sizing.IntVar(&shape.Journals, "journals", 0, "journal nodes (default 3)")
	sizing.IntVar(&shape.Runners, "runners", 1, "runners of Python scripts")
	sizing.StringVar(&shape.PackageIndex, "package-index", "", "the `URL` of the index from which runners install scripts' packages, or the whole path of a folder of wheels")
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster on this machine",
		Long: "Start a cluster on this machine, each node as its own process.\n\n" +
			"The first time, this picks free ports and creates the cluster's credentials and DIR/client.json.\n" +
			"Later it starts whichever of the same cluster's nodes are not running. To upgrade, run the new release's\n" +
			"`reprise cluster restart`, and then `reprise cluster finalize`.",
		Example: "  reprise up --detach\n  reprise up --aer --detach\n  reprise up --dir /srv/grid --replicas 5 --workers 8 --detach",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			python, err := pythonWithAer(command.Context(), aer)
			if err != nil {
				return err
			}
			cluster, err := local.Open(dir)
			if errors.Is(err, fs.ErrNotExist) {
				cluster, err = local.Create(dir, shape)
			} else if err == nil {
				sizing.VisitAll(func(flag *pflag.Flag) {
					if flag.Changed {
						fmt.Fprintf(command.ErrOrStderr(), "--%s applies only to a new cluster; `reprise cluster --help` shows how to change this one's nodes and lanes, and its settings are in %s\n", flag.Name, cluster.Path())
					}
				})
			}
			if err != nil {
				return err
			}
			cluster.Detach = detach
			return up(command, cluster, python)
		},
	}
	command.Flags().StringVar(&dir, "dir", defaultClusterDir, "the cluster's folder")
	// Frees the terminal. Off, so that no nodes are left running unnoticed: set it in scripts, and end with reprise down. Gain not
	// measured, and no journal entry covers it.
	command.Flags().BoolVar(&detach, "detach", false, "return once the cluster is ready, and leave it running")
	// Off, as it needs Python with Qiskit Aer, and its shots take longer than the other devices' (journal/a-wide-noisy-device.md).
	command.Flags().StringVar(&aer, "aer", "", "add aer/q0, a noisy device of 156 qubits, which this `PYTHON` simulates with Qiskit Aer")
	command.Flags().Lookup("aer").NoOptDefVal = "python3"
	command.Flags().AddFlagSet(sizing)
	return command
}

// up starts a cluster. With a Python, it also gives it a device that Aer simulates.
func up(command *cobra.Command, cluster *local.Cluster, python string) error {
	ctx, cancel := context.WithTimeout(command.Context(), startLimit)
	defer cancel()
	if err := cluster.CheckData(); err != nil {
		return err
	}
	if err := cluster.CheckRelease(ctx); err != nil {
		return err
	}
	if err := cluster.AddFirstRunner(); err != nil {
		return err
	}
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	if err := addAer(ctx, cluster, python); err != nil {
		return err
	}
	for _, problem := range cluster.ClocksAhead(ctx) {
		fmt.Fprintf(command.ErrOrStderr(), "Check the date: %s.\n", problem)
	}
	fmt.Fprint(command.ErrOrStderr(), paragraph("Warning: %s.", cluster.UpgradeWarnings(ctx)))
	fmt.Fprintf(command.ErrOrStderr(), "%d nodes are running. To use them:\n", len(cluster.Nodes()))
	fmt.Fprintf(command.OutOrStdout(), "export %s=%s\n", client.ConfigEnv, shellescape.Quote(cluster.ClientPath()))
	if cluster.Detach {
		return nil
	}
	fmt.Fprintln(command.ErrOrStderr(), "Press Ctrl-C to stop them.")
	<-command.Context().Done()
	return cluster.Stop()
}

func newDownCommand() *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:     "down",
		Short:   "Stop the cluster on this machine, and keep its data",
		Example: "  reprise down --dir /srv/grid",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, err := local.Open(dir)
			if err != nil {
				return err
			}
			return cluster.Stop()
		},
	}
	command.Flags().StringVar(&dir, "dir", defaultClusterDir, "the cluster's folder")
	return command
}
