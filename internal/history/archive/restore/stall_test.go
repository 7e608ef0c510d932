package restore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

const (
	counter = `
def main(args):
    count = 0
    while recv().kind != "finish":
        count += 1
    return count
`
	// ticker logs in most epochs, without any input.
	ticker = `
def main(args):
    while True:
        sleep(0.01)
        emit("n", 1)
`
	soundLane, stalledLane = 1, 2
)

// submitIn returns a job of one part in a lane.
func submitIn(t *testing.T, c *nodetest.Cluster, lane uint64, source string) *reprisev1.Job {
	for {
		job := c.Submit(source, nil)
		if 1+job.Id%uint64(c.Lanes) == lane {
			return job
		}
		_, err := c.Client.Cancel(t.Context(), job.Id)
		noError(t, err)
	}
}

func sendTo(t *testing.T, c *nodetest.Cluster, job *reprisev1.Job, count int) {
	t.Helper()
	session, err := c.Client.OpenSession(t.Context(), func(*reprisev1.Reply) {})
	noError(t, err)
	defer session.Close()
	for range count {
		noError(t, session.Send(t.Context(), client.Message{Job: job.Id}))
	}
}

// awaitLanesArchived waits until some lanes are archived beyond a time.
func awaitLanesArchived(t *testing.T, c *nodetest.Cluster, beyond time.Time, lanes ...model.LaneID) {
	t.Helper()
	kept, err := archive.OpenLineage(c.ArchiveLocation(), lineageOf(t, c).Lineage)
	noError(t, err)
	defer kept.Close()
	for _, lane := range lanes {
		historytest.Eventually(t, "the archive of a lane that is not stalled", func() bool {
			last, _ := kept.Last(t.Context(), lane)
			return last.GetEnd().GetTime() > beyond.UnixNano()
		})
	}
}

func TestAStalledLaneCostsTheOthersNoInput(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// down is how many of the lane's replicas stop.
		down int
		// ring has crossings pass through the lane until it stalls, and ticks gives it a job that needs no input.
		ring, ticks bool
		// inPlace has the cluster recover without the disks of either data lane.
		inPlace bool
	}{
		"a busy lane loses its majority":      {down: 2, ring: true},
		"an empty lane loses every replica":   {down: 3},
		"a lane without inputs loses all":     {down: 3, ticks: true},
		"a recovery goes back to the archive": {down: 2, ring: true, inPlace: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := local.Shape{Journals: 9, Replicas: 3, Workers: 2, Providers: []string{"alpha"}, Archive: "archive"}
			c := nodetest.New(t, shape)
			held, _ := startHolder(t, c)
			counting := submitIn(t, c, soundLane, counter)
			var circling *reprisev1.Job
			if test.ring {
				circling = c.Submit(nodetest.Relay, ring("1000000"))
			} else if test.ticks {
				submitIn(t, c, stalledLane, ticker)
			}
			sendTo(t, c, counting, 5)
			// What began the stalled lane's jobs is archived.
			awaitLanesArchived(t, c, time.Now().Add(time.Second), model.ControlLane, stalledLane)
			c.Stop(replicasOf(c, stalledLane)[:test.down]...)
			stalledAt := time.Now()
			sendTo(t, c, counting, 20)
			awaitLanesArchived(t, c, stalledAt.Add(5*time.Second), model.ControlLane, soundLane)
			sendTo(t, c, counting, 20)
			awaitLanesArchived(t, c, time.Now(), model.ControlLane, soundLane)

			if test.inPlace {
				destroy(t, c, slices.Concat(replicasOf(c, soundLane), replicasOf(c, stalledLane))...)
				c.AcceptLoss = true
			} else {
				c.Stop(c.Nodes()...)
				old := c.ArchiveLocation()
				shape.Journals, shape.Lanes = 3, 3
				c = nodetest.New(t, shape)
				if end := restoreAll(t, c, old, func() {}); end.Unverified == nil || end.Unverified.Lanes[soundLane].Time.Before(stalledAt) {
					t.Errorf("the restore ends with %+v", end)
				}
			}
			c.Start(c.Nodes()...)
			wantSetBack(t, c, held)
			resumed := c.Wait(c.Submit(relay, relayOf(4))).StartEpoch
			_, err := c.Client.Finish(t.Context(), counting.Id)
			noError(t, err)
			last := c.Wait(counting)
			if last.Result.GetJson() != "45" {
				t.Errorf("of 45 acknowledged messages, the job has had %s", last.Result)
			}
			if test.ring {
				wantEachHopOnce(t, c, circling, last.EndEpoch, resumed)
			}
			awaitHashed(t, c, last.EndEpoch)
			wantReplay(t, c.History())
			if head, err := c.History().Head(t.Context()); err != nil || len(head.Divergences) > 0 {
				t.Errorf("the crossings do not balance: %v, %v", head.Divergences, err)
			}
		})
	}
}
