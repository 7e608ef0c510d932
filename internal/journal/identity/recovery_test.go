package identity

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestANodeThatRanOnThroughARecoveryIsNotHeardUntilItStartsAfresh(t *testing.T) {
	for _, role := range []model.Role{model.Worker, model.Agent} {
		all, ranOn, topology := journals(t, ""), newNode(t, role, 1).start(), founding(2, 3)
		for _, journal := range all {
			journal.NoteRecoveries(topology)
			meet(ranOn, journal)
		}
		if all[0].start().NoteRecoveries(topology); !meet(ranOn, all[0]) || ranOn.stopped != nil {
			t.Fatalf("a plain restart of a journal node stops %s: %v", ranOn.Self, ranOn.stopped)
		}

		// The second has not had the recovery's topology yet.
		topology.Lanes[model.ControlLane].Recoveries = []*journalpb.Kept{{Term: 1 << 32, Number: 1}}
		all[0].start().NoteRecoveries(topology)
		if meet(all[0], all[1]); meet(ranOn, all[0]) || meet(ranOn, all[1]) {
			t.Fatalf("%s is heard after the recovery", ranOn.Self)
		}
		if again, err := ranOn.Rejoin(ranOn.stopped); !again || err != nil {
			t.Fatalf("%s does not start again after %v: %v", ranOn.Self, ranOn.stopped, err)
		}
		if ranOn.start(); !meet(ranOn, all[0]) || !meet(ranOn, all[1]) || !meet(ranOn, all[2]) || ranOn.stopped != nil {
			t.Fatalf("%s is refused after a fresh start: %v", ranOn.Self, ranOn.stopped)
		}
	}
}

// The second planner's clock read earlier than the first's, and its disks knew nothing of the first, so its number is the lower.
func TestAWorkerIsNotHeardAfterARecoveryThatWasRepeatedOnAnEarlierClock(t *testing.T) {
	knownbug.Fails(t, "worker-1 ran on through the second recovery, and is heard")
	recovered := func(number uint64) *journalpb.Topology {
		topology := founding(2, 3)
		topology.Version = number
		topology.Lanes[model.ControlLane].Recoveries = []*journalpb.Kept{{Term: 1 << 32, Number: number}}
		return topology
	}
	journal, ranOn := journals(t, "")[0], newNode(t, model.Worker, 1).start()
	if journal.NoteRecoveries(recovered(2_000_000)); !meet(ranOn, journal) {
		t.Fatalf("%s is refused after the first recovery: %v", ranOn.Self, ranOn.stopped)
	}
	if journal.start().NoteRecoveries(recovered(1_000_000)); meet(ranOn, journal) {
		t.Errorf("%s ran on through the second recovery, and is heard", ranOn.Self)
	}
}
