package index

import (
	"context"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// readsAhead are made at once for one cell. Each holds at most two full pieces of the answer.
	readsAhead = 32
	// Once that many are under way, one takes up to lightAtOnce segments that hold no input and
	// no more than lightBytes of digests, since it costs more to start a read than to do one of those.
	lightAtOnce, lightBytes = 8, 4 << 10
)

// segmentRead is the reading of some segments, which may begin before its turn.
type segmentRead struct {
	steps []step
	// turn is closed once all before it has been sent.
	turn   chan struct{}
	pieces chan piece
	// err is set before pieces is closed.
	err error
}

// step is the epochs of one segment, and their reader.
type step struct {
	from, end model.Epoch
	write     span
}

type piece struct {
	data  []byte
	whole model.Epoch
}

// lookAhead answers for one cell as far as the map of cells reaches, but never for the last epoch, and returns the first epoch that
// it has not covered. A long job has a little in each of many segments, and each takes several requests to the archive. So it
// reads many at once. spanOf makes the reader of one, which must wait for turn before any work that is not just reading.
func (l *Lane) lookAhead(ctx context.Context, cell model.CellID, reach Measure, from, last model.Epoch,
	spanOf func(at cellPlace, turn <-chan struct{}) span, emit Emit,
) (model.Epoch, error) {
	first, err := l.find(reach, uint64(from))
	if err != nil || first.builder != nil || reach(first.End) >= uint64(last) {
		return from, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()

	var queue []*segmentRead
	sendFirst := func() error {
		read := queue[0]
		queue = queue[1:]
		close(read.turn)
		for p := range read.pieces {
			if err := emit(p.data, p.whole); err != nil {
				return err
			}
		}
		return read.err
	}
	// A reader may want only the first few, so the queue grows as it is used.
	window, next := 1, &segmentRead{turn: make(chan struct{})}
	begin := func() {
		read := next
		read.pieces, next = make(chan piece, len(read.steps)), &segmentRead{turn: make(chan struct{})}
		queue = append(queue, read)
		reading.Go(func() { read.run(ctx, last) })
	}
	for at := range l.presence.places(cell, first.Number) {
		s, err := l.segment(at.segment)
		if err != nil || s.builder != nil || reach(s.End) >= uint64(last) || at.segment >= l.Holes().wholeUntil(first.Number) {
			break // What follows meets the error again, in its place.
		}
		start := max(from, model.Epoch(reach(s.Start))+1)
		if from = max(from, model.Epoch(reach(s.End))+1); start == from {
			continue
		}
		if !at.light() && len(next.steps) > 0 {
			begin()
		}
		next.steps = append(next.steps, step{start, from - 1, spanOf(at, next.turn)})
		if !at.light() || window < readsAhead || len(next.steps) == lightAtOnce {
			begin()
		}
		for ; len(queue) >= window; window = min(window+1, readsAhead) {
			if err := sendFirst(); err != nil {
				return 0, err
			}
		}
	}
	if len(next.steps) > 0 {
		begin()
	}
	for len(queue) > 0 {
		if err := sendFirst(); err != nil {
			return 0, err
		}
	}
	return from, nil
}

func (r *segmentRead) run(ctx context.Context, last model.Epoch) {
	defer close(r.pieces)
	out := &answer{emit: func(data []byte, whole model.Epoch) error {
		select {
		case r.pieces <- piece{data, whole}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}}
	for _, s := range r.steps {
		for s.from <= s.end && r.err == nil {
			var done model.Epoch
			if done, r.err = s.write(ctx, s.from, last, out); r.err == nil {
				s.from, r.err = done+1, out.flush(done)
			}
		}
	}
}

func (at cellPlace) light() bool {
	if len(at.row) != cellRowBytes-cellIDBytes {
		return false
	}
	section, entriesBytes := readCellRow(at.row)
	return entriesBytes == 0 && section.Size <= lightBytes
}

// inTurn returns the filter for one of several segments that are read at once. Its carrier needs them in order.
func (f *filter) inTurn(turn <-chan struct{}) *filter {
	own := *f
	if f.carrier != nil {
		own.carrier = func(ctx context.Context, in *model.Input) ([]byte, error) {
			select {
			case <-turn:
				return f.carrier(ctx, in)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	return &own
}
