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

func TestARequestOfAnotherRestoreIsRefusedWhicheverClockReadLater(t *testing.T) {
	const earlier, later = 1000 << restoreShift, 2000 << restoreShift
	for name, c := range map[string]struct {
		client, node uint64
		refused      bool
	}{
		"a later restore":                         {earlier, later, true},
		"a restore on an earlier clock":           {later, earlier + 1, true},
		"the same restore":                        {later, later, false},
		"a node that has missed a recovery":       {later + 1, later, false},
		"a node that has yet to hear of its name": {later, 0, false},
	} {
		if err := sameHistory(fmt.Sprint(c.client), new(big.Int).SetUint64(c.node)); (connect.CodeOf(err) == connect.CodeDataLoss) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The original disks may be put back after a restore. A node that has yet to hear of its name looks the same, so the client must try others.
func TestAClientOfARestoreIsNotServedByANodeThatKnowsOfNone(t *testing.T) {
	if err := sameHistory(fmt.Sprint(1000<<restoreShift), big.NewInt(1)); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("got %v", err)
	}
	if err := sameHistory("2", big.NewInt(1)); err != nil {
		t.Errorf("a node that has only missed a recovery: %v", err)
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
