package index

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// A hole's segments keep their numbers. The first stands for all of them: it may hold any job, and every read of it fails.

// Holes are sorted, and no two touch.
type Holes []*historypb.Hole

// Merged returns the holes that some segments make. Where an expired one meets a lost one, the later counts.
func Merged(holes ...*historypb.Hole) (merged Holes) {
	for _, h := range slices.SortedFunc(slices.Values(holes), func(a, b *historypb.Hole) int { return cmp.Compare(a.From, b.From) }) {
		switch last := len(merged) - 1; {
		case h.From >= h.To:
		case last < 0 || merged[last].To < h.From:
			merged = append(merged, proto.CloneOf(h))
		case merged[last].To < h.To || merged[last].To == h.To && h.Expired:
			merged[last].To, merged[last].Expired = h.To, h.Expired
		}
	}
	return merged
}

// Before returns what the holes have of the first count segments.
func (holes Holes) Before(count uint64) (clipped Holes) {
	for _, h := range holes {
		if h.From < count {
			clipped = append(clipped, &historypb.Hole{Lane: h.Lane, From: h.From, To: min(h.To, count), Expired: h.Expired})
		}
	}
	return clipped
}

// next returns the hole that has a segment, or else the first after it, or nil.
func (holes Holes) next(segment uint64) *historypb.Hole {
	if at := sort.Search(len(holes), func(i int) bool { return holes[i].To > segment }); at < len(holes) {
		return holes[at]
	}
	return nil
}

// At returns the hole that has a segment, or nil.
func (holes Holes) At(segment uint64) *historypb.Hole {
	if h := holes.next(segment); h != nil && h.From <= segment {
		return h
	}
	return nil
}

// Skip returns the first segment from one on that is not gone.
func (holes Holes) Skip(segment uint64) uint64 { return max(segment, holes.At(segment).GetTo()) }

// wholeUntil returns the first segment from one on that is gone, or none.
func (holes Holes) wholeUntil(segment uint64) uint64 {
	if h := holes.next(segment); h != nil {
		return max(h.From, segment)
	}
	return none
}

// Gone returns the error for a read in a hole.
func Gone(h *historypb.Hole) error {
	if h.Expired {
		return fmt.Errorf("the history of lane %d before segment %d %w", h.Lane, h.To, history.ErrExpired)
	}
	return fmt.Errorf("the archive %w: it had lost segments %d to %d of lane %d when it was restored", history.ErrDamaged, h.From, h.To-1, h.Lane)
}

// Holes returns those of the lane.
func (l *Lane) Holes() Holes { return *l.holes.Load() }

// First returns the oldest segment that is not gone.
func (l *Lane) First() uint64 { return l.Holes().Skip(0) }

// Expire gives up the segments before one, for good. It spares the last closed one, so an index that is behind must be told again.
func (l *Lane) Expire(first uint64) error {
	l.changingHoles.Lock()
	defer l.changingHoles.Unlock()
	if first = min(first, max(l.Closed(), 1)-1); first <= l.First() || l.Gap() != nil {
		return nil
	}
	return l.saveHoles(Merged(append(slices.Clip(l.Holes()), &historypb.Hole{Lane: uint32(l.Lane), To: first, Expired: true})...))
}

// checkKept returns an error if a segment is gone.
func (l *Lane) checkKept(segment uint64) error {
	if h := l.Holes().At(segment); h != nil {
		return Gone(h)
	}
	return nil
}

func (l *Lane) holesName() string { return fmt.Sprintf("lane-%d/holes", l.Lane) }

func (l *Lane) saveHoles(holes Holes) error {
	wanted := &historypb.Holes{Holes: holes}
	if proto.Equal(wanted, &historypb.Holes{Holes: l.Holes()}) {
		return nil
	}
	err := disk.WriteChecked(l.FS, l.holesName(), model.Marshal(wanted))
	if err == nil {
		l.holes.Store(&holes)
		l.forgetCached()
	}
	return err
}

// changeHoles is for Run, beside which Expire may be called.
func (l *Lane) changeHoles(change func(Holes) Holes) error {
	l.changingHoles.Lock()
	defer l.changingHoles.Unlock()
	return l.saveHoles(change(l.Holes()))
}

// loadHoles finds none if their file is damaged. Their rows are then missed, and the archive tells again.
func (l *Lane) loadHoles() {
	var saved historypb.Holes
	if data, err := disk.ReadChecked(l.FS, l.holesName()); err == nil && proto.Unmarshal(data, &saved) == nil {
		l.holes.Store(new(Holes(saved.Holes)))
	}
}

// standIn describes a segment of a hole.
func (l *Lane) standIn(h *historypb.Hole, number uint64) (*historypb.Summary, error) {
	after, err := l.readRow(h.To)
	start := after.GetStart()
	if number == 0 {
		start = new(historypb.Position)
	} else if number == h.From && err == nil {
		var before *historypb.Summary
		before, err = l.readRow(number - 1)
		start = before.GetEnd()
	}
	summary := l.unreadable(number, start, after.GetStart())
	summary.WithoutCheckpoint = math.MaxUint32
	return summary, err
}

// unreadable describes a segment that may hold any job, and whose sections no file has.
func (l *Lane) unreadable(number uint64, start, end *historypb.Position) *historypb.Summary {
	nowhere := &historypb.Section{Offset: math.MaxUint32, Size: 1}
	return &historypb.Summary{
		Format: format, Lane: uint32(l.Lane), Number: number, Start: start, End: end,
		Jobs: []uint64{0, math.MaxUint64}, Timeline: nowhere, Resume: nowhere, Cells: nowhere,
	}
}
