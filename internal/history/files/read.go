package files

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// search tries this node, a lane's other replicas, the archive and then all other journal nodes, which may not have handed everything over.
// Its error is errAbsent only if all of them say so.
func (s *Store) search(lane uint32, atNode func(model.NodeID, time.Duration) error, inArchive func() error) error {
	topology := s.config.Topology()
	near, far := []model.NodeID{s.config.Self}, []model.NodeID(nil)
	for _, node := range topology.GetNodes() {
		switch id := model.NodeID(node.Id); {
		case id == s.config.Self:
		case slices.Contains(holdersIn(topology, lane), node.Id) && !s.avoids(id):
			near = append(near, id)
		default:
			far = append(far, id)
		}
	}
	absent := func(err error) bool {
		return errors.Is(err, errAbsent) || errors.Is(err, archive.ErrMissing) || connect.CodeOf(err) == connect.CodeNotFound
	}
	for _, node := range near {
		if err := atNode(node, questionPatience); err == nil {
			return nil
		} else if !absent(err) {
			far = append(far, node) // It may only be slow.
		}
	}
	var unanswered error
	archived := func() bool {
		if s.config.Archive == nil {
			return false
		}
		err := inArchive()
		if !absent(err) {
			unanswered = err
		}
		return err == nil
	}
	if archived() {
		return nil
	}
	for _, node := range far {
		if err := atNode(node, piecePatience); err == nil {
			return nil
		} else if !absent(err) {
			unanswered = cmp.Or(unanswered, fmt.Errorf("%s: %w", node, err))
		}
	}
	// A node lets go only of what the archive has, so the archive must have the last word.
	if unanswered == nil && len(far) > 0 && archived() {
		return nil
	} else if unanswered != nil {
		return unavailable("whatever has the file does not answer", unanswered)
	}
	return errAbsent
}

// File is one that a job has.
type File struct {
	store *Store
	// claim has only this file.
	claim *historypb.FileClaim
}

// Find returns the file of a job that has a SHA-256. The error's code is not_found if the job has none, whoever else has.
func (s *Store) Find(ctx context.Context, job Job, sha256 []byte) (File, error) {
	wanted := job.claim(&reprisev1.FileLayout{Sha256: sha256})
	var found *reprisev1.FileLayout
	err := s.search(wanted.Lane, func(node model.NodeID, patience time.Duration) (err error) {
		found, err = ask(ctx, s, node, patience, "Find", s.findHere, wanted)
		return err
	}, func() error {
		archived, err := s.config.Archive.FindClaim(ctx, keyOf(wanted, wanted.Files[0]))
		if err == nil {
			found = archived.Files[0]
		}
		return err
	})
	if errors.Is(err, errAbsent) {
		err = refuse(connect.CodeNotFound, "job %d has no file %x", job.ID, sha256)
	}
	return File{s, job.claim(found)}, err
}

func (s *Store) findHere(_ context.Context, wanted *historypb.FileClaim) (*reprisev1.FileLayout, error) {
	for _, file := range wanted.Files {
		if found := s.shelf.layout(keyOf(wanted, file)); found != nil {
			return found, nil
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, errAbsent)
}

// Size is in bytes.
func (f File) Size() int64 { return int64(f.claim.Files[0].Size) }

// Copy writes the file from an offset, and checks each piece first. From 0, it also holds the last piece back unless the whole has its hash.
func (f File) Copy(ctx context.Context, offset int64, to io.Writer) error {
	file, sum, end := f.claim.Files[0], sha256.New(), int64(0)
	for p := range piecesOf(file) {
		start := end
		if end += int64(p.size); end <= offset {
			continue
		}
		err := f.store.usePiece(ctx, f.claim, file, p, func(data []byte) error {
			if offset == 0 {
				if sum.Write(data); end == f.Size() && !bytes.Equal(sum.Sum(nil), file.Sha256) {
					return refuse(connect.CodeDataLoss, "what job %d was given as the file %x has another hash", f.claim.Job, file.Sha256)
				}
			}
			_, err := to.Write(data[max(offset-start, 0):])
			return err
		})
		if err != nil {
			return err
		}
	}
	if offset == 0 {
		f.store.lost.Delete(keyOf(f.claim, file))
	}
	return nil
}

// usePiece lends use a sound copy of one of a file's pieces, from wherever there is one. The error's code is data_loss if there is none.
func (s *Store) usePiece(ctx context.Context, c *historypb.FileClaim, file *reprisev1.FileLayout, p piece, use func([]byte) error) error {
	if err := s.reads.await(ctx, c.Owner, p); err != nil {
		return err
	}
	data, giveBack := borrow(p.size)
	defer giveBack()
	err := s.search(c.Lane, func(node model.NodeID, patience time.Duration) error {
		if node == s.config.Self {
			return s.shelf.read(p, data)
		}
		err := s.movePiece(ctx, node, patience, "GET", p.query(), nil, data)
		if err == nil && !p.is(data) {
			return errGarbled
		}
		return err
	}, func() error { return s.config.Archive.ReadPiece(ctx, keyOf(c, file), p.name[:], data, p.is) })
	if errors.Is(err, errAbsent) {
		s.lost.Store(keyOf(c, file), true)
		return refuse(connect.CodeDataLoss, "every copy of a part of job %d's file %x is damaged or lost; an operator can see more with `reprise cluster`", c.Job, file.Sha256)
	} else if err != nil {
		return err
	}
	return use(data)
}
