package keeper

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/slack"
)

// checkUp reads the packs of a lane's lasting checkpoints once, newest first, and has those mended that are damaged
// or missing. Most damage comes with a stop, and the peers' copies may not last until the daily scrub.
// With an archive, it goes on to refill the store until the context ends.
func (l lanePacks) checkUp(ctx context.Context, lane *index.Lane) {
	var refilling sync.WaitGroup
	defer refilling.Wait()
	if l.archive != nil {
		refilling.Go(func() { l.refill(ctx) })
	}
	for ; ctx.Err() == nil; history.Sleep(ctx, time.Second) {
		if l.readAll(ctx, lane) == nil {
			return
		}
	}
}

func (l lanePacks) readAll(ctx context.Context, lane *index.Lane) error {
	committed, err := l.config.Journal.Await(ctx, l.lane, 1)
	if err == nil {
		err = lane.Reach(ctx, committed)
	}
	if err != nil {
		return err
	}
	var pace slack.Pace
	for pack, err := range lane.LocalPacks(ctx) {
		if pace.Rest(ctx); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		if _, err := l.files().Read(packs.Whole(pack)); err != nil {
			l.config.Mesh.Post(actor.Addr{Node: l.config.Self, Port: actor.PacksPort(l.lane)}, packs.Repair{Pack: pack})
		}
	}
	return nil
}
