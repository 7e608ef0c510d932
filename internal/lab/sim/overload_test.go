package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/knownbug"
)

const computing = `
def main(args):
    sleep(1)
    for i in range(1000000):
        pass
`

func TestOneWorkersCeilingDoesNotSlowTwoOtherCopies(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "one worker has slowed the job")
	endsUnder := func(millicores uint32) bool {
		w := calmWorld(0, func(w *world) bool { return len(w.workers) >= 3 })
		w.client.submitProgram(compileUnder(w.rules, "computing.star", []byte(computing)), &reprisev1.JobSpec{})
		j := w.client.jobs[len(w.client.jobs)-1]
		w.net.Run(500 * time.Millisecond)
		ceiling := &journalpb.Overload_Ceiling{Cell: uint64(model.CellOf(model.JobID(j.job.Id), 0, int(j.job.Lanes))), Millicores: millicores}
		control := &journalpb.Control{Kind: &journalpb.Control_Overload{Overload: &journalpb.Overload{Ceilings: []*journalpb.Overload_Ceiling{ceiling}}}}
		in := model.Input{Kind: model.KindControl, Source: model.SourceOf(w.workers[0].ID(), 0), Body: model.Marshal(control)}
		leader := actor.Addr{Node: model.NodeID(w.topology.Lanes[0].Replicas[0]), Port: actor.LanePort(model.ControlLane)}
		w.workers[0].Call(leader, &meshpb.Offer{Id: 1, Inputs: in.Append(nil)}, time.Second)
		w.net.Run(2 * time.Second)
		return j.job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED
	}
	if !endsUnder(0) {
		t.Fatal("the job does not end even without a ceiling")
	}
	if !endsUnder(1) {
		t.Error("one worker has slowed the job")
	}
}
