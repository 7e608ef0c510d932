package reshape

import (
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Handover follows the files of a journal node through one drain. The cluster lets a node that is down go, since it may be dead.
// But whoever began to drain a running node has not given up its disk.
type Handover struct {
	Node string

	holds bool
}

// Pending says what the drain must wait for, or returns "". status is nil if there was none.
func (h *Handover) Pending(status *reprisev1.GetClusterResponse) string {
	if status != nil {
		node := findNode(status, h.Node)
		if node == nil || node.Up {
			h.holds = node.GetFilesOwed() > 0 || len(node.GetFilesAssumedMs()) > 0
			return filesOwed(node)
		}
	}
	if !h.holds {
		return ""
	}
	return fmt.Sprintf("%s fell silent before it had handed over its files; start it, or if it is gone for good, run this command again", h.Node)
}
