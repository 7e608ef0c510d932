package node_test

import (
	"errors"
	"os"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestAClientTakesNoJobForAnotherThatHadItsIDBeforeARecovery(t *testing.T) {
	t.Parallel()
	const source = "def main(args):\n    return recv().value\n"
	c, ctx := nodetest.New(t, local.Shape{Workers: 2}), t.Context()
	c.Archive = ""
	c.Start(c.Nodes()...)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	message := func(job uint64, value string) client.Message {
		return client.Message{Job: job, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: value}}}
	}
	journals, image := c.Nodes()[:3], t.TempDir()
	c.Wait(c.Submit("def main(args):\n    pass\n", nil))
	c.Stop(journals[2]) // so that the first has all that is saved
	kept := c.Submit(source, nil)
	_, err := c.History().Await(ctx, model.Epoch(kept.StartEpoch))
	check(err)
	c.Stop(c.Nodes()...)
	check(os.CopyFS(image, os.DirFS(c.DataDir(journals[0]))))
	c.Start(c.Nodes()...)
	lost := c.Submit(source, nil)

	// Each of these has last heard of the cluster before the recovery.
	before := func() *client.Client {
		api, err := client.New(c.Client.Config())
		check(err)
		t.Cleanup(api.Close)
		_, err = api.Job(ctx, kept.Id)
		check(err)
		return api
	}
	waiter, canceller, survivor := before(), before(), before()
	sender, err := before().OpenSession(ctx, nil)
	check(err)
	defer sender.Close()
	check(sender.Send(ctx, message(kept.Id, `"lost"`)))

	c.Stop(c.Nodes()...)
	for _, id := range journals {
		check(os.RemoveAll(c.DataDir(id)))
	}
	check(os.CopyFS(c.DataDir(journals[0]), os.DirFS(image)))
	c.AcceptLoss = true
	c.Start(c.Nodes()...)
	other := c.Submit(source, nil)
	if other.Id == lost.Id {
		t.Fatalf("the id %d is given out again", lost.Id)
	}

	told := func(what string, err error) {
		if !errors.Is(err, client.ErrRecovered) || connect.CodeOf(err) != connect.CodeDataLoss {
			t.Errorf("%s: %v", what, err)
		}
	}
	told("a message", sender.Send(ctx, message(lost.Id, `"old"`)))
	told("its session", sender.Err())
	_, err = canceller.Cancel(ctx, lost.Id)
	told("a cancel", err)
	fresh, err := before().OpenSession(ctx, nil)
	check(err)
	defer fresh.Close()
	check(errors.Join(fresh.Send(ctx, message(other.Id, `"new"`)), fresh.Send(ctx, message(kept.Id, `"new"`))))
	_, err = waiter.Wait(ctx, lost.Id)
	told("a wait", err)
	for api, id := range map[*client.Client]uint64{c.Client: other.Id, survivor: kept.Id} {
		if job, err := api.Wait(ctx, id); job.GetResult().GetJson() != `"new"` {
			t.Errorf("job %d ends as %v, %v", id, job, err)
		}
	}
}
