package hog

import (
	"testing"
	"time"
)

func TestARisingFloodOutgrowsAnyClusterAndThenHolds(t *testing.T) {
	for capacity, want := range map[int]int{100: 300, 500: 600, 5000: 9600} {
		p, before, rate := &pace{perS: 300, rising: true}, 0, 0
		for second := range time.Duration(10) {
			p.refused.Store(p.perS > float64(capacity))
			due := p.due((second + 1) * time.Second)
			before, rate = due, due-before
		}
		if rate != want {
			t.Errorf("a cluster that takes %d a second is offered %d in the end, want %d", capacity, rate, want)
		}
	}
	steady := &pace{perS: 300}
	if steady.due(time.Second); steady.due(10*time.Second) != 3000 {
		t.Error("a steady flood changed its rate")
	}
}
