package node

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/operators"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// startOperators returns what a journal node knows the operators by while it has no majority.
func (o *Options) startOperators(mesh *live.Node, journal *server.Node, history *keeper.Keeper, fs disk.FS) *operators.Book {
	book := operators.Open(operators.Config{
		Disk: fs, Mesh: mesh, Topology: journal.Topology, Blank: o.identity.Blank(), Log: o.Log,
		Derive: func(ctx context.Context) ([]*journalpb.Token, error) {
			committed := journal.Log().State(model.ControlLane).Commit
			if committed == 0 {
				return nil, operators.ErrNoLog
			}
			return history.Tokens(ctx, committed)
		},
	})
	mesh.Spawn(actor.PortOperators, book.Start)
	return book
}
