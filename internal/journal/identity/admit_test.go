package identity

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// afterRecovery returns a journal node that has been through one, and another that has missed it.
func afterRecovery(t *testing.T) (recovered, lost *node) {
	all, topology := journals(t, ""), founding(2, 3)
	all[1].NoteRecoveries(topology)
	topology.Lanes[model.ControlLane].Recoveries = []*journalpb.Kept{{Term: 1 << 32, Number: 1}}
	all[0].NoteRecoveries(topology)
	return all[0], all[1]
}

func TestALostNodeThatServesItsHistoryIsNotBelieved(t *testing.T) {
	recovered, lost := afterRecovery(t)
	worker := newNode(t, model.Worker, 1).start()
	meet(worker, recovered)
	for _, msg := range []proto.Message{new(meshpb.FoundCheckpoint), new(meshpb.Feed), new(meshpb.ScheduleUpdate), new(meshpb.Outputs)} {
		worker.must(worker.Admit(recovered.Self, recovered.Introduction(), msg))
		if worker.Admit(lost.Self, lost.Introduction(), msg) == nil {
			t.Errorf("a node that was frozen may send a %T", msg)
		}
		// It has the name of the node that has replaced it.
		if worker.Admit(recovered.Self, nil, msg) == nil {
			t.Errorf("a node of an earlier release may send a %T", msg)
		}
	}
	worker.must(worker.Admit(lost.Self, lost.Introduction(), new(meshpb.Attest)))
}

func TestAWorkerThatAnEarlierReleaseHasFedStartsAfreshOnWordOfARecovery(t *testing.T) {
	recovered, other := afterRecovery(t)
	worker := newNode(t, model.Worker, 1).start()
	worker.must(worker.Admit(other.Self, nil, new(meshpb.Feed)))
	if meet(worker, recovered) || !errors.Is(worker.stopped, errRecovered) {
		t.Errorf("it runs on: %v", worker.stopped)
	}

	upgrading := newNode(t, model.Worker, 2).start()
	upgrading.must(upgrading.Admit(recovered.Self, nil, new(meshpb.Feed)))
	if !meet(upgrading, other) || upgrading.stopped != nil || upgrading.Admit(recovered.Self, nil, new(meshpb.Feed)) != nil {
		t.Errorf("a cluster that is only halfway through an upgrade stops its worker: %v", upgrading.stopped)
	}
}
