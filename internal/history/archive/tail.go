package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"iter"
	"regexp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// A stalled lane never closes its last segment, and the other lanes hold hashes and stamps that rest on it. So a replica that
// is left archives those entries as a tail. It cannot know which of the latest were committed, so a restore checks what rests on them.
//
// A tail is a historypb.Tail and its checksum, like any small object. It may hold a whole backlog, so it is written and read as a stream.
const (
	tailStartField, tailEntryField = 1, 2
	// outlastedSegments is how far back a tail is looked for. The segments that it holds may be archived after it.
	outlastedSegments = 10_000
)

// tailName gives the number of the segment that a tail begins, and the term and the index of its last entry.
var tailName = regexp.MustCompile(`^(\d{12})\.(?:fork-\d+\.)?tail-(\d+)-(\d+)$`)

var errOtherEntries = errors.New("the lane went on with other entries")

// tailObject is one tail in a lineage.
type tailObject struct {
	holder *Archive
	key    string
	// after is how many segments come before it.
	after uint64
	last  *historypb.EntryId
}

func tailKey(stem string, last *historypb.EntryId) string {
	return fmt.Sprintf("%stail-%d-%d", stem, last.Term, last.Index)
}

// CompareEntries orders the last entries of logs as an election does.
func CompareEntries(a, b *historypb.EntryId) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

// tails lists those that follow from one count of a lane's segments through another, the best first.
func (a *Archive) tails(ctx context.Context, lane model.LaneID, from, through uint64) (found []tailObject, _ error) {
	if err := a.connect(ctx); err != nil {
		return nil, err
	}
	if _, parent := a.descent(); a.pin.GetAsBegun() && parent != nil {
		return parent.tails(ctx, lane, from, through)
	}
	holder, _, err := a.place(ctx, segmentID{lane, through})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	folder := holder.key(fmt.Sprintf("lane-%d/", lane))
	err = holder.store.Walk(ctx, folder, fmt.Sprintf("%012d", from), func(name string, _ func() int64) {
		if match := tailName.FindStringSubmatch(name); match != nil {
			t := tailObject{holder: holder, key: folder + name, last: new(historypb.EntryId)}
			for i, field := range []*uint64{&t.after, &t.last.Term, &t.last.Index} {
				*field, _ = strconv.ParseUint(match[i+1], 10, 64) // One that is too large gives another key.
			}
			found = append(found, t)
		}
	})
	if err != nil {
		return nil, holder.unreadable(err)
	}
	found = slices.DeleteFunc(found, func(t tailObject) bool {
		_, stem, err := holder.place(ctx, segmentID{lane, t.after})
		return t.after > through || err == nil && t.key != tailKey(stem, t.last)
	})
	slices.SortFunc(found, func(a, b tailObject) int {
		return cmp.Or(CompareEntries(b.last, a.last), cmp.Compare(b.after, a.after))
	})
	return found, nil
}

// endOf returns the end of so many of a lane's segments, which is nil for none.
func (a *Archive) endOf(ctx context.Context, lane model.LaneID, segments uint64) (*historypb.Position, error) {
	if segments == 0 {
		return nil, nil //nolint:nilnil // A tail says so too.
	}
	last, err := a.Summary(ctx, lane, segments-1)
	return last.GetEnd(), err
}

// BestTail returns the last entry of the best tail that goes on after so many of a lane's segments, or nil.
func (a *Archive) BestTail(ctx context.Context, lane model.LaneID, segments uint64) (*historypb.EntryId, error) {
	all, err := a.tails(ctx, lane, segments-min(segments, outlastedSegments), segments)
	if err != nil || len(all) == 0 {
		return nil, err
	}
	end, err := a.endOf(ctx, lane, segments)
	if err != nil {
		return nil, err
	}
	for _, t := range all {
		if t.after == segments {
			return t.last, nil
		} else if t.last.Index <= end.GetIndex() {
			continue
		} else if err := a.checkOverlap(ctx, lane, t, segments); !errors.Is(err, errOtherEntries) && !IsLoss(err) {
			return t.last, err
		}
	}
	return nil, nil //nolint:nilnil // Most lanes have none.
}

// checkOverlap returns errOtherEntries unless a tail has the very entries of the last of so many segments.
func (a *Archive) checkOverlap(ctx context.Context, lane model.LaneID, t tailObject, segments uint64) error {
	segment, err := a.Summary(ctx, lane, segments-1)
	if err != nil {
		return err
	}
	return a.readTail(ctx, lane, t, func(index uint64, entry []byte) error {
		if index <= segment.Start.Index || index > segment.End.Index {
			return nil
		}
		return a.checkEntry(ctx, segment, index, entry)
	})
}

// checkEntry returns errOtherEntries if a segment has another entry at an index.
func (a *Archive) checkEntry(ctx context.Context, segment *historypb.Summary, index uint64, entry []byte) error {
	archived, err := a.ReadEntries(ctx, model.LaneID(segment.Lane), segment.Number, index, index+1)
	if err == nil && !bytes.Equal(archived[0], entry) {
		return errOtherEntries
	}
	return err
}

// Tail checks a tail that BestTail has named. It then visits the entries after those segments, unless visit is nil.
func (a *Archive) Tail(ctx context.Context, lane model.LaneID, segments uint64, last *historypb.EntryId, visit func(index uint64, entry []byte) error) error {
	all, err := a.tails(ctx, lane, segments-min(segments, outlastedSegments), segments)
	end, unread := a.endOf(ctx, lane, segments)
	if err = cmp.Or(err, unread); err != nil {
		return err
	}
	at := slices.IndexFunc(all, func(t tailObject) bool { return proto.Equal(t.last, last) })
	if at < 0 {
		return a.unreadable(fmt.Errorf("%s is %w", tailKey(a.key(segmentID{lane, segments}.stem()), last), ErrMissing))
	} else if err := a.readTail(ctx, lane, all[at], nil); err != nil || visit == nil {
		return err
	}
	return a.readTail(ctx, lane, all[at], func(index uint64, entry []byte) error {
		if index <= end.GetIndex() {
			return nil
		}
		return visit(index, entry)
	})
}

// readTail finds damage only after it has visited the entries.
func (a *Archive) readTail(ctx context.Context, lane model.LaneID, t tailObject, visit func(index uint64, entry []byte) error) error {
	start, err := a.endOf(ctx, lane, t.after)
	if err != nil {
		return err
	}
	r := &tailReader{sum: newChecksum(), index: start.GetIndex(), visit: visit}
	if err := t.holder.store.Read(ctx, t.key, r); r.failure != nil {
		return r.failure
	} else if err != nil {
		return t.holder.unreadable(err)
	}
	if !bytes.Equal(r.rest, checksumBytes(r.sum)) || !proto.Equal(r.start, start) || r.index != t.last.Index {
		return t.holder.unreadable(damaged(t.key))
	}
	return nil
}

// checkTail reads the best tail that follows a lane's segments. Nothing names a tail, so one is missed by what rests on it:
// the control lane has stopped hashing, and its last hashes are of epochs that those segments lack, and that are not remade.
func (a *Archive) checkTail(ctx context.Context, lane model.LaneID, extent []uint64, topology *journalpb.Topology, remade uint64) error {
	last, err := a.BestTail(ctx, lane, extent[lane])
	if err != nil || int(lane) >= len(topology.GetLanes()) {
		return err
	} else if last != nil {
		return a.Tail(ctx, lane, extent[lane], last, nil)
	}
	control, err := a.endOf(ctx, model.ControlLane, extent[model.ControlLane])
	end, unread := a.endOf(ctx, lane, extent[lane])
	reached, hashed := max(end.GetEpoch(), topology.Lanes[lane].AfterEpoch), control.GetChainedEpoch()
	if err = cmp.Or(err, unread); err != nil || max(reached, remade) >= hashed || !a.hasStalled(ctx, extent, control, leastOverhang) {
		return err
	}
	return fmt.Errorf("archive %s %w: it has lane %d only through epoch %d, and the hashes through %d; the lane stalled, and its tail was deleted or has not been archived, "+
		"so a restore may give up what came later; to replay the rest, add --through with an earlier epoch", a.location, ErrPartial, lane, reached, hashed)
}

// newChecksum is index.Checksum for a stream.
func newChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

func checksumBytes(sum hash.Hash32) []byte { return protowire.AppendFixed32(nil, sum.Sum32()) }

func layOutTail(object io.Writer, start *historypb.Position, entries iter.Seq2[wal.Entry, error]) error {
	sum, pending := newChecksum(), model.Marshal(&historypb.Tail{Start: start})
	out := io.MultiWriter(object, sum)
	for entry, err := range entries {
		if err == nil && len(pending) >= frameBytes {
			_, err = out.Write(pending)
			pending = pending[:0]
		}
		if err != nil {
			return err
		}
		pending = protowire.AppendBytes(protowire.AppendTag(pending, tailEntryField, protowire.BytesType), entry.Data)
	}
	sum.Write(pending)
	_, err := object.Write(append(pending, checksumBytes(sum)...))
	return err
}

// tailReader takes a tail's bytes, and is left with its checksum in rest.
type tailReader struct {
	sum     hash.Hash32
	rest    []byte
	start   *historypb.Position
	index   uint64
	visit   func(index uint64, entry []byte) error
	failure error
}

func (r *tailReader) Write(data []byte) (int, error) {
	for r.rest = append(r.rest, data...); r.failure == nil; {
		field, _, size := protowire.ConsumeField(r.rest[:max(len(r.rest)-crc32.Size, 0)])
		if size < 0 {
			break
		}
		value, _ := protowire.ConsumeBytes(r.rest[protowire.SizeTag(field):size])
		r.sum.Write(r.rest[:size])
		if r.rest = r.rest[size:]; field == tailStartField {
			r.start = new(historypb.Position)
			_ = proto.Unmarshal(value, r.start) // The checksum tells.
		} else if r.index++; r.visit != nil {
			r.failure = r.visit(r.index, slices.Clip(value))
		}
	}
	return len(data), r.failure
}
