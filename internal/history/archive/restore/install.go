package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// staged is the name that the staging folder takes once the log in it is whole.
	staged = "recovered"
	// gaveUp is a file in that folder, if the old log has entries that the new one lacks.
	gaveUp = "gave-up"
)

// carryOut gives the node the log that a plan asks for. A crash leaves the old one, or one that Finish installs.
func (r *Recovery) carryOut(ctx context.Context, plan *historypb.RecoveryPlan) error {
	work := filepath.Join(r.Dir, staging)
	if err := os.RemoveAll(work); err != nil {
		return err
	}
	defer os.RemoveAll(work)
	if next := plan.Topology.Semantics; next > r.Topology.Semantics {
		r.Log.Warn("putting newer rules in force, so that no command runs again; upgrade any worker or agent that is older", "semantics", next)
	}
	build := r.cutLog
	if plan.Archived != nil {
		build = r.rebuildLog
	}
	lost, err := build(ctx, plan, work)
	if err != nil {
		return err
	}
	dir, err := disk.OpenDir(work)
	if err != nil {
		return err
	}
	defer dir.Close()
	if lost {
		err = disk.WriteFile(dir, gaveUp, nil)
	}
	if err := errors.Join(err, disk.MakeDir(filepath.Join(work, wal.Dir)), server.SaveTopology(dir, plan.Topology)); err != nil {
		return err
	}
	return os.Rename(work, filepath.Join(r.Dir, staged))
}

// rebuildLog makes a log from the archive.
func (r *Recovery) rebuildLog(ctx context.Context, plan *historypb.RecoveryPlan, work string) (lost bool, _ error) {
	r.Log.Warn("going back to the archive", "epoch", plan.Archived.Epoch)
	old, err := keeper.OpenArchiveAt(ctx, r.Archive, filepath.Join(work, "history"), plan.Archived)
	if err != nil {
		return false, err
	}
	defer old.Close()
	builder := &restorer{
		Options: Options{Node: r.Node}, disk: r.FS, term: plan.Term, old: old, carriers: rederive.NewCarriers(old.Source()), topology: plan.Topology,
	}
	if err := builder.planLanes(ctx); err != nil {
		return false, err
	}
	// A lane that is younger than the cut begins again.
	var young []*wal.Write
	for lane, config := range plan.Topology.Lanes {
		if config.AfterEpoch >= uint64(old.End) && slices.Contains(config.Replicas, uint32(r.Node)) {
			young = append(young, &wal.Write{
				Lane: model.LaneID(lane), Entries: []wal.Entry{{Index: 1, Term: plan.Term}}, State: &wal.State{Term: plan.Term, Commit: 1},
			})
		}
	}
	return true, builder.writeLog(ctx, work, young...)
}

// cutLog makes a log that shares the old one's files, which are never written again, and ends each lane as planned.
func (r *Recovery) cutLog(_ context.Context, plan *historypb.RecoveryPlan, work string) (lost bool, _ error) {
	names, err := r.FS.List(wal.Dir)
	if err == nil {
		err = disk.MakeDir(filepath.Join(work, wal.Dir))
	}
	for _, name := range names {
		// The spare file is the only one that a log writes without making it.
		if err == nil && name[0] != '.' && filepath.Ext(name) != ".tmp" {
			err = os.Link(filepath.Join(r.Dir, wal.Dir, name), filepath.Join(work, wal.Dir, name))
		}
	}
	if err != nil {
		return false, err
	}
	dir, err := disk.OpenDir(work)
	if err != nil {
		return false, err
	}
	defer dir.Close()
	log, err := wal.Open(dir, wal.Options{})
	if err != nil {
		return false, err
	}
	for i, lane := range plan.Lanes {
		own, kept := laneLog{log, model.LaneID(i)}, lane.Kept.GetIndex()
		last, state := log.Last(own.lane), log.State(own.lane)
		holds := kept >= log.First(own.lane)-1 && kept <= last && proto.Equal(own.entryID(kept), lane.Kept)
		// Raft replaces only what is not committed.
		drop := !holds && last > 0 && (state.Commit >= kept || r.own.Lanes[uint32(i)] == nil)
		if lost = lost || drop || last > kept; drop || last > kept {
			r.Log.Warn("giving up entries that rest on lost ones", "lane", i, "kept", kept, "had", last)
		}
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
	return lost, errors.Join(err, log.Close(), dir.SyncDir(wal.Dir))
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
		entries = append(entries, wal.Entry{Index: next + 1, Term: plan.Term, Data: lossEntry(plan.Topology, setBack...)})
	}
	state.Term, state.Vote, state.Commit = plan.Term, 0, entries[len(entries)-1].Index
	return &wal.Write{Lane: id, Entries: entries, State: &state}
}

// semanticsAfterLoss returns the version that a cluster goes on under. Rules that cannot be told of a loss would run its commands again.
func semanticsAfterLoss(version uint32) uint32 {
	for ; ; version++ {
		if set, err := rules.For(version); err != nil || set.StopsRepeats() {
			return version
		}
	}
}

// lossEntry is the first in the control lane after a loss. It has the next topology, and tells the grid which lanes are set back.
func lossEntry(topology *journalpb.Topology, setBack ...uint32) []byte {
	entry := (&model.Input{Kind: model.KindTopology, Body: model.Marshal(topology)}).Append(nil)
	loss := &journalpb.Control{Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: setBack}}}
	source := model.SourceOf(model.NodeID(topology.Lanes[model.ControlLane].Replicas[0]), 0)
	return (&model.Input{Kind: model.KindControl, Source: source, Body: model.Marshal(loss)}).Append(entry)
}

// Finish installs the log that a recovery has left ready in a node's folder, if it has. It comes before every start.
// derived names the folders there that were made from the old log.
func Finish(folder string, files disk.FS, derived ...string) error {
	ready, log := filepath.Join(folder, staged), filepath.Join(folder, wal.Dir)
	if _, err := os.Stat(filepath.Join(ready, wal.Dir)); errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(ready)
	}
	dir, err := disk.OpenDir(ready)
	if err != nil {
		return err
	}
	defer dir.Close()
	topology, err := server.LoadTopology(dir)
	if err == nil {
		err = files.SyncDir(".")
	}
	if err == nil && topology != nil {
		err = server.SaveTopology(files, topology)
	}
	if err != nil {
		return err
	}
	aside := filepath.Join(ready, "old")
	if _, err := os.Stat(filepath.Join(ready, gaveUp)); !errors.Is(err, fs.ErrNotExist) {
		aside = fmt.Sprintf("%s-before-recovery-%d", log, time.Now().UnixNano())
		for _, name := range derived {
			if err := os.RemoveAll(filepath.Join(folder, name)); err != nil {
				return err
			}
		}
	}
	if err := os.Rename(log, aside); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(filepath.Join(ready, wal.Dir), log); err != nil {
		return err
	}
	if err := errors.Join(dir.SyncDir("."), files.SyncDir(".")); err != nil {
		return err
	}
	return os.RemoveAll(ready)
}
