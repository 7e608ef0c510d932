package grid_test

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestProgramReachesEachShardOnceBetweenCheckpoints(t *testing.T) {
	d, large := newDriver(), &journalpb.Program{Bytecode: make([]byte, 15_000)}
	d.apply(submit("ada", "", large, nil))
	if first := starts.Of(&d.seal(ms).Decisions[0]); first.KeepProgram || first.Program == nil {
		t.Fatal("a program that has been used once is kept, or was not sent")
	}
	type shard struct {
		lane   model.LaneID
		number int
	}
	brought := map[shard]model.Input{}
	for epoch := range 6 {
		for range 200 {
			d.apply(submit("ada", "", large, nil))
		}
		checkpoint := epoch == 2
		d.now += ms
		for _, in := range d.Seal(model.Seal{Epoch: d.Epoch() + 1, Time: d.now, Lanes: lanes, Checkpoint: checkpoint}).Decisions {
			start, at := starts.Of(&in), shard{in.Cell.Lane(), in.Cell.Shard()}
			first, known := brought[at]
			switch {
			case !known && start.KeepProgram && start.Program != nil:
				brought[at] = in
			case !known || len(in.Body) > 100 ||
				start.ProgramFrom.GetCell() != uint64(first.Cell) || start.ProgramFrom.GetEpoch() != uint64(first.Epoch):
				t.Fatalf("%v starts with %d bytes, from %v; its shard had the program: %t", in.Cell, len(in.Body), start.ProgramFrom, known)
			}
		}
		if d.reload(t); checkpoint {
			clear(brought)
		}
	}
}
