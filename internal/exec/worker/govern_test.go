package worker

import (
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const echo = "while True: reply(recv().origin)"

// longOperations each spend tens of millions of fuel in one instruction, or in one step's effects.
var longOperations = map[string]string{
	"mix":     "emit('x', mix(1, 20000000))",
	"words":   "emit('x', mix(words(1000), 40000).sum())",
	"sort":    "emit('x', sorted(list(word.stream(200000)))[7])",
	"json":    "emit('x', len(json.decode('[' + '[1,2],' * 200000 + '0]')))",
	"print":   "emit('x', len(str([[1.5] * 500] * 500)))",
	"compare": "emit('x', [[0] * 2000] * 2000 == [[0] * 2000] * 2000)",
	"save":    "kept = [words(4096) for _ in range(500)]",
	"effects": "[book('nobody/nothing', 1, wait = False) for _ in range(5000)]",
}

// bulkOperations each allocate, copy or decode many megabytes at once.
var bulkOperations = map[string]string{
	"repeat":    "emit('x', len('ab' * 5000000))",
	"concat":    "x = 'a' * 3000000; emit('x', hash(x + x))",
	"join":      "emit('x', hash(''.join(['x' * 100000] * 100)))",
	"replace":   "emit('x', hash(('a' * 99999 + 'b').replace('a' * 1000, 'c' * 100000)))",
	"array":     "emit('x', (word.stream(1000000) * 3).sum())",
	"append":    "x = [0] * 200000; x += x; emit('x', len(x))",
	"dict":      "emit('x', len({i: i for i in range(100000)}))",
	"program":   "x = 1" + strings.Repeat("; x = x + x - x", 10000),
	"telemetry": "[emit_each('x', word.stream(100000)) for _ in range(10)]",
}

// bench runs one shard, with or without a governor, and keeps all that comes out of it.
type bench struct {
	*shard.Set
	managed   *shard.Governed
	t         testing.TB
	governor  *governor
	epoch     model.Epoch
	replies   int
	crossings int
	outputs   map[string]string
	skipped   bool
	sum       uint64
	state     stored.Bytes
	// hashOnly leaves checkpoints out of outputs.
	hashOnly bool
	// keep is the most bytes of a checkpoint that are kept.
	keep int
	// away holds the errands of the cells that have left the shard, which wait until the test runs them.
	away []shard.Errand
}

// Run lets the cells that are away work on other goroutines meanwhile, as a worker would.
func (b *bench) Run(fuel int64) (more bool) {
	away := b.away
	b.away = nil
	var working sync.WaitGroup
	for _, e := range away {
		working.Go(e.Work)
	}
	more = b.Set.Run(fuel)
	working.Wait()
	for _, e := range away {
		e.Back(0)
	}
	return more || len(away)+len(b.away) > 0
}

// finishErrands brings back the cells that are away, and reports whether there were any.
func (b *bench) finishErrands() bool {
	away := b.away
	b.away = nil
	for _, e := range away {
		e.Work()
		e.Back(0)
	}
	return len(away) > 0
}

// note keeps an output, unless outputs is nil.
func (b *bench) note(output []byte, name ...any) {
	if b.outputs != nil {
		b.outputs[fmt.Sprint(name...)] = string(output)
	}
}

func (b *bench) Crossing(in *model.Input, _ bool) {
	b.crossings++
	b.note(in.Body, "crossing ", in.Source, in.Cell, in.Seq)
}
func (b *bench) Output(*meshpb.Output) { b.replies++ }
func (b *bench) Block(d model.CellDigest, records []byte) {
	b.note(records, "block ", d.Cell, d.Epoch)
}

func (b *bench) Checkpoint(epoch model.Epoch, state shard.State) {
	if b.sum, b.state, b.skipped = state.Sum, state.Stored, state.Stored == nil; !b.skipped && b.outputs != nil && !b.hashOnly {
		b.outputs[fmt.Sprint("checkpoint ", epoch)] = string(state.Bytes())
	}
}

func cellOf(job int) model.CellID { return model.CellOf(model.JobID(job), 0, 1) }

// tempDisk is a real one, so that what is spilled leaves the heap.
func tempDisk(t testing.TB) disk.FS {
	dir, err := disk.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dir.Close() })
	return dir
}

func openBench(t testing.TB, memory int64, state stored.Bytes) *bench {
	b := &bench{t: t, outputs: map[string]string{}, keep: math.MaxInt}
	var err error
	if b.Set, err = shard.Open(state, new(cell.Programs), b); err != nil {
		t.Fatal(err)
	}
	if memory > 0 {
		b.governor = &governor{
			envs: new(idleEnvs),
			pool: budget.New(memory, nil), files: spill.New(tempDisk(t), 0, quiet), keep: func(model.Epoch) int { return b.keep },
			away: func(e shard.Errand) { b.away = append(b.away, e) },
		}
		b.managed = b.Govern(b.governor)
		t.Cleanup(b.managed.Close)
	}
	return b
}

// newBench starts jobs 1, 2, ... whose main functions have those bodies. With no memory, it has no governor.
func newBench(t testing.TB, memory int64, bodies ...string) *bench {
	b := openBench(t, memory, stored.Memory(nil))
	b.mark(false)
	for i, body := range bodies {
		b.startMain(cellOf(i+1), body, nil)
	}
	return b
}

func (b *bench) startMain(id model.CellID, body string, spec *reprisev1.JobSpec) {
	program, _, err := cell.Compile("job.star", []byte("def main(args):\n    "+body+"\n    sleep(1e6)\n"))
	if err != nil {
		b.t.Fatal(err)
	}
	b.decide(id, &journalpb.Decision{Kind: &journalpb.Decision_Start{Start: &journalpb.Start{Program: program, Lanes: 1, Spec: spec}}})
}

func (b *bench) push(in model.Input) {
	if err := b.Push(&in); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) mark(checkpoint bool) {
	b.epoch++
	b.push(model.Seal{Epoch: b.epoch, Time: model.Time(b.epoch) * 1e7, Lanes: 1, Semantics: model.Semantics, Checkpoint: checkpoint}.Input(model.KindMarker))
}

func (b *bench) decide(id model.CellID, d *journalpb.Decision) {
	b.push(model.Input{Kind: model.KindDecision, Cell: id, Body: model.Marshal(&journalpb.Decisions{Decisions: []*journalpb.Decision{d}})})
}

func (b *bench) ping(id model.CellID) {
	b.push(model.Input{Kind: model.KindClient, Cell: id, Source: 9, Body: (&model.Item{Flags: model.FlagWantReply}).Append(nil)})
}

// drain runs the cells until none can go on, and returns how many runs that took.
func (b *bench) drain() (runs int) {
	for runs = 1; b.Run(sliceFuel); runs++ {
	}
	return runs
}

func TestALightCellIsAnsweredDuringALongOperation(t *testing.T) {
	for name, long := range longOperations {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 1<<40, long, echo)
			b.mark(true)
			b.mark(false)
			runs := 0
			for more := true; more; runs++ {
				b.ping(cellOf(2))
				if more = b.Run(sliceFuel); b.replies < runs {
					t.Fatalf("%d replies after %d runs", b.replies, runs)
				}
			}
			ungoverned := newBench(t, 0, long)
			ungoverned.mark(true)
			ungoverned.mark(false)
			plain := ungoverned.drain()
			if name == "mix" { // the VM cuts this one up itself, and its slices are longer on another thread
				plain = 0
			}
			if runs < plain+20 {
				t.Errorf("the work took %d runs, and %d without a governor, so it was hardly suspended", runs, plain)
			}
		})
	}
}

func TestALightCellIsAnsweredWhileAnotherIsAway(t *testing.T) {
	for name, bulk := range bulkOperations {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 1<<40, bulk, echo)
			for b.Set.Run(sliceFuel) {
			}
			if len(b.away) != 1 {
				t.Fatal("the work was done on the shard's own thread")
			}
			b.mark(true)
			b.ping(cellOf(1))
			b.ping(cellOf(2))
			if b.Set.Run(sliceFuel); b.replies != 1 {
				t.Error("the other cell had to wait")
			}
			b.mark(false)
			if b.drain(); b.Complete() != b.epoch-1 {
				t.Errorf("complete through epoch %d of %d", b.Complete(), b.epoch)
			}
		})
	}
}

func TestSuspendingAFaultThatReachesManyProcessesChangesNoOutput(t *testing.T) {
	bodies := []string{"[spawn(lambda: recv()) for _ in range(20000)]", echo}
	plain, governed := newBench(t, 0, bodies...), newBench(t, 1<<40, bodies...)
	notice := &journalpb.FaultNotice{Action: reprisev1.Action_ACTION_NOTIFY, Reason: reprisev1.Reason_REASON_LIMIT}
	for _, b := range []*bench{plain, governed} {
		b.drain()
		b.mark(false)
		b.decide(cellOf(1), &journalpb.Decision{Kind: &journalpb.Decision_Fault{Fault: notice}})
		b.ping(cellOf(2))
		b.Run(sliceFuel)
		for range 300 { // the suspended cell's queue grows
			b.ping(cellOf(1))
		}
		b.mark(false)
		b.drain()
	}
	if !maps.Equal(plain.outputs, governed.outputs) {
		t.Error("the outputs differ")
	}
}

func TestClosingUnwindsACellThatIsAwayWhenItComesBack(t *testing.T) {
	b := newBench(t, 1<<40, bulkOperations["repeat"])
	for b.Set.Run(sliceFuel) {
	}
	before := len(idleStacks.list)
	b.managed.Close()
	if b.finishErrands(); len(idleStacks.list) != before+1 {
		t.Error("the cell's stack was not given back")
	}
}

func TestIdleCellsAreSavedOverSeveralEpochs(t *testing.T) {
	b := newBench(t, 1<<40, slices.Repeat([]string{"kept = words(1000)"}, 40)...)
	b.drain()
	b.mark(true)
	b.drain()
	var total, most int64
	for b.outputs["checkpoint 2"] == "" {
		before := b.Fuel()
		b.mark(false)
		b.drain()
		if total, most = total+b.Fuel()-before, max(most, b.Fuel()-before); b.epoch > 25 {
			t.Fatal("the checkpoint takes over 200 ms")
		}
	}
	if most > total/5 {
		t.Errorf("one epoch had %d of the %d fuel", most, total)
	}
}

func TestACheckpointThatIsNotKeptIsOnlyHashed(t *testing.T) {
	const stateBytes = 16 << 20
	allocated := func(b *bench) uint64 {
		var before, after runtime.MemStats
		b.mark(true)
		b.drain()
		runtime.ReadMemStats(&before)
		b.End()
		b.drain()
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	bodies := append(slices.Repeat([]string{"kept = words(8192)"}, 128), "kept = 'x' * (8 << 20)")
	uploader, other := newBench(t, 1<<40, bodies...), newBench(t, 1<<40, bodies...)
	other.keep = 64 << 10
	allocated(uploader)
	if bytes := allocated(other); bytes > stateBytes/4 || !other.skipped {
		t.Errorf("the copy allocated %d bytes for a state that it does not keep", bytes)
	}
	if uploader.skipped || uploader.sum != other.sum || len(uploader.outputs["checkpoint 2"]) < stateBytes {
		t.Error("the copies disagree, or neither has the state")
	}
}

func TestSuspendingAndWeighingChangeNoOutput(t *testing.T) {
	bodies := slices.Sorted(maps.Values(longOperations))
	bodies = append(bodies, slices.Sorted(maps.Values(bulkOperations))...)
	plain, governed := newBench(t, 0, bodies...), newBench(t, 1<<40, bodies...)
	for _, b := range []*bench{plain, governed} {
		b.mark(true)
		b.mark(false)
	}
	plain.drain()
	for runs := 0; governed.Run(sliceFuel); runs++ {
		if runs%7 == 0 {
			governed.managed.Weigh()
		}
	}
	if len(plain.Cells()) != len(bodies) || plain.outputs["checkpoint 2"] == "" {
		t.Fatalf("only cells %v are live, or there is no checkpoint", plain.Cells())
	}
	if !maps.Equal(plain.outputs, governed.outputs) {
		t.Error("the outputs differ")
	}
}

func TestClosingUnwindsASuspendedCell(t *testing.T) {
	b := newBench(t, 1<<40, longOperations["compare"])
	b.Run(sliceFuel)
	before := len(idleStacks.list)
	if b.managed.Close(); len(idleStacks.list) != before+1 {
		t.Error("the cell's stack was not given back")
	}
}

func TestAThrottledCellHoldsUpOnlyItself(t *testing.T) {
	b := newBench(t, 1<<40, echo, echo)
	b.managed.Throttle([]model.CellID{cellOf(1)})
	b.ping(cellOf(1))
	b.ping(cellOf(2))
	if b.drain(); b.replies != 1 || !b.managed.Held() {
		t.Fatalf("%d replies while one of two cells is throttled", b.replies)
	}
	b.managed.Throttle(nil)
	if b.drain(); b.replies != 2 || b.managed.Held() {
		t.Fatalf("%d replies in the end", b.replies)
	}
}

func TestGarbageSendsNobodyToTheDisk(t *testing.T) {
	b := newBench(t, 40<<20, "for _ in range(2000): [words(10000)]")
	if b.settle() > 0 {
		t.Error("a job that keeps nothing was spilled")
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
