package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/replay"
)

// Under semantics 2, an order to stop gives each part the name of every device on which its job lost a window.
// The second release stopped for good at such an epoch, and this one must finish it.
func TestAnEpochTooLargeForAnEntryRunsAndReplays(t *testing.T) {
	t.Parallel()
	const devices, jobs = 1000, 4
	provider := strings.Repeat("p", 60)
	if size := jobs * model.MaxParts * devices * len(provider); size <= wal.MaxEntryBytes {
		t.Fatalf("orders of %d bytes fit in an entry", size)
	}
	old, u := releases[1].users(t)
	old.ok("up", "--detach", "--lanes", "1", "--providers", provider)
	old.ok("down")
	u.mistype("quantum = 2", fmt.Sprint("quantum = ", devices))
	old.ok("up", "--detach")
	c := must(u.cluster().Client())(t).RetryingFor(commandLimit)
	defer c.Close()
	api := c.API()
	submit := func(source string, spec *reprisev1.JobSpec) uint64 {
		return must(c.Submit(t.Context(), &reprisev1.SubmitRequest{Filename: "job.star", Source: source, Spec: spec}))(t).Id
	}
	source := fmt.Sprintf(`
def main(args):
    if part() == 0:
        for i in range(%d):
            book("%s/q%%d" %% i, 600, wait = False)
    recv(kind = "finish")
`, devices, provider)
	var ids []uint64
	for range jobs {
		id := submit(source, &reprisev1.JobSpec{Parts: model.MaxParts, OnFault: reprisev1.OnFault_ON_FAULT_ABORT})
		for ids = append(ids, id); ; time.Sleep(20 * time.Millisecond) {
			held, err := api.ListReservations(t.Context(), connect.NewRequest(&reprisev1.ListReservationsRequest{Job: id, Limit: devices}))
			if err == nil && len(held.Msg.Reservations) == devices {
				break
			}
		}
	}
	// The node that takes the request may not live to answer it.
	_, _ = api.ControlDevice(t.Context(), connect.NewRequest(&reprisev1.ControlDeviceRequest{Target: provider, Action: "fail", ForMs: 24 * 3600 * 1000}))
	cluster := u.cluster()
	u.eventually("a journal node stops at that epoch", func() bool {
		return slices.ContainsFunc(cluster.Nodes(), func(id model.NodeID) bool {
			return strings.Contains(u.read(cluster.LogPath(id)), "an entry holds from")
		})
	})
	old.ok("down")
	u.ok("up", "--detach")
	for _, id := range ids {
		if job, err := c.Wait(t.Context(), id); err != nil || job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED {
			t.Fatalf("job %d is %v: %v", id, job.GetState(), err)
		}
	}
	last := must(c.Wait(t.Context(), submit("def main(args): pass", nil)))(t)
	// The last job's parts have their decisions in the last piece.
	if got, err := c.ReplayJob(t.Context(), ids[jobs-1], nil); err != nil || len(got.Divergences) > 0 {
		t.Errorf("replaying one job gave %v: %v", got, err)
	}
	if got, err := replay.Grid(t.Context(), operator.History(c), replay.Options{Through: model.Epoch(last.EndEpoch), Workers: 2}); err != nil || got.Divergence != nil {
		t.Errorf("replaying the grid gave %+v: %v", got, err)
	}
}
