package main

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/test/tier"
)

// runHere plays every process of a short run on goroutines. The slow process leads lane 1, or is the first worker.
func runHere(t *testing.T, mode, plant string) tally {
	p := &plan{
		plant: plant, agents: 1, journals: 5, workers: 2, lanes: 2, scale: 0.02, sample: 1, ringBytes: 1 << 16,
		duration: 500 * time.Millisecond, offerGap: 2 * time.Millisecond, entryGap: time.Millisecond, slowBy: 250 * time.Millisecond,
	}
	authority, err := pki.NewAuthority()
	if err != nil || p.choose(mode) != nil {
		t.Fatal("cannot plan the run:", err)
	}
	p.slow = p.orderer(1)
	members, addresses := make([]*member, p.processes()), make([]string, p.processes())
	for i := range members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addresses[i] = listener.Addr().String()
		members[i] = &member{plan: p, self: i, addresses: addresses, listener: listener, authority: authority, dir: t.TempDir()}
	}
	var others errgroup.Group
	for _, m := range members[1:] {
		others.Go(func() error { _, err := m.play(t.Context()); return err })
	}
	outcomes, err := members[0].play(t.Context())
	if rest := others.Wait(); err != nil || rest != nil {
		t.Fatal(err, rest)
	}
	return sum(outcomes)
}

func TestChecksFailOnlyForAPlantedBug(t *testing.T) {
	tier.Long(t)
	for _, c := range []struct {
		mode, plant           string
		wrong, early, missing bool
	}{
		{mode: "today"}, {mode: "A"}, {mode: "B"}, {mode: "AB"},
		{mode: "A", plant: lastOnly, early: true},
		{mode: "AB", plant: lastOnly, early: true},
		{mode: "B", plant: minority, early: true},
		{mode: "today", plant: wrongAnswer, wrong: true},
		{mode: "today", plant: lostBranch, missing: true},
	} {
		t.Run(c.mode+" "+c.plant, func(t *testing.T) {
			t.Parallel()
			got := runHere(t, c.mode, c.plant)
			if got.Replies == 0 || (got.Wrong > 0) != c.wrong || (got.Early > 0) != c.early || (got.Missing > 0) != c.missing {
				t.Errorf("%d replies: %d wrong, %d early, %d missing", got.Replies, got.Wrong, got.Early, got.Missing)
			}
		})
	}
}
