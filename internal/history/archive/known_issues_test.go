package archive

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// hashedControlLane has two lanes in its topology, and each seal calls the epoch before it hashed.
func hashedControlLane(t *testing.T, last model.Epoch) *historytest.Script {
	script := historytest.NewScriptUnder(7, 1, model.ControlLane, last, 50)
	for i, entry := range script.Entries {
		script.Entries[i] = nil
		for in := range model.Inputs(entry) {
			if in.Kind == model.KindSeal {
				seal, err := in.Seal()
				noError(t, err)
				seal.Chained = seal.Epoch - 1
				in = new(seal.Input(model.KindSeal))
			}
			script.Entries[i] = in.Append(script.Entries[i])
		}
	}
	only := &journalpb.LaneConfig{Replicas: []uint32{uint32(model.NodeOf(model.Journal, 1))}}
	topology := &journalpb.Topology{Version: 1, Semantics: 7, Nodes: []*journalpb.JournalNode{{Id: only.Replicas[0]}}, Lanes: []*journalpb.LaneConfig{only, only}}
	script.Entries[0] = (&model.Input{Kind: model.KindTopology, Body: model.Marshal(topology)}).Append(nil)
	return script
}

// givenUp returns how much of lane 0's segments a restore leaves out, if a stalled lane has so many segments, and all the rest in its tail.
func givenUp(t *testing.T, segments uint64) (lost time.Duration) {
	const last = 510
	synctest.Test(t, func(t *testing.T) {
		l := newStillLane(t, 7, segments, ErrFewHolders)
		l.entries = historytest.NewScriptUnder(7, 1, 1, last, 50).Entries
		l.start(len(l.entries))
		l.wantWhole(segments)
		startReplica(t, l.store.Location(), hashedControlLane(t, last), replicaOptions{keepLocal: time.Hour, semantics: 7})
		time.Sleep(time.Minute)
		extent, err := l.Archive.Extent(t.Context())
		noError(t, err)
		cut, err := l.Archive.CutAt(t.Context(), extent)
		if noError(t, err); !cut.Overhangs {
			lost = time.Duration(cut.Times[model.ControlLane] - int64(historytest.TimeOf(cut.Epoch)))
		}
	})
	return lost
}

// Lane 0's next segment closes 5 s later, and takes some seconds to reach a distant store. Together with that, a restore may lose 10 s.
func TestARestoreEarlyInAStallKeepsWhatTheStalledLanesTailHas(t *testing.T) {
	knownbug.Fails(t, `it gives up 3\.\d+s that the archive has`)
	if lost := givenUp(t, 2); lost > 0 {
		t.Fatalf("even later in the stall, %v is lost", lost)
	}
	if lost := givenUp(t, 5); lost > 2*time.Second {
		t.Errorf("it gives up %v that the archive has", lost)
	}
}

// The revocation of a user travels only in the notices of their tokens, and a notice is written once.
func TestAUsersRevocationIsArchivedThoughTheirTokenWasRevokedBefore(t *testing.T) {
	knownbug.Fails(t, "a restore would start her schedules again")
	synctest.Test(t, func(t *testing.T) {
		objects, release := store.NewMemory()
		defer release()
		kept, err := Open(objects.Location())
		noError(t, err)
		ours := &owner{id: "ours"}
		_, err = kept.name(t.Context(), ours.Name())
		noError(t, err)
		board := kept.Board(ours, "")
		for _, withUser := range []bool{false, true} {
			noError(t, board.Post(t.Context(), Notices{Tokens: []*journalpb.Token{{Id: "a", User: "ada", WithUser: withUser}}}))
		}
		revoked, err := kept.Revocations(t.Context())
		if noError(t, err); len(revoked) == 0 {
			t.Fatal("the archive has no notice")
		} else if !slices.ContainsFunc(revoked, (*journalpb.Token).GetWithUser) {
			t.Error("a restore would start her schedules again")
		}
	})
}
