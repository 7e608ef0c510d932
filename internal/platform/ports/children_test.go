package ports

import (
	"context"
	"os/exec"
	"sync"
	"testing"
)

// A child has a copy of every socket of its parent, from its fork to its exec.
func TestAChosenPortIsFreeWhileChildrenStart(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var parents sync.WaitGroup
	defer parents.Wait()
	defer stop()
	for range 4 {
		parents.Go(func() {
			for ctx.Err() == nil {
				if err := exec.Command("true").Run(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 500 {
		_, node := unclaimed(t) // Repeated runs would otherwise claim all of the machine's ports.
		node.Close()
	}
}
