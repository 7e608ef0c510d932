package gate

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A part of a split job sends dozens of crossings in a beat.
func BenchmarkARunOfCrossings(b *testing.B) {
	const each = 32
	g, run := New(1, 0), Run{StreamID: StreamID{model.CellOf(1, 0, 1), 1}, First: 1}
	for range each {
		run.Bodies, run.Marks = append(run.Bodies, make([]byte, 120)), append(run.Marks, 0)
	}
	m := &meshpb.Vouch{Shard: uint32(run.Cell.Shard()), Coverage: &meshpb.Coverage{Term: 1}}
	for b.Loop() {
		m.Runs, m.Bodies = m.Runs[:0], m.Bodies[:0]
		run.AddTo(m)
		for worker := range 3 {
			_ = g.Take(model.NodeOf(model.Worker, 1+worker), m, Whole)
		}
		if passed := g.Drain(); len(passed.Crossings) != each {
			b.Fatalf("%d passed", len(passed.Crossings))
		}
		g.Stamped(1, run.First-1)
		run.First += each
	}
}
