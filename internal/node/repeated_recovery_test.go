package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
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
		status, err := c.Client.API().GetCluster(t.Context(), connect.NewRequest(new(reprisev1.GetClusterRequest)))
		must(t, err)
		number, err := strconv.ParseUint(status.Header().Get(gateway.RecoveryHeader), 10, 64)
		must(t, err)
		return number
	}
	if first, second := recoverFromDisk(), recoverFromDisk(); second <= first {
		t.Errorf("the first recovery has the number %d, and the second %d", first, second)
	}
}
