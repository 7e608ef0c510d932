package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/replay"
)

// Under semantics 2, an order to stop gives each part the name of every device on which its job lost a window.
func TestAnEpochTooLargeForAnEntryRunsAndReplays(t *testing.T) {
	const devices, jobs = 1000, 4
	provider := strings.Repeat("p", 60)
	if size := jobs * model.MaxParts * devices * len(provider); size <= wal.MaxEntryBytes {
		t.Fatalf("orders of %d bytes fit in an entry", size)
	}
	c := nodetest.New(t, local.Shape{Lanes: 1, Providers: []string{provider}})
	c.Semantics, c.Agents[0].Quantum = 2, devices
	c.Start(c.Nodes()...)
	api := c.Client.API()
	for {
		listed, err := api.ListDevices(t.Context(), connect.NewRequest(&reprisev1.ListDevicesRequest{}))
		if err == nil && len(listed.Msg.Devices) >= devices {
			break
		}
		time.Sleep(20 * time.Millisecond)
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
		id := c.Submit(source, &reprisev1.JobSpec{Parts: model.MaxParts, OnFault: reprisev1.OnFault_ON_FAULT_ABORT}).Id
		for ids = append(ids, id); ; time.Sleep(20 * time.Millisecond) {
			held, err := api.ListReservations(t.Context(), connect.NewRequest(&reprisev1.ListReservationsRequest{Job: id, Limit: devices}))
			if err == nil && len(held.Msg.Reservations) == devices {
				break
			}
		}
	}
	outage := &reprisev1.ControlDeviceRequest{Target: provider, Action: "fail", ForMs: 24 * 3600 * 1000}
	if _, err := api.ControlDevice(t.Context(), connect.NewRequest(outage)); err != nil {
		t.Fatal(err)
	}
	for _, id := range ids {
		if job, err := c.Client.Wait(t.Context(), id); err != nil || job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED {
			t.Fatalf("job %d is %v: %v", id, job.GetState(), err)
		}
	}
	last := c.Wait(c.Submit("def main(args): pass", nil))
	// The last job's parts have their decisions in the last piece.
	if got, err := c.Client.ReplayJob(t.Context(), ids[jobs-1], nil); err != nil || len(got.Divergences) > 0 {
		t.Errorf("replaying one job gave %v: %v", got, err)
	}
	if got, err := replay.Grid(t.Context(), c.History(), replay.Options{Through: model.Epoch(last.EndEpoch), Workers: 2}); err != nil || got.Divergence != nil {
		t.Errorf("replaying the grid gave %+v: %v", got, err)
	}
}
