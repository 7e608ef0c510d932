package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// cutFrom parts a leader from all workers or all agents. Its peers still reach both, so the cluster must go on without its lead.
func cutFrom(role model.Role) nodeScript {
	return func(s *Stage, ctx context.Context, id model.NodeID) error {
		defer s.Injector.CutFrom(id, role)()
		recorder, until := s.Load.Recorder, time.Now().Add(s.Hold)
		if role == model.Agent {
			until = until.Add(time.Duration(grid.LongSilence))
		}
		var down error
		for down == nil && time.Now().Before(until) && load.Sleep(ctx, takesEffect) {
			down = s.Load.DevicesUp(ctx)
		}
		recorder.Must(trace.Recovery, "keeping the devices whose agents most replicas hear", down)
		var epoch uint64
		recorder.Must(trace.Recovery, "leading and verifying without a node that is cut off", load.Await(ctx, func() error {
			status, err := s.status(ctx)
			if err != nil {
				return err
			}
			if epoch == 0 {
				epoch = status.Epoch
			}
			// An agent tries a data lane only once it has results for it.
			lanes := status.Lanes
			if role == model.Agent {
				lanes = lanes[:1]
			}
			if slices.ContainsFunc(lanes, func(l *reprisev1.LaneStatus) bool { return l.Leader == id.String() }) {
				return fmt.Errorf("%s still leads: %v", id, lanes)
			}
			return unhealthy(status, epoch)
		}))
		return s.goesOn(ctx)
	}
}

// cutPeers parts a leader from the other journal nodes alone. It goes on taking inputs,
// and nothing that comes of those may ever be seen.
func (s *Stage) cutPeers(ctx context.Context, id model.NodeID) error {
	defer s.Injector.CutFrom(id, model.Journal)()
	load.Sleep(ctx, takesEffect)
	s.silent(ctx, true, id)
	return s.goesOn(ctx)
}
