package archive

import (
	"context"
	"io"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

// eventful is a store that asks before each read.
type eventful struct {
	store.Store
	before func(key string) error
}

func (e eventful) Read(ctx context.Context, key string, to io.Writer) error {
	if err := e.before(key); err != nil {
		return err
	}
	return e.Store.Read(ctx, key, to)
}

func TestNoPieceIsGarbageBecauseItsClaimCannotBeRead(t *testing.T) {
	for _, trial := range []struct {
		name    string
		failure error
		stops   bool
	}{{"job-1-1/a", ErrMissing, true}, {"job-1-1/a", errDamaged, true}, {"job-1-1/a.pin-0", ErrMissing, true}, {"job-1-1/a.pin-0", errDamaged, false}} {
		a, err := Open(t.TempDir())
		noError(t, err)
		piece := []byte("piece")
		noError(t, a.WritePiece(t.Context(), 0, piece, piece))
		noError(t, a.WriteClaim(t.Context(), trial.name, &historypb.FileClaim{Job: 1, Files: []*reprisev1.FileLayout{{Pieces: [][]byte{piece}}}}))
		a.store = eventful{a.store, func(string) error { return trial.failure }}
		err = a.fileGarbage(t.Context(), &historypb.Horizon{Number: 1, Time: 2, Jobs: []*historypb.KeptJob{{Id: 1}}}, func(_, key string, _ func() int64) {
			t.Errorf("%+v: %s would be deleted", trial, key)
		})
		if (err != nil) != trial.stops {
			t.Errorf("%+v: %v", trial, err)
		}
	}
}
