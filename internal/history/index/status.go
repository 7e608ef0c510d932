package index

import (
	"context"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Status says how far the index reaches. It leaves out the list of checkpoints.
func (l *Lane) Status() *historypb.Status {
	status, _ := l.status()
	return status
}

func (l *Lane) status() (*historypb.Status, <-chan struct{}) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	books := l.open.books
	return &historypb.Status{Position: l.open.position(), Divergences: books.Divergences, Topology: books.Topology}, l.changed
}

// Seal returns the lane's latest seal or marker.
func (l *Lane) Seal() model.Seal {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.open.books.Seal
}

// EndsAt returns the time at which a segment has ended, or is to end. It is known once the segment has a seal.
func (l *Lane) EndsAt(segment uint64) (_ model.Time, known bool) {
	if segment < l.Closed() {
		closed, err := l.Summary(segment)
		return model.Time(closed.GetEnd().GetTime()), err == nil
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.open.endsAt, l.open.number == segment && len(l.open.timeline.Seals) > 0
}

// RulesOf returns the rules with which a closed segment begins.
func (l *Lane) RulesOf(ctx context.Context, closed *historypb.Summary) (rules.Set, error) {
	timeline, err := segment{Summary: closed, lane: l}.timeline(ctx)
	if err != nil {
		return rules.Set{}, err
	}
	var in model.Input
	if _, err := in.Read(timeline.Seals[0]); err != nil {
		return rules.Set{}, err
	}
	seal, err := in.Seal()
	if err != nil {
		return rules.Set{}, err
	}
	return rules.Of(seal), nil
}

// Await returns the status once reach is at least want, or history.ErrBehind if
// that takes too long.
func (l *Lane) Await(ctx context.Context, reach Measure, want uint64) (*historypb.Status, error) {
	var giveUp <-chan time.Time
	for l.freshen(ctx); ; {
		status, changed := l.status()
		if reach(status.Position) >= want {
			return status, nil
		}
		l.rouse()
		if giveUp == nil {
			giveUp = time.After(history.Patience(model.Time(status.Position.Time)))
		}
		select {
		case <-changed:
		case <-giveUp:
			return nil, history.ErrBehind
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Measure is one measure of how far a position is, such as (*historypb.Position).GetEpoch.
type Measure func(*historypb.Position) uint64

// Vouched measures the epoch through which a lane holds its digests, or for the control lane, the hashes.
func Vouched(lane model.LaneID) Measure {
	if lane == model.ControlLane {
		return (*historypb.Position).GetChainedEpoch
	}
	return (*historypb.Position).GetVerifiedEpoch
}

// Whole reports whether the index follows its lane, and has all that the log has let go.
func (l *Lane) Whole() bool {
	return l.Problem() == nil && l.Gap() == nil && l.Status().Position.GetIndex()+1 >= l.Journal.First(l.Lane)
}
