package index

import (
	"context"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// markersAtOnce is the most that Markers returns.
const markersAtOnce = 512

// StreamOf returns the key under which the archive keeps an input together with those that are read with it.
// Two streams that share a key only cost their readers more.
func StreamOf(in *model.Input) uint64 {
	if in.Kind == model.KindChunk {
		return in.Source
	}
	return uint64(in.Cell)
}

// eachPart visits, of some entries of a segment, at least the inputs of one stream. It may visit an entry in several parts.
func (s segment) eachPart(ctx context.Context, stream uint64, wanted []uint64, visit func(index uint64, part []byte) error) error {
	l := s.lane
	if len(wanted) > 0 && l.Archive != nil && s.builder == nil && s.End.Index < l.Journal.First(l.Lane) {
		if err := l.matchArchive(ctx, s.Summary); err != nil {
			return err
		}
		return l.Archive.ReadParts(ctx, l.Lane, s.Number, stream, wanted, visit)
	}
	for len(wanted) > 0 {
		run := 1
		for run < len(wanted) && wanted[run] == wanted[0]+uint64(run) {
			run++
		}
		if err := l.EachEntry(ctx, wanted[0], wanted[0]+uint64(run), visit); err != nil {
			return err
		}
		wanted = wanted[run:]
	}
	return nil
}

// entriesOf lists the segment's entries from lo up to hi that hold inputs for a cell.
func (s segment) entriesOf(c cellIndex, lo, hi uint64) (entries []uint64) {
	for at, steps := s.Start.Index, c.entries; len(steps) > 0; {
		step, size := binary.Uvarint(steps)
		if at, steps = at+step, steps[size:]; at >= lo && at < hi {
			entries = append(entries, at)
		}
	}
	return entries
}

// timerMarkers writes, for a stretch without inputs for a cell, the marker of each epoch in which it has a block, since a timer must have caused that.
// The marker before shows that the timer was not due earlier. That may be the last of a stretch, so any that has one of those gets its last too.
func (s stretch) timerMarkers(c cellIndex, out *answer) (written int) {
	write := func(i int) {
		if i >= written && i < len(s.seals) {
			out.data, written = append(out.data, s.seals[i]...), i+1
		}
	}
	for d := range c.eachDigest(0) {
		if d.Epoch >= s.first && d.Epoch-s.first < model.Epoch(len(s.seals)) {
			write(int(d.Epoch-s.first) - 1)
			write(int(d.Epoch - s.first))
		}
	}
	if written > 0 {
		write(len(s.seals) - 1)
	}
	return written
}

// tapeSpan reads only the entries that hold inputs for the filter's cell. For a sparse request, it writes
// the markers of only those epochs and the last.
func (l *Lane) tapeSpan(f *filter, request *historypb.ReadRequest, at cellPlace) span {
	sparse := request.Sparse
	return func(ctx context.Context, from, last model.Epoch, out *answer) (model.Epoch, error) {
		s, through, err := l.epochsAt(ctx, from, last)
		if err != nil || len(s.seals) == 0 {
			return through, err
		}
		c, err := s.cell(ctx, f.cell, at)
		if err != nil {
			return 0, err
		}
		wanted := s.entriesOf(c, s.entries[0], s.entries[len(s.seals)])
		// Replicas can differ in these, so they must not be among the bytes that a reader who changes replica skips.
		if sparse && request.Timers && request.Skip == 0 && len(wanted) == 0 && s.timerMarkers(c, out) > 0 {
			return through, nil
		}
		// reach writes the markers through that of an entry's epoch. passed counts those that are dealt with.
		passed := 0
		reach := func(entry uint64) error {
			for ; passed < len(s.seals) && s.entries[passed] <= entry; passed++ {
				if sparse && s.entries[passed+1] <= entry {
					continue
				}
				if passed > 0 {
					if err := out.endEpoch(from + model.Epoch(passed) - 1); err != nil {
						return err
					}
				}
				out.data = append(out.data, s.seals[passed]...)
			}
			return nil
		}
		err = s.eachPart(ctx, uint64(f.cell), wanted, func(entry uint64, part []byte) error {
			if err := reach(entry); err != nil {
				return err
			}
			return f.copy(ctx, part, out)
		})
		if err == nil && (!sparse || through == last) {
			err = reach(s.entries[len(s.seals)-1])
		}
		return through, err
	}
}

// Markers returns some consecutive markers of those epochs, packed, from the first whose time is at or later.
func (l *Lane) Markers(ctx context.Context, from, through model.Epoch, at model.Time) ([]byte, error) {
	if _, err := l.Await(ctx, (*historypb.Position).GetEpoch, uint64(through)); err != nil {
		return nil, err
	}
	s, err := l.find(func(p *historypb.Position) uint64 {
		if p.Epoch >= uint64(through) || p.Epoch >= uint64(from) && p.Time >= int64(at) {
			return 1
		}
		return 0
	}, 1)
	if err != nil {
		return nil, err
	}
	t, err := s.timeline(ctx)
	if err != nil {
		return nil, err
	} else if len(t.Seals) == 0 {
		return nil, history.ErrBehind
	}
	first := firstEpoch(t)
	start := sort.Search(len(t.Seals), func(i int) bool {
		var in model.Input
		_, _ = in.Read(t.Seals[i]) // The builder has read it before.
		seal, _ := in.Seal()
		return seal.Epoch >= from && seal.Time >= at
	})
	end := min(start+markersAtOnce, len(t.Seals), int(max(through+1, first)-first))
	return slices.Concat(t.Seals[min(start, end):end]...), nil
}
