package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// examine says what the lane would be if its log ended at some entry.
func (l laneLog) examine(ctx context.Context, files disk.FS, request *historypb.ExamineRequest) (*historypb.ExamineResponse, error) {
	if request.Last == l.Last(l.lane) {
		if stranded := l.lacksCheckpoint(request.Last); stranded || len(request.Stamps) == 0 {
			return &historypb.ExamineResponse{Stranded: stranded}, nil
		}
	}
	var lasting []*journalpb.CheckpointRef
	books, err := packs.Named(l.Log, l.lane, request.Last, func(books *ledger.Ledger) {
		for _, ref := range books.Lasting {
			if ref != nil && slices.Max(ref.Indexes) == books.Index {
				lasting = append(lasting, ref)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	if lasting = append(lasting, books.Lasting...); l.First(l.lane) > 1 && request.Last < l.Last(l.lane) && !l.startsFrom(files, lasting) {
		return &historypb.ExamineResponse{Stranded: true}, nil
	}
	senders, oldest := map[int]map[model.CellID]bool{}, map[int]model.Epoch{}
	for in := range model.Inputs(request.Stamps) {
		from := model.CellID(in.Source)
		if senders[from.Shard()] == nil {
			senders[from.Shard()], oldest[from.Shard()] = map[model.CellID]bool{}, in.Epoch
		}
		senders[from.Shard()][from], oldest[from.Shard()] = true, min(oldest[from.Shard()], in.Epoch)
	}
	answer, sent := new(historypb.ExamineResponse), sentMarks{}
	for number, cells := range senders {
		run := rerun{l, packs.Files{FS: files, Lane: l.lane}, number, func(id model.CellID) bool { return cells[id] }, request.Last, sent}
		if err := run.fromBefore(ctx, oldest[number], append(slices.Clip(lasting), books.Checkpoints[number])); err != nil {
			answer.Trouble = fmt.Sprintf("shard %d: %v", number, err)
		}
	}
	for in := range model.Inputs(request.Stamps) {
		// Without a lost input, a cell may send the same at another time.
		if epoch, isSent := sent[in.Mark()]; !isSent || epoch != in.Epoch {
			answer.Orphans = append(answer.Orphans, in.Mark())
		}
	}
	return answer, ctx.Err()
}

// lacksCheckpoint reports whether the log has let go of entries that some shard needs, if the lane ends at an entry. That is so if a cut takes the
// checkpoint that allowed it, or the replica has a leader's snapshot and not yet that checkpoint. It reads no further than it must.
func (l laneLog) lacksCheckpoint(last uint64) bool {
	first, starts := l.First(l.lane), map[int]bool{}
	books, err := ledger.Load(l.lane, l.Snapshot(l.lane).Data)
	if first <= 1 || err != nil {
		return false
	}
	for entry, err := range l.Range(l.lane, first, max(first, last+1)) {
		if err != nil {
			return false // Damage is the replica's to mend.
		}
		for in, packed := range model.Inputs(entry.Data) {
			if in.Kind != model.KindChunk || books.Apply(entry.Index, packed) != nil {
				continue
			}
			for shard, ref := range books.Lasting {
				if ref.GetResumeIndex() >= first {
					starts[shard] = true
				}
			}
		}
		if len(starts) == l.lane.Shards() {
			return false
		}
	}
	return true
}

// startsFrom reports whether each shard has a lasting checkpoint from which the log goes on, and which is not known to be spoiled.
// Passing ones do not count, as their packs are deleted once they have been passed.
func (l laneLog) startsFrom(files disk.FS, lasting []*journalpb.CheckpointRef) bool {
	starts, reader := map[uint32]bool{}, rerun{log: l, packs: packs.Files{FS: files, Lane: l.lane}}
	for _, ref := range slices.Backward(lasting) {
		if ref.GetResumeIndex() < l.First(l.lane) || starts[ref.Shard] {
			continue
		}
		if whole, err := reader.open(ref); err != nil || !errors.Is(packs.Check(l.lane, ref, whole), packs.ErrNotAgreed) {
			starts[ref.Shard] = true
		}
	}
	return len(starts) == l.lane.Shards()
}

// sentMarks is a sink that keeps the marks of crossings, with their epochs.
type sentMarks map[uint64]model.Epoch

func (s sentMarks) Crossing(in *model.Input, _ bool) { s[in.Mark()] = in.Epoch }

func (sentMarks) Output(*meshpb.Output)               {}
func (sentMarks) Block(model.CellDigest, []byte)      {}
func (sentMarks) Checkpoint(model.Epoch, shard.State) {}

// rerun runs some cells of one shard through an entry. It leaves the last epoch open, so they send only what they will whatever follows.
type rerun struct {
	log   laneLog
	packs packs.Files
	shard int
	runs  func(model.CellID) bool
	last  uint64
	sink  shard.Sink
}

// fromBefore starts at the latest of some checkpoints that will do, and that comes before an epoch. What was sent before a checkpoint is not sent again after it.
func (r rerun) fromBefore(ctx context.Context, epoch model.Epoch, refs []*journalpb.CheckpointRef) (first error) {
	// mostTried bounds the work if it is the cells that cannot be run.
	const mostTried = 3
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref *journalpb.CheckpointRef) bool {
		return ref == nil || int(ref.Shard) != r.shard || ref.Epoch >= uint64(epoch)
	})
	slices.SortStableFunc(refs, func(a, b *journalpb.CheckpointRef) int { return cmp.Compare(b.Epoch, a.Epoch) })
	refs = append(slices.Compact(refs), nil)
	for _, ref := range refs[:min(len(refs), mostTried)] {
		err := r.from(ctx, ref)
		if err == nil {
			return nil
		}
		first = cmp.Or(first, err)
	}
	return first
}

// from starts at a checkpoint, or with nil, at the start of the lane.
func (r rerun) from(ctx context.Context, ref *journalpb.CheckpointRef) error {
	set, err := r.load(ref)
	if err != nil {
		return err
	}
	set.SkipCheckpoints()
	run := func() error { return set.RunAll(func(int64) error { return ctx.Err() }) }
	undecided := false
	for entry, err := range r.log.Range(r.log.lane, max(ref.GetResumeIndex(), 1), r.last+1) {
		if err != nil {
			return err
		}
		for in := range model.Inputs(entry.Data) {
			switch {
			case in.Kind == model.KindMarker:
				if err = run(); err == nil {
					err = set.Push(in)
				}
			case in.Kind == model.KindPiece:
				undecided = in.Cell != 0
			case r.runs(in.Cell):
				err = set.Push(in)
			case in.Cell.Shard() == r.shard:
				set.Overhear(in)
			}
			if err != nil {
				return err
			}
		}
	}
	if undecided {
		return nil
	}
	return run()
}

// load takes only the cells that are to run from a checkpoint.
func (r rerun) load(ref *journalpb.CheckpointRef) (*shard.Set, error) {
	whole, err := r.open(ref)
	if err != nil {
		return nil, err
	}
	if err := packs.Check(r.log.lane, ref, whole); err != nil {
		return nil, err
	}
	all, _, err := packs.Decode(whole)
	if err != nil {
		return nil, err
	}
	state, err := history.KeepCells(all, r.runs)
	if err != nil {
		return nil, err
	}
	return shard.Load(state, new(cell.Programs), r.sink)
}

// open returns a checkpoint from its packs, or from the log if it has none.
func (r rerun) open(ref *journalpb.CheckpointRef) (stored.Bytes, error) {
	if ref.GetLayout() != nil {
		return packs.Open(ref.Layout, r.packs.Read), nil
	}
	var whole stored.Memory
	for i, at := range ref.GetIndexes() {
		entries, err := r.log.Entries(r.log.lane, at, at+1, 1)
		if err != nil {
			return nil, err
		}
		for in := range model.Inputs(entries[0].Data) {
			if in.Kind == model.KindChunk && in.Source == ref.Source && in.Seq == uint64(i+1) {
				chunk, err := ledger.ReadChunk(in.Body)
				if err != nil {
					return nil, err
				}
				whole = append(whole, chunk.Data...)
			}
		}
	}
	return whole, nil
}
