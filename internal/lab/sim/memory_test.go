package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestAJobThatIsTerminatedToMakeRoomIsNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	w.misread = func(p *past) {
		sound := slices.IndexFunc(w.client.jobs, func(j *clientJob) bool { return j.job.GetState() == reprisev1.JobState_JOB_STATE_SUCCEEDED })
		p.faults = append(p.faults, &reprisev1.Fault{
			Reason: reprisev1.Reason_REASON_LIMIT, Affected: []*reprisev1.Affected{{Job: w.client.jobs[sound].job.Id, Action: reprisev1.Action_ACTION_TERMINATE}},
		})
	}
	mustViolate(t, w, Containment, "no failure of its own")
}

// The refused inputs are those that workers of earlier releases sent when they ran short.
func TestNoWorkerCanEndOrSlowAJobByAControlInput(t *testing.T) {
	t.Parallel()
	w := calmWorld(1, anyWorld)
	worker, leader := w.workers[0].ID(), actor.Addr{Node: model.NodeID(w.topology.Lanes[0].Replicas[0]), Port: actor.LanePort(model.ControlLane)}
	for _, control := range []*journalpb.Control{
		{Kind: &journalpb.Control_Shed{Shed: &journalpb.Shed{Job: 1}}},
		{Kind: &journalpb.Control_Overload{Overload: new(journalpb.Overload)}},
	} {
		in := model.Input{Kind: model.KindControl, Source: model.SourceOf(worker, 0), Body: model.Marshal(control)}
		if reply, _ := w.net.Node(worker).Call(leader, &meshpb.Offer{Id: 1, Inputs: in.Append(nil)}, time.Second).(*meshpb.OfferReply); reply == nil || reply.Status != meshpb.OfferReply_STATUS_INVALID {
			t.Errorf("%v is answered with %v", control, reply)
		}
	}
}
