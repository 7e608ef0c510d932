package keeper

import (
	"context"
	"errors"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// refillEvery is how often a store is asked for the packs that its peers have failed to send.
const refillEvery = time.Second

// MissingPacks returns how many packs of a lane's checkpoints this node has yet to fetch, and false if its store does not say.
func (k *Keeper) MissingPacks(ctx context.Context, lane model.LaneID) (int, bool) {
	lack, answered := lanePacks{k, lane}.ask(ctx, packs.AskLack{Archived: k.archive != nil}).(packs.Lack)
	return lack.Awaited, answered
}

// ask returns the store's answer, or nil.
func (l lanePacks) ask(ctx context.Context, question any) any {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	answer, _ := l.config.Mesh.Call(ctx, actor.Addr{Node: l.config.Self, Port: actor.PacksPort(l.lane)}, question) // An error leaves no answer.
	return answer
}

// refill brings the store, from the archive, what no peer has. Copies start only from the replicas' packs.
func (l lanePacks) refill(ctx context.Context) {
	for ctx.Err() == nil {
		history.Sleep(ctx, history.UntilBeat(refillEvery))
		lack, _ := l.ask(ctx, packs.AskLack{Archived: true}).(packs.Lack)
		for _, pack := range lack.Unsupplied {
			data, err := l.archive.ReadPack(ctx, l.lane, pack)
			if err != nil && !errors.Is(err, packs.ErrLost) {
				break // The archiver reports an archive that is down.
			}
			l.ask(ctx, packs.Supply{Pack: pack, Data: data})
		}
	}
}
