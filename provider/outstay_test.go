package provider_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/provider"
)

// twoWindows takes the length of its second window.
const twoWindows = `
def work():
    start = now() + 1
    first, second = book("mint/dial", 0.5, at = start, wait = False), book("mint/dial", %g, at = start + 0.6, wait = False)
    run(first, {"keep": True}, wait = False)
    return run(second, {}).error

def main(args):
    spawn(work, domain = "analog", watch = True)
    return recv(kind = "exit").value
`

func TestAWindowThatAnOutstayingCommandTakesIsAFault(t *testing.T) {
	t.Parallel()
	mustFaultATakenWindow(t, 2*time.Second)
}

func TestSoIsOneThatIsShorterThanALease(t *testing.T) {
	t.Parallel()
	mustFaultATakenWindow(t, 500*time.Millisecond)
}

func mustFaultATakenWindow(t *testing.T, length time.Duration) {
	c := newCluster(t)
	c.Start(c.Nodes()...)
	keeps := make(chan context.CancelFunc, 1)
	dial := provider.Device{Name: "dial", Domain: reprisev1.Domain_DOMAIN_ANALOG, Size: 1, Run: func(_ context.Context, command *provider.Command) (any, error) {
		if bytes.Contains(command.Program, []byte("keep")) {
			kept, release := context.WithCancel(t.Context())
			keeps <- release
			<-kept.Done()
		}
		return 0, nil
	}}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		if err := provider.Serve(t.Context(), provider.Config{Cluster: c.Path(), Node: "agent-7"}, dial); err != nil && t.Context().Err() == nil {
			t.Error(err)
		}
	})
	awaitDevice(t, c)
	for range 10 { // A busy machine may miss either window.
		job := c.Wait(c.Submit(fmt.Sprintf(twoWindows, length.Seconds()), nil))
		if len(keeps) == 0 {
			continue
		}
		faults := must(client.Call(t.Context(), c.Client, client.API.ListFaults, &reprisev1.ListFaultsRequest{Job: job.Id})).Faults
		if slices.ContainsFunc(faults, func(f *reprisev1.Fault) bool { return !grid.IsLapse(f) }) {
			return
		} else if len(faults) == 0 && length > time.Second { // A stall can take all of a shorter one, and is no fault.
			t.Fatalf("the second window's command ended with %s, and no fault says why", job.Result.GetJson())
		}
		(<-keeps)()
	}
	t.Error("no try had a fault for the second window")
}
