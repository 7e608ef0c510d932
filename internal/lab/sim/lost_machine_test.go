package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// The wait guards saved inputs against old disks; journal/bugs/waiting-for-a-lost-machine.md has the argument.
func TestAMajorityGoesOnUnaidedAfterAPowerCutTakesAMachine(t *testing.T) {
	knownbug.Fails(t, "still waits.*reprise cluster lost")
	w := calmWorld(0, func(w *world) bool { return w.replicas == 5 })
	for _, n := range w.machines() {
		n.Crash()
	}
	w.lose(w.journals[4].ID())
	for _, n := range w.survivors() {
		n.Start()
	}
	w.net.Run(time.Second)
	before := w.journal.ledgers[model.ControlLane].Seal.Epoch
	if w.net.Run(20 * time.Second); w.journal.ledgers[model.ControlLane].Seal.Epoch == before {
		t.Errorf("a majority with sound disks still waits: %s", w.journals[0].running.Stuck())
	}
}
