package index

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// filter copies the inputs that a reader asked for, with or without their carried bytes.
type filter struct {
	// cell is the only one wanted, unless it is model.Grid.
	cell        model.CellID
	carried     bool
	divergences []*journalpb.Divergence
	carrier     Carrier
}

func (l *Lane) newFilter(cell model.CellID, carried bool, divergences []*journalpb.Divergence) *filter {
	f := &filter{cell: cell, carried: carried, divergences: divergences}
	if carried && l.NewCarrier != nil {
		f.carrier = l.NewCarrier(l.Lane, cell)
	}
	return f
}

// copy writes what is wanted of some packed inputs, leaving out seals and markers.
func (f *filter) copy(ctx context.Context, inputs []byte, out *answer) error {
	var in model.Input
	for len(inputs) > 0 {
		size, err := in.Read(inputs)
		if err != nil {
			return err
		}
		packed := inputs[:size]
		inputs = inputs[size:]
		switch {
		case (f.cell != model.Grid && in.Cell != f.cell) || !in.Kind.ForMachines() || isSeal(&in):
		case !f.carried && history.Derivable(&in, f.divergences):
			out.data = history.AppendWithBody(out.data, &in, nil)
		case len(in.Body) == 0 && in.Kind.Carried() && f.carrier != nil:
			lost := in
			body, err := f.carrier(ctx, &lost)
			if err != nil {
				return err
			}
			out.data = history.AppendWithBody(out.data, &in, body)
		default:
			out.data = append(out.data, packed...)
		}
	}
	return out.spill()
}

// stretch is the seals or markers of one segment, from a given epoch on. The
// entries of each run from its own up to the next one's, or to the segment's end.
type stretch struct {
	segment
	first   model.Epoch
	seals   [][]byte
	entries []uint64
}

// stretchAt returns the stretch that starts with an epoch's seal or marker, or
// if the lane began later, with its first. It holds only those whose entries are
// all known, and at least one.
func (l *Lane) stretchAt(ctx context.Context, epoch model.Epoch) (stretch, error) {
	if _, err := l.Await(ctx, (*historypb.Position).GetEpoch, uint64(epoch)+1); err != nil {
		return stretch{}, err
	}
	s, err := l.holding(ctx, (*historypb.Position).GetEpoch, uint64(epoch))
	if err != nil {
		return stretch{}, err
	}
	t, err := s.timeline(ctx)
	if err != nil {
		return stretch{}, err
	}
	first, bounds := firstEpoch(t), t.SealEntries
	if s.builder == nil {
		bounds = append(bounds[:len(bounds):len(bounds)], s.End.Index+1)
	}
	skip := int(max(epoch, first) - first)
	return stretch{segment: s, first: max(epoch, first), seals: t.Seals[skip : len(bounds)-1], entries: bounds[skip:]}, nil
}

// firstEpoch returns the epoch of a timeline's first seal, which it must have.
func firstEpoch(t *historypb.Timeline) model.Epoch {
	var in model.Input
	_, _ = in.Read(t.Seals[0]) // The builder has read it before.
	return in.Epoch
}

// epochsAt returns the stretch of as many of those epochs of a data lane as one segment
// holds, and the last of them. It has no markers if the lane began after them.
func (l *Lane) epochsAt(ctx context.Context, from, through model.Epoch) (stretch, model.Epoch, error) {
	s, err := l.stretchAt(ctx, from)
	switch {
	case err != nil:
		return stretch{}, 0, err
	case s.first > from:
		return stretch{}, min(s.first-1, through), nil
	case len(s.seals) == 0:
		return stretch{}, 0, history.ErrBehind
	}
	s.seals = s.seals[:min(model.Epoch(len(s.seals)), through-from+1)]
	return s, from + model.Epoch(len(s.seals)) - 1, nil
}

// dataSpan walks the epochs of a data lane. between writes the inputs of the entries from lo up to hi.
func (l *Lane) dataSpan(ctx context.Context, from, through model.Epoch, out *answer, between func(lo, hi uint64) error) (model.Epoch, error) {
	s, through, err := l.epochsAt(ctx, from, through)
	for i := 0; i < len(s.seals) && err == nil; i++ {
		out.data = append(out.data, s.seals[i]...)
		if err = between(s.entries[i], s.entries[i+1]); err == nil {
			err = out.endEpoch(from + model.Epoch(i))
		}
	}
	return through, err
}

func (l *Lane) laneSpan(f *filter) span {
	return func(ctx context.Context, from, through model.Epoch, out *answer) (model.Epoch, error) {
		between := func(lo, hi uint64) error {
			return l.EachEntry(ctx, lo, hi, func(_ uint64, entry []byte) error { return f.copy(ctx, entry, out) })
		}
		if l.Lane == model.ControlLane {
			return l.controlSpan(ctx, from, through, out, between)
		}
		return l.dataSpan(ctx, from, through, out, between)
	}
}

// controlSpan walks the epochs of the control lane, each of which ends with its seal.
func (l *Lane) controlSpan(ctx context.Context, from, through model.Epoch, out *answer, between func(lo, hi uint64) error) (model.Epoch, error) {
	lo := uint64(1)
	if from > 1 {
		_, entries, err := l.sealsFrom(ctx, from-1)
		if err != nil {
			return 0, err
		}
		lo = entries[0]
	}
	seals, entries, err := l.sealsFrom(ctx, from)
	if err != nil {
		return 0, err
	}
	through = min(through, from+model.Epoch(len(seals))-1)
	for i := range int(through-from) + 1 {
		if err := between(lo, entries[i]); err != nil {
			return 0, err
		}
		out.data, lo = append(out.data, seals[i]...), entries[i]
		if err := out.endEpoch(from + model.Epoch(i)); err != nil {
			return 0, err
		}
	}
	return through, nil
}

// sealsFrom returns an epoch's seal and those that follow in its segment, with their entries.
func (l *Lane) sealsFrom(ctx context.Context, epoch model.Epoch) ([][]byte, []uint64, error) {
	s, err := l.holding(ctx, (*historypb.Position).GetEpoch, uint64(epoch))
	if err != nil {
		return nil, nil, err
	}
	t, err := s.timeline(ctx)
	if err != nil {
		return nil, nil, err
	}
	skip := max(epoch, firstEpoch(t)) - firstEpoch(t)
	return t.Seals[skip:], t.SealEntries[skip:], nil
}

// EntryOf returns the index of the entry with an epoch's seal or marker.
func (l *Lane) EntryOf(ctx context.Context, epoch model.Epoch) (uint64, error) {
	_, entries, err := l.sealsFrom(ctx, epoch)
	if err != nil {
		return 0, err
	}
	return entries[0], nil
}

// SealOf returns an epoch's seal or marker.
func (l *Lane) SealOf(ctx context.Context, epoch model.Epoch) (model.Seal, error) {
	seals, _, err := l.sealsFrom(ctx, epoch)
	var in model.Input
	if err == nil {
		_, err = in.Read(seals[0])
	}
	if err != nil {
		return model.Seal{}, err
	}
	return in.Seal()
}
