package provider_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/provider"
)

const runsThree = `
def use():
    window = book("mint/dial", 600.0)
    for i in range(3):
        run(window, {}, shots = 1, wait = False, follows = True)
    return [m.error or m.value for m in [recv(kind = "result") for i in range(3)]]

def main(args):
    spawn(use, domain = "analog", watch = True)
    return recv(kind = "exit").value
`

func TestAKitsStandbyTouchesNothingUntilTheDrainedHolderHasFinished(t *testing.T) {
	c := newCluster(t)
	c.Start(c.Nodes()...)
	cluster := operator.Cluster{API: c.Client}
	awaitHolding := func(state reprisev1.Holding_State, standbys int) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must(0, cluster.Until(ctx, func() (string, error) {
			status, err := cluster.Status(ctx)
			if slices.ContainsFunc(status.GetNodes(), func(n *reprisev1.NodeStatus) bool {
				return n.Node == "agent-7" && n.Holding.GetState() == state && len(n.Holding.Standbys) == standbys
			}) {
				return "", nil
			}
			return "the agent is not " + state.String(), err
		}))
	}
	standBy := func(name string, device provider.Device) <-chan error {
		machine := t.TempDir()
		must(0, os.CopyFS(filepath.Join(machine, "credentials"), os.DirFS(c.Resolve("credentials"))))
		must(0, os.WriteFile(filepath.Join(machine, "reprise.toml"), must(os.ReadFile(c.Path())), 0o600))
		device.Name, device.Domain, device.Size = name, reprisev1.Domain_DOMAIN_ANALOG, 1
		done := make(chan error)
		go func() {
			config := provider.Config{Cluster: filepath.Join(machine, "reprise.toml"), Node: "agent-7", Standby: true, Log: slog.New(slog.DiscardHandler)}
			done <- provider.Serve(t.Context(), config, device)
		}()
		return done
	}
	serve := func(device provider.Device) {
		done := standBy("dial", device)
		t.Cleanup(func() { must(0, <-done) })
	}

	began, mayFinish := make(chan struct{}, 3), make(chan struct{})
	serve(provider.Device{Run: func(ctx context.Context, _ *provider.Command) (any, error) {
		began <- struct{}{}
		select {
		case <-mayFinish:
		case <-ctx.Done():
		}
		return "holder", ctx.Err()
	}})
	awaitHolding(reprisev1.Holding_STATE_HOLDING, 0)
	select {
	case err := <-standBy("knob", provider.Device{Run: func(context.Context, *provider.Command) (any, error) { return 0, nil }}):
		if err == nil || !strings.Contains(err.Error(), "lacks mint/dial") {
			t.Errorf("a standby without the holder's device ended with %v", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("a standby without the holder's device was not refused")
	}
	var touched atomic.Bool
	serve(provider.Device{
		Run:   func(context.Context, *provider.Command) (any, error) { return "standby", nil },
		Check: func(context.Context) (provider.Status, error) { touched.Store(true); return provider.Status{}, nil },
	})
	job := c.Submit(runsThree, &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT})
	<-began
	drained := make(chan error, 1)
	go func() { drained <- cluster.Drain(t.Context(), model.NodeOf(model.Agent, 7), 0) }()
	if awaitHolding(reprisev1.Holding_STATE_DRAINING, 1); touched.Load() || len(drained) > 0 {
		t.Error("the drain has not waited for the running command")
	}
	close(mayFinish)
	must(0, <-drained)
	// The holder may begin another before it hears of the drain.
	got, want := c.Wait(job).Result.GetJson(), []string{`["holder","standby","standby"]`, `["holder","holder","standby"]`, `["holder","holder","holder"]`}
	if got != want[len(began)] {
		t.Errorf("the job returned %s, after %d commands at the holder", got, 1+len(began))
	}
	awaitHolding(reprisev1.Holding_STATE_HOLDING, 1)
}
