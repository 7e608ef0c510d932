package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"sort"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/index"
)

type segmentID struct {
	lane   model.LaneID
	number uint64
}

// receiptSuffix follows a segment's stem in the name of its receipt.
const receiptSuffix = "receipt"

type frameID struct {
	holder     *Archive
	object     string
	firstIndex uint64
}

var _ index.Archive = (*Archive)(nil)

// receipt returns a segment's receipt, and the archive that holds it.
func (a *Archive) receipt(ctx context.Context, id segmentID) (*historypb.Receipt, *Archive, error) {
	holder, stem, err := a.place(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	receipt, cached := holder.receipts.Get(stem)
	if !cached {
		receipt = new(historypb.Receipt)
		err := holder.readMessage(ctx, stem+receiptSuffix, receipt)
		if IsLoss(err) {
			if twin := holder.twinOf(ctx, stem+receiptSuffix); twin != "" && holder.readMessage(ctx, twin, receipt) == nil {
				err = nil
			}
		}
		if err == nil || errors.Is(err, ErrMissing) {
			if foreign := holder.Foreign(ctx); foreign != nil {
				return nil, nil, foreign
			}
		}
		if err != nil {
			return nil, nil, holder.unreadable(err)
		}
		holder.receipts.Add(stem, receipt)
	}
	return receipt, holder, nil
}

// refresh drops what is remembered of a segment, since its object may have been lost or mended, or another archive mounted.
func (a *Archive) refresh(ctx context.Context, id segmentID) error {
	holder, stem, err := a.place(ctx, id)
	if err == nil {
		holder.receipts.Remove(stem)
	}
	return err
}

func (a *Archive) readRange(ctx context.Context, key string, offset, size uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	data, err := a.store.ReadRange(ctx, key, offset, size)
	if errors.Is(err, ErrMissing) {
		if twin := a.twinOf(ctx, key); twin != "" {
			if data, err := a.store.ReadRange(ctx, twin, offset, size); err == nil {
				return data, nil
			}
		}
		return nil, a.noteDamage(ctx, key)
	} else if err != nil {
		return nil, a.unreadable(fmt.Errorf("object %s: %w", key, err))
	}
	return data, nil
}

func (a *Archive) readSection(ctx context.Context, key string, section *historypb.Section) ([]byte, error) {
	data, err := a.readRange(ctx, key, section.GetOffset(), section.GetSize())
	if err == nil && index.Checksum(data) != section.GetChecksum() {
		return nil, a.noteDamage(ctx, key)
	}
	return data, err
}

// noteDamage makes the next read look for a receipt that names a mended object.
func (a *Archive) noteDamage(ctx context.Context, key string) error {
	a.receipts.Purge()
	return cmp.Or(a.Foreign(ctx), damaged(key))
}

// ReadIndex implements index.Archive.
func (a *Archive) ReadIndex(ctx context.Context, lane model.LaneID, segment, offset, size uint64) ([]byte, error) {
	// A replica that takes its summaries from here keeps them.
	if offset == 0 {
		if err := a.refresh(ctx, segmentID{lane, segment}); err != nil {
			return nil, err
		}
	}
	receipt, holder, err := a.indexReceipt(ctx, segmentID{lane, segment})
	if err != nil {
		return nil, err
	}
	if offset == 0 && size == uint64(len(receipt.Row)) {
		return receipt.Row, nil
	}
	return holder.readRange(ctx, receipt.Object, offset, size)
}

// indexReceipt is receipt for a reader of the index, which begins the object and has checksums of its own. A lane's
// index needs the summaries of all its segments, so one damaged receipt would otherwise cost the whole history.
func (a *Archive) indexReceipt(ctx context.Context, id segmentID) (*historypb.Receipt, *Archive, error) {
	receipt, holder, damage := a.receipt(ctx, id)
	if !errors.Is(damage, errDamaged) {
		return receipt, holder, damage
	}
	holder, stem, err := a.place(ctx, id)
	if err != nil {
		return nil, nil, damage
	}
	names, err := holder.list(ctx, stem+"journal-")
	for _, name := range names {
		object := stem + "journal-" + name
		if row, err := holder.readRange(ctx, object, 0, index.RowBytes); err == nil && segmentName.MatchString(path.Base(object)) {
			if _, err := index.ReadSummary(row, id.lane, id.number); err == nil {
				return &historypb.Receipt{Row: row, Object: object}, holder, nil
			}
		}
	}
	return nil, nil, errors.Join(damage, err)
}

// ReadEntries implements index.Archive.
func (a *Archive) ReadEntries(ctx context.Context, lane model.LaneID, segment, lo, hi uint64) ([][]byte, error) {
	id := segmentID{lane, segment}
	receipt, holder, err := a.receipt(ctx, id)
	if err != nil {
		return nil, err
	}
	frames := framesOf(receipt)
	if at := sort.Search(len(frames), func(i int) bool { return frames[i].FirstIndex > lo }); at > 0 {
		frame := frames[at-1]
		entries, cached := a.frames.Get(frameID{holder, receipt.Object, frame.FirstIndex})
		if !cached {
			if entries, err = holder.readFrame(ctx, receipt.Object, frame); err != nil {
				return nil, err
			}
			a.frames.Add(frameID{holder, receipt.Object, frame.FirstIndex}, entries)
		}
		if first, end := lo-frame.FirstIndex, min(hi-frame.FirstIndex, uint64(len(entries))); first < end {
			return entries[first:end:end], nil
		}
	}
	return nil, fmt.Errorf("entry %d of lane %d is %w", lo, lane, ErrMissing)
}

// EachEntry visits the entries of a lane's first count segments. It is for a lane that has no index.
func (a *Archive) EachEntry(ctx context.Context, lane model.LaneID, count uint64, visit func(index uint64, entry []byte) error) error {
	for number := range count {
		segment, err := a.Summary(ctx, lane, number)
		for next := segment.GetStart().GetIndex() + 1; err == nil && next <= segment.End.Index; {
			var entries [][]byte
			entries, err = a.ReadEntries(ctx, lane, number, next, segment.End.Index+1)
			for ; err == nil && len(entries) > 0; next, entries = next+1, entries[1:] {
				err = visit(next, entries[0])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) readCompressed(ctx context.Context, key string, section *historypb.Section) ([]byte, error) {
	compressed, err := a.readSection(ctx, key, section)
	if err != nil {
		return nil, err
	}
	data, err := zstd.DecodeTo(nil, compressed)
	if err != nil {
		return nil, damaged(key)
	}
	return data, nil
}

func (a *Archive) readFrame(ctx context.Context, key string, frame *historypb.Frame) (entries [][]byte, _ error) {
	if frame.Entries > 0 {
		return a.readStripe(ctx, key, frame)
	}
	data, err := a.readCompressed(ctx, key, frame.Section)
	if err != nil {
		return nil, err
	}
	for len(data) > 0 {
		entry, size := protowire.ConsumeBytes(data)
		if size < 0 {
			return nil, damaged(key)
		}
		entries, data = append(entries, entry[:len(entry):len(entry)]), data[size:]
	}
	return entries, nil
}

// State returns the saved ledger of a lane after a segment.
func (a *Archive) State(ctx context.Context, lane model.LaneID, segment uint64) ([]byte, error) {
	receipt, holder, err := a.receipt(ctx, segmentID{lane, segment})
	if err != nil {
		return nil, err
	}
	return holder.readSection(ctx, receipt.Object, receipt.State)
}

// Summary describes an archived segment.
func (a *Archive) Summary(ctx context.Context, lane model.LaneID, segment uint64) (*historypb.Summary, error) {
	receipt, _, err := a.indexReceipt(ctx, segmentID{lane, segment})
	if err != nil {
		return nil, err
	}
	return index.ReadSummary(receipt.Row, lane, segment)
}

// Last describes a lane's latest segment, or returns nil if it has none. It fails if an earlier one is missing.
func (a *Archive) Last(ctx context.Context, lane model.LaneID) (*historypb.Summary, error) {
	count, err := a.count(ctx, lane)
	if err != nil || count == 0 {
		return nil, err
	}
	return a.Summary(ctx, lane, count-1)
}

// Topology returns the one in force after a segment of the control lane.
func (a *Archive) Topology(ctx context.Context, segment uint64) (*journalpb.Topology, error) {
	books, err := a.ledgerBefore(ctx, segmentID{model.ControlLane, segment + 1})
	if err != nil {
		return nil, err
	}
	return books.Topology, nil
}

// controlEnd returns how many segments the control lane has, and the topology after them.
func (a *Archive) controlEnd(ctx context.Context) (uint64, *journalpb.Topology, error) {
	count, err := a.count(ctx, model.ControlLane)
	if err != nil {
		return 0, nil, err
	} else if count == 0 {
		return 0, nil, fmt.Errorf("archive %s %w; check its location", a.location, ErrEmpty)
	}
	topology, err := a.Topology(ctx, count-1)
	return count, topology, err
}

// Extent returns how many segments the archive holds of each lane, from the control lane.
func (a *Archive) Extent(ctx context.Context) ([]uint64, error) {
	control, topology, err := a.controlEnd(ctx)
	if err != nil {
		return nil, err
	}
	extent := make([]uint64, max(len(topology.GetLanes()), 1))
	extent[model.ControlLane] = control
	for lane := 1; lane < len(extent); lane++ {
		if extent[lane], err = a.count(ctx, model.LaneID(lane)); err != nil {
			return nil, err
		}
		// An earlier release's recovery may have left those of an earlier lane of that number.
		if after := topology.Lanes[lane].AfterEpoch; after > 0 {
			if shared, err := a.sharedThrough(ctx, extent, model.LaneID(lane), after); err != nil {
				return nil, err
			} else if shared <= after {
				extent[lane] = 0
			}
		}
	}
	return extent, nil
}
