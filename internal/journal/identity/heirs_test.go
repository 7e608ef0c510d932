package identity

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

func TestOnlyARecoveryEndsALineage(t *testing.T) {
	for name, c := range map[string]struct {
		old    string
		origin *historypb.Origin
		ended  bool
	}{
		"a recovery":              {"a", &historypb.Origin{Lineage: "a"}, true},
		"two recoveries":          {"a", &historypb.Origin{Lineage: "b", Before: &historypb.Origin{Lineage: "a"}}, true},
		"of an earlier release":   {"1700000000-WORD+7", &historypb.Origin{Lineage: "root"}, true},
		"of another lineage":      {"a", &historypb.Origin{Lineage: "b"}, false},
		"a founding":              {"", &historypb.Origin{Founded: true}, false},
		"a restore":               {"a", &historypb.Origin{Archive: "old", Lineage: "a"}, false},
		"a recovery of a restore": {"a", &historypb.Origin{Lineage: "b", Before: &historypb.Origin{Archive: "old", Lineage: "a"}}, false},
	} {
		for _, role := range []model.Role{model.Worker, model.Agent} {
			old, party, n := journals(t, c.old), journals(t, "b")[0], newNode(t, role, 1).start()
			party.must(party.Enter("c", c.origin, party.Founding))
			meet(n, party)
			n.start()
			for _, journal := range old {
				meet(n, journal)
			}
			if follows := n.stopped != nil; follows == c.ended || (old[0].Heir() == "c") != (c.ended && role == model.Worker) {
				t.Errorf("%s: %s stops with %v, and the old nodes know of the heir %q", name, n.Self, n.stopped, old[0].Heir())
			}
			if meet(party, old[1]); party.Heir() != "" || (old[1].Heir() == "c") != c.ended {
				t.Errorf("%s: journal nodes show each other the heirs %q and %q", name, party.Heir(), old[1].Heir())
			}
		}
	}
}
