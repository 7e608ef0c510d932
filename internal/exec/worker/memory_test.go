package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// idleAfter returns the start of a job that has that top level, and then only sleeps.
func idleAfter(t *testing.T, topLevel string) *journalpb.Start {
	program, hash, err := cell.Compile("job.star", []byte(topLevel+"\ndef main(args): sleep(1e6)\n"))
	if err != nil {
		t.Fatal(err)
	}
	return &journalpb.Start{Program: program, ProgramHash: hash, Lanes: 1}
}

func (b *bench) start(job int, start *journalpb.Start) {
	b.decide(cellOf(job), &journalpb.Decision{Kind: &journalpb.Decision_Start{Start: start}})
}

func (b *bench) stop(job int) {
	b.decide(cellOf(job), &journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: reprisev1.JobState_JOB_STATE_CANCELLED}})
}

// longProgram takes about 2 MiB once it is decoded, and allocates nothing.
func longProgram(number int) string {
	return fmt.Sprintf("def unused(x):\n  x = %d%s", number, strings.Repeat("; x = x + x - x", 15_000))
}

// Each job holds over a megabyte that its program never allocated, and there is room for eight.
func TestMemoryThatNoProgramAllocatesIsCounted(t *testing.T) {
	var globals strings.Builder
	for i := range 70_000 {
		fmt.Fprintf(&globals, "g%x=0\n", i)
	}
	manyGlobals := idleAfter(t, globals.String())
	for name, start := range map[string]func(b *bench, job int){
		"code":    func(b *bench, job int) { b.start(job, idleAfter(t, longProgram(job))) },
		"globals": func(b *bench, job int) { b.start(job, manyGlobals) },
		"arguments": func(b *bench, job int) {
			start := idleAfter(t, "def spin():\n  while True: pass\nspin()") // main never takes them
			start.Spec = &reprisev1.JobSpec{Millicores: 1, ArgsJson: `{"a": "` + strings.Repeat("x", 1<<20) + `"}`}
			b.start(job, start)
		},
		"windows of other parts": func(b *bench, job int) {
			b.start(job, idleAfter(t, ""))
			b.settle()
			b.mark(false)
			news := new(journalpb.Decisions)
			for id := range uint64(12_000) {
				shared := &journalpb.Shared{Id: model.SharedReservation(1, id), End: 1e15}
				news.Decisions = append(news.Decisions, &journalpb.Decision{Kind: &journalpb.Decision_Shared{Shared: shared}})
			}
			b.push(model.Input{Kind: model.KindDecision, Cell: cellOf(job), Body: model.Marshal(news)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			const jobs = 16
			share := int64(8 << 20)
			if name == "globals" { // their one program would leave room for none
				share += new(cell.Programs).Get(manyGlobals.Program.Bytecode).Footprint()
			}
			b := newBench(t, 5*share)
			for job := 1; job <= jobs; job++ {
				b.mark(false)
				start(b, job)
			}
			if spilled := b.settle(); spilled < jobs/2 || spilled == jobs {
				t.Errorf("%d of %d jobs are spilled", spilled, jobs)
			}
		})
	}
}

func TestAProgramIsCountedOnceForAsLongAsAnyCellHasIt(t *testing.T) {
	const jobs = 40
	b, start := newBench(t, 5*(3<<20)), idleAfter(t, longProgram(0))
	for job := 1; job <= jobs; job++ {
		b.start(job, start)
	}
	if spilled := b.settle(); spilled > 0 {
		t.Fatalf("%d jobs are spilled for one program", spilled)
	}
	b.mark(false)
	for job := 1; job < jobs; job++ {
		b.stop(job)
	}
	b.mark(false)
	b.drain()
	b.mark(false)
	b.start(jobs+1, idleAfter(t, longProgram(1)))
	if spilled := b.settle(); spilled != 1 {
		t.Errorf("%d jobs are spilled, where two programs have room for one", spilled)
	}
}

func TestProgramsThatNoCellRunsAreNotKeptDecoded(t *testing.T) {
	b, before := newBench(t, 1<<40), liveHeap()
	b.outputs = nil
	for job := 1; job <= 80; job++ {
		start := idleAfter(t, longProgram(job))
		start.KeepProgram = true
		b.mark(false)
		b.start(job, start)
		b.stop(job)
		b.drain()
	}
	if held := (liveHeap() - before) >> 20; held > 96 {
		t.Errorf("a shard with no job holds %d MiB", held)
	}
}
