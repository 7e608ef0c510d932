package node_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// echoToFirst sends every message's value to whoever wrote first.
const echoToFirst = `
def main(args):
    m = recv()
    first = m
    while m.value != "end":
        reply(first.origin, m.value)
        m = recv()
`

// askForSchedules is a further agent. It returns a function that reports whether a node sends it a schedule within some time.
func askForSchedules(t *testing.T, c *nodetest.Cluster) func(model.NodeID, time.Duration) bool {
	authority, err := c.Authority()
	must(t, err)
	credentials, err := authority.Credentials(pki.Identity{Node: model.NodeOf(model.Agent, 9), Provider: "further"})
	must(t, err)
	return func(id model.NodeID, within time.Duration) bool {
		mesh, err := live.Start(live.Config{TLS: credentials, Peers: c.MeshAddresses(), Log: slog.New(slog.DiscardHandler)})
		must(t, err)
		defer mesh.Close()
		for end := time.Now().Add(within); time.Now().Before(end); {
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			_, err := mesh.Call(ctx, actor.Addr{Node: id, Port: actor.PortGrid}, new(meshpb.WatchSchedule))
			if cancel(); err == nil {
				return true
			}
		}
		return false
	}
}

func TestALostNodeThatRunsBeforeItsPeersMisleadsNobody(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Providers: []string{"alpha"}})
	c.Archive = ""
	ctx, journals, aside := t.Context(), c.Nodes()[:3], t.TempDir()
	c.Start(c.Nodes()...)
	job := c.Submit(echoToFirst, nil)
	say := func(session *client.Session, value string) {
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: `"` + value + `"`}}
		must(t, session.Send(ctx, client.Message{Job: job.Id, Payload: payload, WantReply: true}))
	}
	move := func(from, to string) { must(t, os.Rename(from, to)) }
	c.Stop(journals[1]) // so that the first has all that is saved
	_, err := c.History().Await(ctx, model.Epoch(c.Wait(c.Submit(returnsOne, nil)).EndEpoch))
	must(t, err)
	c.Stop(c.Nodes()...)
	must(t, os.CopyFS(filepath.Join(aside, "early"), os.DirFS(c.DataDir(journals[0]))))

	// This history gets further than the recovered one will have when the lost nodes run.
	c.Start(c.Nodes()...)
	session, err := c.Client.OpenSession(ctx, func(*reprisev1.Reply) {})
	must(t, err)
	for range 300 {
		say(session, "abandoned")
		time.Sleep(20 * time.Millisecond)
	}
	session.Close()
	c.Stop(c.Nodes()...)
	must(t, os.RemoveAll(c.DataDir(journals[0])))
	move(filepath.Join(aside, "early"), c.DataDir(journals[0]))
	for _, id := range journals[1:] {
		move(c.DataDir(id), filepath.Join(aside, id.String()))
	}

	c.AcceptLoss = true
	c.Start(c.Nodes()...)
	c.AcceptLoss = false
	c.Wait(c.Submit(returnsOne, nil))
	replies := make(chan string, 1000)
	session, err = c.Client.OpenSession(ctx, func(r *reprisev1.Reply) { replies <- r.GetPayload().GetJson() })
	must(t, err)
	defer session.Close()
	echo := func(value string) {
		say(session, value)
		select {
		case got := <-replies:
			if got != `"`+value+`"` {
				t.Fatalf("the reply to %q is %s", value, got)
			}
		case <-time.After(time.Minute):
			t.Fatalf("no reply to %q", value)
		}
	}
	echo("before")
	schedules := askForSchedules(t, c)

	c.Stop(journals...)
	for _, id := range journals[1:] {
		lost, current := filepath.Join(aside, id.String()), filepath.Join(aside, "current")
		move(c.DataDir(id), current)
		move(lost, c.DataDir(id))
		c.Start(id)
		if schedules(id, 3*time.Second) {
			t.Errorf("%s hands an agent the schedule of the abandoned history", id)
		}
		c.Stop(id)
		move(c.DataDir(id), lost)
		move(current, c.DataDir(id))
	}
	c.Start(journals...)
	echo("after")
	if !schedules(journals[1], time.Minute) {
		t.Error("a sound node hands out no schedule")
	}
	say(session, "end")
	_, err = c.History().Await(ctx, model.Epoch(c.Wait(job).EndEpoch))
	must(t, err)
}
