package e2e

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/node/config"
)

// The removed agent's entry stays in the file, and the provider's devices are counted once.
func TestUpDoesNotWaitForTheDevicesOfARemovedAgent(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	u.contains(u.change("add-agent", "beta"), "agent-3 speaks for beta")
	u.change("remove", "agent-2")
	u.ok("down")
	u.write(".reprise/"+config.FileName, u.read(".reprise/"+config.FileName)+"\n[[agent]]\nname = 'agent-3'\nquantum = 2\nanalog = 1\n")
	u.ok("up", "--detach")
	u.wantNodes("journal-1", "journal-2", "journal-3", "worker-1", "worker-2", "worker-3", "agent-1", "agent-3")
}
