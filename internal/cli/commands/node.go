package commands

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/config"
)

func newNodeCommand() *cobra.Command {
	var (
		options       = node.Options{Dial: map[model.NodeID]string{}}
		path, skew    string
		dial          map[string]string
		lost          []string
		stopWithStdin bool
	)
	command := &cobra.Command{
		Use:     "node NAME",
		Short:   "Run one node: journal-N, worker-N, agent-N or runner-N",
		Example: "  reprise node journal-1 --cluster /etc/reprise/reprise.toml --listen 0.0.0.0\n  reprise node worker-17 --data /var/lib/reprise\n  reprise node agent-1 --standby",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if options.ID, err = model.ParseNode(args[0]); err != nil {
				return err
			}
			if options.Zone != "" && options.ID.Role() == model.Journal {
				return fmt.Errorf("--zone: a journal node's zone must be known while it is down, so set it with `reprise cluster zone %s %s`", options.Zone, options.ID)
			}
			if options.Standby && options.ID.Role() != model.Agent {
				return fmt.Errorf("--standby: only an agent has one, and other nodes stand in for %s by themselves", options.ID)
			}
			if options.Cluster, err = config.Load(path); err != nil {
				return err
			}
			for name, address := range dial {
				id, err := model.ParseNode(name)
				if err != nil {
					return err
				}
				options.Dial[id] = address
			}
			for _, name := range lost {
				id, err := model.ParseNode(name)
				if err != nil {
					return err
				} else if !options.AcceptLoss || id.Role() != model.Journal || id == options.ID {
					return fmt.Errorf("--lost %s: it goes with --accept-loss, and names another journal node whose disk is gone", name)
				}
				options.Lost = append(options.Lost, id)
			}
			if options.Lineage != "" && !options.AcceptLoss {
				return fmt.Errorf("--lineage %s: it goes with --accept-loss", options.Lineage)
			}
			if options.Rewind && !options.AcceptLoss {
				return errors.New("--rewind: it goes with --accept-loss")
			}
			ctx, stop := context.WithCancel(command.Context())
			defer stop()
			if stopWithStdin {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin())
					stop()
				}()
			}
			if skew != "" {
				options.Skew, options.SkewFile = node.SkewFrom(ctx, skew), skew
			}
			if python := aerOf(options.Cluster, options.ID); python != "" {
				return runAerAgent(ctx, command, python, options)
			}
			return runNode(ctx, command, options)
		},
	}
	machineFlags(command, &options)
	flags := command.Flags()
	flags.StringVar(&path, "cluster", config.FileName, "the cluster's configuration file")
	flags.StringVar(&options.ListenHost, "listen", "", "the host that a journal node listens on (default: that of its address)")
	flags.BoolVar(&options.Standby, "standby", false, standbyHelp)
	flags.StringToStringVar(&dial, "dial", nil, "reach a journal node through a proxy, as `NAME=HOST:PORT`")
	// Brings back a cluster whose majority of disks is gone. Off, as it may lose confirmed inputs: set it for one start, when those disks
	// cannot return. Gain not measured (journal/recovery.md).
	flags.BoolVar(&options.AcceptLoss, "accept-loss", false,
		"after a lost majority, go on from the logs that are left; give it to every journal node. Confirmed inputs may be lost")
	flags.StringSliceVar(&lost, "lost", nil, "with --accept-loss, do not wait for the journal node `NAME`, whose disk is gone and which cannot be started")
	flags.StringVar(&options.Lineage, "lineage", "", "with --accept-loss, the history to go on from, if the folders and the archive hold several")
	// Off, as it gives up confirmed inputs that the archive holds. It has no gain to measure (journal/lineages.md).
	flags.BoolVar(&options.Rewind, "rewind", false, "with --accept-loss, go on from the folders although the archive holds more; give it to every journal node")
	// Rehearses a slow disk. Off, as it harms the node: set it only in a test cluster. It has no gain to measure (journal/bench.md).
	flags.StringVar(&options.SlowDiskFile, "slow-disk-while", "", "to rehearse a failing disk, allow only 20 writes and syncs a second while `FILE` exists")
	// Rehearses a wrong clock. Off, as it harms the node: set it only in a test cluster. It has no gain to measure (journal/clocks.md).
	flags.StringVar(&skew, "skew-clock-by", "", "to rehearse a wrong clock, add the duration in `FILE`, such as -1h, to this node's")
	// Leaves no node behind when its parent dies. Off, as a service has no standard input, and would stop at once: set it when a parent
	// holds a pipe to it. Gain not measured, and no journal entry covers it.
	flags.BoolVar(&stopWithStdin, "stop-with-stdin", false, "stop when standard input closes")
	return command
}

// machineFlags are those that a worker or a runner takes, however it has come by its credentials.
func machineFlags(command *cobra.Command, options *node.Options) {
	flags := command.Flags()
	flags.StringVar(&options.DataDir, "data", "", "the node's data folder (default: as in the configuration)")
	flags.Var((*zoneName)(&options.Zone), "zone", "the zone of this machine, such as its rack; not for journal nodes (default: as the cluster has it)")
	flags.StringVar(&options.Metrics, "metrics", "", "serve metrics and health checks at `HOST:PORT` (default: as in the configuration)")
	flags.Uint32Var(&options.Runner.Cores, "cores", 0, "the cores that a runner offers (default: all that it may use)")
	flags.Var((*mebibytes)(&options.Runner.MemoryMiB), "memory", "the memory that a runner offers, such as 64G (default: three quarters, or half beside a local cluster)")
	flags.StringToStringVar(&options.Runner.Environments, "env", nil, "a runner's Python environment, as `NAME=INTERPRETER`; default is python3 unless it is named")
	flags.StringVar(&options.Runner.PackageIndex, "package-index", "", "the `URL` of the index from which a runner installs scripts' packages, or the whole path of a folder of wheels (default: as in the configuration)")
	flags.Var((*mebibytes)(&options.Runner.PackageCacheMiB), "package-cache", "the disk space in which a runner keeps those (default: 20G)")
	flags.StringVar(&options.Runner.Owner, "owner", "", "the only `researcher` whose scripts a runner takes if it has no sandbox (default: operator)")
}

func runNode(ctx context.Context, command *cobra.Command, options node.Options) error {
	options.Log, options.Release = node.NewLog(command.ErrOrStderr(), options.ID), version()
	node.LimitMemory(options.Cluster, options.ID.Role())
	node.PaceNodesCollector(ctx, options.ID)
	return node.Run(ctx, options)
}
