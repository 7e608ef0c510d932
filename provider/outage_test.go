package provider_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/provider"
)

const queuesTwo = `
def use():
    window = book("mint/dial", 60.0)
    while not window.ok:
        sleep(0.05)
        window = book("mint/dial", 60.0)
    for _ in range(2):
        run(window, {}, shots = 1, wait = False)
    return [recv(kind = "result").error or "ok" for _ in range(2)]

def main(args):
    spawn(use, domain = "analog", watch = True)
    return recv(kind = "exit").value
`

func TestAnAgentThatIsStoppedFinishesItsCommandAndLeavesNoneInDoubt(t *testing.T) {
	c := newCluster(t)
	c.Start(c.Nodes()...)
	job := c.Submit(queuesTwo, nil)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var runs atomic.Int32
	err := provider.Serve(ctx, provider.Config{Cluster: c.Path(), Node: "agent-7", Log: slog.New(slog.DiscardHandler)}, provider.Device{
		Name: "dial", Domain: reprisev1.Domain_DOMAIN_ANALOG, Size: 1,
		Run: func(ctx context.Context, _ *provider.Command) (any, error) {
			stop()
			time.Sleep(500 * time.Millisecond)
			return runs.Add(1), ctx.Err()
		},
	})
	if got := c.Wait(job).Result.GetJson(); err != nil || got != `["ok","revoked"]` || runs.Load() != 1 {
		t.Errorf("the agent ended with %v, and the job with %s, after %d runs", err, got, runs.Load())
	}
}
