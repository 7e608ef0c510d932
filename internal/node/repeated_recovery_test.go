package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// Only that number tells a client that a job's id may now be another's.
func TestARecoveryThatIsRepeatedWithoutAnArchiveHasANumberOfItsOwn(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2})
	journals := nodes(model.Journal, 1, 2, 3)
	all := slices.Concat(journals, nodes(model.Worker, 1, 2))
	c.Start(all...)
	c.Wait(c.Submit(returnsOne, nil))
	must(t, operator.Cluster{API: c.Client}.AwaitHealthy(t.Context()))
	c.Stop(all...)
	disk := filepath.Join(t.TempDir(), "disk")
	must(t, os.CopyFS(disk, os.DirFS(c.DataDir(journals[0]))))

	c.AcceptLoss = true
	recoverFromDisk := func() uint64 {
		for _, id := range journals {
			must(t, os.RemoveAll(c.DataDir(id)))
		}
		must(t, os.CopyFS(c.DataDir(journals[0]), os.DirFS(disk)))
		c.Start(all...)
		defer c.Stop(all...)
		c.Wait(c.Submit(returnsOne, nil))
		return recoveryNumber(t, c)
	}
	if first, second := recoverFromDisk(), recoverFromDisk(); second <= first {
		t.Errorf("the first recovery has the number %d, and the second %d", first, second)
	}
}

func recoveryNumber(t *testing.T, c *nodetest.Cluster) uint64 {
	status, err := c.Client.API().GetCluster(t.Context(), connect.NewRequest(new(reprisev1.GetClusterRequest)))
	must(t, err)
	number, err := strconv.ParseUint(status.Header().Get(gateway.RecoveryHeader), 10, 64)
	must(t, err)
	return number
}

// The first return's planner had a clock that was ahead, and nothing was archived after it.
func TestARecoveryComesAfterTheLastReturnToTheArchiveWhateverTheClocks(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: 300 * time.Millisecond})
	ctx, journals := t.Context(), nodes(model.Journal, 1, 2, 3)
	all := slices.Concat(journals, nodes(model.Worker, 1, 2))
	c.Start(all...)
	c.Submit(ticker, nil)
	historytest.Eventually(t, "a verified epoch in the archive", func() bool {
		kept, _, err := archive.OpenAt(ctx, c.ArchiveLocation(), nil)
		return err == nil && kept.Close() == nil
	})
	c.Stop(all...)
	for _, id := range journals {
		must(t, os.RemoveAll(c.DataDir(id)))
	}
	kept, at, err := archive.OpenAt(ctx, c.ArchiveLocation(), nil)
	must(t, err)
	defer kept.Close()
	at.Topology = c.Topology()
	at.Topology.Version = uint64(time.Now().Add(time.Hour).UnixMilli())
	must(t, kept.AddRecovery(ctx, 1, at))

	c.AcceptLoss = true
	c.Start(all...)
	c.Wait(c.Submit(returnsOne, nil))
	if second := recoveryNumber(t, c); second <= at.Topology.Version {
		t.Errorf("the first recovery has the number %d, and the second %d", at.Topology.Version, second)
	}
}

// Nothing that takes part in the second recovery knows the era in which the first forked the archive.
func TestTheArchiveGoesOnAfterARecoveryThatIsRepeatedWithoutIt(t *testing.T) {
	knownbug.Fails(t, "after the second recovery: .*holds another cluster's journal")
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: 300 * time.Millisecond})
	journals := nodes(model.Journal, 1, 2, 3)
	all := slices.Concat(journals, nodes(model.Worker, 1, 2))
	const last = "after the second recovery"
	archiveMore := func(when string) {
		c.Start(all...)
		defer c.Stop(all...)
		reached := c.Wait(c.Submit(returnsOne, nil)).EndEpoch
		c.Submit(ticker, nil)
		historytest.Eventually(t, "the archive "+when, func() bool {
			status, err := operator.Cluster{API: c.Client}.Status(t.Context())
			if problems := strings.Join(status.GetProblems(), "; "); when == last && strings.Contains(problems, "holds another cluster's journal") {
				t.Fatalf("%s: %s", when, problems)
			}
			return err == nil && !slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return lane.ArchivedEpoch <= reached })
		})
	}
	archiveMore("at first")
	disk := filepath.Join(t.TempDir(), "disk")
	must(t, os.CopyFS(disk, os.DirFS(c.DataDir(journals[0]))))
	archiveMore("after the copy")

	recoverFromDisk := func(times int) {
		for _, id := range all {
			must(t, os.RemoveAll(c.DataDir(id)))
		}
		must(t, os.CopyFS(c.DataDir(journals[0]), os.DirFS(disk)))
		c.Client = atFirst(t, c, c.Client.Config().Token) // Recoveries in quick succession have numbers that are ahead of the clock.
		c.Archive, c.AcceptLoss = "", true
		for range times {
			c.Start(all...)
			c.Wait(c.Submit(returnsOne, nil))
			c.Stop(all...)
		}
		c.Archive, c.AcceptLoss = "archive", false
	}
	recoverFromDisk(3) // A race among the second's replicas may add an era.
	archiveMore("after the first recovery")
	recoverFromDisk(1)
	archiveMore(last)
}
