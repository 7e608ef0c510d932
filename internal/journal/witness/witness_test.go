package witness

import (
	"math"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestAWitnessSavesOnADiskThatFilledBeforeItsFirstSave(t *testing.T) {
	env, files := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1), Port: actor.PortWitness}), disk.NewMem(1)
	// The second time is a restart on the full disk.
	for range 2 {
		if err := Reserve(files); err != nil {
			t.Fatal(err)
		}
		files.SetCapacity(files.Used())
	}
	w := New(env, files, func() *journalpb.Topology { return new(journalpb.Topology) })
	leader := actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.LanePort(1)}
	w.Receive(leader, &meshpb.Attest{Run: 1, Record: &journalpb.LaneRecord{Term: 1, Index: 1}})
	w.Flush()
	if said := actortest.Take[*meshpb.Testimony](env); len(said) != 1 || said[0].Unsaved || !Remembers(files) {
		t.Errorf("it saved nothing, and said %v", said)
	}
}

func TestAWitnessSaysUnlessItHasRunSinceAnAbsenceOpened(t *testing.T) {
	const open, settled = journalpb.Absence_STAGE_OPEN, journalpb.Absence_STAGE_SETTLED
	env, files := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1), Port: actor.PortWitness}), disk.NewMem(1)
	var w *Witness
	for i, step := range []struct {
		restarts bool
		index    uint64
		stage    journalpb.Absence_Stage
		recalled bool
	}{
		{true, 1, open, false},
		{true, 1, open, true},
		{false, 2, open, false},
		{false, 2, settled, false},
		{true, 2, settled, true},
		{true, 3, settled, true}, // as after a wipe, when a late message comes
	} {
		if step.restarts {
			w = New(env, files, func() *journalpb.Topology { return new(journalpb.Topology) })
		}
		leader := actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.LanePort(1)}
		w.Receive(leader, &meshpb.Attest{Run: 1, Record: &journalpb.LaneRecord{Absence: &journalpb.Absence{Term: 1, Index: step.index, Stage: step.stage}}})
		w.Flush()
		if said := actortest.Take[*meshpb.Testimony](env); said[0].Recalled != step.recalled {
			t.Errorf("at step %d it says %v", i, said)
		}
	}
}

// A replica of semantics 5 does without drained nodes unless some witness knows of a later return than its topology does.
func TestAWitnessAnswersToNoEarlierReleaseForADrainedNode(t *testing.T) {
	env, files := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1), Port: actor.PortWitness}), disk.NewMem(1)
	w := New(env, files, func() *journalpb.Topology { return new(journalpb.Topology) })
	w.Receive(actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.LanePort(1)}, &meshpb.Attest{Run: 1, Record: &journalpb.LaneRecord{Term: 1, Index: 1}})
	w.Flush()
	saved, err := load(files)
	if said := actortest.Take[*meshpb.Testimony](env); err != nil || min(saved.GetResumedIn(), said[0].ResumedIn) != math.MaxUint64 {
		t.Errorf("it says %v, and saves %v: %v", said, saved, err)
	}
}
