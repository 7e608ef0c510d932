package stages

import (
	"testing"
	"time"
)

func TestATimeIsReportedAtMostAnEighthTooLong(t *testing.T) {
	for d := time.Duration(0); d < time.Minute; d += d/50 + 100 {
		if bound := Bound(bucketOf(d)); bound <= d || bound > d+max(d/8, time.Microsecond) {
			t.Fatalf("%v is counted as below %v", d, bound)
		}
	}
}

func TestPercentiles(t *testing.T) {
	before, sumBefore := Relay.Read()
	for range 98 {
		Relay.Took(time.Millisecond)
	}
	Relay.Took(-time.Second)
	Relay.Took(time.Hour)
	h, sum := Relay.Read()
	for i := range h {
		h[i] -= before[i]
	}
	if h.Samples() != 100 || sum-sumBefore != time.Hour+98*time.Millisecond || h.Percentile(0.99) != 1024*time.Microsecond || h.Percentile(1) < time.Minute {
		t.Errorf("%d samples of %v in all, with a p99 of %v and at most %v", h.Samples(), sum, h.Percentile(0.99), h.Percentile(1))
	}
	if p := new(Histogram).Percentile(0.5); p != 0 {
		t.Errorf("no samples have a median of %v", p)
	}
}

func BenchmarkTook(b *testing.B) {
	for b.Loop() {
		Log.Took(time.Millisecond)
	}
}
