package gateway

import (
	"fmt"
	"math/big"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

func numberOf(restore, recovery int64) *big.Int {
	number := new(big.Int).Lsh(big.NewInt(restore), restoreShift)
	return number.Add(number, big.NewInt(recovery))
}

func TestARequestOfAnotherRestoreIsRefusedWhicheverClockReadLater(t *testing.T) {
	earlier, later := numberOf(1000, 0), numberOf(2000, 0)
	for name, c := range map[string]struct {
		client, node *big.Int
		refused      bool
	}{
		"a later restore":                         {earlier, later, true},
		"a restore on an earlier clock":           {later, numberOf(1000, 1), true},
		"the same restore":                        {later, later, false},
		"a node that has missed a recovery":       {numberOf(2000, 1), later, false},
		"a node that has yet to hear of its name": {later, numberOf(0, 0), false},
	} {
		if err := sameHistory(fmt.Sprint(c.client), c.node); (connect.CodeOf(err) == connect.CodeDataLoss) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The original disks may be put back after a restore. A node that has yet to hear of its name looks the same, so the client must try others.
func TestAClientOfARestoreIsNotServedByANodeThatKnowsOfNone(t *testing.T) {
	if err := sameHistory(fmt.Sprint(numberOf(1000, 0)), big.NewInt(1)); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("got %v", err)
	}
}

// A recovery may be repeated on an earlier clock. A node that has missed one looks the same, so the client must try others.
func TestAClientIsNotServedByANodeWithAnEarlierRecovery(t *testing.T) {
	for node, want := range []connect.Code{connect.CodeUnavailable, connect.CodeUnavailable, 0, connect.CodeDataLoss} {
		if err := sameHistory("2", numberOf(0, int64(node))); (err == nil) != (want == 0) || err != nil && connect.CodeOf(err) != want {
			t.Errorf("a client of recovery 2, at a node of recovery %d: %v", node, err)
		}
	}
}

func TestARequestOfAnotherRestoreOfTheSameSecondIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // whose clock stands still
		restore := func() *big.Int {
			a, err := archive.Open(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			defer a.Close()
			name, err := a.NameRestored(t.Context(), "ours")
			if err != nil {
				t.Fatal(err)
			}
			g := Gateway{name: func() *journalpb.ClusterName { return name }}
			return g.recoveryNumber(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}}})
		}
		if first := restore(); connect.CodeOf(sameHistory(fmt.Sprint(first), restore())) != connect.CodeDataLoss {
			t.Errorf("a client of restore %d is served by the other", first)
		}
	})
}
