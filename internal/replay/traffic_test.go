package replay

import "testing"

// Machine 0 wakes machine 1, which answers. The totals agree at times when the pairs do not.
func TestCrossingsBetweenMachinesAreWorkUnderWay(t *testing.T) {
	s := newScheduler(t.Context(), nil)
	traffic := newTraffic(s, 2)
	for i, step := range []struct {
		machine        int
		sent, received []uint64
		atRest         bool
	}{
		{0, []uint64{0, 7}, []uint64{0, 0}, false},
		{0, []uint64{0, 7}, []uint64{0, 7}, false},
		{1, []uint64{7, 0}, []uint64{7, 0}, true},
		{1, []uint64{7, 0}, []uint64{9, 0}, false},
		{0, []uint64{0, 9}, []uint64{0, 7}, true},
	} {
		if traffic.count(step.machine, step.sent, step.received); (s.underWay.Load() == 0) != step.atRest {
			t.Errorf("after step %d, %d things are under way", i, s.underWay.Load())
		}
	}
}
