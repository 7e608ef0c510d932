package cell_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// pipeline passes each client message through args["stages"] processes, which
// emit seven values apiece. It does no other work, so the rest is the cell's cost.
const pipeline = `
SEVEN = words(7)

def stage(next):
    while True:
        m = recv()
        emit_each("t", SEVEN)
        if next:
            send(next, m.value, m.tag)

def main(args):
    next = 0
    for _ in range(args["stages"]):
        next = spawn(stage, next)
    listen(next)
    recv()
`

type discard struct{}

func (discard) Crossing(*model.Input, bool)         {}
func (discard) Output(*meshpb.Output)               {}
func (discard) Block(model.CellDigest, []byte)      {}
func (discard) Checkpoint(model.Epoch, shard.State) {}

func benchmarkLane(b *testing.B, jobs int, args string) *lane {
	l := newLane(b)
	l.set = shard.New(programs, discard{})
	l.mark(0)
	start := startOf(b, pipeline, &reprisev1.JobSpec{ArgsJson: args, Millicores: 1000})
	for job := range jobs {
		l.decide(cellOf(job+1, 0), start)
	}
	l.run()
	return l
}

// BenchmarkMessage reports the time for one delivered message, hashing included.
func BenchmarkMessage(b *testing.B) {
	for _, c := range []struct {
		name, args   string
		jobs, stages int
	}{
		{"input", `{"stages":1}`, 1, 1},
		{"hop", `{"stages":10}`, 1, 10},
		{"hop_in_4000_jobs", `{"stages":10}`, 4000, 10},
	} {
		b.Run(c.name, func(b *testing.B) {
			l := benchmarkLane(b, c.jobs, c.args)
			in := model.Input{Kind: model.KindClient, Source: session, Body: (&model.Item{Payload: make([]byte, 64)}).Append(nil)}
			before := l.set.Fuel()
			b.ReportAllocs()
			b.ResetTimer()
			for i := range b.N / c.stages {
				if i%100 == 0 {
					l.run()
					l.mark(10 * time.Millisecond)
					l.tape = l.tape[:0]
				}
				in.Cell = cellOf(1+i*7919%c.jobs, 0)
				if err := l.set.Push(&in); err != nil {
					b.Fatal(err)
				}
			}
			l.end()
			b.ReportMetric(float64(l.set.Fuel()-before)/float64(b.N), "fuel/op")
		})
	}
}

// BenchmarkIdleMarker is one marker in a Set of 10,000 idle jobs.
func BenchmarkIdleMarker(b *testing.B) {
	l := benchmarkLane(b, 10_000, `{"stages":1}`)
	for b.Loop() {
		l.mark(10 * time.Millisecond)
		l.run()
		l.tape = l.tape[:0]
	}
}

// BenchmarkCheckpoint saves 1,000 jobs of 11 processes.
func BenchmarkCheckpoint(b *testing.B) {
	l := benchmarkLane(b, 1000, `{"stages":10}`)
	l.checkpoint = true
	for b.Loop() {
		l.mark(10 * time.Millisecond)
		l.end()
	}
}

// BenchmarkJob is the whole life of a job of 11 processes.
func BenchmarkJob(b *testing.B) {
	l := benchmarkLane(b, 0, "")
	start := startOf(b, pipeline, &reprisev1.JobSpec{ArgsJson: `{"stages":10}`})
	stop := &journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: reprisev1.JobState_JOB_STATE_CANCELLED}}
	for b.Loop() {
		for _, decision := range []*journalpb.Decision{start, stop} {
			l.mark(10 * time.Millisecond)
			l.decide(job1, decision)
			l.run()
		}
		l.tape = l.tape[:0]
	}
}
