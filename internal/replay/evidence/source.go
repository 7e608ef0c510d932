package evidence

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// source is a file as replay.Job reads it: each part's tape and digests, in
// rising ranges of epochs. Different parts may be read at once.
type source struct {
	through model.Epoch
	parts   map[model.CellID]*part
}

type part struct {
	inputs, digests runReader
	// tape and saved have been read, and lie beyond the last range.
	tape  []byte
	saved []model.CellDigest
	// program and args are those of the start on the tape.
	program *journalpb.Program
	args    string
}

func openSource(members fs.FS, cells []model.CellID, through model.Epoch) (*source, error) {
	src := &source{through: through, parts: map[model.CellID]*part{}}
	for i, cell := range cells {
		inputs, err := members.Open(inputsName(i))
		if err != nil {
			return nil, err
		}
		digests, err := members.Open(digestsName(i))
		if err != nil {
			return nil, err
		}
		src.parts[cell] = &part{inputs: runReader{bufio.NewReader(inputs)}, digests: runReader{bufio.NewReader(digests)}}
	}
	return src, nil
}

func (s *source) Head(context.Context) (history.Head, error) {
	return history.Head{Chained: s.through}, nil
}

func (s *source) Tape(_ context.Context, cell model.CellID, _, through model.Epoch, yield func([]byte) error) error {
	p := s.parts[cell]
	for {
		// A replay may run its cell after any yield, and a marker must first be joined by its
		// decisions. So the last input read is held back, with any decisions after it.
		whole, offset, beyond := 0, 0, false
		for in, packed := range model.Inputs(p.tape) {
			if in.Kind != model.KindDecision {
				whole = offset
			} else if start := starts.Of(in); start.GetProgramFrom() != nil {
				return errors.New("a start in it lacks its program")
			} else if p.program == nil {
				p.program, p.args = start.GetProgram(), start.GetSpec().GetArgsJson()
			}
			if beyond = in.Kind == model.KindMarker && in.Epoch > through; beyond {
				break
			}
			offset += len(packed)
		}
		var next []byte
		if !beyond {
			var err error
			if next, err = p.inputs.next(); err != nil {
				return err
			} else if err := model.Validate(next); err != nil {
				return err
			} else if next == nil {
				whole = offset
			}
		}
		if err := yield(p.tape[:whole:whole]); err != nil {
			return err
		}
		if p.tape = append(p.tape[whole:], next...); next == nil {
			return nil
		}
	}
}

func (s *source) CellDigests(_ context.Context, cell model.CellID, _, through model.Epoch, yield func([]model.CellDigest) error) error {
	p := s.parts[cell]
	for {
		n := model.DigestsThrough(p.saved, through)
		if err := yield(p.saved[:n]); err != nil {
			return err
		}
		if p.saved = p.saved[n:]; len(p.saved) > 0 {
			return nil
		}
		run, err := p.digests.next()
		if run == nil {
			return err
		}
		if p.saved, err = model.ReadDigests(run); err != nil {
			return err
		}
	}
}

// Cached finds nothing, since a file holds no records.
func (s *source) Cached(_ context.Context, digests []model.CellDigest) ([][]byte, error) {
	return make([][]byte, len(digests)), nil
}

type runReader struct{ in *bufio.Reader }

// next returns the next run, or nil at the end.
func (r runReader) next() ([]byte, error) {
	size, err := binary.ReadUvarint(r.in)
	if errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if size == 0 || size > maxRunBytes {
		return nil, fmt.Errorf("a run of %d bytes: %w", size, model.ErrMalformed)
	}
	run := make([]byte, size)
	if _, err := io.ReadFull(r.in, run); err != nil {
		return nil, err
	}
	return run, nil
}
