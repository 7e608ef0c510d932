package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// Once a majority has answered, the other holders get as long again, and at least leastGrace. Otherwise each piece could miss another holder, and none have them all.
const leastGrace = 250 * time.Millisecond

var errStraggled = errors.New("it was much slower than the other holders")

// atHolders returns the answers of a majority of a lane's replicas, or more, and whether all have answered.
func atHolders[T any](ctx context.Context, s *Store, lane uint32, do func(context.Context, model.NodeID) (T, error)) (answers []T, all bool, _ error) {
	type outcome struct {
		node   model.NodeID
		answer T
		err    error
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	holders, began := holdersIn(s.config.Topology(), lane), time.Now()
	outcomes, awaited, majority := make(chan outcome, len(holders)), slices.Clone(holders), len(holders)/2+1
	for _, id := range holders {
		go func() {
			answer, err := do(ctx, model.NodeID(id))
			outcomes <- outcome{model.NodeID(id), answer, err}
		}()
	}
	var grace <-chan time.Time
	var failure, refusal error
	refusals := 0
	for len(awaited) > 0 {
		select {
		case o := <-outcomes:
			awaited = slices.DeleteFunc(awaited, func(id uint32) bool { return id == uint32(o.node) })
			switch code := connect.CodeOf(o.err); {
			case o.err == nil:
				answers = append(answers, o.answer)
			case (code == connect.CodeResourceExhausted || code == connect.CodeInvalidArgument) && (o.node == s.config.Self || connect.IsWireError(o.err)):
				refusal, refusals = passOn(o.err), refusals+1
			default:
				failure = fmt.Errorf("%s: %w", o.node, o.err)
			}
		case <-grace:
			cancel(errStraggled)
			return answers, false, nil
		}
		switch {
		case refusals > len(holders)-majority:
			return nil, false, refusal
		case len(answers) < majority:
		case !slices.ContainsFunc(awaited, func(id uint32) bool { return !s.avoids(model.NodeID(id)) }):
			return answers, len(answers) == len(holders), nil
		case grace == nil:
			grace = time.After(max(leastGrace, time.Since(began)))
		}
	}
	what := fmt.Sprintf("files need %d replicas of lane %d, and %d took them", majority, lane, len(answers))
	return nil, false, unavailable(what, cmp.Or(errors.Join(refusal, failure), errors.New("this node does not know the lane yet")))
}

// Put gives a job's holders one piece, for a Keep that follows.
func (s *Store) Put(ctx context.Context, job Job, size int64, from io.Reader) error {
	if size < 1 || size > client.PieceBytes {
		return invalid("a piece needs a Content-Length from 1 byte to %d MiB", client.PieceBytes>>20)
	}
	data, giveBack := borrow(int(size))
	if _, err := io.ReadFull(from, data); err != nil {
		return err
	}
	p := pieceOf(data)
	query := p.query()
	if query.Set("owner", job.Owner); job.Alone {
		query.Set("alone", "")
	}
	if job.HasEnded {
		query.Set("ended", "")
	}
	_, all, err := atHolders(ctx, s, job.Lane(), func(ctx context.Context, node model.NodeID) (none struct{}, _ error) {
		if node == s.config.Self {
			return none, s.putHere(ctx, job.Owner, p, data, job.Alone, job.HasEnded)
		}
		return none, s.movePiece(ctx, node, piecePatience, "PUT", query, data, nil)
	})
	if all { // Otherwise a request may still be reading the buffer.
		giveBack()
	}
	return err
}

func (s *Store) putHere(ctx context.Context, researcher string, p piece, data []byte, alone, hasEnded bool) (err error) {
	o, step := owned{ownerOf(researcher), p}, p.size
	if s.shelf.has(o) {
		return nil
	} else if !alone {
		step, err = gentleStep, s.writes.await(ctx, researcher, p)
	}
	if err := cmp.Or(err, s.admitAs(hasEnded, researcher, cost(p.size), pieceMemory)); err != nil {
		return err
	}
	return s.shelf.put(o, data, step)
}

// Keep makes files a job's on a majority of its holders, unless it returns the names of pieces to Put first. now is the cluster's time.
func (s *Store) Keep(ctx context.Context, job Job, now model.Time, files []*reprisev1.FileLayout) (lacking [][]byte, _ error) {
	if err := checkLayouts(files); err != nil || len(files) == 0 {
		return nil, err
	} else if len(files) > maxListed {
		return nil, invalid("a request may list %d files, and this one lists %d", maxListed, len(files))
	}
	c := job.claim(files...)
	c.Time = int64(now)
	majority := len(holdersIn(s.config.Topology(), c.Lane))/2 + 1
	answers, _, err := atHolders(ctx, s, c.Lane, func(ctx context.Context, node model.NodeID) (*reprisev1.KeepFilesResponse, error) {
		return ask(ctx, s, node, piecePatience, "Keep", s.keepHere, c)
	})
	// A holder that is far behind gets its pieces from the others.
	slices.SortFunc(answers, func(a, b *reprisev1.KeepFilesResponse) int { return len(a.Lacking) - len(b.Lacking) })
	for _, answer := range answers[:min(majority, len(answers))] {
		lacking = append(lacking, answer.Lacking...)
	}
	slices.SortFunc(lacking, bytes.Compare)
	return slices.CompactFunc(lacking, bytes.Equal), err
}

func (s *Store) keepHere(ctx context.Context, c *historypb.FileClaim) (*reprisev1.KeepFilesResponse, error) {
	if err := checkLayouts(c.Files); err != nil {
		return nil, err
	}
	for _, file := range c.Files {
		if kept := s.shelf.layout(keyOf(c, file)); kept != nil && !proto.Equal(kept, file) {
			return nil, invalid("job %d has the file %x already, with other pieces", c.Job, file.Sha256)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	lacking, err := s.takeInTurn(ctx, c)
	if err == nil && len(lacking) == 0 && !s.awaitBurst(ctx, s.bursts.of(idOf(c))) {
		return nil, tooFast(c.Owner)
	}
	answer := new(reprisev1.KeepFilesResponse)
	for _, o := range lacking {
		answer.Lacking = append(answer.Lacking, o.name[:])
	}
	return answer, err
}

// takeInTurn shelves a claim, unless it returns the pieces that are lacking.
func (s *Store) takeInTurn(ctx context.Context, c *historypb.FileClaim) ([]owned, error) {
	line := s.lineOf(c.Owner)
	if line.turn.Acquire(ctx, 1) != nil {
		return nil, tooFast(c.Owner)
	}
	defer line.turn.Release(1)
	// All that is to come is weighed first, so that a file which cannot fit is refused before it is sent.
	lacking, _ := s.shelf.sort(c)
	bytes := cost(proto.Size(c))
	for _, o := range lacking {
		bytes += cost(o.size)
	}
	var noted *burst
	if known, _ := s.shelf.lookUp(idOf(c)); !known {
		if err := s.admitAs(isList(c), c.Owner, bytes, memoryOf(c)+int64(len(lacking))*pieceMemory); err != nil {
			return nil, err
		} else if len(lacking) == 0 && s.config.Archive != nil {
			if line.files.WaitN(ctx, len(c.Files)) != nil {
				return nil, tooFast(c.Owner)
			}
			noted = s.noteBurst(c, line)
		}
	}
	lacking, err := s.shelf.keep(c)
	if noted != nil {
		s.startBurst(idOf(c), noted, err == nil && len(lacking) == 0)
	}
	return lacking, err
}
