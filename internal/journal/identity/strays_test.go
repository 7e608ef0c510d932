package identity

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestANodeWithoutAJournalFollowsMostJournalNodes(t *testing.T) {
	for _, role := range []model.Role{model.Worker, model.Agent, model.Journal} {
		for _, order := range [][2]string{{"a", "b"}, {"b", "a"}, {"", "a"}, {"a", ""}} {
			old, next, n := journals(t, order[0]), journals(t, order[1]), newNode(t, role, 4).start()
			n.must(disk.WriteFile(n.Disk, "witness", []byte("seen")))
			if !meet(n, old[2]) || meet(n, next[0]) || n.Admit(next[0].Self, next[0].Introduction(), nil) == nil || n.stopped != nil {
				t.Fatalf("%q: one node of another lineage talks to %s, or stops it: %v", order, n.Self, n.stopped)
			}
			meet(n, next[1])
			n.must(server.SaveTopology(n.Disk, n.Founding))
			if again, err := n.Rejoin(n.stopped); !again || err != nil || witness.Remembers(n.Disk) || !meet(n.start(), next[0]) {
				t.Fatalf("%q: %s does not start afresh: %v, %v", order, n.Self, again, err)
			}
			if len(LastJournals(n.Disk)) != len(n.Founding.Nodes) {
				t.Errorf("%q: %s has forgotten where the journal nodes are", order, n.Self)
			}
			if meet(n, old[2]) || n.stopped != nil {
				t.Errorf("%q: a stray talks to %s, or stops it: %v", order, n.Self, n.stopped)
			}
		}
	}
}

func TestNoNumberOfStraysStopsANodeThatHoldsEntries(t *testing.T) {
	n, others := journals(t, "a")[0], journals(t, "b")
	if meet(n, others[1]) || n.Outnumbered() != nil || len(n.Problems()) != 1 {
		t.Fatalf("after one stray: %v, %q", n.Outnumbered(), n.Problems())
	}
	if meet(n, others[2]) || n.stopped != nil || others[2].stopped != nil {
		t.Fatalf("after two: %v, %v", n.stopped, others[2].stopped)
	}
	wantError(t, n.Outnumbered(), "most journal nodes are of another")
	for range strayLasts + 1 {
		n.Settle()
	}
	if n.Outnumbered() != nil || len(n.Problems()) > 0 {
		t.Errorf("once they have gone: %v, %q", n.Outnumbered(), n.Problems())
	}
}

func TestANodeReadsNoHistoryOfAnotherLineage(t *testing.T) {
	_, guarded := journals(t, "")[0].Guard("/", http.NotFoundHandler())
	peer := httptest.NewServer(guarded)
	defer peer.Close()
	for lineage, want := range map[string]int{"": http.StatusNotFound, "a": http.StatusServiceUnavailable} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, peer.URL, nil)
		response, err := journals(t, lineage)[1].Transport(peer.Client().Transport).RoundTrip(request)
		if err != nil || response.Body.Close() != nil || response.StatusCode != want {
			t.Errorf("a node of %q gets %v, %v", lineage, response, err)
		}
	}
}

func TestAnEmptyNodeLearnsWhatItsLineageGoesOnFrom(t *testing.T) {
	party, empty := journals(t, "a")[0], newNode(t, model.Journal, 2).start()
	party.must(party.Enter("b", &historypb.Origin{Lineage: "a"}, party.Founding))
	if meet(party, empty); empty.start().Lineage() != "b" || empty.Origin().GetLineage() != "a" {
		t.Errorf("it is of %q, from %v", empty.Lineage(), empty.Origin())
	}
}

func TestAFolderThatMissedAnEarlierReleasesRecoveryIsOfAnotherLineage(t *testing.T) {
	all, recovered := journals(t, ""), founding(2, 3)
	recovered.Version, recovered.Lanes[model.ControlLane].Recoveries = 10_001, []*journalpb.Kept{{Term: 1 << 32, Index: 1, Number: 10_001}}
	for _, n := range all[:2] {
		n.must(server.SaveTopology(n.Disk, recovered))
		n.start()
	}
	if !meet(all[0].start(), all[1]) || meet(all[0], all[2]) || !all[0].Owns(all[2].Name()) {
		t.Errorf("the lineages are %q, %q and %q", all[0].Lineage(), all[1].Lineage(), all[2].Lineage())
	}
	for commit, refused := range map[uint64]bool{1: false, 2: true} {
		log, err := wal.Open(disk.NewMem(1), wal.Options{})
		all[0].must(err)
		all[0].must(log.Seed(&wal.Write{Entries: []wal.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1}}, State: &wal.State{Term: 1, Commit: commit}}))
		if err := all[0].Confirm(log); (err != nil) != refused {
			t.Errorf("a log that has committed entry %d: %v", commit, err)
		}
	}
}
