package node

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// historyFolder, in a journal node's data folder, holds its indexes and its catalog.
const historyFolder = "history"

// recoverJournal comes before a journal node accepts a loss, so that it gives up nothing that the archive holds.
func recoverJournal(ctx context.Context, o Options, credentials *pki.Credentials, fs disk.FS) error {
	recovery := restore.Recovery{
		Archive: o.Cluster.ArchiveLocation(), Topology: o.members(fs).Topology(), Node: o.ID, Log: o.Log,
		Dir: o.DataDir, FS: fs, Derived: []string{historyFolder, lane.LedgersFolder},
		Serve: func(ctx context.Context, meanwhile func(context.Context, restore.Peers) error) error {
			outcome := errors.New("the node stopped before its peers had answered")
			o.AcceptLoss, o.meanwhile = false, func(ctx context.Context, peers restore.Peers) { outcome = meanwhile(ctx, peers) }
			// The archive shows that the lanes have begun, so empty disks must not found them again meanwhile.
			begun := proto.CloneOf(o.members(fs).Topology())
			for _, config := range begun.Lanes {
				config.Moved = true
			}
			if err := runJournal(ctx, o, credentials, access.NewMembers(begun), fs); err != nil {
				return err
			}
			return outcome
		},
	}
	if recovery.Archive == "" {
		return nil
	}
	return recovery.Run(ctx)
}
