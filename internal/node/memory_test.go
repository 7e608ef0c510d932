package node

import "testing"

func TestOnlyAHeapWithPointersMayTriple(t *testing.T) {
	const mib = 1 << 20
	for _, heap := range []struct {
		live, scanned uint64
		percent       int
	}{
		{0, 0, mostPercent},
		{96 * mib, 10 * mib, 200},
		{1000 * mib, 700 * mib, 200},
		{1000 * mib, 125 * mib, 50},
		{100_000 * mib, mib, 25},
	} {
		if got := collectorPercent(heap.live, heap.scanned); got != heap.percent {
			t.Errorf("%d MiB, of which %d are scanned, may grow by %d%%; want %d%%", heap.live/mib, heap.scanned/mib, got, heap.percent)
		}
	}
}
