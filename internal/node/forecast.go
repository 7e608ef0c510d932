package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Free space is sampled each minute. The last hour shows a new trend, and the last day a slow one under the log's comings and goings.
const (
	leastSamples = 10
	hourSamples  = 60
	daySamples   = 24 * hourSamples
)

// diskForecast says how long a disk's free space lasts.
type diskForecast struct {
	samples []uint64
	seconds atomic.Uint64
}

func (f *diskForecast) add(free uint64) {
	f.samples = append(f.samples[max(0, len(f.samples)-daySamples):], free)
	minutes, perSecond := len(f.samples)-1, 0.0
	for _, span := range []int{min(minutes, hourSamples), minutes} {
		if span >= leastSamples {
			perSecond = max(perSecond, (float64(f.samples[minutes-span])-float64(free))/float64(60*span))
		}
	}
	const tenYears = 10 * 365 * 86400
	if perSecond == 0 {
		f.seconds.Store(0)
	} else {
		f.seconds.Store(uint64(min(max(1, float64(free)/perSecond), tenYears)))
	}
}

// watch samples until the context ends, and logs a warning each hour while there is one.
func (f *diskForecast) watch(ctx context.Context, fs disk.FS, node string, log *slog.Logger) {
	for quietUntil := time.Now(); ctx.Err() == nil; history.Sleep(ctx, time.Minute) {
		f.add(freeBytes(fs))
		if warning := reshape.DiskWarning(&reprisev1.NodeStatus{Node: node, DiskLastsSeconds: f.seconds.Load()}); warning != "" && time.Now().After(quietUntil) {
			log.Warn(warning)
			quietUntil = time.Now().Add(time.Hour)
		}
	}
}
