package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// A lane's folder that has lost its last objects looks like one that was behind. So an object outside it names a
// recent receipt. Its name sorts first, so that a copy of a growing archive takes it before that lane.
const endPrefix = "end-"

// ErrPartial marks an archive that lacks the end of some lane.
var ErrPartial = errors.New("is not whole")

func (a *Archive) noteEnd(ctx context.Context, lane model.LaneID, receiptKey string) error {
	return a.putMessage(ctx, a.key(fmt.Sprint(endPrefix, uint32(lane))), wrapperspb.String(receiptKey), new(wrapperspb.StringValue), true)
}

// CheckEnds returns an ErrPartial if the archive lacks a receipt that it is known to have had.
func (a *Archive) CheckEnds(ctx context.Context) error {
	if err := a.connect(ctx); err != nil {
		return err
	}
	lanes, err := a.list(ctx, a.key(endPrefix))
	if err != nil {
		return err
	}
	for _, lane := range lanes {
		if _, err := strconv.Atoi(lane); err != nil {
			continue // a stray file
		}
		var key wrapperspb.StringValue
		if err = a.readMessage(ctx, a.key(endPrefix+lane), &key); err == nil {
			err = a.readMessage(ctx, key.Value, new(historypb.Receipt))
		}
		// No history depends on a note, and whoever reads a damaged receipt says so.
		if errors.Is(err, ErrMissing) {
			return fmt.Errorf("archive %s %w: it has had %s, and lacks it; if it is a copy, complete it", a.location, ErrPartial, key.Value)
		} else if err != nil && !errors.Is(err, errDamaged) {
			return a.unreadable(err)
		}
	}
	return nil
}

// notedEnd returns the segment that a lane's note names, or 0.
func (a *Archive) notedEnd(ctx context.Context, lane model.LaneID) uint64 {
	var key wrapperspb.StringValue
	if a.readMessage(ctx, a.key(fmt.Sprint(endPrefix, uint32(lane))), &key) != nil {
		return 0
	}
	number, _ := leadingNumber(path.Base(key.Value))
	return number
}
