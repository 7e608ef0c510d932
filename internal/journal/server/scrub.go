package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

const (
	// A scrub reads scrubBytes and then rests, which leaves the disk to the lanes: 8 MiB a second.
	scrubBytes = 1 << 20
	scrubRest  = 125 * time.Millisecond
	// repairPatience is how many rests it waits for a peer to supply a damaged entry.
	repairPatience = 80
)

// Scrub reads every committed entry on the node's disk. A failed read makes the
// lane fetch the entry from a peer, so damage is mended while the peers' copies
// are still sound. It returns how many repairs it waited for, and what is beyond repair.
func (n *Node) Scrub(ctx context.Context) (repairs int, err error) {
	for _, id := range n.Lanes() {
		mended, laneErr := n.scrubLane(ctx, id)
		repairs, err = repairs+mended, errors.Join(err, laneErr)
	}
	return repairs, err
}

func (n *Node) scrubLane(ctx context.Context, id model.LaneID) (repairs int, beyondRepair error) {
	end, waited := n.View(id).Applied()+1, 0
	for next := n.log.First(id); next < end && ctx.Err() == nil; history.Sleep(ctx, scrubRest) {
		entries, err := n.log.Entries(id, next, end, scrubBytes)
		switch {
		case err == nil:
			repairs, waited = repairs+min(waited, 1), 0
			next += uint64(len(entries))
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
