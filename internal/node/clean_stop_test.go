package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/test/knownbug"
	"github.com/reprise-grid/reprise/test/tier"
)

// The wait guards saved inputs against old disks; journal/bugs/waiting-for-a-lost-machine.md has the argument.
func TestAMajorityGoesOnUnaidedAfterACleanStop(t *testing.T) {
	tier.RealClock(t)
	knownbug.Fails(t, "still refuses")
	const program = "def main(args): return 1"
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2})
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(program, nil))
	// The one that stays away stops last, so that the others never note its absence.
	returning := []model.NodeID{config.ID("journal-1"), config.ID("journal-2"), config.ID("worker-1"), config.ID("worker-2")}
	c.Stop(append(returning, config.ID("journal-3"))...)
	c.Start(returning...)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := c.Client.Submit(ctx, &reprisev1.SubmitRequest{Filename: "job.star", Source: program}); err != nil {
		t.Errorf("a majority with sound disks still refuses: %v", err)
	}
}
