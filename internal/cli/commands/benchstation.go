package commands

import (
	"context"
	"fmt"
	"io"
	"net"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/lab/bench"
)

func newBenchStationCommand() *cobra.Command {
	var (
		dir, data, listen string
		stopWithStdin     bool
	)
	command := &cobra.Command{
		Use:     bench.StationCommand,
		Short:   "Stand in for this machine's nodes in a benchmark's floor",
		Long:    "Print an address, and there pass on and sync the bare chains of `reprise bench --floor --stations`, until stopped.",
		Example: "  reprise bench-station --cluster /srv/grid --data /var/lib/reprise",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := context.WithCancel(command.Context())
			defer stop()
			if stopWithStdin {
				go stopAtEnd(command.InOrStdin(), stop)
			}
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", listen)
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), listener.Addr())
			return bench.ServeStation(ctx, dir, data, listener)
		},
	}
	flags := command.Flags()
	flags.StringVar(&dir, "cluster", ".", "the `DIR` of the cluster's reprise.toml and credentials")
	flags.StringVar(&data, "data", ".", "a `DIR` on the disk of this machine's journal")
	flags.StringVar(&listen, "listen", ":7403", "listen at `HOST:PORT`")
	// As for a node: off, since a service has no standard input. Gain not measured, and no journal entry covers it.
	flags.BoolVar(&stopWithStdin, "stop-with-stdin", false, "stop when standard input closes")
	return command
}

func stopAtEnd(input io.Reader, stop func()) {
	_, _ = io.Copy(io.Discard, input)
	stop()
}
