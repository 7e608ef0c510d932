package index

import (
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// pieceBytes is the size at which a piece of an answer is sent.
const pieceBytes = 512 << 10

// Emit takes the next piece of an answer, and may keep it. Unless epoch is 0,
// the answer is whole through that epoch.
type Emit = func(data []byte, epoch model.Epoch) error

// answer gathers a byte stream into pieces.
type answer struct {
	data []byte
	emit Emit
}

func (a *answer) flush(whole model.Epoch) error {
	data := a.data
	a.data = nil
	return a.emit(data, whole)
}

// endEpoch sends what has gathered if it is half a piece, so that most pieces
// end with an epoch, where a reader can cheaply change replica.
func (a *answer) endEpoch(epoch model.Epoch) error {
	if len(a.data) < pieceBytes/2 {
		return nil
	}
	return a.flushAndGrow(epoch)
}

// spill sends what has gathered if it is a full piece.
func (a *answer) spill() error {
	if len(a.data) < pieceBytes {
		return nil
	}
	return a.flushAndGrow(0)
}

func (a *answer) flushAndGrow(whole model.Epoch) error {
	size := len(a.data)
	err := a.flush(whole)
	a.data = make([]byte, 0, min(size+size/4, 2*pieceBytes))
	return err
}

// span writes the answer for some epochs that the lane holds, and returns the
// last that it covered: at least from.
type span func(ctx context.Context, from, through model.Epoch, out *answer) (model.Epoch, error)

// Stream answers a request for a range of epochs, as fast as they are saved. It
// returns history.ErrBehind if the next one takes too long.
func (l *Lane) Stream(ctx context.Context, request *historypb.ReadRequest, emit Emit) error {
	var (
		write span
		// These are set if the segments that hold nothing of the cell are passed over.
		reach  Measure
		spanOf func(at cellPlace, turn <-chan struct{}) span
	)
	cell := model.CellID(request.Cell)
	switch request.Topic {
	case historypb.Topic_TOPIC_LANE:
		write = l.laneSpan(l.newFilter(model.Grid, request.Carried, request.Divergences))
	case historypb.Topic_TOPIC_TAPE:
		f := l.newFilter(cell, true, nil)
		if write = l.tapeSpan(f, request, cellPlace{}); cell == model.Grid {
			write = l.laneSpan(f)
		} else if request.Sparse {
			reach = (*historypb.Position).GetEpoch
			spanOf = func(at cellPlace, turn <-chan struct{}) span { return l.tapeSpan(f.inTurn(turn), request, at) }
		}
	case historypb.Topic_TOPIC_CELL_DIGESTS:
		write, reach = l.cellDigestsSpan(cell, cellPlace{}), (*historypb.Position).GetVerifiedEpoch
		spanOf = func(at cellPlace, _ <-chan struct{}) span { return l.cellDigestsSpan(cell, at) }
	case historypb.Topic_TOPIC_LANE_DIGESTS:
		write = l.laneDigestsSpan
	case historypb.Topic_TOPIC_HASHES:
		write = l.hashesSpan
	case historypb.Topic_TOPIC_TIMES:
		write = l.timesSpan
	default:
		return fmt.Errorf("%s is not a range of epochs", request.Topic)
	}
	out := &answer{emit: emit}
	from, through := max(model.Epoch(request.FromEpoch), 1), model.Epoch(request.ThroughEpoch)
	for from <= through {
		if reach != nil {
			next, err := l.lookAhead(ctx, cell, reach, from, through, spanOf, emit)
			if err != nil {
				return err
			}
			idle, err := l.idleThrough(ctx, cell, reach, next)
			if from = max(next, min(idle+1, through)); err != nil {
				return err
			}
		}
		done, err := write(ctx, from, through, out)
		if err == nil {
			err = out.flush(done)
		}
		if err != nil {
			return err
		}
		from = done + 1
	}
	return nil
}
