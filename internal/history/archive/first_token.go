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
	if a.FirstToken == nil || a.tokenNoted.Load() || a.Index.Lane != model.ControlLane || !confirmed && !a.vouchedFor() {
		return nil
	}
	if err := a.checkOwner(ctx); err != nil {
		return err
	}
	hash, count, err := a.Archive.FirstToken(ctx)
	if err == nil && !bytes.Equal(hash, a.FirstToken) {
		err = a.writeFirstToken(ctx, count+1)
	}
	a.tokenNoted.Store(err == nil)
	return err
}

// mendFirstToken writes it again if the archive has none. Another hash stays, since nodes' configurations differ while that is changed.
func (a *Archiver) mendFirstToken(ctx context.Context) error {
	hash, count, err := a.Archive.FirstToken(ctx)
	if err != nil || hash != nil {
		return err
	} else if err := a.Archive.TakesFiles(ctx); err != nil {
		return err
	}
	return a.writeFirstToken(ctx, count+1)
}

func (a *Archiver) writeFirstToken(ctx context.Context, number int) error {
	return a.Archive.createMessage(ctx, a.Archive.key(fmt.Sprint(firstTokenPrefix, number)), wrapperspb.Bytes(a.FirstToken), new(wrapperspb.BytesValue))
}

// CheckFirstToken returns an error if the archive's cluster last had another. Only that tells apart clusters without an id.
func (a *Archive) CheckFirstToken(ctx context.Context, configured []byte) error {
	hash, _, err := a.FirstToken(ctx)
	if err == nil && hash != nil && !bytes.Equal(hash, configured) {
		return fmt.Errorf("archive %s %w, or operator_token_hash has changed; if it is the right archive, add --lineage %s", a.location, errForeign, a.Lineage())
	}
	return err
}
