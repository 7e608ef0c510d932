// Package nodetest runs a real cluster inside a test's process: the same nodes,
// disks and sockets as in production, each node on goroutines of its own.
package nodetest

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/test/tier"
)

// Cluster is a cluster that stops when its test ends.
type Cluster struct {
	*config.Cluster
	// Client is an operator's.
	Client *client.Client
	// AcceptLoss, Lost, Lineage, Rewind and Skew are given to the nodes that start while they are set.
	AcceptLoss bool
	Lost       []model.NodeID
	Lineage    string
	Rewind     bool
	Skew       func() time.Duration
	// Unfounded leaves the founding to the test.
	Unfounded bool

	t     testing.TB
	stops map[model.NodeID]func()
}

// New makes a cluster's folder and starts nothing, so its settings can still be changed.
func New(t testing.TB, shape local.Shape) *Cluster {
	t.Helper()
	tier.RealClock(t)
	shape.Lanes = cmp.Or(shape.Lanes, 2) // so that crossings pass between lanes
	created, err := local.Create(t.TempDir(), shape)
	if err != nil {
		t.Fatal(err)
	}
	api, err := created.Client()
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Cluster: created.Cluster, Client: api.RetryingFor(time.Minute), t: t, stops: map[model.NodeID]func(){}}
	t.Cleanup(func() {
		api.Close()
		c.Stop(c.Nodes()...)
	})
	return c
}

// Start starts those nodes, and returns once the journal nodes among them listen. It founds the cluster as soon as all journal nodes run.
func (c *Cluster) Start(ids ...model.NodeID) {
	for _, id := range ids {
		ctx, cancel := context.WithCancel(context.Background())
		log := slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", id.String())
		done, options := make(chan struct{}), node.Options{Cluster: c.Cluster, ID: id, Log: log, AcceptLoss: c.AcceptLoss, Lost: c.Lost, Lineage: c.Lineage, Rewind: c.Rewind, Skew: c.Skew}
		go func() {
			defer close(done)
			if err := node.Run(ctx, options); err != nil {
				c.t.Errorf("%s failed: %v", id, err)
			}
		}()
		c.stops[id] = func() {
			cancel()
			<-done
		}
		c.awaitListening(id, done)
	}
	if !c.Unfounded && c.canBegin() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		if err := c.Found(ctx, c.ClientPath()); err != nil {
			c.t.Errorf("founding: %v", err)
		}
	}
}

// canBegin reports whether every founder runs. A sole replica needs a worker too.
func (c *Cluster) canBegin() bool {
	witnessed := c.Replicas > 1 || slices.ContainsFunc(c.Nodes(), func(id model.NodeID) bool { return id.Role() == model.Worker && c.stops[id] != nil })
	return witnessed && !slices.ContainsFunc(c.Journals, func(j config.Journal) bool { return !j.Added && c.stops[config.ID(j.Name)] == nil })
}

// Found spends the right in a client.json, if it has one.
func (c *Cluster) Found(ctx context.Context, path string) error {
	return operator.Cluster{}.Until(ctx, func() (string, error) { return founding.Step(ctx, c.Client, path) })
}

// awaitListening is for the client, which gives up quickly on a cluster that it has never reached.
func (c *Cluster) awaitListening(id model.NodeID, stopped <-chan struct{}) {
	at := slices.IndexFunc(c.Journals, func(j config.Journal) bool { return config.ID(j.Name) == id })
	for at >= 0 {
		if conn, err := net.Dial("tcp", c.Journals[at].API); err == nil {
			conn.Close()
			return
		}
		select {
		case <-stopped:
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// Stop stops those of the nodes that are running.
func (c *Cluster) Stop(ids ...model.NodeID) {
	for _, id := range ids {
		if stop := c.stops[id]; stop != nil {
			delete(c.stops, id)
			stop()
		}
	}
}

// History returns the cluster's history, as an operator reads it.
func (c *Cluster) History() *cluster.Source {
	return cluster.Dial(c.Client.HTTP(), c.Client.Endpoints())
}

// Submit starts a job.
func (c *Cluster) Submit(source string, spec *reprisev1.JobSpec) *reprisev1.Job {
	c.t.Helper()
	job, err := c.Client.Submit(c.t.Context(), &reprisev1.SubmitRequest{Filename: "job.star", Source: source, Spec: spec})
	if err != nil {
		c.t.Fatal(err)
	}
	return job
}

// Wait returns a job once it has succeeded.
func (c *Cluster) Wait(job *reprisev1.Job) *reprisev1.Job {
	c.t.Helper()
	job, err := c.Client.Wait(c.t.Context(), job.Id)
	if err != nil || job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
		c.t.Fatalf("got job %v, error %v", job, err)
	}
	return job
}

// Logs returns the whole answer to a query.
func (c *Cluster) Logs(request *reprisev1.LogsRequest) (blocks []*reprisev1.Block) {
	c.t.Helper()
	err := c.Client.Logs(c.t.Context(), request, func(response *reprisev1.LogsResponse) error {
		blocks = append(blocks, response.Blocks...)
		return nil
	})
	if err != nil {
		c.t.Fatal(err)
	}
	return blocks
}

// Relay is a program whose parts pass a number around a ring. Each part emits every
// number that it holds as "n", so the job's telemetry is 0 to args["hops"]-1, in order.
const Relay = `
def main(args):
    n = 0 if part() == 0 else recv().value
    while n < args["hops"]:
        emit("n", n)
        sleep(0.005)
        send(pid((part() + 1) % parts(), 0), n + 1)
        n = recv().value
    send(pid(0, 0), n)
    return n
`
