package archive

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
)

func TestAReplicaWaitsOnlyForThoseThatKeepUp(t *testing.T) {
	const segment, down = 100, 0
	for _, c := range []struct {
		first, second uint64
		waited        time.Duration
		want          bool
	}{
		{segment, segment, 0, false},
		{down, segment, 0, false},
		{down, down, 0, true},
		{segment - 50, down, 0, true},
		{segment, down, turnLength, true},
		{segment, segment, turnLength, false},
		{segment, segment, 2 * turnLength, true},
	} {
		journal := historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{Replicas: []uint32{1, 2, 3}}}})
		a := &Archiver{Self: 3, Index: index.New(index.Config{Journal: journal}), Peer: func(_ context.Context, node model.NodeID) (Peer, error) {
			if archived := []uint64{c.first, c.second}[node-1]; archived != down {
				return Peer{Archived: archived}, nil
			}
			return Peer{Archived: segment}, errors.New("down")
		}}
		synctest.Test(t, func(t *testing.T) {
			if a.hasTurn(t.Context(), segment, time.Now().Add(-c.waited), time.Now()) != c.want {
				t.Errorf("not so: %+v", c)
			}
		})
	}
}

func TestAReplicaStandsInOnlyForOneThatMakesNoProgress(t *testing.T) {
	const segment = 100
	for name, c := range map[string]struct {
		// The first replica works for so long, and then rests or not.
		works time.Duration
		rests bool
		// afterOutage says that this replica has just failed too.
		afterOutage bool
		want        time.Duration
	}{
		"it never begins":                   {},
		"it stops":                          {works: 20 * time.Second, want: 20*time.Second + turnLength},
		"it fails":                          {works: 20 * time.Second, rests: true, want: 21 * time.Second},
		"its own link is slow":              {works: time.Hour, want: raceRest},
		"it is silent after an outage":      {afterOutage: true, want: turnLength},
		"it still fails after an outage":    {afterOutage: true, rests: true, want: 2*retryAfter + time.Second},
		"it works on a backlog of segments": {afterOutage: true, works: 30 * time.Second, want: 30*time.Second + turnLength},
	} {
		journal := historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{Replicas: []uint32{1, 2, 3}}}})
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			a := &Archiver{Self: 2, Index: index.New(index.Config{Journal: journal}), Peer: func(context.Context, model.NodeID) (Peer, error) {
				passed := time.Since(began) + 1
				return Peer{Archived: segment, Worked: uint64(min(passed, c.works)), Resting: c.rests && passed > c.works+time.Second/2}, nil
			}}
			if a.turns.racedAt = began; c.afterOutage {
				a.turns.noteFailure()
			}
			for !a.hasTurn(t.Context(), segment, began.Add(-time.Hour), began) {
				time.Sleep(time.Second)
			}
			if time.Since(began) != c.want {
				t.Errorf("if %s, the second waits %v, and not %v", name, time.Since(began), c.want)
			}
		})
	}
}

// followFirst has the second replica follow a first that needs some time for each of a lane's segments, which close every 5 s from some
// time ago. It returns the age of the last when it was archived, and how many the second uploaded.
func followFirst(t *testing.T, backlog, firstTakes, secondTakes time.Duration) (lag time.Duration, uploads int) {
	journal := historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{Replicas: []uint32{1, 2, 3}}}})
	synctest.Test(t, func(t *testing.T) {
		const segments = 60
		began := time.Now()
		closed := func(segment uint64) time.Time { return began.Add(time.Duration(segment)*5*time.Second - backlog) }
		var first, second atomic.Uint64
		var working sync.WaitGroup
		defer working.Wait()
		working.Go(func() {
			for ; first.Load() < segments; first.Store(max(first.Load()+1, second.Load())) {
				time.Sleep(max(time.Until(closed(first.Load())), 0) + firstTakes)
			}
		})
		a := &Archiver{Self: 2, Index: index.New(index.Config{Journal: journal}), Peer: func(context.Context, model.NodeID) (Peer, error) {
			return Peer{Archived: first.Load(), Worked: uint64(time.Since(began) + 1)}, nil
		}}
		for segment := range uint64(segments) {
			time.Sleep(time.Until(closed(segment)))
			for waiting := time.Now(); first.Load() <= segment; time.Sleep(2 * pollEvery) {
				if a.hasTurn(t.Context(), segment, closed(segment), waiting) {
					time.Sleep(secondTakes)
					a.turns.uploaded, a.turns.took, uploads = segment+1, secondTakes, uploads+1
					second.Store(segment + 1)
					break
				}
			}
			lag = time.Since(closed(segment))
		}
	})
	return lag, uploads
}

func TestAReplicaThatLosesGroundKeepsItsTurnOnlyIfTheNextIsNoQuicker(t *testing.T) {
	for _, takes := range []time.Duration{6 * time.Second, 13 * time.Second, 40 * time.Second} {
		if lag, _ := followFirst(t, 0, takes, 100*time.Millisecond); lag > turnLength {
			t.Errorf("beside a replica that needs %v for a segment, the archive is %v behind", takes, lag)
		}
	}
	if _, uploads := followFirst(t, time.Minute, 3*time.Second, 3*time.Second); uploads > 0 {
		t.Errorf("%d segments of a backlog that shrinks are uploaded twice", uploads)
	}
	if _, uploads := followFirst(t, 0, 7*time.Second, 7*time.Second); uploads > 8 {
		t.Errorf("%d of 60 segments are uploaded twice to a slow store", uploads)
	}
}
