package vouch

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
)

// After an outage, every cell has as much on its way as it may. That is more than the gate keeps.
func TestAGateThatIsShortOfRoomKeepsItsLaneBusy(t *testing.T) {
	const cells, each, bodyBytes, stampsPerStep, step = 48, 500, 4000, 250, 10 * time.Millisecond
	for _, electionAt := range []time.Duration{0, 60 * step} {
		var books [3][model.ShardsPerLane]*Book
		body := make([]byte, bodyBytes)
		for worker := range books {
			for shard := range books[worker] {
				books[worker][shard] = New(budget.New(1<<30, nil).NewPurse(), 1, 0)
			}
			for i := range uint64(cells * each) {
				id := model.CellOf(model.JobID(1+i/each), 0, 1)
				books[worker][id.Shard()].AddCrossing(Crossing{Input: model.Input{
					Kind: model.KindCrossing, Cell: id, Source: uint64(id), Seq: 1 + i%each, Epoch: 1, Body: body,
				}})
			}
		}
		g, term, now := gate.New(1, 0), uint64(1), step
		stamped, sent, saved := map[[2]uint64]bool{}, 0, uint64(0)
		var offered [][]byte
		for ; len(stamped) < cells*each && now < time.Minute; now += step {
			if now == electionAt {
				term, g, offered, saved = 2, gate.New(2, 0), nil, 0
			}
			for shard := range model.ShardsPerLane {
				answer := g.Answer(shard)
				for worker := range books {
					b, m := books[worker][shard], &meshpb.Vouch{Shard: uint32(shard), Coverage: &meshpb.Coverage{Term: term}}
					if b.SetTerm(term); answer != nil {
						b.Hear(answer, now)
					}
					_, _ = b.Review(now, 0)
					_ = b.Runs(now, worker == 2, func(run *gate.Run) { run.AddTo(m) })
					sent += len(m.Bodies)
					_ = g.Take(model.NodeID(worker+1), m, gate.Whole)
				}
			}
			offered = append(offered, g.Drain().Crossings...)
			for n := 0; n < stampsPerStep && len(offered) > 0; n, offered, saved = n+1, offered[1:], saved+1 {
				for in := range model.Inputs(offered[0]) {
					stamped[[2]uint64{in.Source, in.Seq}] = true
				}
			}
			g.Stamped(1, saved)
		}
		if least := cells * each / stampsPerStep * step; now > least*3/2 || sent > 5*cells*each {
			t.Errorf("with an election at %v, what the lane could stamp in %v took %v, and each body was sent %.1f times", electionAt, least, now, float64(sent)/(cells*each))
		}
	}
}
