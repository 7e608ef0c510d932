package commands

import (
	"context"
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/replay"
)

// replayWorkerCommand is what a replay of the whole grid starts its processes with.
const replayWorkerCommand = "replay-worker"

func newReplayWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    replayWorkerCommand,
		Short:  "Run cells for the replay at the other end of standard input and output",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			node.PaceCollector(command.Context())
			release := func() error { return nil }
			err := replay.ServeWorker(command.InOrStdin(), command.OutOrStdout(), func(ctx context.Context, encoded []byte) (src history.Source, err error) {
				var o origin
				if err = json.Unmarshal(encoded, &o); err == nil {
					src, err = o.open(ctx, &release)
				}
				return src, err
			})
			return errors.Join(err, release())
		},
	}
}

// origin is where a replay finds the history: in a cluster, or in an archive as it was at some time.
type origin struct {
	Cluster client.Config
	Archive string
	At      *historypb.Origin
}

// open sets release if there is anything to release.
func (o origin) open(ctx context.Context, release *func() error) (history.Source, error) {
	if o.Archive == "" {
		api, err := client.New(o.Cluster)
		if err != nil {
			return nil, err
		}
		return operator.History(api), nil
	}
	archived, closeArchive, err := openArchive(ctx, o.Archive, o.At)
	if err != nil {
		return nil, err
	}
	*release = closeArchive
	return archived.Source(), nil
}

// openArchive keeps the archive's indexes in a temporary folder until it is released.
func openArchive(ctx context.Context, location string, at *historypb.Origin) (_ *keeper.Archived, release func() error, _ error) {
	indexes, err := os.MkdirTemp("", "reprise-replay-")
	if err != nil {
		return nil, nil, err
	}
	archived, err := keeper.OpenArchiveAt(ctx, location, indexes, at)
	if err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(indexes))
	}
	return archived, func() error { return errors.Join(archived.Close(), os.RemoveAll(indexes)) }, nil
}
