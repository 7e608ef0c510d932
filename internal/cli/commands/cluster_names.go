package commands

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// offlineAfter is how long --offline waits for a cluster that may be up after all.
const offlineAfter = 3 * time.Second

// offlineFlag is for a command that names a new node.
func offlineFlag(command *cobra.Command) *bool {
	// Issues credentials with no node up. Off, as an older copy of the folder would give out a name that another node has: set it
	// before the cluster's first start. Gain not measured (journal/bugs/an-older-folder-gave-a-name-twice.md).
	return command.Flags().Bool("offline", false, "go on if the cluster cannot say which names are taken, as before its first start")
}

// newNames returns the first of so many that neither the folder nor the cluster has given out. If that does not answer, there is no status.
func (f folder) newNames(ctx context.Context, role model.Role, count uint32, offline bool) (model.NodeID, *reprisev1.GetClusterResponse, error) {
	if _, err := f.Authority(); err != nil {
		return f.NextName(role), nil, err
	}
	asking, cancel := ctx, func() {}
	if offline {
		asking, cancel = context.WithTimeout(ctx, offlineAfter)
	}
	defer cancel()
	status, err := f.live.StatusWithNames(asking)
	if err != nil && offline {
		return f.NextName(role), nil, ctx.Err()
	} else if err != nil {
		return 0, nil, fmt.Errorf("cannot ask which names are taken: %w; if no other copy of this folder has added a node, --offline does without", err)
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
