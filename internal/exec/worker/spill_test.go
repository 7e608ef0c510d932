package worker

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

var quiet = slog.New(slog.DiscardHandler)

// round does what a worker does between two retries, and reports whether any cell still waits.
func (b *bench) round() (waiting bool) {
	b.managed.Retry()
	b.drain()
	b.managed.Weigh()
	b.drain()
	return b.managed.Evict(b.governor.pool.Leaving(b.governor)) || b.managed.Held()
}

// settle closes the epoch, lets every cell finish it, and returns how many are then on the disk.
func (b *bench) settle() (spilled int) {
	b.End()
	defer b.mark(false)
	for rounds := 0; b.round(); rounds++ {
		if rounds > 1000 {
			b.t.Fatal("the cells wait for good")
		}
	}
	return b.managed.Spilled()
}

// Each of these answers from all that it keeps, at every message and every 30 ms.
var hoards = map[string]string{
	"in steps": "kept = [word.stream(8192, i) for i in range(128)]",
	"at once":  "kept = [word.stream(1 << 20)]",
}

const serveHoard = "\n    while True:\n        m = recv(timeout = 0.03)\n        emit('sum', kept[-1].sum())\n        if m: reply(m.origin)"

// Eight jobs keep 8 MiB each, where there is room for 4 in all.
func TestHoardersTakeTurnsInMemory(t *testing.T) {
	const hoarders, each, share = 8, 8 << 20, 4 << 20
	const sliceBytes = 512 << 10 // what a cell can allocate between two questions
	for name, hoard := range hoards {
		t.Run(name, func(t *testing.T) {
			bodies := append(slices.Repeat([]string{hoard + serveHoard}, hoarders), echo)
			roomy := newBench(t, 1<<40, bodies...)
			script := func(b *bench, after func()) {
				b.hashOnly = true
				for epoch := range 8 {
					b.mark(epoch == 2)
					b.ping(cellOf(1 + epoch))
					b.ping(cellOf(len(bodies)))
					after()
				}
				b.End()
			}
			script(roomy, func() { roomy.drain() })
			roomy.drain()
			before, b := liveHeap(), newBench(t, 5*share, bodies...)
			round := func() bool {
				waiting := b.round()
				if held := liveHeap() - before; held > 2*share+each+hoarders*sliceBytes {
					t.Fatalf("the cells hold %d MiB", held>>20)
				}
				return waiting
			}
			script(b, func() {
				replies := b.replies
				if round(); b.replies == replies {
					t.Fatal("the small job had to wait")
				}
			})
			for rounds := 0; round(); rounds++ {
				if rounds > 20*hoarders {
					t.Fatalf("complete through epoch %d of %d", b.Complete(), b.epoch)
				}
			}
			if b.Complete() != b.epoch || len(b.Cells()) != len(bodies) || b.managed.Spilled() < hoarders-1 {
				t.Fatalf("complete through epoch %d of %d, with cells %v live and %d on the disk", b.Complete(), b.epoch, b.Cells(), b.managed.Spilled())
			}
			if !maps.Equal(b.outputs, roomy.outputs) || b.replies != roomy.replies || b.sum != roomy.sum || !bytes.Equal(read(t, b.state), read(t, roomy.state)) {
				t.Error("a copy with room disagrees with the one without")
			}
		})
	}
}

func read(t *testing.T, b stored.Bytes) []byte {
	t.Helper()
	if b == nil {
		t.Fatal("the checkpoint was skipped")
	}
	all, err := stored.Read(b)
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func TestACheckpointLargerThanMemoryIsTakenOver(t *testing.T) {
	const hoarders, each, share = 8, 4 << 20, 4 << 20
	first := newBench(t, 1<<40, append(slices.Repeat([]string{"kept = [word.stream(1 << 19)]" + serveHoard}, hoarders), echo)...)
	first.hashOnly = true
	first.mark(true)
	first.End()
	first.drain()
	file, err := spill.New(tempDisk(t), 0, quiet).Create(0)
	if err == nil {
		_, err = file.Write(read(t, first.state))
	}
	if err != nil {
		t.Fatal(err)
	}
	clear(first.outputs)
	script := func(b *bench) {
		for epoch := range 5 {
			b.mark(epoch == 0)
			b.ping(cellOf(1 + 2*epoch))
		}
		b.End()
	}
	script(first)
	first.drain()
	before, heir := liveHeap(), openBench(t, 5*share, file)
	heir.epoch, heir.hashOnly = 2, true
	for script(heir); heir.round(); {
		if held := liveHeap() - before; held > 2*share+each {
			t.Fatalf("the cells hold %d MiB", held>>20)
		}
	}
	if len(heir.outputs) == 0 || !maps.Equal(heir.outputs, first.outputs) || heir.sum != first.sum || !bytes.Equal(read(t, heir.state), read(t, first.state)) {
		t.Error("the copy that took over disagrees with the first")
	}
}

func TestTheIdleLeaveBeforeTheBusy(t *testing.T) {
	b := newBench(t, 5*(5<<20), "kept = words(300000)\n    "+echo, "kept = words(200000)\n    "+echo, "recv(); kept = words(200000)")
	for range 200 {
		b.ping(cellOf(1))
		b.settle()
	}
	b.ping(cellOf(3))
	if spilled := b.settle(); spilled != 1 || b.Inspect(cellOf(2)) != nil {
		t.Errorf("%d cells are on the disk, where only the idle one should be", spilled)
	}
}

// faultyDisk can be full, or change what it has been given.
type faultyDisk struct {
	disk.FS
	full  bool
	files []disk.File
}

func (d *faultyDisk) Create(name string) (disk.File, error) {
	if d.full {
		return nil, errors.New("no space left")
	}
	f, err := d.FS.Create(name)
	d.files = append(d.files, f)
	return f, err
}

func TestCellsWaitForAFullDiskAndNeverRunFromADamagedOne(t *testing.T) {
	b, d := newBench(t, 5*(1<<20), slices.Repeat([]string{"kept = words(200000)\n    " + echo}, 3)...), &faultyDisk{FS: tempDisk(t), full: true}
	b.governor.files = spill.New(d, 0, quiet)
	b.mark(false)
	for range 10 {
		b.round()
	}
	if !b.managed.Held() || b.managed.Spilled() > 0 || len(b.Cells()) != 3 {
		t.Fatalf("with a full disk, %d cells are on it, and %v are live", b.managed.Spilled(), b.Cells())
	}
	if d.full = false; b.settle() < 2 {
		t.Fatal("the cells did not go on")
	}
	for _, f := range d.files {
		if _, err := f.WriteAt([]byte{1}, 100_000); err != nil {
			t.Fatal(err)
		}
	}
	b.ping(cellOf(1))
	b.ping(cellOf(2))
	b.End()
	for range 10 {
		b.round()
	}
	if !errors.Is(b.governor.lost, stored.ErrDamaged) || b.Complete() == b.epoch {
		t.Errorf("a damaged file gave %v", b.governor.lost)
	}
}
