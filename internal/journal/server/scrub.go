package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A scrub reads scrubBytes and then rests, which leaves the disk to the lanes: 8 MiB a second.
	scrubBytes = 1 << 20
	scrubRest  = 125 * time.Millisecond
	// repairPatience is how many rests it waits for a peer to supply a damaged entry.
	repairPatience = 80
)

// Scrub reads every committed entry on the node's disk, and the packs that they name, whose store it tells of damage.
// A failed read makes the
// lane fetch the entry from a peer, so damage is mended while the peers' copies
// are still sound. It returns how many repairs it waited for, and what is beyond repair.
func (n *Node) Scrub(ctx context.Context, repair func(to actor.Addr, msg any)) (repairs int, err error) {
	for _, id := range n.Lanes() {
		mended, laneErr := n.scrubLane(ctx, id, repair)
		repairs, err = repairs+mended, errors.Join(err, laneErr)
	}
	return repairs, err
}

func (n *Node) scrubLane(ctx context.Context, id model.LaneID, repair func(actor.Addr, any)) (repairs int, beyondRepair error) {
	var seen [model.ShardsPerLane]*journalpb.Layout
	end, waited := n.View(id).Applied()+1, 0
	for next := n.log.First(id); next < end && ctx.Err() == nil; rest(ctx, scrubRest) {
		entries, err := n.log.Entries(id, next, end, scrubBytes)
		switch {
		case err == nil:
			repairs, waited = repairs+min(waited, 1), 0
			next += uint64(len(entries))
			repairs += n.scrubPacks(ctx, id, entries, &seen, repair)
		case errors.Is(err, wal.ErrCompacted):
			next = n.log.First(id)
		case !errors.Is(err, wal.ErrDamaged):
			return repairs, nil // The lane has moved away.
		case waited < repairPatience:
			waited++
		default:
			return repairs, fmt.Errorf("no peer has repaired %w", err)
		}
	}
	return repairs, nil
}

// scrubPacks reads the packs that are new in each lasting checkpoint, given each shard's last. It returns how many need repair.
func (n *Node) scrubPacks(ctx context.Context, id model.LaneID, entries []wal.Entry, last *[model.ShardsPerLane]*journalpb.Layout, repair func(actor.Addr, any)) (repairs int) {
	for _, entry := range entries {
		for in := range model.Inputs(entry.Data) {
			if in.Kind != model.KindChunk {
				continue
			}
			chunk, err := ledger.ReadChunk(in.Body)
			if err != nil || chunk.Layout == nil || chunk.Layout.Passing {
				continue
			}
			for _, pack := range packs.Beyond(chunk.Layout, last[chunk.Shard]) {
				if _, err := (packs.Files{FS: n.cfg.Disk, Lane: id}).Read(packs.Whole(pack)); err != nil && ctx.Err() == nil {
					repair(actor.Addr{Node: n.cfg.ID, Port: actor.PacksPort(id)}, packs.Repair{Pack: pack})
					repairs++
				}
				rest(ctx, scrubRest*time.Duration(pack.Size)/scrubBytes)
			}
			last[chunk.Shard] = chunk.Layout
		}
	}
	return repairs
}

func rest(ctx context.Context, d time.Duration) {
	ctx, stop := context.WithTimeout(ctx, d)
	defer stop()
	<-ctx.Done()
}
