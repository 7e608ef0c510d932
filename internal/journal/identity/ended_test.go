package identity

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// Clusters of the first two releases have no id. The worker's folder is of another such cluster, which was recovered.
func TestAWorkerOfAnotherClusterWithoutAnIDEndsNoLineage(t *testing.T) {
	sound, other, worker := newNode(t, model.Journal, 1), newNode(t, model.Journal, 1), newNode(t, model.Worker, 1)
	sound.cfg.ID, other.cfg.ID, worker.cfg.ID = "", "", ""
	sound.work().start()
	other.work().start()
	other.must(other.Enter("c", &historypb.Origin{Lineage: "root", Ended: Ending(nil, "")}, other.Founding))
	meet(worker.start(), other)
	if meet(worker.start(), sound); sound.Ended() != nil {
		t.Error(sound.Ended())
	}
	sound.NoteEnded(nil, true)
	sound.NoteEnded(nil, false)
	if meet(worker, sound); sound.Ended() != nil {
		t.Errorf("once the archive has spoken: %v", sound.Ended())
	}
	// The worker may as well be the cluster's own, so without the archive its word stands.
	meet(worker, sound.start())
	sound.NoteEnded(nil, false)
	wantError(t, sound.Ended(), "which a recovery has replaced")
}

func TestOnlyARecoveryEndsALineage(t *testing.T) {
	for name, c := range map[string]struct {
		old    string
		origin *historypb.Origin
		ended  bool
	}{
		"a recovery":                    {"a", &historypb.Origin{Lineage: "a", Ended: Ending(nil, "a")}, true},
		"two recoveries":                {"a", &historypb.Origin{Lineage: "b", Ended: Ending(Ending(nil, "a"), "b")}, true},
		"of an earlier release":         {"1700000000-WORD+7", &historypb.Origin{Lineage: "root", Ended: Ending(nil, "1700000000-WORD+8")}, true},
		"of an earlier release's drill": {"", &historypb.Origin{Lineage: "root", Ended: Ending(nil, "1700000000-WORD")}, false},
		"of another lineage":            {"a", &historypb.Origin{Lineage: "b", Ended: Ending(nil, "b")}, false},
		"a founding":                    {"", &historypb.Origin{Founded: true}, false},
		"a restore":                     {"a", &historypb.Origin{Archive: "old", Lineage: "a"}, false},
		"a recovery of a restore":       {"a", &historypb.Origin{Lineage: "b", Before: &historypb.Origin{Archive: "old", Lineage: "a"}, Ended: Ending(nil, "b")}, false},
	} {
		for _, role := range []model.Role{model.Worker, model.Agent} {
			old, party, n := journals(t, c.old), journals(t, "b")[0], newNode(t, role, 1).start()
			party.must(party.Enter("c", c.origin, party.Founding))
			meet(n, party)
			n.start()
			for _, journal := range old {
				meet(n, journal)
			}
			if follows := n.stopped != nil; follows == c.ended || (old[0].Ended() != nil) != (c.ended && role == model.Worker) {
				t.Errorf("%s: %s stops with %v, and the old nodes say %v", name, n.Self, n.stopped, old[0].Ended())
			}
			if meet(party, old[1]); party.Ended() != nil || (old[1].Ended() != nil) != c.ended {
				t.Errorf("%s: journal nodes that have met say %v and %v", name, party.Ended(), old[1].Ended())
			}
		}
	}
}

func TestWordThatALineageHasEndedSpreadsAndLasts(t *testing.T) {
	old, party, worker := journals(t, "a"), journals(t, "a")[0], newNode(t, model.Worker, 1).start()
	party.must(party.Enter("b", &historypb.Origin{Lineage: "a", Ended: Ending(nil, "a")}, party.Founding))
	meet(worker, party)
	for _, journal := range journals(t, "unrelated") {
		meet(worker, journal)
	}
	if again, err := worker.Rejoin(worker.stopped); !again || err != nil {
		t.Fatalf("the worker does not follow: %v", err)
	}
	meet(worker.start(), old[0])
	meet(old[0].start(), old[1])
	wantError(t, old[1].start().Ended(), "which a recovery has replaced")
	wantError(t, old[1].Admit(old[2].Self, old[2].Introduction(), nil), "which a recovery has replaced")
	if meet(worker, old[2]); worker.stopped != nil {
		t.Errorf("the worker goes back: %v", worker.stopped)
	}
}

func TestARemovedNodeEndsNoLineage(t *testing.T) {
	party, worker := journals(t, "a")[2], newNode(t, model.Worker, 1).start()
	party.must(party.Enter("b", &historypb.Origin{Lineage: "a", Ended: Ending(nil, "a")}, party.Founding))
	meet(worker, party)
	member := journals(t, "a")[0]
	topology := proto.CloneOf(member.Founding)
	topology.Removed = []uint32{uint32(party.Self), uint32(worker.Self)}
	member.NoteTopology(topology)
	meet(worker.start(), member)
	if meet(party, member); member.Ended() != nil {
		t.Error(member.Ended())
	}
	member.NoteTopology(member.Founding)
	meet(worker, member)
	wantError(t, member.Ended(), "which a recovery has replaced")
}

func TestARemovedNodeEndsNoLineageThroughOneThatMissedTheRemoval(t *testing.T) {
	party, members := journals(t, "a")[2], journals(t, "a")
	party.must(party.Enter("b", &historypb.Origin{Lineage: "a", Ended: Ending(nil, "a")}, party.Founding))
	topology := proto.CloneOf(party.Founding)
	topology.Removed = []uint32{uint32(party.Self)}
	members[0].NoteTopology(topology)
	meet(party, members[1])
	if meet(members[1], members[0]); members[0].Ended() != nil {
		t.Error(members[0].Ended())
	}
	worker := newNode(t, model.Worker, 1).start()
	meet(worker, party)
	if meet(worker.start(), members[0]); members[0].Ended() != nil {
		t.Errorf("through a worker: %v", members[0].Ended())
	}
	// One teller that is a member is enough.
	member := journals(t, "a")[1]
	member.must(member.Enter("b", party.Origin(), member.Founding))
	meet(worker, member)
	meet(worker, members[0])
	wantError(t, members[0].Ended(), "which a recovery has replaced")
}
