package node

import (
	"context"
	"time"

	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

const inheritRetry = 250 * time.Millisecond

// inheritTokens has a restored cluster's grid hold the first operator's token of the old one. It tries again
// after any error, since the archiver and the lanes report theirs.
func (o *Options) inheritTokens(ctx context.Context, api *gateway.Gateway) {
	if o.identity.Name().GetRestore() == "" {
		return
	}
	kept, err := archive.Open(o.Cluster.ArchiveLocation())
	if err != nil {
		return // It runs without its archive for this start.
	}
	defer kept.Close()
	for wait := inheritRetry; ctx.Err() == nil; wait = min(2*wait, archiveWait) {
		if standing, _ := kept.Belongs(ctx, o.identity); standing.Named {
			if origin, err := kept.Origin(ctx); err == nil && api.Inherit(ctx, origin.GetFirstTokens()) == nil {
				return
			}
		}
		history.Sleep(ctx, wait)
	}
}

// repeatRevocations ends again the tokens whose revocations a recovery has given up, as far as the node or the archive knew of them.
// The start has not waited for an archive that is slow.
func (o *Options) repeatRevocations(ctx context.Context, api *gateway.Gateway, told *notices) {
	for repeated := false; o.identity.LatestRecovery() > 0 && ctx.Err() == nil; history.Sleep(ctx, inheritRetry) {
		complete := told.rounds == nil || told.read.Load()
		if repeated && !complete {
			continue
		}
		if repeated = api.RevokeAgain(ctx, told.revoked()) == nil; repeated && complete {
			return
		}
	}
}
