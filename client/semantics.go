package client

import (
	"cmp"
	"context"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// untoldSemantics is the version of a node that does not name one.
const untoldSemantics = 5

// Semantics returns the version of the rules in force. It stays that of the release before until an upgrade is finalized.
func (c *Client) Semantics(ctx context.Context) (uint32, error) {
	me, err := Call(ctx, c, API.WhoAmI, new(reprisev1.WhoAmIRequest))
	return cmp.Or(me.GetSemantics(), untoldSemantics), err
}
