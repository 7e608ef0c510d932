package restore_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// growTo adds lanes, and returns once the archive holds some of them.
func growTo(t *testing.T, c *nodetest.Cluster, lanes uint32) {
	t.Helper()
	change(t, c, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Lanes{Lanes: lanes}})
	end := c.Wait(c.Submit(relay, relayOf(4))).EndEpoch
	c.Submit(relay, relayOf(1<<30))
	historytest.Eventually(t, "every lane to be archived", func() bool {
		status, _ := client.Call(t.Context(), c.Client, client.API.GetCluster, &reprisev1.GetClusterRequest{WithNodes: true})
		if problems := strings.Join(status.GetProblems(), "\n"); strings.Contains(problems, "another cluster") {
			t.Fatal(problems)
		}
		return len(status.GetLanes()) > int(lanes) && status.Lanes[lanes].ArchivedEpoch > end
	})
	awaitArchived(t, c, end)
}

func wantArchiveReplays(t *testing.T, c *nodetest.Cluster) model.Epoch {
	t.Helper()
	kept, err := keeper.OpenArchiveAt(t.Context(), c.ArchiveLocation(), t.TempDir(), lineageOf(t, c))
	if err != nil {
		t.Fatal(err)
	}
	defer kept.Close()
	wantReplay(t, kept.Source())
	return kept.End
}

func TestALaneThatIsAddedAgainIsNotTheOneThatWasGivenUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive"})
	c.KeepLocal.Duration = 0 // the default, so that the image needs no archive
	journals, image := nodesOf(c, model.Journal), t.TempDir()
	c.Start(c.Nodes()...)
	awaitArchived(t, c, c.Wait(c.Submit(relay, relayOf(4))).EndEpoch)
	c.Stop(c.Nodes()...)
	copyFolder(t, c.DataDir(journals[0]), image)
	c.Start(c.Nodes()...)
	growTo(t, c, 2)

	destroy(t, c, journals...)
	copyFolder(t, image, c.DataDir(journals[0]))
	c.Archive, c.AcceptLoss = "", true
	c.Start(c.Nodes()...)
	awaitHashed(t, c, c.Wait(c.Submit(relay, relayOf(4))).EndEpoch)
	c.Stop(c.Nodes()...)
	c.Archive, c.AcceptLoss = "archive", false
	c.Start(c.Nodes()...)
	growTo(t, c, 2)
	c.Stop(c.Nodes()...)
	whole := wantArchiveReplays(t, c)

	// Had the new lane's replicas not reached the archive, its history would end where that lane begins.
	lane := filepath.Join(c.ArchiveLocation(), "lineage-"+lineageOf(t, c).Lineage, "lane-2")
	if err := os.RemoveAll(lane); err != nil {
		t.Fatal(err)
	}
	if end := wantArchiveReplays(t, c); end >= whole {
		t.Errorf("without the new lane, the archive ends at epoch %d, and with it at %d", end, whole)
	}
}
