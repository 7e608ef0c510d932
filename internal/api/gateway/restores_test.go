package gateway

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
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
		if err := sameHistory(fmt.Sprint(c.client), c.node); (connect.CodeOf(err) == connect.CodeDataLoss) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
