package reshape

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// Under semantics 5 no debt of files can be saved, and only lanes that still have one replica are suspected of one.
func TestDuringAnUpgradeARemovalWaitsForTheFilesOfALaneThatHasGrown(t *testing.T) {
	knownbug.Fails(t, "it is removed: true")
	c := newSoleReplica(t, 5)
	replicate := func(nodes ...string) {
		for lane := range uint32(len(c.topology.Lanes)) {
			c.command(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: &reprisev1.SetReplicas{Lane: lane, Nodes: nodes}}})
		}
	}
	replicate("journal-1", "journal-2", "journal-3")
	c.silence(1)
	c.pass(time.Hour)
	replicate("journal-2", "journal-3")
	c.drain()
	c.remove(false, acceptAdvice)
}
