package commands

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/founding"
)

// offlineFlag is for a command that names a new node.
func offlineFlag(command *cobra.Command) *bool {
	// Issues credentials before the founding, which then claims their names. Off, as it is of no use afterwards: a running
	// cluster is always asked. Gain not measured (journal/bugs/an-older-folder-gave-a-name-twice.md).
	return command.Flags().Bool("offline", false, "do not ask the cluster which names are taken, if it has yet to be founded")
}

// newNames returns the first of so many that neither the folder nor the cluster has given out. Before the founding, there is no status.
func (f folder) newNames(ctx context.Context, role model.Role, count uint32, offline bool) (model.NodeID, *reprisev1.GetClusterResponse, error) {
	if _, err := f.Authority(); err != nil {
		return f.NextName(role), nil, err
	}
	advice := "start the cluster, or if it has yet to be founded, add --offline"
	if offline {
		if id, err := founding.Reserve(f.ClientPath(), f.NextName(role), int(count)); !errors.Is(err, founding.ErrFounded) {
			return id, nil, err
		}
		advice = "start the cluster, since --offline does without it only before its founding"
	}
	status, err := f.live.StatusWithNames(ctx)
	if err != nil {
		return 0, nil, fmt.Errorf("cannot ask which names are taken: %w; %s", err, advice)
	}
	id, err := f.live.ClaimNames(ctx, status, f.NextName(role), count)
	return id, status, err
}

// member parses the name of a node that the folder knows, so that a typing error removes nothing.
func (f folder) member(name string) (model.NodeID, error) {
	id, err := model.ParseNode(name)
	if err == nil && !f.Knows(id) {
		err = fmt.Errorf("%s is not a node of the cluster in %s; `reprise cluster` lists them", id, f.Path())
	}
	return id, err
}

// listed is member, but also takes a name that only the cluster knows, as after an interrupted add-journal or a restore.
func (f folder) listed(ctx context.Context, name string) (model.NodeID, error) {
	id, err := f.member(name)
	if err == nil || id == 0 {
		return id, err
	}
	status, failure := f.live.StatusWithNames(ctx)
	if failure != nil || operator.NextName(status, id) != id {
		return id, failure
	}
	return id, err
}

// knownNode parses the name of a node that the cluster has had.
func knownNode(ctx context.Context, cluster operator.Cluster, name string) (model.NodeID, error) {
	id, err := model.ParseNode(name)
	if err != nil {
		return 0, err
	}
	return id, cluster.CheckName(ctx, id)
}
