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
	if err := from.endWith(ctx, old.End); err != nil {
		return nil, errors.Join(err, old.Close())
	}
	return from, nil
}

// endWith takes an epoch for the last verified one.
func (s *source) endWith(ctx context.Context, end model.Epoch) error {
	s.End, s.At, s.lanes = end, proto.CloneOf(s.At), nil
	s.At.Epoch = uint64(end)
	for lane, config := range s.Topology.Lanes {
		if config.AfterEpoch < uint64(end) {
			plan, err := planLane(ctx, s.Index(model.LaneID(lane)), end)
			if err != nil {
				return err
			}
			s.lanes = append(s.lanes, plan)
		}
	}
	return nil
}

// follow takes the end with which another node has made a plan from the same source.
func (s *source) follow(ctx context.Context, plan *historypb.RecoveryPlan) error {
	if end := model.Epoch(plan.Origin.Epoch); len(plan.Overhangs) > 0 && end < s.End {
		return s.endWith(ctx, end)
	}
	return nil
}

// reopen reads the same archive as it was at another origin.
func (s *source) reopen(ctx context.Context, at *historypb.Origin) error {
	location := s.Archive().Location()
	if err := s.Close(); err != nil {
		return err
	}
	other, err := openSource(ctx, location, at, s.files)
	if s.Archived = nil; err == nil {
		*s = *other
	}
	return err
}

func (s *source) Close() error {
	if s.Archived == nil {
		return nil
	}
	return s.Archived.Close()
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
	for _, overhang := range plan.Overhangs {
		plan.Origin.Kept = append(plan.Origin.Kept, overhang.Last.Index)
	}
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
