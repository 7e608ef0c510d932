package worker

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/replies"
)

func TestANewCopyAnswersForAllRepliesWithinTheMargin(t *testing.T) {
	const checkpoint, verified = 100, 3000
	for length, want := range map[time.Duration]model.Epoch{10 * time.Millisecond: 0, time.Millisecond: 1500} {
		u := inherit(checkpoint, verified, 0)
		for epoch := model.Epoch(checkpoint + 1); epoch <= verified; epoch++ {
			if !u.judging() {
				t.Fatalf("it has judged at epoch %d", epoch)
			}
			u.advance(model.Seal{Epoch: epoch, Time: model.Time(epoch) * model.Time(length), Semantics: model.Semantics})
		}
		if u.unknown != want || u.judging() {
			t.Errorf("with epochs of %v, it doubts the replies through epoch %d, not %d", length, u.unknown, want)
		}
	}
}

func TestANewCopyMeasuresItsCheckpointsMarginInTimeToo(t *testing.T) {
	const checkpoint, length = 100, model.Time(time.Millisecond)
	c := &shardCopy{undelivered: inherit(checkpoint, checkpoint+1, 0)}
	const transit, beyond = model.Epoch(model.Time(replies.LongestTransit) / length), model.Epoch(replies.MarginTime/length) + checkpoint + 1
	for epoch := model.Epoch(checkpoint + 1); epoch <= beyond; epoch++ {
		c.undelivered.advance(model.Seal{Epoch: epoch, Time: model.Time(epoch) * length, Semantics: model.Semantics})
		if reported := c.reportable(epoch); epoch <= checkpoint+2*transit && reported != epoch || reported == beyond {
			t.Fatalf("it has run epoch %d, and reports %d", epoch, reported)
		}
	}
}
