package provider_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/provider"
)

const twoWindows = `
def work():
    start = now() + 1
    first, second = book("mint/dial", 0.5, at = start, wait = False), book("mint/dial", 0.5, at = start + 0.6, wait = False)
    run(first, {}, wait = False)
    return run(second, {}).error

def main(args):
    spawn(work, domain = "analog", watch = True)
    return recv(kind = "exit").value
`

func TestAWindowThatAnOutstayingCommandTakesIsAFault(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Start(c.Nodes()...)
	var kept atomic.Bool
	dial := provider.Device{Name: "dial", Domain: reprisev1.Domain_DOMAIN_ANALOG, Size: 1, Run: func(context.Context, *provider.Command) (any, error) {
		kept.Store(true)
		<-t.Context().Done()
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
	var job *reprisev1.Job
	for tries := 0; !kept.Load(); tries++ { // A busy machine may miss the windows.
		if tries == 10 {
			t.Fatalf("no command ran: %v", job)
		}
		job = c.Wait(c.Submit(twoWindows, nil))
	}
	faults := must(client.Call(t.Context(), c.Client, client.API.ListFaults, &reprisev1.ListFaultsRequest{Job: job.Id})).Faults
	if !slices.ContainsFunc(faults, func(f *reprisev1.Fault) bool { return !grid.IsLapse(f) }) {
		t.Errorf("the second window's command ended with %s, and no fault says why", job.Result.GetJson())
	}
}
