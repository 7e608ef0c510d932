package local

import (
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node/founding"
)

// found takes a step of the founding, if Create made the folder. The right that `reprise init` grants is not for it to spend.
func (c *Cluster) found(ctx context.Context, api *client.Client) (pending string, _ error) {
	switch right, _, err := founding.Held(c.ClientPath()); {
	case right == nil:
		return "", err
	case right.Local || right.Lineage != "":
		return founding.Step(ctx, api, c.ClientPath())
	}
	if awaited, err := founding.Awaited(ctx, api, c.ClientPath()); !awaited {
		return "", err
	}
	return "", fmt.Errorf("the cluster in %s is from `reprise init`, and has yet to be founded; while its nodes run, as they do after `up --detach`, "+
		"`reprise cluster wait` does that", c.Path())
}
