package crew

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/agreement"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
)

const present = 3000

// withStraggler returns a crew whose first shard has two current copies, and a third at an epoch.
func withStraggler(at model.Epoch, bytes int64) (*Crew, *[model.ShardsPerLane]placement.Shard) {
	c := &Crew{log: &logbook.Log{Ledger: ledger.New(1)}, writer: &logbook.Writer{Epoch: present}}
	c.log.Ledger.Checkpoints[0] = &journalpb.CheckpointRef{Epoch: 100}
	for range model.ShardsPerLane {
		c.shards = append(c.shards, agreement.New(0))
	}
	for i, at := range []model.Epoch{present, present, at} {
		node := model.NodeOf(model.Worker, i+1)
		c.Placement.Hello(node, false, nil)
		c.Placement.Workers[0] = append(c.Placement.Workers[0], node)
		c.Placement.Memory(node, 1<<40, &[model.ShardsPerLane]int64{bytes})
		c.shards[0].Run(node, uint64(i+1), 0).At = at
	}
	shards := &[model.ShardsPerLane]placement.Shard{{Millicores: 400}}
	for range orderTicks + 1 {
		c.noteStragglers(shards)
	}
	return c, shards
}

func TestACheckpointIsAskedForOnlyIfItCanComeBeforeTheCopyCatchesUp(t *testing.T) {
	for _, c := range []struct {
		lag   model.Epoch
		bytes int64
		want  bool
	}{{100, 0, false}, {400, 0, true}, {400, 16 << 20, false}, {2000, 16 << 20, true}} {
		if crew, _ := withStraggler(present-c.lag, c.bytes); crew.ShorthandedMillicores > 0 != c.want {
			t.Errorf("%+v: %d millicores are said to wait", c, crew.ShorthandedMillicores)
		}
	}
}

func TestACheckpointStaysHurriedForAWorkerThatIsTakenForDead(t *testing.T) {
	c, shards := withStraggler(present-200, 16<<20)
	shards[0].Uploading, c.Placement.Workers[0] = true, c.Placement.Workers[0][:2]
	if c.noteStragglers(shards); !c.shorthanded(0) || !c.coming[0] {
		t.Errorf("it is hurried: %t, and a new copy is to wait for it: %t", c.shorthanded(0), c.coming[0])
	}
	c.shards[0].Find(c.Placement.Workers[0][1]).At -= 2 * stragglingEpochs
	if c.noteStragglers(shards); c.coming[0] {
		t.Error("a new copy is to wait, though the shard stands still without it")
	}
	shards[0].Uploading, c.Placement.Workers[0] = false, c.Placement.Workers[0][:1]
	if c.noteStragglers(shards); c.shorthanded(0) {
		t.Error("the next checkpoint is hurried too")
	}
}
