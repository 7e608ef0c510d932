package files

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// keepEmpty gives a job so many files of no size, which differ from those of any other round.
func (c *cluster) keepEmpty(job Job, round, count int) error {
	files := make([]*reprisev1.FileLayout, count)
	for i := range files {
		files[i] = &reprisev1.FileLayout{Sha256: binary.BigEndian.AppendUint64(make([]byte, 24), uint64(round<<32|i))}
	}
	_, err := c.nodes[0].Keep(c.Context(), job, model.Time(time.Now().UnixNano()), files)
	return err
}

func TestEmptyFilesCountAgainstTheirOwnerUntilTheyAreDropped(t *testing.T) {
	c := newCluster(t, Config{Memory: 128 << 20})
	c.place(1)
	if err := c.keepEmpty(alice, 0, maxListed+1); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("too long a list: %v", err)
	}
	for round := range 8 {
		c.must(c.keepEmpty(alice, round, 10_000))
	}
	if err := c.keepEmpty(alice, 8, 10_000); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Fatalf("past the bound: %v", err)
	}
	c.must(c.keepEmpty(alice, 0, 10_000))
	own := c.nodes[0].shelf
	c.must(own.drop(own.all()[0], true))
	c.must(c.keepEmpty(alice, 8, 10_000))
	c.must(c.keepEmpty(bob, 0, 10_000))
}

func TestAllResearchersTogetherLeaveRoomForALightOne(t *testing.T) {
	c := newCluster(t, Config{Memory: 128 << 20})
	c.place(1)
	var refusal error
	for i := 0; refusal == nil; i++ {
		if refusal = c.keepEmpty(Job{ID: uint64(i + 10), Owner: fmt.Sprint("r", i)}, 0, 10_000); i > 11 {
			t.Fatalf("%d researchers have 10,000 files each", i)
		}
	}
	c.must(c.keepEmpty(bob, 0, 100))
}

// keepBesideGreedy has so many researchers take all that they can, and then another keep a script's files.
func keepBesideGreedy(t *testing.T, greedy int) {
	c := newCluster(t, Config{Memory: 128 << 20})
	c.place(1)
	for i := range greedy {
		for round := 0; c.keepEmpty(Job{ID: uint64(i + 1), Owner: fmt.Sprint("r", i)}, round, 1000) == nil; {
			round++
		}
	}
	c.must(c.keepEmpty(Job{ID: 9, Owner: "eve"}, 0, 3000))
}

func TestTwoResearchersWhoTakeAllTheyCanLeaveRoomForAThird(t *testing.T) { keepBesideGreedy(t, 2) }

func TestFourResearchersWhoTakeAllTheyCanLeaveRoomForAFifth(t *testing.T) {
	knownbug.Fails(t, "eve has as many files as a journal node's memory allows")
	keepBesideGreedy(t, 4)
}

// besideDistantArchive runs a test in simulated time, on a cluster of one node.
func besideDistantArchive(t *testing.T, roundTrip time.Duration, test func(*cluster, *store.Memory)) {
	synctest.Test(t, func(t *testing.T) {
		objects, release := store.NewMemory()
		defer release()
		objects.SetRoundTrip(roundTrip)
		kept, err := archive.Open(objects.Location())
		c, n := &cluster{T: t}, &node{disk: disk.NewMem(1)}
		c.must(err)
		n.disk.SetCapacity(1 << 40)
		n.config = Config{Self: 1, Disk: n.disk, Topology: c.topology.Load, Archive: kept, Log: slog.New(slog.DiscardHandler)}
		n.start()
		c.nodes = []*node{n}
		c.place(1)
		defer n.bursts.stop()
		n.measure(t.Context())
		test(c, objects)
	})
}

func segmentOf(start, end time.Time) *historypb.Summary {
	return &historypb.Summary{Lane: 1, Start: &historypb.Position{Time: start.UnixNano()}, End: &historypb.Position{Time: end.UnixNano()}}
}

// A lane's archive falls behind unless it takes files as fast as one researcher may add them.
func TestADistantArchiveKeepsUpWithOneResearchersSmallFiles(t *testing.T) {
	besideDistantArchive(t, 5*time.Millisecond, func(c *cluster, objects *store.Memory) {
		for i := range filesPerSecond {
			c.must(c.nodes[0].save(alice, fmt.Append(nil, i)))
		}
		c.must(c.nodes[0].save(bob, small))
		began, bobs := time.Now(), time.Duration(0)
		objects.SetFault(func(key string, _ bool) (bool, error) {
			if strings.Contains(key, "job-2-") {
				bobs = time.Since(began)
			}
			return false, nil
		})
		c.wantNamed(c.T, segmentOf(began, began), filesPerSecond+1)
		if took := time.Since(began); took > time.Second || bobs > took/2 {
			c.Errorf("the files of one second hold up the lane's archive for %v, and another's file for %v", took, bobs)
		}
	})
}

func TestOneResearchersBurstOfSmallFilesHoldsBackNoSegment(t *testing.T) {
	besideDistantArchive(t, 100*time.Millisecond, func(c *cluster, _ *store.Memory) {
		const burst = maxListed / 4
		var acknowledged atomic.Bool
		var saving sync.WaitGroup
		defer saving.Wait()
		saving.Go(func() {
			for c.keepEmpty(alice, 0, burst) != nil {
				time.Sleep(time.Second)
			}
			acknowledged.Store(true)
		})
		for began, end := time.Now(), time.Now(); end.Sub(began) < 2*claimLag; end = end.Add(5 * time.Second) {
			time.Sleep(time.Until(end))
			due := acknowledged.Swap(false)
			named, err := c.nodes[0].Secure(c.Context(), segmentOf(end.Add(-5*time.Second), end))
			if c.must(err); time.Since(end) > 5*time.Second {
				c.Errorf("the burst holds up the lane's archive for %v", time.Since(end))
			}
			if due && (len(named) != burst || !c.nodes[0].config.Archive.HasClaim(c.Context(), named[0])) {
				c.Errorf("the segment in which it is acknowledged names %d files", len(named))
			} else if due {
				return
			}
		}
		c.Error("the burst is never acknowledged")
	})
}

// whileSaving has segments secured for a minute, beside so many savers. It fails if one is held up, or lacks a file that was acknowledged.
func (c *cluster) whileSaving(savers int, save func(round int) error) {
	ctx, stop := context.WithCancel(c.Context())
	var saving sync.WaitGroup
	var rounds, saved atomic.Int64
	defer saving.Wait()
	defer stop()
	for range savers {
		saving.Go(func() {
			for round := rounds.Add(1); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if save(int(round)) == nil {
					round = rounds.Add(1)
					saved.Add(1)
				}
			}
		})
	}
	all := map[string]bool{}
	for began, end := time.Now(), time.Now(); end.Sub(began) < claimLag; end = end.Add(5 * time.Second) {
		time.Sleep(time.Until(end))
		due := saved.Load()
		named, err := c.nodes[0].Secure(ctx, segmentOf(end.Add(-5*time.Second), end))
		for _, name := range named {
			all[name] = true
		}
		if err != nil || time.Since(end) > 5*time.Second || int64(len(all)) < due {
			c.Errorf("after %v, the lane's archive is held up for %v, and has %d files of %d claims: %v", end.Sub(began), time.Since(end), len(all), due, err)
			return
		}
	}
	if saved.Load() < int64(savers) {
		c.Errorf("only %d claims are acknowledged", saved.Load())
	}
}

func TestNorDoFilesThatComeAFewAtATime(t *testing.T) {
	for roundTrip, few := range map[time.Duration]int{100 * time.Millisecond: 15, 140 * time.Millisecond: 1, 500 * time.Millisecond: 1} {
		besideDistantArchive(t, roundTrip, func(c *cluster, _ *store.Memory) {
			c.whileSaving(8, func(round int) error { return c.keepEmpty(alice, round, few) })
		})
	}
}

func TestNorDoTheFilesOfManyResearchers(t *testing.T) {
	besideDistantArchive(t, 100*time.Millisecond, func(c *cluster, _ *store.Memory) {
		c.whileSaving(4, func(round int) error {
			return c.keepEmpty(Job{ID: uint64(round), Owner: fmt.Sprint("r", round)}, round, 5)
		})
	})
}

func TestNorDoesALargeFile(t *testing.T) {
	besideDistantArchive(t, time.Millisecond, func(c *cluster, _ *store.Memory) {
		n := c.nodes[0]
		n.config.WritesPerSecond = 1 << 20
		n.Store = Open(n.config)
		defer n.bursts.stop()
		large, job := make([]byte, 5*client.PieceBytes), alice
		for i := range 5 {
			large[i*client.PieceBytes] = byte(i)
		}
		job.Alone = true
		c.whileSaving(1, func(round int) error {
			if round > 1 {
				return errors.New("one will do")
			}
			return n.save(job, large)
		})
	})
}

func TestABurstWaitsLittleForAnArchiveThatIsQuickOrDown(t *testing.T) {
	besideDistantArchive(t, time.Millisecond, func(c *cluster, objects *store.Memory) {
		round := 0
		wantWithin := func(what string, most time.Duration) {
			began := time.Now()
			round++
			if c.must(c.keepEmpty(alice, round, 1000)); time.Since(began) > most {
				c.Errorf("%s, a burst waits for %v", what, time.Since(began))
			}
			time.Sleep(time.Second)
		}
		wantWithin("with a quick archive", 50*time.Millisecond)
		objects.SetFault(func(string, bool) (bool, error) { return false, errors.New("refused") })
		wantWithin("with one that refuses", 50*time.Millisecond)
		objects.SetFault(nil)
		silent := make(chan struct{})
		objects.SetDelay(func(string) { <-silent })
		wantWithin("with one that falls silent", burstPatience+time.Second)
		wantWithin("with one that has been silent", 0)
		close(silent)
		c.wantNamed(c.T, segmentOf(time.Now(), time.Now()), 4000)
	})
}

func TestADistantArchiveSlowsOnlyThoseWhoWouldHoldItBack(t *testing.T) {
	besideDistantArchive(t, 100*time.Millisecond, func(c *cluster, _ *store.Memory) {
		ctx, stop := context.WithCancel(c.Context())
		var floods sync.WaitGroup
		defer floods.Wait()
		defer stop()
		for _, job := range []Job{alice, {ID: 3, Owner: "carol"}} {
			floods.Go(func() {
				for round := 0; ctx.Err() == nil; round++ {
					_ = c.keepEmpty(job, round, filesPerSecond/4)
					time.Sleep(time.Second)
				}
			})
		}
		var lag, worst time.Duration
		for began, end := time.Now(), time.Now(); end.Sub(began) < 6*time.Minute; end = end.Add(5 * time.Second) {
			time.Sleep(time.Until(end))
			c.must(c.nodes[0].secure(ctx, segmentOf(end.Add(-5*time.Second), end)))
			lag = time.Since(end)
			worst = max(worst, lag)
			asked := time.Now()
			if c.must(c.keepEmpty(bob, int(end.Unix()), 20)); time.Since(asked) > 0 {
				c.Errorf("a light researcher waited for %v", time.Since(asked))
			}
		}
		if worst > 5*time.Second {
			c.Errorf("the archive is %v behind, and was at most %v", lag, worst)
		}
	})
}

func refusingArchive(t *testing.T) *archive.Archive {
	objects, release := store.NewMemory()
	t.Cleanup(release)
	objects.SetFault(func(string, bool) (bool, error) { return false, errors.New("refused") })
	kept, err := archive.Open(objects.Location())
	if err != nil {
		t.Fatal(err)
	}
	return kept
}

func TestWithAnArchiveTooManyFilesWaitAndLeaveEarly(t *testing.T) {
	c := newCluster(t, Config{Memory: 4 << 20, Archive: refusingArchive(t)})
	c.place(1)
	c.must(c.keepEmpty(alice, 0, 2000))
	if err := c.keepEmpty(alice, 1, 2000); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("past the bound: %v", err)
	}
	if hers, his := c.nodes[0].keepFor(alice.claim(), time.Hour), c.nodes[0].keepFor(bob.claim(), time.Hour); hers != 0 || his != time.Hour {
		t.Errorf("her files stay for %v, and his for %v", hers, his)
	}
}

func TestOnlyWhatOutrunsTheArchiveWaits(t *testing.T) {
	c := newCluster(t, Config{Archive: refusingArchive(t)})
	c.place(1)
	c.must(c.keepEmpty(alice, 0, maxListed))
	if err := c.keepEmpty(alice, 1, maxListed); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("ahead of the pace: %v", err)
	} else if refusal, _ := errors.AsType[*connect.Error](err); refusal.Meta().Get(client.NoRoomHeader) == "" {
		t.Errorf("no client would wait after %v", err)
	}
	c.must(c.keepEmpty(alice, 0, maxListed))
	c.must(c.keepEmpty(alice, 2, 20))
	c.must(c.keepEmpty(bob, 0, maxListed))
}

// A holder remembers only in memory which claims are not yet acknowledged.
func TestALargeFileHoldsBackNoSegmentAfterItsHoldersRestart(t *testing.T) {
	knownbug.Fails(t, "after a restart, the lane's archive is held up")
	for _, when := range []string{"without", "after"} {
		besideDistantArchive(t, time.Millisecond, func(c *cluster, _ *store.Memory) {
			n := c.nodes[0]
			n.config.WritesPerSecond = 1 << 20
			n.Store = Open(n.config)
			large, job, began := make([]byte, 5*client.PieceBytes), alice, time.Now()
			for i := range 5 {
				large[i*client.PieceBytes] = byte(i)
			}
			job.Alone = true
			var saving sync.WaitGroup
			defer saving.Wait()
			defer n.bursts.stop()
			saving.Go(func() { _ = n.save(job, large) })
			for synctest.Wait(); len(n.shelf.all()) == 0; synctest.Wait() {
				time.Sleep(100 * time.Millisecond)
			}
			if when == "after" {
				n.bursts.stop()
				saving.Wait()
				n.Store = Open(n.config)
				defer n.bursts.stop()
			}
			end := time.Now()
			_, err := n.Secure(c.Context(), segmentOf(began, end))
			if c.must(err); time.Since(end) > 5*time.Second {
				c.Fatalf("%s a restart, the lane's archive is held up for %v", when, time.Since(end))
			}
		})
	}
}
