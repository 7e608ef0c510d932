package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay"
)

var (
	firstStall = flag.Uint64("first-stall", 3, "the first seed of the generated backups")
	stalls     = flag.Uint64("stalls", 2, "how many generated backups are restored")
)

const (
	// mostLoss is what the manual promises. A later copy may give up to mostSetback less, since it is cut at a verified epoch if that is so near its end.
	mostLoss, mostSetback = 10 * time.Second, 4 * time.Second
)

// backup is the archive of a film.
type backup struct {
	*film
	t       *testing.T
	objects *store.Memory
	lineage string
	// The store answers in roundTrip, but refuses everything from downFrom until downUntil.
	roundTrip, downFrom, downUntil time.Duration
	copies                         []archiveCopy
}

// archiveCopy is what a loss of the site leaves, up to the moment of its frame.
type archiveCopy struct {
	frame
	objects map[string][]byte
	// gave is how far each lane was restored from it.
	gave []time.Time
}

// filmedJournal is a node's at the latest frame.
type filmedJournal struct {
	*historytest.Journal
	topology atomic.Pointer[journalpb.Topology]
}

func (j *filmedJournal) Topology() *journalpb.Topology { return j.topology.Load() }

// filmedCluster is a lineage that has seen its archive.
type filmedCluster string

const filmedID = "filmed"

func (c filmedCluster) Name() *journalpb.ClusterName {
	return &journalpb.ClusterName{Id: filmedID, Lineage: string(c)}
}
func (filmedCluster) Blank() bool                        { return false }
func (filmedCluster) Owns(*journalpb.ClusterName) bool   { return true }
func (filmedCluster) HasArchive() bool                   { return true }
func (filmedCluster) NoteArchive()                       {}
func (filmedCluster) Origin() *historypb.Origin          { return nil }
func (filmedCluster) NoteOrigin(*historypb.Origin) error { return nil }

// foundArchive returns the store of a new cluster, and its lineage.
func foundArchive(t *testing.T) (*store.Memory, string) {
	objects, lineage := newStore(t, nil), archive.NewLineage(rand.NewChaCha8([32]byte{}))
	kept, err := archive.Open(objects.Location())
	if err == nil {
		err = kept.Begin(t.Context(), filmedCluster(lineage).Name(), &historypb.Origin{Founded: true})
	}
	if err != nil {
		t.Fatal(err)
	}
	return objects, lineage
}

func roomyDisk() *disk.Mem {
	files := disk.NewMem(1)
	files.SetCapacity(1 << 40)
	return files
}

func newStore(t *testing.T, objects map[string][]byte) *store.Memory {
	made, release := store.NewMemory()
	t.Cleanup(release)
	made.SetObjects(objects)
	return made
}

// archive plays the film to archivers, and keeps a copy of each state that the store has after the stall begins.
func (f *film) archive(t *testing.T, objects *store.Memory, lineage string) *backup {
	b := &backup{film: f, t: t, objects: objects, lineage: lineage}
	b.roundTrip = f.between(time.Millisecond, pick(f.net.Rand(), 30*time.Millisecond, 200*time.Millisecond))
	if !f.silenced && f.net.Rand().IntN(3) == 0 {
		b.downFrom = max(pick(f.net.Rand(), f.from, f.until)+f.between(-12*time.Second, 4*time.Second), f.frames[0].at)
		b.downUntil = b.downFrom + f.between(time.Second, 12*time.Second)
	}
	t.Logf("under semantics %d until %v, lane %d stalls from %v until %v; the store takes %v, and is down from %v until %v",
		f.rules.Version(), f.finalizeAt, f.stalled, f.from, f.until, b.roundTrip, b.downFrom, b.downUntil)
	objects.SetRoundTrip(b.roundTrip)
	defer objects.SetRoundTrip(0)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	first := f.frames[0].topology
	journal, logs, played := &filmedJournal{Journal: historytest.NewJournal(first)}, make([]filmedLog, len(first.Lanes)), make([]int, len(first.Lanes))
	journal.topology.Store(first)
	archivers := make([]*archive.Archiver, len(first.Lanes))
	for id := range archivers {
		played[id] = int(f.bases[id].Index)
		logs[id].entries.Store(new(f.entries[id][:played[id]]))
		journal.Append(model.LaneID(id), f.entries[id][:played[id]]...)
		journal.Compact(model.LaneID(id), f.bases[id].Index)
		archivers[id] = b.newArchiver(journal, model.LaneID(id), &logs[id], archivers)
	}
	for _, a := range archivers {
		running.Go(func() { a.Index.Run(ctx) })
		running.Go(func() { a.Run(ctx) })
	}
	for _, now := range f.frames {
		if objects.SetFault(nil); b.downFrom <= now.at && now.at < b.downUntil {
			objects.SetFault(func(string, bool) (bool, error) { return false, errors.New("the store is down") })
		}
		journal.topology.Store(now.topology)
		for id, entries := range f.entries {
			if logs[id].entries.Store(new(append(slices.Clip(entries[:now.committed[id]]), now.unsure[id]...))); now.at > f.until {
				logs[id].term.Store(1)
			}
			journal.Append(model.LaneID(id), entries[played[id]:now.committed[id]]...)
		}
		played = now.committed
		time.Sleep(frameEvery)
		if held, last := objects.Objects(), len(b.copies)-1; last >= 0 && maps.EqualFunc(held, b.copies[last].objects, slices.Equal) {
			b.copies[last].frame = now
		} else if now.at > f.from {
			b.copies = append(b.copies, archiveCopy{frame: now, objects: held})
		}
	}
	objects.SetFault(nil)
	return b
}

// newArchiver returns that of the replica which is first in turn. all has every lane's by the time that it runs.
func (b *backup) newArchiver(journal history.Journal, id model.LaneID, log archive.Log, all []*archive.Archiver) *archive.Archiver {
	kept, err := archive.OpenLineage(b.objects.Location(), b.lineage)
	if err != nil {
		b.t.Fatal(err)
	}
	if kept.ReadFor(filmedCluster(b.lineage)); b.silenced {
		log = nil
	}
	replicas, base := journal.Topology().Lanes[id].Replicas, func(model.LaneID) wal.Snapshot { return b.bases[id] }
	return &archive.Archiver{
		Archive: kept, Self: model.NodeID(replicas[(len(replicas)-int(id)%len(replicas))%len(replicas)]), KeepLocal: 1 << 62, Log: log, Snapshot: base, Cluster: filmedCluster(b.lineage),
		Index: index.New(index.Config{Lane: id, Journal: journal, FS: roomyDisk(), Log: slog.New(slog.DiscardHandler), Packs: b.packs, Archive: kept, Snapshot: base}),
		Await: func(ctx context.Context, epoch model.Epoch) (history.Head, error) {
			for ctx.Err() == nil && all[model.ControlLane].Index.Status().Position.ChainedEpoch < uint64(epoch) {
				history.Sleep(ctx, frameEvery)
			}
			return history.Head{}, ctx.Err()
		},
	}
}

// isPromised reports whether a restore from that moment may lose only mostLoss of a lane.
func (b *backup) isPromised(at time.Duration, id model.LaneID) bool {
	const retry = 3 * time.Second
	// A backlog takes a dozen requests for each segment, and more for its checkpoints.
	caughtUp := func(from, until time.Duration) time.Duration {
		return until + retry + 30*b.roundTrip*(1+(until-from)/(5*time.Second))
	}
	switch {
	case at < b.begun+mostLoss, b.inherited > 0 && at < caughtUp(b.begun-b.inherited, max(b.begun, b.downUntil)):
		return false
	case b.downUntil > 0 && b.downFrom <= at && at < caughtUp(b.downFrom, b.downUntil):
		return false
	case !b.rules.ArchivesUnverified() && at < caughtUp(min(b.from, b.finalizeAt), max(b.finalizeAt, b.downUntil))+mostLoss:
		return false
	}
	return id != b.stalled || at >= b.until+mostLoss
}

// restoreNode fills a disk from one store, for a cluster that has another.
func (b *backup) restoreNode(from, to *store.Memory, founding *journalpb.Topology, node model.NodeID, files disk.FS) (restore.End, error) {
	return restore.Node(b.t.Context(), restore.Options{
		From: from.Location(), Archive: to.Location(), Topology: founding, Node: node, FS: files, Cluster: filmedID, Finalize: true, Log: slog.New(slog.DiscardHandler),
	})
}

func (b *backup) founding(journals int) *journalpb.Topology {
	first := b.frames[0].topology
	return lane.FirstTopology(first.Nodes[:journals], len(first.Lanes)-1, journals, b.rules)
}

// restore returns how far each lane is restored from a copy. Its logs must be readable, and bear that out.
func (b *backup) restore(c archiveCopy) (ends []time.Time) {
	t, files, founding := b.t, roomyDisk(), b.founding(1)
	end, err := b.restoreNode(newStore(t, c.objects), newStore(t, nil), founding, model.NodeID(founding.Nodes[0].Id), files)
	// An outage may leave nothing yet, or some lanes far behind the others.
	if (errors.Is(err, archive.ErrEmpty) || errors.Is(err, archive.ErrPartial)) && !b.isPromised(c.at, model.ControlLane) {
		return nil
	} else if err != nil {
		t.Fatalf("the copy of %v: %v", c.at, err)
	}
	log, err := wal.Open(files, wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	for id := range model.LaneID(len(c.committed)) {
		books, err := ledger.Load(id, log.Snapshot(id).Data)
		for entry, unread := range log.Range(id, log.First(id), log.Last(id)+1) {
			if err == nil {
				if err = unread; err == nil {
					err = books.Apply(entry.Index, entry.Data)
				}
			}
		}
		if err != nil {
			t.Fatalf("the copy of %v: %v", c.at, err)
		} else if books.Seal.Epoch <= end.Epoch || books.Verified < end.Epoch {
			t.Errorf("the copy of %v is verified through epoch %d, and lane %d through %d", c.at, end.Epoch, id, books.Verified)
		}
		// Markers that are made again may follow the end that is named, and stand for no inputs.
		named := end.Time
		if end.Unverified != nil {
			named = end.Unverified.Lanes[id].Time
		}
		if ends = append(ends, named); named.UnixNano() > int64(books.Seal.Time) {
			t.Errorf("the copy of %v names a later end of lane %d than its log has", c.at, id)
		}
	}
	return ends
}

// judge restores each copy, and returns one of those that gave a history, or nil. least is what an earlier restore has given.
func (b *backup) judge(least []time.Time) (drawn *archiveCopy) {
	most, restored := make([]time.Time, len(b.entries)), 0
	copy(most, least)
	began := time.Unix(0, int64(b.frames[slices.IndexFunc(b.frames, func(f frame) bool { return f.at > b.from })].sealed))
	for i, c := range b.copies {
		ends := b.restore(c)
		for id, end := range ends {
			lost, stalled := time.Unix(0, int64(c.sealed)).Sub(end), model.LaneID(id) == b.stalled
			// The stalled lane has no inputs in the stall, however many of its epochs are made again.
			if stalled && end.After(began) && !b.isPromised(c.at, b.stalled) && !most[id].After(began) {
				end = began
			}
			if lost > mostLoss && b.isPromised(c.at, model.LaneID(id)) {
				b.t.Errorf("the copy of %v loses %v of lane %d", c.at, lost, id)
			} else if less := most[id].Sub(end); less > mostSetback {
				b.t.Errorf("the copy of %v restores %v less of lane %d than an earlier one", c.at, less, id)
			}
			if b.copies[i].gave = append(b.copies[i].gave, end); end.After(most[id]) {
				most[id] = end
			}
		}
		if ends != nil {
			if restored++; b.net.Rand().IntN(restored) == 0 {
				drawn = &b.copies[i]
			}
		}
	}
	return drawn
}

// backUp archives a film and judges that, in simulated time. No simulated worker may run there.
func (f *film) backUp(t *testing.T, objects *store.Memory, lineage string, least []time.Time) (b *backup, drawn *archiveCopy) {
	synctest.Test(t, func(t *testing.T) {
		b = f.archive(t, objects, lineage)
		drawn = b.judge(least)
	})
	b.t = t
	return b, drawn
}

// goOnFrom runs a cluster that is restored from a copy, and returns its archive.
func (b *backup) goOnFrom(c *archiveCopy) *backup {
	t, old, own, founding := b.t, newStore(b.t, c.objects), newStore(b.t, nil), b.founding(3)
	t.Logf("a cluster is restored from the copy of %v", c.at)
	second := filmRestored(t, b.net.Rand().Uint64(), c.at+time.Second, founding, func(n *simnet.Node) {
		n.Disk().SetCapacity(1 << 40)
		if _, err := b.restoreNode(old, own, founding, n.ID(), n.Disk()); err != nil {
			t.Fatal(err)
		}
	})
	kept, at, err := archive.OpenAt(t.Context(), own.Location(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer kept.Close()
	next, _ := second.backUp(t, own, at.Lineage, c.gave)
	return next
}

// replay derives every hash of the archive again, through its ancestors' too.
func (b *backup) replay() {
	ctx := b.t.Context()
	archived, err := keeper.OpenArchiveOn(ctx, b.objects.Location(), roomyDisk(), nil)
	if err != nil {
		b.t.Fatal(err)
	}
	defer archived.Close()
	if _, err := restore.Check(ctx, archived, roomyDisk()); err != nil {
		b.t.Errorf("the check of the archive: %v", err)
	}
	report, err := replay.Grid(ctx, archived.Source(), replay.Options{Workers: 1, Through: archived.End})
	if err != nil || report.Divergence != nil || report.EpochsVerified != uint64(archived.End) {
		b.t.Errorf("the replay: %+v, %v", report, err)
	}
}

func TestEachCopyOfAnArchiveRestoresTheLanesBesideAStall(t *testing.T) {
	t.Parallel()
	restoreStalls(t, false)
}

func TestALaneThatSendsByATimerIsMadeAgainThroughItsLastStamp(t *testing.T) {
	t.Parallel()
	restoreStalls(t, true)
}

func restoreStalls(t *testing.T, silenced bool) {
	for seed := *firstStall; seed < *firstStall+*stalls; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			objects, lineage := foundArchive(t)
			b, c := filmStall(t, seed, silenced).backUp(t, objects, lineage, nil)
			if c != nil && seed%2 == 0 && !t.Failed() {
				b = b.goOnFrom(c)
			}
			b.replay()
		})
	}
}
