package restore_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// holder keeps a window that lies an hour ahead.
const holder = `
def main(args):
    spawn(lambda: (book("quantum", 1, at = now() + 3600), recv()), domain = "quantum")
    recv()
`

// startHolder returns a job that holds a window, and an epoch by which it did.
func startHolder(t *testing.T, c *nodetest.Cluster) (*reprisev1.Job, uint64) {
	c.Start(c.Nodes()...)
	historytest.Eventually(t, "a device", func() bool {
		listed, _ := client.Call(t.Context(), c.Client, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		return len(listed.GetDevices()) > 0
	})
	job, booked := c.Submit(holder, nil), uint64(0)
	historytest.Eventually(t, "the window", func() bool {
		for _, block := range c.Logs(&reprisev1.LogsRequest{Job: job.Id}) {
			for _, record := range block.Records {
				if record.GetReservation() != nil {
					booked = block.Epoch
				}
			}
		}
		return booked > 0
	})
	awaitHashed(t, c, booked+50)
	return job, booked
}

func wantSetBack(t *testing.T, c *nodetest.Cluster, job *reprisev1.Job) {
	t.Helper()
	c.Wait(c.Submit(relay, relayOf(4)))
	got, err := client.Call(t.Context(), c.Client, client.API.GetJob, &reprisev1.GetJobRequest{Job: job.Id})
	if got.GetJob().GetSetback() != reprisev1.Setback_SETBACK_BOOKED || got.Job.State != reprisev1.JobState_JOB_STATE_RUNNING {
		t.Errorf("the job is not set back: %v, %v", got, err)
	}
	listed, err := client.Call(t.Context(), c.Client, client.API.ListReservations, &reprisev1.ListReservationsRequest{Job: job.Id})
	if windows := listed.GetReservations(); len(windows) != 1 || windows[0].State != "granted" {
		t.Errorf("its windows are %v: %v", windows, err)
	}
}

func TestARecoveryTellsTheGridWhatItHasSetBack(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*nodetest.Cluster) []model.NodeID{
		"the job's lane loses a majority": func(c *nodetest.Cluster) []model.NodeID { return replicasOf(c, 1)[:2] },
		"all go back to the archive":      func(c *nodetest.Cluster) []model.NodeID { return replicasOf(c, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, local.Shape{Journals: 6, Replicas: 3, Lanes: 1, Workers: 2, Providers: []string{"alpha"}, Archive: "archive"})
			job, booked := startHolder(t, c)
			awaitArchived(t, c, booked)
			destroy(t, c, lose(c)...)
			c.AcceptLoss = true
			c.Start(c.Nodes()...)
			wantSetBack(t, c, job)
		})
	}
}

func TestARestoreTellsTheGridThatAllIsSetBack(t *testing.T) {
	t.Parallel()
	shape := local.Shape{Workers: 2, Providers: []string{"alpha"}, Archive: "archive"}
	old, restored := newCluster(t, shape), newCluster(t, shape)
	job, booked := startHolder(t, old)
	awaitArchived(t, old, booked)
	old.Stop(old.Nodes()...)
	restoreAll(t, restored, old.ArchiveLocation(), func() {})
	restored.Start(restored.Nodes()...)
	wantSetBack(t, restored, job)
}
