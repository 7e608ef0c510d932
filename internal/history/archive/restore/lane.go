package restore

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const batchBytes = 8 << 20

// lanePlan says which of a lane's old entries go into its new log.
type lanePlan struct {
	id model.LaneID
	// index is nil for a lane that has no verified epoch.
	index *index.Lane
	// The first inherited segments, which end with the entry base, stay in the old archive.
	inherited, base uint64
	// cut is the entry with the seal or marker after the last epoch. From there up to
	// last, only what vouches for earlier epochs is kept.
	cut, last uint64
	// starts has the checkpoint that each shard starts from, or nil.
	starts []*journalpb.CheckpointRef
}

func planLane(ctx context.Context, lane *index.Lane, end model.Epoch) (lanePlan, error) {
	cut, err := lane.EntryOf(ctx, end+1)
	plan := lanePlan{id: lane.Lane, index: lane, cut: cut}
	if err != nil {
		return plan, err
	}
	vouching, err := lane.Find(index.Vouched(lane.Lane), uint64(end))
	if err != nil {
		return plan, err
	}
	plan.last = max(plan.cut, vouching.End.Index)
	resume := plan.cut
	for shard := range lane.Lane.Shards() {
		ref, err := lane.WholeCheckpoint(ctx, shard, end)
		if err != nil {
			return plan, err
		}
		plan.starts = append(plan.starts, ref)
		resume, plan.last = min(resume, ref.GetResumeIndex()), slices.Max(append([]uint64{plan.last}, ref.GetIndexes()...))
	}
	first, err := lane.Find((*historypb.Position).GetIndex, resume)
	plan.inherited, plan.base = first.GetNumber(), first.GetStart().GetIndex()
	return plan, err
}

// laneWriter makes a lane's new log.
type laneWriter struct {
	log   *wal.Log
	batch *wal.Write
	size  int
	// last is the latest entry that was added.
	last, term uint64
}

func (w *laneWriter) add(entry []byte) error {
	w.last++
	w.batch.Entries = append(w.batch.Entries, wal.Entry{Index: w.last, Term: w.term, Data: entry})
	if w.size += len(entry); w.size < batchBytes {
		return nil
	}
	return w.flush()
}

func (w *laneWriter) flush() error {
	full := w.batch
	w.batch, w.size = &wal.Write{Lane: full.Lane}, 0
	return w.log.Seed(full)
}

// beginLane gives the node a lane's checkpoints, and begins its log with the state after the inherited segments.
func (s *source) beginLane(ctx context.Context, log *wal.Log, files disk.FS, plan lanePlan, term uint64, voters []uint32) (*laneWriter, error) {
	w := &laneWriter{log: log, batch: &wal.Write{Lane: plan.id}, last: plan.base, term: term}
	err := plan.writePacks(ctx, files)
	if err == nil && plan.inherited > 0 {
		w.batch.Snapshot = &wal.Snapshot{Index: plan.base, Term: term, Members: &journalpb.Members{Voters: slices.Sorted(slices.Values(voters))}}
		w.batch.Snapshot.Data, err = s.Archive().Base(ctx, plan.index, plan.inherited-1)
	}
	return w, err
}

func (r *rebuilder) writeLane(ctx context.Context, log *wal.Log, plan lanePlan) error {
	w, err := r.beginLane(ctx, log, r.files, plan, r.plan.Term, r.plan.Topology.Lanes[plan.id].Founders)
	if overhangs := r.plan.Overhangs; err == nil && int(plan.id) < len(overhangs) {
		err = r.copyLane(ctx, w, plan, overhangs[plan.id])
	} else if err == nil && plan.index != nil {
		err = r.cutLane(ctx, w, plan)
	}
	if err == nil && plan.id == model.ControlLane {
		err = w.add(lossEntry(r.plan, uint32(model.ControlLane)))
	} else if err == nil && w.last == 0 { // A lane that is younger than the history begins again.
		err = w.add(nil)
	}
	if err != nil {
		return err
	}
	w.batch.State = &wal.State{Term: r.plan.Term, Commit: w.last}
	return w.flush()
}

// cutLane ends a lane with the last verified epoch.
func (r *rebuilder) cutLane(ctx context.Context, w *laneWriter, plan lanePlan) error {
	carrier := r.carriers.For(plan.id, model.Grid)
	return plan.index.EachEntryAhead(ctx, plan.base+1, plan.last+1, r.Archive().Width(), func(at uint64, old []byte) error {
		var entry []byte
		for in := range model.Inputs(old) {
			body, keep, err := in.Body, true, error(nil)
			opensEpoch := at == plan.cut && (in.Kind == model.KindSeal || in.Kind == model.KindMarker || in.Kind == model.KindDecision || in.Kind == model.KindPiece)
			if at >= plan.cut && !opensEpoch {
				body, keep, err = vouchingPart(in, r.End)
			} else if in.Kind.Carried() && len(body) == 0 {
				body, err = carrier(ctx, in)
			}
			if err != nil {
				return err
			}
			if keep && !plan.isUnbacked(in) {
				entry = history.AppendWithBody(entry, in, body)
			}
		}
		// Up to the cut each entry keeps its index, by which checkpoints name it.
		if at > plan.cut && len(entry) == 0 {
			return nil
		}
		return w.add(entry)
	})
}

// isUnbacked reports whether an input names a later checkpoint than its shard starts from. The archive does not have its packs.
func (p lanePlan) isUnbacked(in *model.Input) bool {
	if in.Kind != model.KindChunk {
		return false
	}
	chunk, err := ledger.ReadChunk(in.Body)
	return err == nil && chunk.Layout != nil && chunk.Epoch > p.starts[chunk.Shard].GetEpoch()
}

// writePacks gives the node the checkpoints that copies start from.
func (p lanePlan) writePacks(ctx context.Context, files disk.FS) error {
	for _, ref := range p.starts {
		for _, pack := range ref.GetLayout().GetPacks() {
			data, err := p.index.Packs.Read(ctx, packs.Whole(pack))
			if err == nil {
				err = packs.Files{FS: files, Lane: p.id}.Write(pack, data)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// vouchingPart returns what an input says about the epochs through end, if anything.
func vouchingPart(in *model.Input, end model.Epoch) (body []byte, keep bool, err error) {
	switch in.Kind {
	case model.KindDigests:
		var saved journalpb.Digests
		if err := proto.Unmarshal(in.Body, &saved); err != nil || saved.FromEpoch > uint64(end) {
			return nil, false, err
		}
		digests, err := model.ReadDigests(saved.Cells)
		saved.Cells = model.AppendDigests(nil, slices.DeleteFunc(digests, func(d model.CellDigest) bool { return d.Epoch > end })...)
		saved.States = slices.DeleteFunc(saved.States, func(s *journalpb.StateDigest) bool { return s.Epoch > uint64(end) })
		saved.ThroughEpoch, saved.DeliveredEpoch = min(saved.ThroughEpoch, uint64(end)), min(saved.DeliveredEpoch, uint64(end))
		saved.Sent = saved.Sent[:min(uint64(len(saved.Sent)), saved.ThroughEpoch+1-saved.FromEpoch)]
		return model.Marshal(&saved), true, err
	case model.KindHashes:
		var saved journalpb.Hashes
		if err := proto.Unmarshal(in.Body, &saved); err != nil || saved.FromEpoch > uint64(end) {
			return nil, false, err
		}
		hashes := model.SplitHashes(saved.Hashes)
		saved.Hashes = model.JoinHashes(hashes[:min(uint64(len(hashes)), uint64(end)+1-saved.FromEpoch)])
		return model.Marshal(&saved), true, nil
	case model.KindChunk:
		var chunk journalpb.Chunk
		err := proto.Unmarshal(in.Body, &chunk)
		return in.Body, chunk.Epoch <= uint64(end), err
	case model.KindEviction:
		var divergence journalpb.Divergence
		err := proto.Unmarshal(in.Body, &divergence)
		return in.Body, divergence.FromEpoch <= uint64(end), err
	}
	return nil, false, nil
}
