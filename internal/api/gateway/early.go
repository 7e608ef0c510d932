package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A lane holds a message until its after_epoch, in room that all callers share. So an epoch that
// this node has not seen is taken on trust only for a few bytes, and the rest wait here at their caller's cost.
const (
	// epochSlack is how far beyond the latest known epoch an after_epoch may lie without being refused as invented.
	epochSlack = 100
	// earlyBytes a second are taken on trust from one caller.
	earlyBytes = 512 << 10
	// The rest ask each epochPoll, for up to epochPatience.
	epochPoll, epochPatience = 50 * time.Millisecond, 2 * time.Second
)

// highest is a number that only grows.
type highest struct{ atomic.Uint64 }

func (h *highest) raise(to uint64) {
	for old := h.Load(); old < to && !h.CompareAndSwap(old, to); old = h.Load() {
	}
}

// awaitEpoch returns once messages of that many bytes may be offered with an after_epoch.
func (g *Gateway) awaitEpoch(ctx context.Context, after uint64, bytes int) error {
	known := max(g.uplink.Jobs.Epoch(), g.begun.Load())
	if after <= known || after <= known+epochSlack && g.door.trustsEarly(access.CallerOf(ctx), bytes) {
		return nil
	}
	for giveUp := time.Now().Add(epochPatience); ; history.Sleep(ctx, epochPoll) {
		now, err := g.query(ctx, &journalpb.Query{})
		if err != nil {
			return err
		}
		switch g.begun.raise(now.Epoch + 1); {
		case after <= now.Epoch+1:
			return nil
		case after > known+epochSlack:
			return futureEpoch(after, now.Epoch)
		case time.Now().After(giveUp):
			return overloaded(busyHint, fmt.Errorf("after_epoch is %d, and the cluster is only at epoch %d", after, now.Epoch))
		}
	}
}

func (d *door) trustsEarly(caller access.Caller, bytes int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.allowanceOf(caller).early.AllowN(time.Now(), bytes)
}
