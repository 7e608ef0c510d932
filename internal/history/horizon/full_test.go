package horizon_test

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

// moveBesideFull has a store refuse new segments, and returns once a move has deleted the object whose key ends so.
func (c cluster) moveBesideFull(objects *store.Memory, horizon model.Epoch, expiring string) {
	had := objects.Objects()
	objects.SetFault(func(key string, writes bool) (bool, error) {
		if writes && strings.Contains(key, "/lane-") && had[key] == nil {
			return false, syscall.ENOSPC
		}
		return false, nil
	})
	request := &reprisev1.MoveHorizonRequest{To: &reprisev1.MoveHorizonRequest_Epoch{Epoch: uint64(horizon)}}
	for _, request.DryRun = range []bool{true, false} {
		_, err := client.CallSlow(c.Context(), c.Client, time.Minute, client.API.MoveHorizon, request)
		c.must(err)
	}
	historytest.Eventually(c.T, "a deletion", func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(objects.Objects())), func(key string) bool { return strings.HasSuffix(key, expiring) })
	})
}

func TestAFullArchiveIsFreedAndCanBeRestoredMeanwhile(t *testing.T) {
	t.Parallel()
	c, drill := newCluster(t), newCluster(t)
	objects, release := store.NewMemory()
	t.Cleanup(release)
	c.Archive = objects.Location()
	c.Start(c.Nodes()...)
	plain, held, running := c.Wait(c.Submit(large, nil)), c.Wait(c.Submit(ticker, &reprisev1.JobSpec{Hold: true, ArgsJson: `{"ticks": 1}`})), c.tick(2, 1e9)
	wantHeld, wantRunning := c.remember(held.Id), c.remember(running.Id)
	c.archived()
	horizon := c.archived()
	c.archived()
	c.moveBesideFull(objects, horizon, "lane-0/000000000000.receipt")
	c.cancel(running)

	_, err := drill.restoreFrom(objects.Location(), false)
	drill.must(err)
	drill.Start(drill.Nodes()...)
	drill.awaitCollected(uint64(horizon))
	objects.SetFault(nil)
	c.awaitCollected(uint64(horizon))
	for _, c := range []cluster{c, drill} {
		wantHeld(c)
		wantRunning(c)
		c.wantExpired(plain.Id)
		if job, err := c.Client.Job(t.Context(), plain.Id); !proto.Equal(job.GetResult(), plain.Result) {
			t.Errorf("the result has changed: %v", err)
		}
	}
}
