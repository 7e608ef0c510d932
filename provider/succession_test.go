package provider_test

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/provider"
)

const queuesBehind = `
def use():
    return run(book("mint/dial", 60.0), {}, shots = 1).error or "ok"

def main(args):
    spawn(use, domain = "analog", watch = True)
    return recv(kind = "exit").value
`

func TestACommandQueuedForARemovedAgentRunsOnItsSuccessor(t *testing.T) {
	c := newCluster(t)
	if err := c.Issue(pki.Identity{Node: model.NodeOf(model.Agent, 8), Provider: "mint"}); err != nil {
		t.Fatal(err)
	}
	c.Start(c.Nodes()...)
	serve := func(node string, runs *atomic.Int32) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() {
			defer close(done)
			config := provider.Config{Cluster: c.Path(), Node: node, Log: slog.New(slog.DiscardHandler)}
			_ = provider.Serve(ctx, config, provider.Device{ // One that stops by itself gives no outcome.
				Name: "dial", Domain: reprisev1.Domain_DOMAIN_ANALOG, Size: 1,
				Run: func(context.Context, *provider.Command) (any, error) { return runs.Add(1), nil },
			})
		}()
		return func() { cancel(); <-done }
	}
	await := func(what string, holds func() bool) {
		t.Helper()
		for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("waited in vain for", what)
			}
		}
	}
	awaitWindows := func(count int) {
		t.Helper()
		await("the device and its windows", func() bool {
			devices := must(client.Call(t.Context(), c.Client, client.API.ListDevices, &reprisev1.ListDevicesRequest{})).Devices
			return len(devices) == 1 && int(devices[0].Reservations) == count
		})
	}

	var before, after atomic.Int32
	stop := serve("agent-7", &before)
	awaitWindows(0)
	ahead := c.Submit("def main(args):\n    book('mint/dial', 3600)\n    recv(kind = 'finish')\n", nil)
	awaitWindows(1)
	job := c.Submit(queuesBehind, nil)
	awaitWindows(2)
	stop()
	if err := (operator.Cluster{API: c.Client}).Change(t.Context(), &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Remove{Remove: "agent-7"}}); err != nil {
		t.Fatal(err)
	}
	defer serve("agent-8", &after)()
	await("the successor's start", func() bool {
		status := must(operator.Cluster{API: c.Client}.Status(t.Context()))
		return slices.ContainsFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool {
			return n.Node == "agent-8" && n.Holding.GetState() == reprisev1.Holding_STATE_HOLDING
		})
	})
	must(client.Call(t.Context(), c.Client, client.API.Cancel, &reprisev1.CancelRequest{Job: ahead.Id}))
	if got := c.Wait(job).Result.GetJson(); got != `"ok"` || before.Load() != 0 || after.Load() != 1 {
		t.Errorf("the job returned %s, after %d and %d runs", got, before.Load(), after.Load())
	}
}
