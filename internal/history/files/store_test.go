package files

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/test/tier"
)

var small, large = noise(1, 1000), noise(2, client.PieceBytes+1000)

func expectCode(t *testing.T, err error, code connect.Code, words string) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != code || !strings.Contains(err.Error(), words) {
		t.Fatalf("got the error %v, and want %v with %q", err, code, words)
	}
}

func TestAFileIsAcknowledgedOnceAMajorityWouldKeepItThroughAPowerCut(t *testing.T) {
	c := newCluster(t, Config{})
	c.nodes[0].stop()
	c.nodes[1].stop()
	expectCode(t, c.nodes[3].save(alice, large), connect.CodeUnavailable, "need 2 replicas")
	c.nodes[1].start()
	for _, data := range [][]byte{large, {}} {
		c.must(c.nodes[3].save(alice, data))
		for _, n := range c.nodes[1:3] {
			n.disk.CrashLosingAll()
			n.start()
			c.expectAlone(n, alice, data)
		}
	}
}

func TestASilentHolderDelaysNoUploadForLong(t *testing.T) {
	tier.RealClock(t)
	c := newCluster(t, Config{})
	c.nodes[2].serving.Store(new(http.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))))
	began := time.Now()
	for i := range 50 {
		c.must(c.nodes[0].save(alice, noise(byte(i), 10)))
	}
	if took := time.Since(began); took > piecePatience/2 {
		t.Errorf("50 files took %v", took)
	}
}

func TestAHolderGetsBackWhatItLacks(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"an empty disk":   func(n *node) { n.disk.Wipe() },
		"deleted pieces":  func(n *node) { _ = n.disk.RemoveAll(piecesFolder) },
		"a damaged piece": func(n *node) { n.disk.FlipBit(piecesFolder) },
		"a damaged claim": func(n *node) { n.disk.FlipBit(claimsFolder) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, Config{})
			n := c.nodes[1]
			c.must(n.save(alice, large))
			c.settle()
			harm(n)
			n.start()
			c.settle()
			c.expect(n, alice, large)
			c.settle()
			c.expectAlone(n, alice, large)
		})
	}
}

func TestDamageToEveryCopyIsAnErrorAndNoWrongByte(t *testing.T) {
	c := newCluster(t, Config{})
	c.must(c.nodes[0].save(alice, small))
	c.settle()
	for _, n := range c.nodes {
		n.disk.FlipBit(piecesFolder)
	}
	c.nodes[0].Scrub(t.Context())
	got, err := c.nodes[1].read(alice, layoutOf(small).Sha256)
	if expectCode(t, err, connect.CodeDataLoss, "damaged or lost"); len(got) > 0 || len(c.nodes[0].Problems()) != 1 {
		t.Errorf("got %d bytes, and the problems %q", len(got), c.nodes[0].Problems())
	}
}

func TestAFileThatWasGivenUnderAnothersHashIsNeverWhole(t *testing.T) {
	c := newCluster(t, Config{})
	c.must(c.nodes[0].save(alice, large))
	lie := layoutOf(large)
	lie.Sha256 = layoutOf(small).Sha256
	_, err := c.nodes[0].keep(alice, lie)
	c.must(err)
	got, err := c.nodes[0].read(alice, lie.Sha256)
	if expectCode(t, err, connect.CodeDataLoss, "another hash"); len(got) == len(large) {
		t.Error("all of it came")
	}
	lie.Pieces = lie.Pieces[:1]
	_, err = c.nodes[0].keep(alice, lie)
	expectCode(t, err, connect.CodeInvalidArgument, "one more for each")
}

func TestAReplicaThatLeavesKeepsItsFilesUntilTheHoldersHaveThem(t *testing.T) {
	c := newCluster(t, Config{})
	leaver, newcomer := c.nodes[0], c.nodes[3]
	c.nodes[2].stop()
	c.must(leaver.save(alice, small))
	newcomer.stop()
	c.place(2, 3, 4)
	for i, absent := range []*node{newcomer, c.nodes[2]} {
		if c.settle(); leaver.Owed() != 1-i {
			t.Errorf("with %d holders up, it owes %d files", i+1, leaver.Owed())
		}
		c.expectAlone(leaver, alice, small)
		absent.start()
	}
	if c.settle(); leaver.disk.Used() != 0 {
		t.Errorf("it still has %v", leaver.disk.Names())
	}
	c.expectAlone(newcomer, alice, small)
}

func TestTwoNodesDoNotLeaveAFileToEachOther(t *testing.T) {
	c := newCluster(t, Config{})
	c.must(c.nodes[0].save(alice, small))
	c.settle()
	c.place(2)
	stale := c.topology.Load()
	c.nodes[0].Store.config.Topology = func() *journalpb.Topology { return stale }
	c.place(1)
	c.settle()
	c.expect(c.nodes[3], alice, small)
}

func TestContentIsStoredOnceAndItsHashGrantsNothing(t *testing.T) {
	c := newCluster(t, Config{})
	n, again, reborn := c.nodes[0], alice, alice
	again.ID, reborn.Submitted = 3, time.Unix(1, 0)
	c.must(n.save(alice, large))
	for _, job := range []Job{bob, again, reborn} {
		_, err := n.read(job, layoutOf(large).Sha256)
		expectCode(t, err, connect.CodeNotFound, "has no file")
	}
	for job, want := range map[Job]int{again: 0, bob: 2} {
		if lacking, err := n.keep(job, layoutOf(large)); err != nil || len(lacking) != want {
			t.Errorf("%s must send %d pieces, and not %d; error %v", job.Owner, len(lacking), want, err)
		}
	}
	c.must(n.save(bob, large))
	c.settle()
	if c.expect(n, bob, large); n.disk.Used() > int64(len(large))+4096 {
		t.Errorf("the disk holds %d bytes", n.disk.Used())
	}
}

func TestPiecesThatNoJobTakesCountUntilTheyAreCollected(t *testing.T) {
	c := newCluster(t, Config{Quota: 6 << 20})
	c.must(c.nodes[0].save(alice, small))
	c.must(c.nodes[0].Put(t.Context(), alice, 3<<20, bytes.NewReader(large)))
	for _, n := range c.nodes {
		n.start()
	}
	expectCode(t, c.nodes[0].save(alice, large), connect.CodeResourceExhausted, "files_mib")
	expectCode(t, c.nodes[0].Put(t.Context(), alice, 4<<20, bytes.NewReader(large)), connect.CodeResourceExhausted, "files_mib")
	c.must(c.nodes[0].save(bob, large))
	for _, n := range c.nodes {
		c.must(n.shelf.collect(time.Now()))
		if left, _ := n.disk.List(looseFolder); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	}
	c.must(c.nodes[0].save(alice, large))
	c.expect(c.nodes[0], alice, small)
}

func TestFilesLeaveTheLogItsRoom(t *testing.T) {
	c := newCluster(t, Config{})
	c.nodes[1].disk.SetCapacity(2 * wal.DefaultReserveBytes)
	c.must(c.nodes[0].save(alice, large))
	if c.settle(); c.nodes[1].disk.Used() > smallPiece || !strings.Contains(strings.Join(c.nodes[0].Problems(), ""), "too full") {
		t.Errorf("the full node has %v, and the problems are %q", c.nodes[1].disk.Names(), c.nodes[0].Problems())
	}
	c.nodes[2].disk.SetCapacity(2 * wal.DefaultReserveBytes)
	expectCode(t, c.nodes[0].save(bob, large), connect.CodeResourceExhausted, "too full")
	expectCode(t, c.nodes[0].save(bob, large[:400<<10]), connect.CodeUnavailable, "too full")
	c.must(c.nodes[0].save(bob, small))
	for _, n := range c.nodes {
		n.disk.SetCapacity(wal.DefaultReserveBytes)
	}
	expectCode(t, c.nodes[0].save(alice, small), connect.CodeUnavailable, "too full")
}

func TestTheArchiveHasASegmentsFilesAndIsMendedBeforeNodesLetThemGo(t *testing.T) {
	objects, release := store.NewMemory()
	defer release()
	kept, err := archive.Open(objects.Location())
	c := newCluster(t, Config{Archive: kept, KeepLocal: time.Nanosecond})
	c.must(err)
	began := &historypb.Position{Time: time.Now().UnixNano()}
	c.nodes[2].stop()
	c.must(c.nodes[0].save(alice, large))
	c.nodes[2].start()
	c.must(c.nodes[2].secure(t.Context(), &historypb.Summary{Lane: 1, Start: began, End: &historypb.Position{Time: time.Now().UnixNano()}}))
	c.expectAlone(c.nodes[3], alice, large)

	damaged := objects.Objects()
	for key, data := range damaged {
		damaged[key] = append([]byte{^data[0]}, data[1:]...)
	}
	objects.SetObjects(damaged)
	for _, n := range c.nodes {
		c.must(n.release(t.Context()))
		_, err := n.span(t.Context(), &historypb.ClaimSpan{Lane: 1, From: time.Now().UnixNano(), Through: time.Now().UnixNano()})
		c.must(err)
		if c.settle(); n.disk.Used() > 0 {
			t.Errorf("node %d still has %v", n.config.Self, n.disk.Names())
		}
	}
	c.expect(c.nodes[0], alice, large)
	_, err = c.nodes[0].read(bob, layoutOf(large).Sha256)
	expectCode(t, err, connect.CodeNotFound, "has no file")
}

func TestAFileThatMayLeaveAtOnceIsNamedByItsSegment(t *testing.T) {
	objects, release := store.NewMemory()
	defer release()
	kept, err := archive.Open(objects.Location())
	c := newCluster(t, Config{Archive: kept, KeepLocal: time.Nanosecond})
	c.must(err)
	began := &historypb.Position{Time: time.Now().UnixNano()}
	c.must(c.nodes[0].secure(t.Context(), &historypb.Summary{Lane: 1, End: began}))
	c.must(c.nodes[0].save(alice, small))
	for _, n := range c.nodes {
		c.must(n.release(t.Context()))
	}
	named, err := c.nodes[0].Secure(t.Context(), &historypb.Summary{Lane: 1, Start: began, End: &historypb.Position{Time: time.Now().UnixNano()}})
	if c.must(err); len(named) != 1 {
		t.Errorf("the receipt would name %q", named)
	}
}

// Seed 2005 of the horizon's generated test found this.
func TestAFileStaysForItsSegmentAfterARestart(t *testing.T) {
	objects, release := store.NewMemory()
	defer release()
	kept, err := archive.Open(objects.Location())
	c := newCluster(t, Config{Archive: kept, KeepLocal: time.Nanosecond})
	c.must(err)
	c.must(c.nodes[0].save(alice, small))
	over, end := context.WithCancel(t.Context())
	end()
	for _, n := range c.nodes {
		n.start()
		n.Run(over) // It takes no step, so that the test can.
		c.must(n.release(t.Context()))
	}
	named, err := c.nodes[0].Secure(t.Context(), &historypb.Summary{Lane: 1, End: &historypb.Position{Time: time.Now().UnixNano()}})
	if c.must(err); len(named) != 1 {
		t.Errorf("the receipt would name %q", named)
	}
	if c.must(c.nodes[0].release(t.Context())); len(c.nodes[0].shelf.all()) > 0 {
		t.Error("the file stays once it is named")
	}
}

// leaveUnnamed has every node let a file go while its segment has no receipt.
func leaveUnnamed(t *testing.T, why func(*cluster, *historypb.Summary)) (*cluster, *historypb.Summary) {
	objects, release := store.NewMemory()
	t.Cleanup(release)
	kept, err := archive.Open(objects.Location())
	c := newCluster(t, Config{Archive: kept, KeepLocal: time.Nanosecond})
	c.must(err)
	c.must(c.nodes[0].save(alice, small))
	segment := &historypb.Summary{Lane: 1, End: &historypb.Position{Time: time.Now().UnixNano()}}
	why(c, segment)
	for _, n := range c.nodes {
		if c.must(n.release(t.Context())); len(n.shelf.all()) > 0 {
			t.Fatalf("node %d keeps the file", n.config.Self)
		}
	}
	return c, segment
}

func (c *cluster) wantNamed(t *testing.T, segment *historypb.Summary, count int) {
	t.Helper()
	named, err := c.nodes[0].Secure(t.Context(), segment)
	if c.must(err); len(named) != count {
		t.Errorf("the receipt would name %d files, and not %d", len(named), count)
	}
}

func TestAFileThatHasLeftIsNamedByItsSegment(t *testing.T) {
	for name, why := range map[string]func(*cluster, *historypb.Summary){
		"the archivers stand still": func(*cluster, *historypb.Summary) {},
		"an upload has failed":      func(c *cluster, segment *historypb.Summary) { c.must(c.nodes[0].secure(t.Context(), segment)) },
	} {
		t.Run(name, func(t *testing.T) {
			c, segment := leaveUnnamed(t, why)
			later := &historypb.Position{Time: time.Now().Add(2 * claimLag).UnixNano()}
			c.wantNamed(t, &historypb.Summary{Lane: 2, Start: later, End: later}, 0)
			c.wantNamed(t, segment, 1)
			// The nodes forget it once its own lane's archivers have gone on.
			c.wantNamed(t, &historypb.Summary{Lane: 1, Start: later, End: later}, 0)
			c.wantNamed(t, segment, 0)
		})
	}
}

func TestAFileThatHasLeftIsNamedAfterEveryHolderHasRestarted(t *testing.T) {
	c, segment := leaveUnnamed(t, func(c *cluster, _ *historypb.Summary) { c.settle() })
	for _, n := range c.nodes {
		n.disk.CrashLosingAll()
		n.start()
	}
	c.nodes[0].disk.FlipBit(claimsFolder)
	c.nodes[1].disk.FlipBit(claimsFolder)
	c.wantNamed(t, segment, 1)
	later := &historypb.Position{Time: time.Now().Add(2 * claimLag).UnixNano()}
	c.wantNamed(t, &historypb.Summary{Lane: 1, Start: later, End: later}, 0)
	for _, n := range c.nodes {
		if left, _ := n.disk.List(claimsFolder); len(left) > 0 {
			t.Errorf("node %d keeps %q after the receipt", n.config.Self, left)
		}
	}
}

func TestASweptFileIsNotArchivedAgainByANodeThatHasYetToHearOfTheRecord(t *testing.T) {
	objects, release := store.NewMemory()
	defer release()
	kept, err := archive.Open(objects.Location())
	c := newCluster(t, Config{Archive: kept})
	c.must(err)
	c.must(c.nodes[0].save(alice, small))
	c.must(c.nodes[0].save(bob, small))
	now := time.Now().UnixNano()
	c.must(kept.ProposeHorizon(t.Context(), &historypb.Horizon{Number: 1, Time: now, Jobs: []*historypb.KeptJob{{Id: bob.ID}}}))
	named, err := c.nodes[0].Secure(t.Context(), &historypb.Summary{Lane: 1, End: &historypb.Position{Time: now}})
	c.must(err)
	if expired, live := kept.HasClaim(t.Context(), named[0]), kept.HasClaim(t.Context(), named[1]); expired || !live {
		t.Errorf("the archive has the expired job's file: %t; the kept job's: %t", expired, live)
	}
}

func TestAFileThatMovesToTheArchiveDuringASearchIsFound(t *testing.T) {
	c, _ := newArchivingCluster(t)
	inArchive := archive.ErrMissing
	c.must(c.nodes[0].search(1, func(node model.NodeID, _ time.Duration) error {
		if node == c.nodes[3].config.Self {
			inArchive = nil
		}
		return errAbsent
	}, func() error { return inArchive }))
}

func TestAHolderIsAwaitedUntilItHasItsFilesBack(t *testing.T) {
	c := newCluster(t, Config{})
	giver, emptied := c.nodes[0], c.nodes[1]
	c.must(giver.save(alice, large))
	c.settle()
	emptied.disk.Wipe()
	emptied.disk.SetCapacity(2 * wal.DefaultReserveBytes)
	emptied.start()
	if c.settle(); !slices.Equal(giver.AwaitedBy(), []string{emptied.config.Self.String()}) {
		t.Errorf("with an empty holder, its files are awaited by %q", giver.AwaitedBy())
	}
	emptied.disk.SetCapacity(1 << 40)
	if c.settle(); giver.AwaitedBy() != nil {
		t.Errorf("its files are still awaited by %q", giver.AwaitedBy())
	}
	c.expectAlone(emptied, alice, large)
}

func newArchivingCluster(t *testing.T) (*cluster, *historypb.Summary) {
	objects, release := store.NewMemory()
	t.Cleanup(release)
	kept, err := archive.Open(objects.Location())
	c := newCluster(t, Config{Archive: kept})
	c.must(err)
	return c, &historypb.Summary{Lane: 1, End: &historypb.Position{Time: time.Now().Add(time.Hour).UnixNano()}}
}

func TestAHolderThatMayHaveMissedAFileArchivesNoSegmentAlone(t *testing.T) {
	c, segment := newArchivingCluster(t)
	c.nodes[2].stop()
	c.must(c.nodes[0].save(alice, small))
	c.nodes[2].start()
	c.nodes[0].stop()
	c.nodes[1].stop()
	if c.nodes[2].secure(t.Context(), segment) == nil {
		t.Fatal("the segment may be archived without its file")
	}
	c.nodes[1].start()
	c.must(c.nodes[2].secure(t.Context(), segment))
	c.expectAlone(c.nodes[3], alice, small)
}

func TestARepeatedPieceIsArchivedOnce(t *testing.T) {
	c, segment := newArchivingCluster(t)
	c.must(c.nodes[0].save(alice, large))
	huge := layoutOf(large[:client.PieceBytes])
	huge.Size, huge.Pieces = client.MaxFileBytes, slices.Repeat(huge.Pieces, client.MaxFileBytes/client.PieceBytes)
	_, err := c.nodes[0].keep(alice, huge)
	c.must(err)
	patience, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	c.must(c.nodes[0].secure(patience, segment))
}

func TestResearchersTakeTurnsAtThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, whole := newPace(client.PieceBytes), piece{size: client.PieceBytes}
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 100 {
			flood.Go(func() { _ = p.await(t.Context(), "alice", whole) })
		}
		synctest.Wait()
		began := time.Now()
		if err := p.await(t.Context(), "bob", whole); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("a piece waited for %v of another's; error %v", time.Since(began), err)
		}
	})
}

func TestAnOldFileStaysWhileItsUploadIsYoung(t *testing.T) {
	location := t.TempDir()
	kept, err := archive.Open(location)
	c := newCluster(t, Config{Archive: kept})
	c.must(err)
	n := c.nodes[0]
	c.must(n.save(alice, small))
	c.settle()
	stays := func() bool {
		n.shelf.all()[0].Time = 1
		c.must(n.release(t.Context()))
		return len(n.shelf.all()) > 0
	}
	if !stays() {
		t.Fatal("a new archive has the only copy")
	}
	claims, _ := filepath.Glob(filepath.Join(location, "files", "job-*", "*"))
	for _, name := range claims {
		c.must(os.Chtimes(name, time.Time{}, time.Now().Add(-2*archive.DefaultKeepLocal)))
	}
	if n.start(); stays() {
		t.Error("a restart has begun the wait again")
	}
}

func TestAnOldFileStaysWhileARunnerMayNeedItAndItsOwnerHasRoom(t *testing.T) {
	for _, trial := range []struct {
		awaited bool
		quota   int64
		stays   bool
	}{{true, 1 << 20, true}, {false, 1 << 20, false}, {true, 3 * blockBytes, false}} {
		objects, release := store.NewMemory()
		defer release()
		kept, err := archive.Open(objects.Location())
		c := newCluster(t, Config{Archive: kept, KeepLocal: time.Nanosecond, Quota: trial.quota, Awaited: func(context.Context, uint64) bool { return trial.awaited }})
		c.must(err)
		n := c.nodes[0]
		c.must(n.save(alice, small))
		c.settle()
		c.must(n.release(t.Context()))
		if stays := len(n.shelf.all()) > 0; stays != trial.stays {
			t.Errorf("%+v: the file stays: %t", trial, stays)
		} else if err := n.admit(alice.Owner, trial.quota-blockBytes-1, 0); err != nil {
			t.Errorf("%+v: it still counts: %v", trial, err)
		} else if n.admit(alice.Owner, trial.quota+1, 0) == nil {
			t.Errorf("%+v: more than the quota is admitted", trial)
		}
	}
}
