package witness

import (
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

func TestAWorkerReportsAReturnOnlyOnceItsDiskHoldsIt(t *testing.T) {
	env, files := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1), Port: actor.PortWitness}), disk.NewMem(1)
	run := func(resumedIn uint64) uint64 {
		w := New(env, files, func() *journalpb.Topology {
			return &journalpb.Topology{Nodes: []*journalpb.JournalNode{{ResumedIn: resumedIn}}}
		})
		w.Receive(env.Self(), tick{})
		w.Flush()
		w.Receive(env.Self(), Describe{})
		return actortest.Take[Condition](env)[0].ResumedIn
	}
	files.SetCapacity(1)
	full := run(7)
	files.SetCapacity(1 << 20)
	if saved, restarted := run(7), run(0); full != 0 || saved != 7 || restarted != 7 {
		t.Errorf("it reports %d on a full disk, %d with room, and %d after a restart", full, saved, restarted)
	}
}
