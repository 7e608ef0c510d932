package logbook

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestTheBeatFollowsQueuesAndHardlyDistance(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name         string
		floor, usual time.Duration
		producers    int
		beat, gap    time.Duration
	}{
		{"calm", 2 * ms, 2 * ms, 8, ms / 4, ms / 5},
		{"busy", 2 * ms, 3 * ms, 5, ms / 2, ms / 4},
		{"between sites", 24 * ms, 24 * ms, 5, 3 * ms / 10, ms / 2},
		{"between continents", 144 * ms, 144 * ms, 5, ms, 3 * ms},
		{"many producers", 2 * ms, 4 * ms, 30, ms, 3 * ms},
		{"loaded", 2 * ms, 8 * ms, 10, 3 * ms, 3 * ms},
		{"overloaded, at the limit of producers", 2 * ms, time.Second, 1000, longestBeat, longestBeat},
	} {
		p := newPace(1)
		p.committed(c.floor)
		p.tick(1)
		for i := range 1000 {
			p.committed(c.usual)
			p.offered(model.NodeOf(model.Worker, 1+i%c.producers))
		}
		p.tick(1)
		if beat, gap := p.beat().Round(ms/100), p.offerGap().Round(ms/100); beat != c.beat || gap != c.gap {
			t.Errorf("%s: a beat of %v and a gap of %v, want %v and %v", c.name, beat, gap, c.beat, c.gap)
		}
	}
}

func TestDistanceAloneFillsNoWindow(t *testing.T) {
	for _, commit := range []time.Duration{time.Millisecond, 22 * time.Millisecond, 60 * time.Millisecond} {
		p := newPace(1)
		for range 1000 {
			p.committed(commit)
			p.offered(model.NodeOf(model.Worker, 1))
		}
		if entries := int(commit / p.beat()); entries >= p.window() {
			t.Errorf("commits of %v: %d entries are on their way, and the window is %d", commit, entries, p.window())
		}
		// An offer is answered after its own round trip and a commit.
		if offers := int(2 * commit / p.offerGap()); offers >= 128 {
			t.Errorf("commits of %v: %d offers are on their way, which fills a producer's window", commit, offers)
		}
	}
}

func TestOnlyAHeavyLaneGivesUpTheShortestBeat(t *testing.T) {
	p := newPace(1)
	p.committed(time.Millisecond)
	for _, tick := range []struct {
		bytes int
		beat  time.Duration
	}{{heavyBytes / 2, shortestBeat}, {heavyBytes, heavyBeat}, {heavyBytes / 2, shortestBeat}} {
		p.bytes += tick.bytes
		if p.tick(1); p.beat() != tick.beat {
			t.Errorf("after a tick of %d bytes the beat is %v; want %v", tick.bytes, p.beat(), tick.beat)
		}
	}
}

func TestJitterLengthensTheBeatOnlyAsFarAsTheLoadExplains(t *testing.T) {
	for bytes, want := range map[int]time.Duration{0: lightBeat, fullBytes / 2: longestBeat / 2, 2 * fullBytes: longestBeat} {
		p := newPace(1)
		for i := range 100 {
			p.committed(time.Duration(2+i%5*10) * time.Millisecond)
		}
		p.bytes = bytes
		if p.tick(1); p.beat() != want {
			t.Errorf("after a tick of %d bytes the beat is %v; want %v", bytes, p.beat(), want)
		}
	}
}

func TestLoadedLanesShareTheEntriesOfOne(t *testing.T) {
	for _, c := range []struct {
		lanes, bytes int
		want         time.Duration
	}{{1, heavyBytes / 2, shortestBeat}, {4, heavyBytes / 4, 4 * shortestBeat}, {100, heavyBytes / 4, sharedBeat}, {8, heavyBytes / 16, sharedBeat / 2}, {8, 1000, shortestBeat}} {
		p := newPace(1)
		p.committed(time.Millisecond)
		p.bytes = c.bytes
		if p.tick(c.lanes); p.beat() != c.want {
			t.Errorf("one of %d lanes, with %d bytes in a tick, has a beat of %v; want %v", c.lanes, c.bytes, p.beat(), c.want)
		}
	}
}
