package node

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

func TestADiskIsHungOnlyWhileNoWriteReturns(t *testing.T) {
	for name, c := range map[string]struct {
		takes       time.Duration
		err         error
		logGrows    bool
		stuck, hung bool
	}{
		"sound":            {},
		"slow":             {takes: 3500 * time.Millisecond},
		"full":             {err: syscall.ENOSPC, stuck: true},
		"busy with a log":  {takes: time.Minute, logGrows: true},
		"silent, and back": {takes: time.Minute, stuck: true, hung: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, began, mended := newDiskPulse(), time.Now(), 30*time.Second
				first := p.untilHung()
				go p.beat(t.Context(), func() error {
					time.Sleep(min(c.takes, mended-time.Since(began)))
					return c.err
				}, func() uint64 {
					if c.logGrows {
						return uint64(max(0, time.Since(began)))
					}
					return 0
				})
				time.Sleep(stall.Limit + pulseEvery/2)
				if stuck := p.stuckFor() >= stall.Limit; stuck != c.stuck || p.hung() != c.hung {
					t.Errorf("stuck is %v, and hung is %v", stuck, p.hung())
				}
				if time.Sleep(mended); p.hung() || (first.Err() != nil) != c.hung {
					t.Errorf("afterwards hung is %v, and the first calls' context has %v", p.hung(), first.Err())
				}
			})
		})
	}
}

// silentDisk tells its free space once.
type silentDisk struct {
	disk.FS
	asked atomic.Int64
	back  <-chan struct{}
}

func (d *silentDisk) Free() (int64, error) {
	if d.asked.Add(1) > 1 {
		<-d.back
	}
	return 7, nil
}

func TestAHungDiskHoldsUpNoStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := &silentDisk{back: t.Context().Done()}
		free := &freeSpace{fs: silent}
		for range 100 {
			if got := free.bytes(); got != 7 {
				t.Fatalf("%d bytes are free", got)
			}
		}
		if asked := silent.asked.Load(); asked != 2 {
			t.Errorf("the disk was asked %d times", asked)
		}
	})
}
