package traffic

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// batchesPerEpoch is how many inputs carry one device's results in an epoch.
const batchesPerEpoch = 4

// fleet runs all the first jobs of a workload in one Set, and offers them its load.
type fleet struct {
	*rig
	random   *rand.Rand
	jobs     [][]model.JobID // by class
	numbers  []uint64        // by source
	messages uint64
}

func newFleet(t testing.TB, w *workload.Workload) *fleet {
	w.Providers = 1 // the rig has one agent
	f := &fleet{rig: newRig(t, NewPlan(w, "test")), random: rand.New(rand.NewPCG(1, 1)), jobs: make([][]model.JobID, len(w.Classes))}
	f.numbers = make([]uint64, len(f.plan.sources))
	var last model.JobID
	for class, c := range slices.Backward(w.Classes) { // the service comes first
		for slot := range c.Jobs {
			f.submit(class, slot)
			last++
			f.jobs[class] = append(f.jobs[class], last)
		}
	}
	for range 50 {
		f.step()
	}
	return f
}

// draw returns how many events of that rate fall in a share of an epoch.
func (f *fleet) draw(perS float64, shares int) int {
	return int(perS*epochLength.Seconds()/float64(shares) + f.random.Float64())
}

func (f *fleet) next(job model.JobID, source int) model.Input {
	f.numbers[source]++
	in, packed := f.input(job, source, f.numbers[source])
	inside, atService := f.plan.Messages(in)
	f.messages += inside + atService
	return packed
}

// load returns the inputs of one epoch.
func (f *fleet) load() (inputs []model.Input) {
	open := map[string]*journalpb.Window{}
	now := int64(f.epoch+1) * int64(epochLength)
	f.windows = slices.DeleteFunc(f.windows, func(w *journalpb.Window) bool {
		if w.End <= now {
			closed := model.Item{Flags: model.FlagClosed, Reservation: w.Id}
			inputs = append(inputs, model.Input{Kind: model.KindResults, Cell: model.CellID(w.Cell), Source: provider, Body: closed.Append(nil)})
		} else if w.Start <= now {
			open[w.Device] = w
		}
		return w.End <= now
	})
	for range batchesPerEpoch {
		for source, device := range f.plan.Devices {
			if f.window = open[f.plan.DeviceName(source)]; f.window == nil {
				continue
			}
			var batch model.Input
			for range f.draw(device.Pool.ResultsPerS, batchesPerEpoch) {
				body := batch.Body
				batch = f.next(0, source)
				batch.Body = append(body, batch.Body...)
			}
			if batch.Body != nil {
				inputs = append(inputs, batch)
			}
		}
		for class, c := range f.plan.Classes {
			for range f.draw(c.ClientPerS, batchesPerEpoch) {
				inputs = append(inputs, f.next(f.jobs[class][f.random.IntN(c.Jobs)], f.plan.ClientSource(class)))
			}
		}
	}
	return inputs
}

func processorTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func loadWorkload(t testing.TB, name string, scale float64) *workload.Workload {
	w, err := workload.Load("../../../../workloads/"+name+".json", scale)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// BenchmarkFleet measures what a message costs among all the processes of a public workload,
// with one mix round, or as "whole", with all of them. One round is a logical second, with the grid's share.
func BenchmarkFleet(b *testing.B) {
	for _, name := range []string{"corvane", "stream", "corvane-whole"} {
		b.Run(name, func(b *testing.B) {
			file, whole := strings.CutSuffix(name, "-whole")
			w := loadWorkload(b, file, 1)
			for _, c := range w.Classes {
				if !whole {
					c.Work = 1
				}
			}
			f := newFleet(b, w)
			var busy time.Duration
			var before, after runtime.MemStats
			var allocated, objects uint64
			fuel := f.cells.Fuel()
			for b.Loop() {
				for range time.Second / epochLength {
					inputs := f.load()
					runtime.ReadMemStats(&before)
					start := processorTime(b)
					f.step(inputs...)
					busy += processorTime(b) - start
					runtime.ReadMemStats(&after)
					allocated, objects = allocated+after.TotalAlloc-before.TotalAlloc, objects+after.Mallocs-before.Mallocs
					clear(f.replies)
				}
			}
			for unit, total := range map[string]float64{
				"ns": float64(busy), "fuel": float64(f.cells.Fuel() - fuel), "B": float64(allocated), "allocs": float64(objects),
			} {
				b.ReportMetric(total/float64(f.messages), unit+"/message")
			}
			runtime.GC()
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.HeapAlloc)/1e6, "live-MB")
			runtime.KeepAlive(f)
		})
	}
}

// BenchmarkCheckpoint saves all the cells of a workload, and reports the longest that Run held its caller.
func BenchmarkCheckpoint(b *testing.B) {
	f := newFleet(b, loadWorkload(b, "corvane", 1))
	var longest time.Duration
	b.ReportAllocs()
	for b.Loop() {
		f.epoch++
		marker := model.Seal{Epoch: f.epoch, Time: 1, Lanes: 1, Semantics: model.Semantics, Checkpoint: true}.Input(model.KindMarker)
		f.must(f.cells.Push(&marker))
		f.cells.End()
		for more := true; more; {
			start := time.Now()
			more = f.cells.Run(500_000)
			longest = max(longest, time.Since(start))
		}
	}
	b.ReportMetric(longest.Seconds()*1e3, "longest-ms")
	b.ReportMetric(float64(f.savedBytes)/1e6, "saved-MB")
}
