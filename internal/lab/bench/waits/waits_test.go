package waits

import (
	"testing"
	"time"
)

func near(got, want time.Duration) bool { return got >= want && got <= want+want/100 }

func TestOneBadSecondShowsInTheWorstStretch(t *testing.T) {
	var early, late Timeline
	for second := range 100 {
		for i := range 100 {
			wait := 2 * time.Millisecond
			if second == 70 && i < 10 {
				wait = 300 * time.Millisecond
			}
			[]*Timeline{&early, &late}[second/50].Add(time.Duration(second)*time.Second, wait)
		}
	}
	early.Merge(&late)
	if got := early.Percentile(0.99); !near(got, 2*time.Millisecond) || early.Count() != 10000 {
		t.Errorf("p99 of %d waits is %v", early.Count(), got)
	}
	if got := early.Worst(0, 100*time.Second); !near(got, 300*time.Millisecond) {
		t.Errorf("the worst stretch has %v", got)
	}
	if got := early.Worst(10*time.Second, 60*time.Second); !near(got, 2*time.Millisecond) {
		t.Errorf("the worst stretch before the bad second has %v", got)
	}
}

func TestAMissingReplyIsNotHidden(t *testing.T) {
	var waits Timeline
	if waits.Percentile(0.99) != 0 || waits.Worst(0, time.Hour) != 0 {
		t.Error("an empty timeline has waits")
	}
	waits.Add(time.Second, time.Millisecond)
	waits.Add(time.Second, Infinite)
	if waits.Longest() != Infinite || waits.Percentile(0.99) != Infinite || waits.Worst(0, time.Hour) != Infinite {
		t.Errorf("longest %v, p99 %v", waits.Longest(), waits.Percentile(0.99))
	}
}
