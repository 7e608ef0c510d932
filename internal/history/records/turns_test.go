package records_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/replay"
)

// cramped is a node with no cache, and with room for the cells of one derivation.
type cramped struct {
	*cluster.Source
	mutex       sync.Mutex
	derivations []context.Context
}

func (*cramped) Blocks(_ context.Context, digests []model.CellDigest, _ int) ([][]byte, error) {
	return make([][]byte, len(digests)), nil
}

func (c *cramped) CellStates(ctx context.Context, cells []model.CellID, at model.Epoch) (model.Epoch, []byte, error) {
	c.mutex.Lock()
	c.derivations = append(c.derivations, ctx)
	c.mutex.Unlock()
	return c.Source.CellStates(ctx, cells, at)
}

func (c *cramped) room(int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.derivations = slices.DeleteFunc(c.derivations, func(ctx context.Context) bool { return ctx.Err() != nil }); len(c.derivations) > 1 {
		return errors.New("too little memory")
	}
	return nil
}

func TestLogsAreDerivedWhereOnlyOneShardFits(t *testing.T) {
	c := nodetest.New(t, local.Shape{})
	c.Start(c.Nodes()...)
	job := c.Wait(c.Submit(nodetest.Relay, &reprisev1.JobSpec{Parts: 5, ArgsJson: `{"hops": 40}`}))
	node := &cramped{Source: c.History()}
	var blocks []*reprisev1.Block
	query := records.Query{Request: &reprisev1.LogsRequest{ThroughEpoch: job.EndEpoch}, Job: job}
	if err := records.New(node).Stream(replay.WithRoom(t.Context(), node.room), query, func(response *reprisev1.LogsResponse) error {
		blocks = append(blocks, response.Blocks...)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	wantCounting(t, blocks, 40)
}
