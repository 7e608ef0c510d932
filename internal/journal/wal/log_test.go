package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

var small = Options{SegmentBytes: 2 << 10, CacheBytes: 1 << 10, ReserveBytes: 1}

var members = &journalpb.Members{Voters: []uint32{1, 2, 3}}

func open(t testing.TB, fs disk.FS) *Log {
	t.Helper()
	log, err := Open(fs, small)
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// entry is a function of its lane, index and term, as Raft's are.
func entry(lane model.LaneID, index, term uint64) Entry {
	return Entry{Index: index, Term: term, Data: bytes.Repeat(fmt.Appendf(nil, "%d/%d/%d ", lane, index, term), int(index%7)+1)}
}

// fill writes entries of term 1 to lanes 0 and 1, one batch for each index.
func fill(t testing.TB, log *Log, last uint64) {
	t.Helper()
	for index := log.Last(0) + 1; index <= last; index++ {
		must(t, log.commit([]*Write{
			{Lane: 0, Entries: []Entry{entry(0, index, 1)}},
			{Lane: 1, Entries: []Entry{entry(1, index, 1)}, State: &State{Term: 1, Vote: 2, Commit: index}},
		}))
	}
}

// readAll returns the terms of a lane's entries and the indexes that are damaged. A wrong entry fails the test.
func readAll(t testing.TB, log *Log, lane model.LaneID) (terms, damaged []uint64) {
	t.Helper()
	for next := log.First(lane); next <= log.Last(lane); {
		entries, err := log.Entries(lane, next, log.Last(lane)+1, 500)
		if errors.Is(err, ErrDamaged) {
			damaged = append(damaged, next)
			next++
			continue
		}
		must(t, err)
		for _, e := range entries {
			if e.Index != next || !bytes.Equal(e.Data, entry(lane, next, e.Term).Data) {
				t.Fatalf("lane %d, index %d: got %d %q", lane, next, e.Index, e.Data)
			}
			terms = append(terms, e.Term)
			next++
		}
	}
	return terms, damaged
}

// expected is a lane as its confirmed writes leave it.
type expected struct {
	base  uint64
	terms []uint64 // after base
	state State
}

func (e expected) last() uint64 { return e.base + uint64(len(e.terms)) }

// change makes a random write, and applies it.
func (e *expected) change(random *rand.Rand, lane model.LaneID) *Write {
	w := &Write{Lane: lane}
	switch random.IntN(20) {
	case 0: // overwrite
		e.state.Term++
		e.terms = e.terms[:len(e.terms)-random.IntN(min(len(e.terms), 30)+1)]
	case 1: // compact
		if n := random.IntN(len(e.terms) + 1); n > 0 {
			w.Snapshot = &Snapshot{Index: e.base + uint64(n), Term: e.terms[n-1]}
			e.base, e.terms = w.Snapshot.Index, e.terms[n:]
		}
	case 2: // install
		if random.IntN(4) == 0 {
			e.state.Term++
			w.Snapshot = &Snapshot{Index: e.base + 1 + random.Uint64N(50), Term: e.state.Term}
			e.base, e.terms = w.Snapshot.Index, nil
		}
	}
	if s := w.Snapshot; s != nil {
		s.Members, s.Data = members, fmt.Append(nil, s.Index)
	}
	for range 1 + random.IntN(4) {
		e.terms = append(e.terms, e.state.Term)
		w.Entries = append(w.Entries, entry(lane, e.last(), e.state.Term))
	}
	e.state.Commit = e.base
	w.State = new(e.state)
	return w
}

func TestConfirmedWritesSurviveCrashesAndFullDisks(t *testing.T) {
	for seed := range uint64(40) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), disk.NewMem(seed)
		log, lanes := open(t, fs), make([]expected, 3)
		for range 200 {
			var batch []*Write
			for range 1 + random.IntN(3) {
				lane := random.IntN(len(lanes))
				batch = append(batch, lanes[lane].change(random, model.LaneID(lane)))
			}
			if random.IntN(10) == 0 {
				fs.SetCapacity(fs.Used() + random.Int64N(300))
			}
			if err := log.commit(batch); err != nil {
				if !errors.Is(err, disk.ErrFull) {
					t.Fatal(err)
				}
				if log.commit(batch) != nil { // a retry may fail too, and must do no harm
					fs.SetCapacity(1 << 40)
					must(t, log.commit(batch))
				}
			}
			fs.SetCapacity(1 << 40)
			if random.IntN(10) == 0 {
				fs.Crash()
				log = open(t, fs)
			}
			lane := model.LaneID(random.IntN(len(lanes)))
			want := lanes[lane]
			terms, damaged := readAll(t, log, lane)
			if !slices.Equal(terms, want.terms) || damaged != nil || log.State(lane) != want.state || log.First(lane) != want.base+1 ||
				want.base > 0 && string(log.Snapshot(lane).Data) != fmt.Sprint(want.base) {
				t.Fatalf("seed %d, lane %d: got %v, %v damaged, %+v; want %+v", seed, lane, terms, damaged, log.State(lane), want)
			}
		}
	}
}

func newestSegment(t testing.TB, log *Log) (name string, data []byte) {
	name = fileName(segmentPattern, log.segment)
	data, err := disk.ReadFile(log.fs, name)
	must(t, err)
	return name, data
}

func TestTornLastBatchIsCutQuietlyAndEarlierDamageIsNot(t *testing.T) {
	fs := disk.NewMem(1)
	log := open(t, fs)
	fill(t, log, 22)
	lastBatch := log.size
	fill(t, log, 23)
	name, data := newestSegment(t, log)
	if log.segment < 2 || lastBatch > len(data) {
		t.Fatal("the last two batches should share a later segment")
	}
	for offset := range data {
		flipped := slices.Clone(data)
		flipped[offset] ^= 1 << (offset % 8)
		for cut, content := range map[bool][]byte{false: flipped, true: data[:offset]} {
			must(t, disk.WriteFile(fs, name, content))
			reopened := open(t, fs)
			_, damaged := readAll(t, reopened, 1)
			torn := offset >= lastBatch
			if damaged != nil || torn && reopened.Last(1) < 22 || reopened.State(1).Damaged != (!torn && !cut) {
				t.Fatalf("offset %d, cut %v: last %d, %+v, damaged %v", offset, cut, reopened.Last(1), reopened.State(1), damaged)
			}
		}
	}
}

func TestDamageIsRememberedUntilCleared(t *testing.T) {
	fs := disk.NewMem(1)
	log := open(t, fs)
	fill(t, log, 5)
	name, data := newestSegment(t, log)
	data[len(data)/2]++
	must(t, disk.WriteFile(fs, name, data))
	must(t, open(t, fs).commit([]*Write{{Lane: 0, State: &State{Term: 1}}}))
	if log = open(t, fs); log.State(0).Damaged || !log.State(1).Damaged {
		t.Errorf("lane 0: %+v, lane 1: %+v", log.State(0), log.State(1))
	}
}

func TestFlippedBitsGiveNoWrongAnswerAndPatchesMendThem(t *testing.T) {
	found := 0
	for seed := range uint64(100) {
		fs := disk.NewMem(seed)
		fill(t, open(t, fs), 100)
		fs.Crash() // which loses some index files
		for range 10 {
			fs.FlipBit(Dir)
		}
		log := open(t, fs)
		_, damaged := readAll(t, log, 0)
		found += len(damaged)
		for _, index := range damaged {
			if _, err := log.Entries(0, index, index+1, 0); !errors.Is(err, ErrDamaged) || log.Damage(0) != index {
				t.Fatalf("seed %d, index %d: %v", seed, index, err)
			}
			must(t, log.patch(&Patch{Lane: 0, Entries: []Entry{entry(0, index, 2)}}))
			if log.Damage(0) != index {
				t.Fatal("another term's entry was taken for a repair")
			}
			must(t, log.patch(&Patch{Lane: 0, Entries: []Entry{entry(0, index, 1)}}))
		}
		fs.Crash()
		if _, damaged = readAll(t, open(t, fs), 0); damaged != nil {
			t.Fatalf("seed %d: %v are still damaged", seed, damaged)
		}
	}
	if found == 0 {
		t.Error("no damage was found")
	}
}

func TestAnEntryOfAPatchIsReadByItself(t *testing.T) {
	counted := &meteredFS{FS: disk.NewMem(1)}
	log := open(t, counted)
	fill(t, log, 100)
	must(t, counted.Remove(fileName(segmentPattern, uint64(1))))
	_, damaged := readAll(t, log, 0)
	patch := &Patch{Lane: 0}
	for _, index := range damaged {
		patch.Entries = append(patch.Entries, entry(0, index, 1))
	}
	if must(t, log.patch(patch)); len(damaged) < 5 {
		t.Fatalf("only %v are damaged", damaged)
	}
	for _, want := range patch.Entries {
		got, err := log.Entries(0, want.Index, want.Index+1, 0)
		if must(t, err); len(got) != 1 || !bytes.Equal(got[0].Data, want.Data) {
			t.Fatalf("entry %d is %v", want.Index, got)
		}
	}
	counted.bytes = 0
	_, err := log.Entries(0, damaged[1], damaged[1]+1, 0)
	if must(t, err); counted.bytes != entryRecord(0, patch.Entries[1]).size() {
		t.Errorf("%d bytes were read", counted.bytes)
	}
}

// meteredFS counts the bytes that are read from it.
type meteredFS struct {
	disk.FS
	bytes int
}

type meteredFile struct {
	disk.File
	fs *meteredFS
}

func (c *meteredFS) Open(name string) (disk.File, error) {
	file, err := c.FS.Open(name)
	return meteredFile{file, c}, err
}

func (f meteredFile) ReadAt(p []byte, at int64) (int, error) {
	f.fs.bytes += len(p)
	return f.File.ReadAt(p, at)
}

func TestLaneWithADamagedSnapshotStartsEmpty(t *testing.T) {
	fs := disk.NewMem(1)
	log := open(t, fs)
	fill(t, log, 50)
	must(t, log.commit([]*Write{{Lane: 1, Snapshot: &Snapshot{Index: 40, Term: 1, Members: members, Data: []byte("state")}}}))
	if _, _, ok := fs.FlipBit(fileName(snapshotPattern, 1, 40)); !ok {
		t.Fatal("no snapshot file")
	}
	log = open(t, fs)
	if state := log.State(1); log.Last(1) != 0 || state != (State{Term: 1, Vote: 2, Damaged: true}) || log.Last(0) != 50 {
		t.Errorf("last %d, %+v", log.Last(1), state)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	fs := disk.NewMem(1)
	must(t, disk.WriteFile(fs, fileName(segmentPattern, 1), record{kind: kindDirectory, index: formatVersion + 1}.appendTo(nil, place{segment: 1})))
	if _, err := Open(fs, small); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("got %v", err)
	}
}

func TestMembersFollowOverwritesAndCompaction(t *testing.T) {
	fs := disk.NewMem(1)
	log := open(t, fs)
	change := func(index, term uint64, voter uint32) Entry {
		return Entry{Index: index, Term: term, Members: &journalpb.Members{Voters: []uint32{voter}}}
	}
	must(t, log.commit([]*Write{
		{Entries: []Entry{entry(0, 1, 1), change(2, 1, 7), change(3, 1, 8), change(4, 1, 9)}},
		{Entries: []Entry{entry(0, 4, 2)}},
	}))
	log = open(t, fs)
	if log.Members(0, 1) != nil || log.Members(0, 2).GetVoters()[0] != 7 || log.Members(0, 4).GetVoters()[0] != 8 || log.State(0).Commit != 2 {
		t.Errorf("members %v, commit %d", log.lanes[0].members, log.State(0).Commit)
	}
	must(t, log.commit([]*Write{{Snapshot: &Snapshot{Index: 2, Term: 1, Members: log.Members(0, 2)}}}))
	if log = open(t, fs); log.Snapshot(0).Members.GetVoters()[0] != 7 || log.Members(0, 4).GetVoters()[0] != 8 {
		t.Errorf("members %v", log.lanes[0].members)
	}
}

// countingFS counts the files that are opened.
type countingFS struct {
	disk.FS
	opened int
}

func (c *countingFS) Open(name string) (disk.File, error) {
	c.opened++
	return c.FS.Open(name)
}

func TestOpenAndMemoryDoNotGrowWithTheEntries(t *testing.T) {
	fs := &countingFS{FS: disk.NewMem(1)}
	log := open(t, fs)
	fill(t, log, 2000)
	if cached := log.lanes[0].tail.bytes + log.lanes[1].tail.bytes; cached > small.CacheBytes || log.Cached(0, 2000, 2001, 0) == nil {
		t.Errorf("%d bytes are cached", cached)
	}
	fs.opened = 0
	if log = open(t, fs); fs.opened > 2 {
		t.Errorf("%d files were opened, of %d segments", fs.opened, log.segment)
	}
	if terms, _ := readAll(t, log, 0); len(terms) != 2000 || log.indexes.Len() > loadedIndexes {
		t.Errorf("read %d entries, and kept %d indexes", len(terms), log.indexes.Len())
	}
}

func TestSmallEntriesDoNotFillTheCache(t *testing.T) {
	log, err := Open(disk.NewMem(1), Options{})
	must(t, err)
	const last, oldest = 3 * mostCachedEntries, 2*mostCachedEntries + 1
	var entries []Entry
	for index := range uint64(last) {
		entries = append(entries, entry(0, index+1, 1))
	}
	must(t, log.commit([]*Write{{Entries: entries}}))
	if log.Cached(0, oldest-1, last, 0) != nil || log.Cached(0, oldest, last, 0) == nil {
		t.Errorf("%d entries are cached", len(log.lanes[0].tail.entries))
	}
	if terms, _ := readAll(t, log, 0); len(terms) != last {
		t.Errorf("read %d entries", len(terms))
	}
}

func TestCatchingUpIsNotCountedAsLoad(t *testing.T) {
	log, began := open(t, disk.NewMem(1)), Logged()
	fill(t, log, 10)
	before := Logged()
	var entries []Entry
	for index := uint64(11); index < 2000; index++ {
		entries = append(entries, entry(0, index, 1))
	}
	if must(t, log.commit([]*Write{{Entries: entries}})); before == began || Logged() != before {
		t.Errorf("new entries counted as %d bytes, and old ones as %d", before-began, Logged()-before)
	}
}

func TestReadersRunBesideTheWriter(t *testing.T) {
	log := open(t, disk.NewMem(1))
	fill(t, log, 1)
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for !done.Load() {
				index := 1 + rand.Uint64N(log.Last(0))
				entries, err := log.Entries(0, index, index+5, 1<<10)
				if !errors.Is(err, ErrCompacted) && (err != nil || !bytes.Equal(entries[0].Data, entry(0, index, 1).Data)) {
					t.Errorf("index %d: %v, %v", index, entries, err)
					return
				}
			}
		})
	}
	for last := uint64(100); last <= 2000; last += 100 {
		fill(t, log, last)
		snapshot := &Snapshot{Index: last - 60, Term: 1, Members: members}
		must(t, log.commit([]*Write{{Lane: 0, Snapshot: snapshot}, {Lane: 1, Snapshot: snapshot}}))
	}
	done.Store(true)
	readers.Wait()
}
