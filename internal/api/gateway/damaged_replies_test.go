package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/ahead"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/test/tier"
)

// damagedPast is a history that has lost all inputs before an epoch, and one job's log.
type damagedPast struct {
	ahead.Saved
	before model.Epoch
	log    model.JobID
	// replays has the contexts of those that derive a log which no worker has sent in time. This cluster has no
	// checkpoint, so they begin at epoch 1, whichever job they are for.
	replays *sync.Map
}

func (h damagedPast) CellStates(ctx context.Context, cells []model.CellID, through model.Epoch) (model.Epoch, []byte, error) {
	h.replays.Store(ctx, true)
	return h.Saved.CellStates(ctx, cells, through)
}

func (h damagedPast) SparseTape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	if _, isReplay := h.replays.Load(ctx); from < h.before && !isReplay {
		return history.ErrDamaged
	}
	return h.Saved.SparseTape(ctx, cell, from, through, yield)
}

func (h damagedPast) CellDigests(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	if cell.Job() == h.log {
		return history.ErrDamaged
	}
	return h.Saved.CellDigests(ctx, cell, from, through, yield)
}

// readReplies reads those to the operator's session "s".
func (c *testCluster) readReplies(node int, job, after, through uint64) (replies []*reprisev1.Reply, _ error) {
	request := &reprisev1.ReadRepliesRequest{Sessions: []string{"s"}, Jobs: []*reprisev1.ReadRepliesRequest_Job{{Id: job, AfterEpoch: after}}, ThroughEpoch: through}
	stream := must(c.client(c.token, c.endpoints[node]).API().ReadReplies(c.t.Context(), connect.NewRequest(request)))
	for stream.Receive() {
		replies = append(replies, stream.Msg().Replies...)
	}
	return replies, stream.Err()
}

func TestDamageFailsAReadingOfRepliesOnlyIfItCouldHideOne(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	c := startCluster(t)
	address := must(sessionAddress(c.asOperator(c.gateways[0]), "s"))
	start := func(source string, spec *reprisev1.JobSpec) *reprisev1.Job {
		return must(c.operator.Submit(t.Context(), &reprisev1.SubmitRequest{Source: source, Spec: spec}))
	}
	service := fmt.Sprintf("def main(args):\n    m = recv()\n    sleep(0.2)\n    reply(%d)\n    reply(m.origin)\n    recv()\n", address)
	called, uncalled := start(service, &reprisev1.JobSpec{Serves: "called"}).Id, start(service, &reprisev1.JobSpec{Serves: "uncalled"}).Id
	asked := start("def main(args):\n    call('called', None)\n", &reprisev1.JobSpec{Links: []string{"called", "uncalled"}})
	third := start("def main(args):\n    call('uncalled', None)\n", &reprisev1.JobSpec{Links: []string{"uncalled"}})
	end := max(must(c.operator.Wait(t.Context(), asked.Id)).EndEpoch, must(c.operator.Wait(t.Context(), third.Id)).EndEpoch)

	for node, log := range []uint64{0, uncalled, called} {
		c.gateways[node].history = damagedPast{c.gateways[node].history, model.Epoch(asked.StartEpoch), model.JobID(log), new(sync.Map)}
	}
	var after uint64
	for node := range 2 {
		replies, err := c.readReplies(node, asked.Id, after, end)
		if err != nil || !slices.EqualFunc(replies, []uint64{called}, func(r *reprisev1.Reply, job uint64) bool { return r.Job == job }) {
			t.Errorf("node %d reads %v: %v", node, replies, err)
		} else {
			after = replies[0].Epoch - 1 // The next reading begins after the call.
		}
	}
	if replies, err := c.readReplies(2, asked.Id, 0, end); connect.CodeOf(err) != connect.CodeDataLoss {
		t.Errorf("without the called service's log, the reading gives %v: %v", replies, err)
	}
}
