package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

const (
	pulseFile  = "pulse"
	pulseEvery = time.Second
	// hungRounds are counted, so that a pause of this process is only one.
	hungRounds = int(stall.Limit / pulseEvery)
)

// diskPulse knows whether a journal node's disk finishes writes. A log that grows shows that. Otherwise, as on a spare, it makes one of its own.
// A disk whose writes fail is stuck. One whose writes do not even return is hung too, and so may be whatever else uses it.
type diskPulse struct {
	// triedAt is when it began to try, or nil if the disk has taken a write since.
	triedAt atomic.Pointer[time.Time]
	spell   atomic.Pointer[soundSpell]
}

// soundSpell lasts until the disk hangs.
type soundSpell struct {
	context.Context
	end context.CancelFunc
}

func newDiskPulse() *diskPulse {
	p := new(diskPulse)
	p.beginSpell()
	return p
}

func (p *diskPulse) beginSpell() {
	ctx, end := context.WithCancel(context.Background())
	p.spell.Store(&soundSpell{ctx, end})
}

// untilHung returns a context that ends when the disk hangs, and has ended while it does.
func (p *diskPulse) untilHung() context.Context { return p.spell.Load().Context }

func (p *diskPulse) hung() bool { return p.untilHung().Err() != nil }

func (p *diskPulse) watch(ctx context.Context, fs disk.FS, log *wal.Log) {
	p.beat(ctx, func() error { return disk.WriteChecked(fs, pulseFile, nil) }, func() (entries uint64) {
		for _, lane := range log.Lanes() {
			entries += log.Last(lane)
		}
		return entries
	})
}

func (p *diskPulse) beat(ctx context.Context, write func() error, entries func() uint64) {
	var (
		writer  sync.WaitGroup
		writing atomic.Bool
	)
	defer writer.Wait()
	for before, waited := uint64(0), 0; ctx.Err() == nil; history.Sleep(ctx, pulseEvery) {
		p.triedAt.CompareAndSwap(nil, new(time.Now()))
		switch now := entries(); {
		case now != before:
			p.triedAt.Store(nil)
			before, waited = now, 0
		case writing.Swap(true):
			waited++
		default:
			waited = 0
			writer.Go(func() {
				defer writing.Store(false)
				if write() == nil {
					p.triedAt.Store(nil)
				}
			})
		}
		if waited >= hungRounds {
			p.spell.Load().end()
		} else if p.hung() {
			p.beginSpell()
		}
	}
}

func (p *diskPulse) stuckFor() time.Duration {
	if at := p.triedAt.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}
