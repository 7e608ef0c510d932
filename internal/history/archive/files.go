package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Each piece of a job's file is one object, as it is. A claim is written after its pieces have been read back, and so is their receipt.
func (a *Archive) pieceKey(generation uint64, name []byte) string {
	return a.key(fmt.Sprintf("%s%x", piecesFolder(generation), name))
}

func (a *Archive) claimKey(file string) string { return a.key("files/" + file) }

// inherit reads from this lineage, or from the nearest ancestor in which nothing is missing.
func (a *Archive) inherit(read func(*Archive) error) error {
	err := read(a)
	if _, parent := a.descent(); parent != nil && errors.Is(err, ErrMissing) {
		return parent.inherit(read)
	}
	return err
}

// inheritFile is inherit for a handle that may have been opened before a restore's copy became whole. The old archive may be gone since.
func (a *Archive) inheritFile(ctx context.Context, read func(*Archive) error) error {
	err := a.inherit(read)
	for holder := a; err != nil && holder != nil && holder.location == a.location; _, holder = holder.descent() {
		if origin, old := holder.descent(); old != nil && !old.isCopy && origin.Archive != "" {
			if unread := holder.adoptCopy(ctx); unread != nil {
				return unread
			} else if _, parent := holder.descent(); parent != old {
				return a.inherit(read)
			}
		}
	}
	return err
}

// readOwn makes a read whose error matches ErrMissing only if the lineage is there, and its object is missing or damaged.
func (a *Archive) readOwn(ctx context.Context, read func(context.Context) error) error {
	ctx = store.Steady(ctx)
	if err := a.connect(ctx); err != nil {
		return a.ifEverSeen(err)
	}
	request, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := read(request); err == nil {
		return nil
	} else if !errors.Is(err, ErrMissing) && !errors.Is(err, errDamaged) {
		return a.ifEverSeen(a.unreadable(err))
	}
	if a.reader != nil {
		if _, err := a.Belongs(ctx, a.reader); err != nil {
			return a.ifEverSeen(err)
		}
	}
	return ErrMissing
}

// ifEverSeen takes an archive that the cluster has yet to begin for an empty one.
func (a *Archive) ifEverSeen(err error) error {
	if a.reader != nil && !a.reader.Blank() && !a.reader.HasArchive() && (errors.Is(err, ErrUnclaimed) || errors.Is(err, store.ErrAbsent)) {
		return ErrMissing
	}
	return err
}

// TakesFiles comes before files are written. Its error matches history.ErrBehind until an archiver has begun the cluster's lineage.
func (a *Archive) TakesFiles(ctx context.Context) error {
	if a.reader == nil {
		return nil
	} else if a.reader.Blank() || !a.reader.HasArchive() {
		return history.ErrBehind
	}
	standing, err := a.Belongs(ctx, a.reader)
	if err == nil && standing.Unbegun {
		return history.ErrBehind
	}
	return err
}

// FilesAtOnce is how many small files are worth archiving side by side.
func (a *Archive) FilesAtOnce() int { return store.TinyAtOnce(a.store) }

// RoundTrip measures how long the store takes to answer a small request.
func (a *Archive) RoundTrip(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	began := time.Now()
	if err := a.store.Read(ctx, ownerKey, io.Discard); err != nil && !errors.Is(err, ErrMissing) {
		return 0, err
	}
	return time.Since(began), nil
}

// ReadPiece fills data with a sound piece of a file, from this lineage or an ancestor.
func (a *Archive) ReadPiece(ctx context.Context, file string, name, data []byte, sound func([]byte) bool) error {
	return a.inheritFile(ctx, func(from *Archive) error {
		claim, err := from.OwnClaim(ctx, file)
		if err != nil && !errors.Is(err, ErrMissing) {
			return err
		}
		return from.ReadOwnPiece(ctx, claim.Generation, name, data, sound)
	})
}

// ReadOwnPiece is ReadPiece without the ancestors.
func (a *Archive) ReadOwnPiece(ctx context.Context, generation uint64, name, data []byte, sound func([]byte) bool) error {
	return a.readOwn(ctx, func(ctx context.Context) error {
		object := bytes.NewBuffer(data[:0])
		// The buffer's ReadFrom would outgrow data in looking for the end.
		if err := a.store.Read(ctx, a.pieceKey(generation, name), struct{ io.Writer }{object}); err != nil {
			return err
		} else if object.Len() != len(data) || !sound(data) {
			return errDamaged
		}
		return nil
	})
}

// WritePiece adds a piece, or replaces a damaged one.
func (a *Archive) WritePiece(ctx context.Context, generation uint64, name, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.store.Write(ctx, a.pieceKey(generation, name), store.Bytes(data))
}

// FindClaim returns the claim on one file, from this lineage or an ancestor.
func (a *Archive) FindClaim(ctx context.Context, file string) (found *historypb.FileClaim, _ error) {
	err := a.inheritFile(ctx, func(from *Archive) (err error) {
		found, err = from.OwnClaim(ctx, file)
		return err
	})
	return found, err
}

// OwnClaim is FindClaim without the ancestors.
func (a *Archive) OwnClaim(ctx context.Context, file string) (*historypb.FileClaim, error) {
	found := new(historypb.FileClaim)
	return found, a.readOwn(ctx, func(ctx context.Context) error { return a.readMessage(ctx, a.claimKey(file), found) })
}

// HasClaim reports whether the claim on a file can be read in this lineage.
func (a *Archive) HasClaim(ctx context.Context, file string) bool {
	return a.readMessage(ctx, a.claimKey(file), new(historypb.FileClaim)) == nil
}

// WriteClaim adds the claim on one file, unless a sound one is there.
func (a *Archive) WriteClaim(ctx context.Context, file string, claim *historypb.FileClaim) error {
	return a.ensureMessage(ctx, a.claimKey(file), claim, new(historypb.FileClaim))
}
