package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// The first operator's token is in the configuration and not in the journal, so the archive has its hash for a restore.
// Each hash that replaces it has the next number.
const firstTokenPrefix = "first-token-"

// FirstToken returns the hash that the archive's cluster last had in its configuration, or nil, and how many it has had.
func (a *Archive) FirstToken(ctx context.Context) (hash []byte, count int, _ error) {
	if err := a.connect(ctx); err != nil {
		return nil, 0, err
	}
	for ; ; count++ {
		next := new(wrapperspb.BytesValue)
		// No history depends on a damaged one, and the next node to start writes another.
		if err := a.readMessage(ctx, a.key(fmt.Sprint(firstTokenPrefix, count+1)), next); errors.Is(err, ErrMissing) {
			return hash, count, nil
		} else if err != nil && !errors.Is(err, errDamaged) {
			return nil, 0, a.unreadable(err)
		}
		hash = next.Value
	}
}

// noteFirstToken acts once. Unless the archive's name vouches for it, it waits until a segment there is confirmed to be the lane's own.
func (a *Archiver) noteFirstToken(ctx context.Context, confirmed bool) error {
	if a.FirstToken == nil || a.tokenNoted || a.Index.Lane != model.ControlLane || !confirmed && !a.vouchedFor() {
		return nil
	}
	if err := a.checkOwner(ctx); err != nil {
		return err
	}
	hash, count, err := a.Archive.FirstToken(ctx)
	if err == nil && !bytes.Equal(hash, a.FirstToken) {
		err = a.Archive.createMessage(ctx, a.Archive.key(fmt.Sprint(firstTokenPrefix, count+1)), wrapperspb.Bytes(a.FirstToken), new(wrapperspb.BytesValue))
	}
	a.tokenNoted = err == nil
	return err
}
