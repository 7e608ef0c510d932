package worker

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// The copy's own relay never lets go of two replies.
func TestACopyTakesItsTwinsWordThatRepliesAreDelivered(t *testing.T) {
	const first, second, last = 10, 200, 2 * replies.Margin
	c := newFedCopy(t)
	for epoch := range model.Epoch(last) {
		marker := markerOf(epoch+1, false)
		c.Receive(feeder, &meshpb.Feed{
			Session: c.subscriber.Session(), Attempt: 1, From: uint64(epoch + 1), Next: uint64(epoch + 2), SealIndexes: []uint64{uint64(epoch + 1)},
			Inputs: marker.Append(nil),
		})
		if epoch == first || epoch == second {
			c.Output(&meshpb.Output{Address: model.AgentAddress(model.NodeOf(model.Agent, 1)), Cell: uint64(cellOf(1)), Epoch: uint64(epoch)})
		}
		c.Receive(feeder, &meshpb.Seconded{Session: c.subscriber.Session(), Compared: uint64(epoch)})
		c.Flush()
	}
	for _, step := range []struct {
		word, reports model.Epoch
		asks          bool
	}{
		{0, first + replies.Margin - 1, true},
		{first - 1, first + replies.Margin - 1, true},
		{second - 1, second + replies.Margin - 1, true},
		{first, second + replies.Margin - 1, true},
		{c.complete(), c.complete(), false},
	} {
		actortest.Take[*meshpb.Delivered](c.env)
		c.Receive(feeder, &meshpb.Delivered{Epoch: uint64(step.word)})
		c.reviewReplies()
		asks := slices.ContainsFunc(actortest.Take[*meshpb.Delivered](c.env), func(m *meshpb.Delivered) bool { return m.Epoch == 0 })
		if got := c.reportable(c.complete()); got != step.reports || asks != step.asks {
			t.Errorf("told of epoch %d, it reports epoch %d, not %d, and asks for more: %v", step.word, got, step.reports, asks)
		}
	}
	if kept := c.replies.Unconfirmed(); len(kept) != 2 {
		t.Errorf("it keeps %d of the two replies for its own relay's listeners", len(kept))
	}
}
