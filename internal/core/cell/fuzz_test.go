package cell_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// exercise runs a Set on, and checks that its jobs can still be saved and cancelled.
func exercise(l *lane) {
	l.checkpoint = true
	for range 3 {
		l.mark(20 * time.Millisecond)
		for _, id := range l.set.Cells() {
			l.client(id, model.Item{Key: uint64(l.epoch)})
		}
		l.set.Run(5_000_000)
	}
	l.mark(time.Millisecond)
	for _, id := range l.set.Cells() {
		l.decide(id, &journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: reprisev1.JobState_JOB_STATE_CANCELLED}})
	}
	l.end()
	if cells := l.set.Cells(); len(cells) > 0 {
		l.t.Fatalf("%v outlived a cancellation", cells)
	}
	for _, b := range l.blocks {
		decode(l.t, b)
	}
}

func FuzzInput(f *testing.F) {
	w := runChaos(f, 1)
	for i, in := range w.tape {
		if in.Kind != model.KindMarker && i%40 == 0 && len(in.Body) < 1000 {
			f.Add(uint8(in.Kind), in.Source, in.Body)
		}
	}
	start := startOf(f, w.source, &reprisev1.JobSpec{Parts: 2, MemoryMib: 1}, &journalpb.Link{Name: "service", Job: 2, Parts: 1, Lanes: 1})
	f.Fuzz(func(t *testing.T, kind uint8, source uint64, body []byte) {
		if model.Kind(kind) == model.KindMarker || len(body) == 0 {
			return
		}
		l := newLane(t)
		l.mark(0)
		l.decide(job1, start)
		l.mark(100 * time.Millisecond)
		l.push(model.Input{Kind: model.Kind(kind), Cell: job1, Source: source, Body: body})
		exercise(l)
	})
}

func FuzzCheckpoint(f *testing.F) {
	var saved journalpb.ShardState
	w := runChaos(f, 2)
	for epoch := range w.epoch {
		if state := w.checkpoints[epoch]; state != nil {
			must(f, proto.Unmarshal(state, &saved))
			for _, c := range saved.Cells {
				if c.Id == uint64(job1) && len(c.State) < 50_000 {
					f.Add(c.State)
				}
			}
		}
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		l := newLane(t)
		l.now = w.now
		var err error
		l.set, err = shard.Load(model.Marshal(&journalpb.ShardState{
			Version: saved.Version, Programs: saved.Programs, Cells: []*journalpb.CellState{{Id: uint64(job1), State: state}},
		}), programs, &l.collector)
		if err == nil {
			l.set.Inspect(job1)
			exercise(l)
		}
	})
}
