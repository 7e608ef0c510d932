package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/files"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// Scripts' files are archived with the segments or the tail of the lane that holds them. One that is remade has neither for its last seconds,
// and nothing else records which files were acknowledged then. So the restore names every script that could have saved one.

// Unfiled has the jobs that may have lost the files which they were given after some time.
type Unfiled struct {
	Jobs  []uint64  `json:"jobs"`
	After time.Time `json:"after"`
}

func (u *Unfiled) String() string {
	if u == nil {
		return ""
	}
	return fmt.Sprintf("The jobs %v have lost any files that they were given or saved after %s, since the lane that held those lost all its replicas. "+
		"Check each with `reprise source` and `reprise files`.\n", u.Jobs, u.After.Format(time.RFC3339))
}

// unfiled returns nil unless some scripts were live in the epochs that are remade of their files' lane.
func (s *source) unfiled(ctx context.Context, overhangs []*historypb.Overhang) (*Unfiled, error) {
	isRemade := func(lane uint32) bool {
		return int(lane) < len(overhangs) && overhangs[lane].Tail == nil && len(overhangs[lane].Remade) > 0
	}
	var found *Unfiled
	var until model.Time
	for lane, overhang := range overhangs {
		if archived := time.Unix(0, s.Cut.Times[lane]); isRemade(uint32(lane)) {
			if found == nil || archived.Before(found.After) {
				found = &Unfiled{After: archived}
			}
			// Hashes trail the lane's last moment.
			until = max(until, model.Time(overhang.Last.Time)+model.Time(archive.UsualLoss))
		}
	}
	if found == nil {
		return nil, nil //nolint:nilnil // Most restores remake nothing.
	}
	g, err := rederive.GridAt(ctx, s.Source(), s.End)
	if err != nil {
		return nil, err
	}
	jobs := map[uint64]bool{}
	note := func(job *reprisev1.Job) bool {
		if (job.ArgsOmitted || record.ManifestOf(job.Spec) != nil) && isRemade(files.Job{Owner: job.Owner, Lanes: int(job.Lanes)}.Lane()) {
			jobs[job.Id] = true
		}
		return true
	}
	ask := func(query *journalpb.Query) (*journalpb.Answer, error) { return g.Query(query), nil }
	if err := horizon.EachJob(ask, &reprisev1.ListJobsRequest{LiveOnly: true}, note); err != nil {
		return nil, err
	}
	run := s.running(ctx, g, func(seal model.Seal, outcome *grid.Outcome) bool {
		for _, job := range outcome.Jobs {
			note(job)
		}
		return seal.Time < until
	})
	control := s.lane(model.ControlLane)
	err = s.eachArchived(ctx, control, control.base, overhangs[model.ControlLane].Last.Index, func(_ uint64, entry []byte) error {
		for in := range model.Inputs(entry) {
			if err := run(in); err != nil {
				return err
			}
		}
		return nil
	})
	if found.Jobs = slices.Sorted(maps.Keys(jobs)); unlessEnough(err) != nil || len(jobs) == 0 {
		return nil, unlessEnough(err)
	}
	return found, nil
}
