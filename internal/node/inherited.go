package node

import (
	"context"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	inheritRetry = 250 * time.Millisecond
	refuseEvery  = time.Second
)

// inheritTokens has a restored cluster's grid hold the first operator's token of the old one. It tries again
// after any error, since the lanes report theirs.
func (o *Options) inheritTokens(ctx context.Context, api *gateway.Gateway) {
	for ctx.Err() == nil && api.Inherit(ctx, o.identity.Origin().GetFirstTokens()) != nil {
		history.Sleep(ctx, inheritRetry)
	}
}

// repeatRevocations ends again the tokens whose revocations a recovery has given up, as far as the node or the archive knew of them.
// The start has not waited for an archive that is slow.
func (o *Options) repeatRevocations(ctx context.Context, api *gateway.Gateway, told *notices) {
	for repeated := false; ctx.Err() == nil; history.Sleep(ctx, inheritRetry) {
		complete := told.rounds == nil || told.read.Load()
		if repeated && !complete {
			continue
		}
		if repeated = api.RevokeAgain(ctx, told.revoked()) == nil; repeated && complete {
			return
		}
	}
}

// repeatRefusals has the cluster remove the nodes, and revoke the keys, that a recovery has let in again.
// It returns early if this node is one of them and has lost its keys, since it could then only mislead clients.
func (o *Options) repeatRefusals(ctx context.Context, api *gateway.Gateway, told *notices, credentials *pki.Credentials) {
	for ; ctx.Err() == nil; history.Sleep(ctx, refuseEvery) {
		known := told.members.Topology()
		if slices.Contains(known.Unwanted, uint32(o.ID)) && told.members.Revoked(o.ID, credentials.Summary().Ends) {
			o.Log.Warn("this node was removed before the recovery, and the cluster can now do without it; finish that with `reprise cluster replace`")
			return
		}
		if reshape.Heed(known, told.lineage(), told.allRefusals()) != nil {
			api.RefuseAgain(ctx, told.lineage(), told.allRefusals())
		}
	}
}
