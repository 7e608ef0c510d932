package gridhost_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// Without workers no epoch settles, just as when a lane has no majority.
func TestJobsAreRefusedWhileTooManyDecisionsAreUnsettled(t *testing.T) {
	const source = "def main(args): pass"
	c := nodetest.New(t, local.Shape{Journals: 1, Replicas: 1, Epoch: time.Millisecond})
	c.NodeMemoryMiB = 16 << 10 // or the large jobs would wait for each other
	isWorker := func(id model.NodeID) bool { return id.Role() == model.Worker }
	c.Start(slices.DeleteFunc(c.Nodes(), isWorker)...)
	// A sole replica begins only once a worker has answered.
	witness := model.NodeOf(model.Worker, 1)
	c.Start(witness)

	first := &reprisev1.SubmitRequest{RequestId: "first", Source: source}
	admitted, err := c.Client.Submit(t.Context(), first)
	if err != nil {
		t.Fatal(err)
	}

	c.Stop(witness)

	// Each part's start has a copy of the arguments.
	large := &reprisev1.JobSpec{Parts: 20, ArgsJson: `{"text": "` + strings.Repeat("x", 1_000_000) + `"}`}
	var last *reprisev1.Job
	for range 7 {
		last = c.Submit(source, large)
	}
	for submitted := 0; ; submitted++ {
		_, err := c.Client.API().Submit(t.Context(), connect.NewRequest(&reprisev1.SubmitRequest{Source: source}))
		if connect.CodeOf(err) == connect.CodeResourceExhausted && strings.Contains(err.Error(), "no job can start") {
			break
		}
		// A starved node may have to confirm the token again, and asks for a retry meanwhile.
		if err != nil && !strings.Contains(err.Error(), access.ErrUnconfirmed.Error()) || submitted > 20_000 { // each takes an epoch at least
			t.Fatalf("after %d more jobs: %v", submitted, err)
		}
	}
	if again, err := c.Client.Submit(t.Context(), first); err != nil || again.Id != admitted.Id {
		t.Fatalf("the retry of job %d got job %d: %v", admitted.Id, again.GetId(), err)
	}
	if _, err := c.Client.Cancel(t.Context(), last.Id); err != nil {
		t.Fatalf("cancelling meanwhile: %v", err)
	}

	c.Start(slices.DeleteFunc(c.Nodes(), func(id model.NodeID) bool { return !isWorker(id) })...)
	c.Wait(c.Submit(source, nil)) // the client retries until there is room
}
