package lane

import (
	"testing"
	"time"
)

func TestOnlyWaitsOneAfterAnotherMakeATwinTardy(t *testing.T) {
	const late = 4 * promptWithin
	var c claims
	var now time.Duration
	var next uint64
	// round has one copy claim some marks twice, and its twin do the same after a delay.
	round := func(marks uint64, delay time.Duration) int {
		for _, by := range []claim{{1, 1}, {2, 2}} {
			for i := range 2 * marks {
				c.second(0, next+i%marks, by, now)
			}
			now += delay
		}
		next += marks
		return c.delays[0].count
	}
	if count := round(100, late); count != 1 {
		t.Errorf("one pause counts %d times", count)
	}
	if round(1, late); round(1, late) != tardyAfter {
		t.Errorf("three waits count as %v", c.delays[0])
	}
	if count := round(1, promptWithin); count != 0 {
		t.Errorf("a twin that is prompt again still has %d against it", count)
	}
}

func TestAWorkersWordSettlesOnlyEpochsThatAreAgreed(t *testing.T) {
	d := &dataDuties{leader: &leader{verifier: newVerifier(1, 0)}}
	shard := d.verifier.shards[0]
	shard.Run(1, 1, 0).Add(0, 10, nil)
	shard.Run(2, 2, 0).Add(0, 4, nil)
	shard.Compare(2)
	if ahead, modest, unknown := d.settledBy(0, 1, 10), d.settledBy(0, 1, 3), d.settledBy(0, 3, 10); ahead != 4 || modest != 3 || unknown != 0 {
		t.Errorf("want epochs 4, 3 and 0, got %d, %d and %d", ahead, modest, unknown)
	}
}
