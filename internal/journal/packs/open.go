package packs

import (
	"io"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Open returns the bytes of a checkpoint, which are read as they are needed. They are for one goroutine.
func Open(l *journalpb.Layout, read func(Range) ([]byte, error)) stored.Bytes {
	o := &opened{read: read, pieces: slices.Collect(Pieces(l)), starts: []int64{0}, held: -1}
	for i, piece := range o.pieces {
		o.starts = append(o.starts, o.starts[i]+int64(piece.Size))
	}
	return o
}

type opened struct {
	read   func(Range) ([]byte, error)
	pieces []Range
	// starts holds the offset of each piece, and then the size.
	starts []int64
	// data is the piece with the number held.
	data []byte
	held int
}

func (o *opened) Size() int64 { return o.starts[len(o.pieces)] }

func (o *opened) ReadAt(p []byte, offset int64) (done int, err error) {
	after, _ := slices.BinarySearch(o.starts, offset+1)
	for i := after - 1; done < len(p); i++ {
		if i >= len(o.pieces) {
			return done, io.EOF
		}
		if i != o.held {
			data, err := o.read(o.pieces[i])
			if err != nil {
				return done, err
			}
			o.data, o.held = data, i
		}
		done += copy(p[done:], o.data[offset+int64(done)-o.starts[i]:])
	}
	return done, nil
}
