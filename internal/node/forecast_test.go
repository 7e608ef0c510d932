package node

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

func TestADiskWarnsDaysBeforeItFills(t *testing.T) {
	const day, gib = daySamples, 1 << 30
	firstWarning := func(used func(minute int) int) int {
		var f diskForecast
		for minute := range 30 * day {
			f.add(uint64(max(0, 1000*gib-used(minute))))
			if reshape.DiskWarning(&reprisev1.NodeStatus{DiskLastsSeconds: f.seconds.Load()}) != "" {
				return minute
			}
		}
		return -1
	}
	sawtooth := func(minute int) int { return minute % 7 * gib / 4 }
	if at := firstWarning(func(m int) int { return m*50*gib/day + sawtooth(m) }); at < 8*day || at > 16*day+hourSamples {
		t.Errorf("a disk that fills on day 20 warns on day %.1f", float64(at)/day)
	}
	if at := firstWarning(func(m int) int { return max(0, m-5*day) * 2 * gib }); at < 5*day || at > 5*day+10 {
		t.Errorf("a disk that starts to fill fast warns after %d minutes", at-5*day)
	}
	if at := firstWarning(sawtooth); at >= 0 {
		t.Errorf("a disk that never fills warns in minute %d", at)
	}
}
