package restore

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// An archive is cut where one epoch is whole and verified in every lane, and the next has just begun. Each lane's new log starts
// at its shards' checkpoints, has its carried bytes derived again, and ends with the digests and hashes through that epoch.
// To the nodes it looks like any log after a restart.

// sourceIndexes, in a node's folder, holds those of the archive that it is reading.
const sourceIndexes = staging + "/indexes"

// source is the archive that new logs are made from. It is only read.
type source struct {
	*keeper.Archived
	// files is the folder of the node that reads it.
	files disk.FS
	// lanes are those that have any history.
	lanes []lanePlan
}

func openSource(ctx context.Context, location string, at *historypb.Origin, files disk.FS) (*source, error) {
	if err := files.RemoveAll(sourceIndexes); err != nil {
		return nil, err
	}
	old, err := keeper.OpenArchiveOn(ctx, location, disk.Sub(files, sourceIndexes), at)
	if err != nil {
		return nil, err
	}
	from := &source{Archived: old, files: files}
	for lane, config := range old.Topology.Lanes {
		if config.AfterEpoch < uint64(old.End) {
			plan, err := planLane(ctx, old.Index(model.LaneID(lane)), old.End)
			if err != nil {
				return nil, errors.Join(err, old.Close())
			}
			from.lanes = append(from.lanes, plan)
		}
	}
	return from, nil
}

// lane returns the plan of any lane.
func (s *source) lane(id model.LaneID) lanePlan {
	if int(id) < len(s.lanes) {
		return s.lanes[id]
	}
	return lanePlan{id: id, starts: make([]*journalpb.CheckpointRef, id.Shards())}
}

// plan has a lineage go on from the archive's end, with the nodes and lanes of a topology. The plan has its overhangs already.
func (s *source) plan(ctx context.Context, plan *historypb.RecoveryPlan, wanted *journalpb.Topology) error {
	next, previous := successor(wanted), s.Topology
	// A configuration names the semantics of the founding, and so misses every switch.
	next.Semantics = rules.Served(max(wanted.Semantics, previous.Semantics)).Version()
	next.Version, next.Claims = max(next.Version, previous.Version+1), later(previous, wanted).Claims
	sealed := uint64(s.End) + 1
	if len(plan.Overhangs) > 0 {
		sealed = plan.Overhangs[model.ControlLane].Last.Epoch
	}
	for lane, config := range next.Lanes {
		if config.AfterEpoch = sealed; lane < len(previous.Lanes) {
			config.AfterEpoch = min(config.AfterEpoch, previous.Lanes[lane].AfterEpoch)
		}
		config.Founders, config.Moved, config.Leaving, config.StillLeaving = config.Replicas, false, 0, nil
	}
	before, err := s.Archive().Origin(ctx)
	plan.Topology, plan.FromArchive = next, true
	plan.Origin = proto.CloneOf(s.At)
	plan.Origin.Kept = keptOf(s.Cut.Ends, plan.Overhangs)
	plan.Origin.FirstTokens, plan.Origin.Ended = slices.Clone(before.GetFirstTokens()), before.GetEnded()
	for _, lane := range s.lanes {
		plan.Origin.Segments = append(plan.Origin.Segments, lane.inherited)
	}
	return err
}

// rebuilder makes one node's log from an archive.
type rebuilder struct {
	*source
	plan     *historypb.RecoveryPlan
	node     model.NodeID
	carriers *rederive.Carriers
}

func (s *source) rebuilder(plan *historypb.RecoveryPlan, node model.NodeID) *rebuilder {
	return &rebuilder{s, plan, node, rederive.NewCarriers(s.Source())}
}

func (r *rebuilder) replicates(lane model.LaneID) bool {
	return slices.Contains(r.plan.Topology.Lanes[lane].Replicas, uint32(r.node))
}

func (r *rebuilder) writeLog(ctx context.Context, log *wal.Log) (err error) {
	for lane := range model.LaneID(len(r.plan.Topology.Lanes)) {
		if err == nil && r.replicates(lane) {
			err = r.writeLane(ctx, log, r.lane(lane))
		}
	}
	return err
}

// writeHistory gives the node its indexes and its catalog, so that new work does not depend on the old archive. It returns the catalog's gap, if any.
func (r *rebuilder) writeHistory(ctx context.Context, partial bool) (*historypb.Gap, error) {
	if err := disk.WriteFile(r.files, seeding, nil); err != nil {
		return nil, err
	}
	err, folder := r.files.RemoveAll(keeper.Folder), disk.Sub(r.files, keeper.Folder)
	for _, lane := range r.lanes {
		if err == nil && r.replicates(lane.index.Lane) {
			err = lane.index.Seed(ctx, folder, lane.inherited)
		}
	}
	if err != nil || !r.replicates(model.ControlLane) {
		return nil, err
	}
	return catalog.Seed(ctx, folder, r.Source(), r.Archive().Copies(model.ControlLane), r.At.Extent[model.ControlLane], r.End, partial)
}
