package restore

import (
	"context"
	"errors"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// carryOut leaves the log that a plan asks for ready for Finish.
func (r *Recovery) carryOut(ctx context.Context, plan *historypb.RecoveryPlan) error {
	if err := r.FS.RemoveAll(staging); err != nil {
		return err
	}
	r.Log.Warn("beginning a new lineage; repeat any recent unshare, hold, revocation or removal of a node, which may be lost", "lineage", plan.Lineage, "from", identity.Shown(plan.Parent))
	if plan.FromArchive {
		r.Log.Warn("going back to the archive", "epoch", plan.Origin.Epoch)
		from, err := openSource(ctx, r.Archive, plan.Origin, r.FS)
		if err != nil {
			return err
		}
		defer from.Close()
		if err := from.follow(ctx, plan); err != nil {
			return err
		}
		return stage(r.FS, plan, func(log *wal.Log) (bool, error) { return true, from.rebuilder(plan, r.Node).writeLog(ctx, log) })
	}
	stray := holds(r.own) && r.Cluster.Lineage() != plan.Parent
	if !stray {
		if err := shareLog(r.FS); err != nil {
			return err
		}
	}
	return stage(r.FS, plan, func(log *wal.Log) (bool, error) {
		lost, err := r.cutLog(plan, log)
		return lost || stray, err
	})
}

// shareLog gives the staged log the old one's files, which are never written again.
func shareLog(files disk.FS) error {
	names, err := files.List(wal.Dir)
	for _, name := range names {
		// The spare file is the only one that a log writes without making it.
		if err == nil && name[0] != '.' && path.Ext(name) != ".tmp" {
			err = files.Link(path.Join(wal.Dir, name), path.Join(stagedLog, name))
		}
	}
	return err
}

// cutLog ends each lane as planned, and reports whether that gives up any entry.
func (r *Recovery) cutLog(plan *historypb.RecoveryPlan, log *wal.Log) (lost bool, err error) {
	for i, lane := range plan.Lanes {
		own, kept := laneLog{log, model.LaneID(i)}, lane.Kept.GetIndex()
		last, state := log.Last(own.lane), log.State(own.lane)
		stranded := own.lacksCheckpoint(min(kept, last))
		holds := !stranded && kept <= last && proto.Equal(own.entryID(kept), lane.Kept)
		// Raft replaces only what is not committed.
		drop := stranded || !holds && last > 0 && state.Commit >= kept
		if lost = lost || drop || last > kept; drop || last > kept {
			r.Log.Warn("giving up entries that rest on lost ones", "lane", i, "kept", kept, "had", last)
		}
		// If the log has lost its end, the index may still have it, and could pass for that of the entries to come.
		lost = lost || index.Outruns(disk.Sub(r.FS, keeper.Folder), own.lane, kept)
		if drop {
			err = errors.Join(err, log.Seed(&wal.Write{Lane: own.lane, Drop: true}))
		} else if holds && (last > 0 || slices.Contains(lane.Voters, uint32(r.Node))) {
			err = errors.Join(err, log.Seed(opening(plan, own.lane, state)))
		}
	}
	// The node may have begun a lane without saving the topology that added it.
	for _, id := range log.Lanes() {
		if int(id) >= len(plan.Lanes) && log.Last(id) > 0 {
			lost, err = true, errors.Join(err, log.Seed(&wal.Write{Lane: id, Drop: true}))
		}
	}
	return lost, err
}

// opening ends a lane with entries of the plan's term, so that no log that was given up can win an election against it.
func opening(plan *historypb.RecoveryPlan, id model.LaneID, state wal.State) *wal.Write {
	next := plan.Lanes[id].Kept.GetIndex() + 1
	entries := []wal.Entry{{Index: next, Term: plan.Term, Members: &journalpb.Members{Voters: plan.Lanes[id].Voters}}}
	if id == model.ControlLane {
		var setBack []uint32
		for lane, planned := range plan.Lanes {
			if planned.SetBack {
				setBack = append(setBack, uint32(lane))
			}
		}
		entries = append(entries, wal.Entry{Index: next + 1, Term: plan.Term, Data: lossEntry(plan, setBack...)})
	}
	state.Term, state.Vote, state.Commit = plan.Term, 0, entries[len(entries)-1].Index
	return &wal.Write{Lane: id, Entries: entries, State: &state}
}

// lastPlanned returns an entry that a lane's first leader must have.
func lastPlanned(plan *historypb.RecoveryPlan, id model.LaneID) wal.Entry {
	if plan.FromArchive { // Every replica has the same log, and only the plan's own entries have its term.
		return wal.Entry{Term: plan.Term, Index: 1}
	}
	return wal.Entry{Term: plan.Term, Index: opening(plan, id, wal.State{}).State.Commit}
}

// lossEntry is the first in the control lane after a loss. It has the next topology, and tells the grid which lanes are set back.
func lossEntry(plan *historypb.RecoveryPlan, setBack ...uint32) []byte {
	entry := (&model.Input{Kind: model.KindTopology, Body: model.Marshal(plan.Topology)}).Append(nil)
	aligned := plan.FromArchive && len(plan.Overhangs) == 0 && rules.InForce(plan.Topology).KeepsCalendars()
	loss := &journalpb.Control{Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: setBack, Draw: model.Checksum([]byte(plan.Lineage)), Aligned: aligned}}}
	source := model.SourceOf(model.NodeID(plan.Topology.Lanes[model.ControlLane].Replicas[0]), 0)
	return (&model.Input{Kind: model.KindControl, Source: source, Body: model.Marshal(loss)}).Append(entry)
}
