package sim

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

var (
	firstStall = flag.Uint64("first-stall", 3, "the first seed of the generated backups")
	stalls     = flag.Uint64("stalls", 2, "how many generated backups are restored")
)

const (
	// ringOfLanes has each part call the next, which lies in another lane.
	ringOfLanes = `
def main(args):
    if part() == 0:
        send(pid(1, 0), 0)
    while True:
        send(pid((part() + 1) % args["parts"], 0), recv(kind = "message").value + 1)
        sleep(0.05)
`
	// chime has each part tell the first the time, and takes no input.
	chime = `
def main(args):
    while True:
        if part() == 0:
            recv()
        else:
            send(pid(0, 0), 1)
            sleep(0.03)
`
	frameEvery = 250 * time.Millisecond
	// mostLoss is what the manual promises. A later copy may give up to mostSetback less, since it is cut at a verified epoch if that is so near its end.
	mostLoss, mostSetback = 10 * time.Second, 4 * time.Second
)

// film is a run in which one data lane stalls and returns, as its archivers saw it.
type film struct {
	*world
	job         *clientJob
	stalled     model.LaneID
	from, until time.Duration
	// silenced has the lane take no input, leave no tail and never return.
	silenced bool
	frames   []frame
	packs    filmedPacks
}

// frame has each lane's count of committed entries, and what one replica's log has after those.
type frame struct {
	at        time.Duration
	sealed    model.Time
	committed []int
	unsure    [][][]byte
}

// filmStall draws the phase of the stall against checkpoints and segments.
func filmStall(seed uint64, silenced bool) *film {
	var w *world
	for draw := seed << 16; ; draw++ {
		w = newWorld(draw, nil)
		w.calm, w.rules, w.unflooded = true, rules.Latest(), true
		w.tune = func(s *lane.Settings) {
			s.Epoch, s.CheckpointEvery = 40*time.Millisecond, w.between(2*time.Second, 20*time.Second)
		}
		if w.start(); len(w.topology.Lanes) > 2 && !w.reshapes() && !w.grows() && !w.repairs() && !upgrades(draw) && w.workerMemory() == 0 {
			break
		}
	}
	lanes := len(w.topology.Lanes) - 1
	f := &film{world: w, stalled: model.LaneID(1 + w.rand.IntN(lanes)), from: w.between(8*time.Second, 18*time.Second), silenced: silenced, packs: filmedPacks{}}
	f.until = f.from + w.between(12*time.Second, 26*time.Second)
	w.tamper = append(w.tamper, func(from, to actor.Addr, _ any) bool {
		within := from.Port == actor.LanePort(f.stalled) && to.Port == from.Port && from.Node != to.Node
		return !within || w.net.Now() < f.from || w.net.Now() >= f.until
	})
	source, parts, end := ringOfLanes, lanes, f.until+mostLoss
	if silenced {
		source, parts, end, w.client.finishing = chime, lanes, f.until-frameEvery, true
	}
	w.net.After(time.Second, func() {
		w.client.submitProgram(compileUnder(w.rules, "lanes.star", []byte(source)), &reprisev1.JobSpec{Parts: uint32(parts), ArgsJson: fmt.Sprintf(`{"parts": %d}`, parts)})
		f.job = w.client.jobs[len(w.client.jobs)-1]
		f.job.ending, w.client.spared = true, append(w.client.spared, f.job)
	})
	if w.net.Run(f.from / 2); silenced {
		// The first part takes inputs.
		f.stalled = model.CellOf(model.JobID(f.job.job.Id), 1+w.rand.IntN(lanes-1), lanes).Lane()
	}
	for w.net.Now() < end {
		w.net.Run(frameEvery)
		f.shoot()
	}
	return f
}

func (f *film) shoot() {
	for _, m := range f.journals {
		f.journal.compare(m)
	}
	now := frame{at: f.net.Now(), sealed: f.journal.ledgers[model.ControlLane].Seal.Time}
	for id, entries := range f.journal.entries {
		var longest [][]byte
		for _, m := range f.journals {
			var unsure [][]byte
			if log, id := m.running.Log(), model.LaneID(id); m.compared[id] == uint64(len(entries)) {
				for entry := range log.Range(id, uint64(len(entries))+1, log.Last(id)+1) {
					unsure = append(unsure, entry.Data)
				}
			}
			if len(unsure) > len(longest) {
				longest = unsure
			}
		}
		now.committed, now.unsure = append(now.committed, len(entries)), append(now.unsure, longest)
	}
	for _, c := range f.journal.lasting {
		for _, pack := range c.Layout.Packs {
			for _, m := range f.journals {
				if !f.packs.Has(pack) && m.packs(c.lane).Has(pack) {
					f.packs[packs.IDOf(pack)], _ = m.packs(c.lane).Read(packs.Whole(pack))
				}
			}
		}
	}
	f.frames = append(f.frames, now)
}

type filmedPacks map[packs.ID][]byte

func (p filmedPacks) Has(pack *journalpb.Pack) bool { return p[packs.IDOf(pack)] != nil }

func (p filmedPacks) Read(_ context.Context, r packs.Range) ([]byte, error) {
	if !p.Has(r.Pack) {
		return nil, packs.ErrLost
	}
	return p[packs.IDOf(r.Pack)][r.Offset:][:r.Size], nil
}

// filmedLog is a replica's at the latest frame. Its term grows when the stall ends.
type filmedLog struct {
	entries atomic.Pointer[[][]byte]
	term    atomic.Uint64
}

func (l *filmedLog) Last(model.LaneID) uint64                  { return uint64(len(*l.entries.Load())) }
func (l *filmedLog) Term(model.LaneID, uint64) (uint64, error) { return l.term.Load() + 1, nil }

func (l *filmedLog) Range(_ model.LaneID, lo, hi uint64) iter.Seq2[wal.Entry, error] {
	entries := *l.entries.Load()
	return func(yield func(wal.Entry, error) bool) {
		for lo < hi && lo <= uint64(len(entries)) && yield(wal.Entry{Index: lo, Data: entries[lo-1]}, nil) {
			lo++
		}
	}
}

// archiveCopy is what a loss of the site leaves.
type archiveCopy struct {
	frame
	objects map[string][]byte
}

// archive plays the film to archivers, and returns a copy of each state that the archive has after the stall begins.
func (f *film) archive(t *testing.T) (copies []archiveCopy) {
	objects, release := store.NewMemory()
	defer release()
	objects.SetRoundTrip(f.between(time.Millisecond, 30*time.Millisecond))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	journal, logs, played := historytest.NewJournal(f.topology), make([]filmedLog, len(f.topology.Lanes)), make([]int, len(f.topology.Lanes))
	for id, config := range f.topology.Lanes {
		kept, err := archive.Open(objects.Location())
		if err != nil {
			t.Fatal(err)
		}
		logs[id].entries.Store(new([][]byte))
		files, first := disk.NewMem(1), (len(config.Replicas)-id%len(config.Replicas))%len(config.Replicas)
		files.SetCapacity(1 << 40)
		a := &archive.Archiver{
			Archive: kept, Self: model.NodeID(config.Replicas[first]), KeepLocal: 1 << 62, Log: &logs[id],
			Index: index.New(index.Config{Lane: model.LaneID(id), Journal: journal, FS: files, Log: slog.New(slog.DiscardHandler), Packs: f.packs, Archive: kept}),
		}
		if f.silenced {
			a.Log = nil
		}
		running.Go(func() { a.Index.Run(ctx) })
		running.Go(func() { a.Run(ctx) })
	}
	for _, now := range f.frames {
		for id, entries := range f.journal.entries {
			if logs[id].entries.Store(new(slices.Concat(entries[:now.committed[id]], now.unsure[id]))); now.at > f.until {
				logs[id].term.Store(1)
			}
			journal.Append(model.LaneID(id), entries[played[id]:now.committed[id]]...)
		}
		played = now.committed
		time.Sleep(frameEvery)
		held := objects.Objects()
		if now.at > f.from && (len(copies) == 0 || !maps.EqualFunc(held, copies[len(copies)-1].objects, slices.Equal)) {
			copies = append(copies, archiveCopy{now, held})
		}
	}
	return copies
}

// restore returns how far each lane is restored from a copy. Its logs must be readable, and bear that out.
func (f *film) restore(t *testing.T, c archiveCopy) (ends []time.Time) {
	old, release := store.NewMemory()
	defer release()
	own, releaseOwn := store.NewMemory()
	defer releaseOwn()
	old.SetObjects(c.objects)
	files, nodes := disk.NewMem(1), f.topology.Nodes[:1]
	files.SetCapacity(1 << 40)
	end, err := restore.Node(t.Context(), restore.Options{
		From: old.Location(), Archive: own.Location(), Topology: lane.FirstTopology(nodes, len(c.committed)-1, 1, f.rules), Node: model.NodeID(nodes[0].Id), FS: files,
	})
	if err != nil {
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
			f := filmStall(seed, silenced)
			if len(f.result.Violations) > 0 || f.job.job.GetState() != reprisev1.JobState_JOB_STATE_RUNNING {
				t.Fatal(f.result.Violations, f.job.job)
			}
			t.Logf("lane %d stalls from %v until %v", f.stalled, f.from, f.until)
			synctest.Test(t, func(t *testing.T) {
				most, copies := make([]time.Time, len(f.topology.Lanes)), f.archive(t)
				for _, c := range copies {
					for id, end := range f.restore(t, c) {
						// The stalled lane has no inputs in the stall, however many of its epochs are made again.
						if began := time.Unix(0, int64(copies[0].sealed)); model.LaneID(id) == f.stalled && end.After(began) {
							end = began
						}
						if lost := time.Unix(0, int64(c.sealed)).Sub(end); lost > mostLoss && model.LaneID(id) != f.stalled {
							t.Errorf("the copy of %v loses %v of lane %d", c.at, lost, id)
						} else if less := most[id].Sub(end); less > mostSetback {
							t.Errorf("the copy of %v restores %v less of lane %d than an earlier one", c.at, less, id)
						}
						if end.After(most[id]) {
							most[id] = end
						}
					}
				}
			})
		})
	}
}
