package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	pulseFile  = "pulse"
	pulseEvery = time.Second
)

// diskPulse knows whether a journal node's disk finishes writes. A log that grows shows that. Otherwise, as on a spare, it makes one of its own.
type diskPulse struct {
	// triedAt is when it began to try, or nil if the disk has taken a write since.
	triedAt atomic.Pointer[time.Time]
}

func (p *diskPulse) watch(ctx context.Context, fs disk.FS, log *wal.Log) {
	for before := uint64(0); ctx.Err() == nil; history.Sleep(ctx, pulseEvery) {
		var entries uint64
		for _, lane := range log.Lanes() {
			entries += log.Last(lane)
		}
		p.triedAt.CompareAndSwap(nil, new(time.Now()))
		if entries != before || disk.WriteChecked(fs, pulseFile, nil) == nil {
			p.triedAt.Store(nil)
		}
		before = entries
	}
}

func (p *diskPulse) stuckFor() time.Duration {
	if at := p.triedAt.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}
