package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/lab/bench/check"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/lab/nodefault"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	// clusterWait is how long a cluster has to start, to elect, or to verify its last epochs.
	clusterWait = 2 * time.Minute
	statusPoll  = 50 * time.Millisecond
	// Agents take a random run of numbers from here on, clear of the cluster's own.
	firstAgent = 1 << 22
)

// cluster is the system under test.
type cluster struct {
	*local.Cluster
	api *client.Client
	// readers are further clients, for the checks.
	readers []*client.Client
	// owned is set if the run started it, and faults if its nodes can be made to fail.
	owned   bool
	faults  *nodefault.Injector
	stopped bool
	// drawn holds the victim of each of the workload's node faults that strikes at random.
	drawn     []model.NodeID
	agents    []*live.Node
	nextAgent int
	sites     []io.ReadWriteCloser
	// listener is where they join, and replayers has their idle connections for replays.
	listener  net.Listener
	replayers chan io.ReadWriteCloser
	// siteUsages has what they last reported.
	siteUsages siteUsages
	// generator, if set, has sessions open.
	generator *load.Generator
}

// openCluster starts a cluster in dir, or if the options give one, connects to that.
func openCluster(ctx context.Context, o *Options, dir string) (c *cluster, err error) {
	c = &cluster{owned: o.Cluster == "", nextAgent: firstAgent + rand.IntN(firstAgent)}
	if !c.owned {
		c.Cluster, err = local.Open(o.Cluster)
	} else {
		shape := o.Shape
		shape.Apart = o.RoundTrip > 0
		c.Cluster, err = local.Create(dir, shape)
	}
	if err != nil {
		return nil, err
	}
	c.Binary = o.Binary
	if c.owned {
		if o.NodeFaults || o.RoundTrip > 0 {
			c.planFaults(cmp.Or(o.Workload, new(workload.Workload)), o.StrikeZone)
			c.faults.Delay(o.RoundTrip, cmp.Or(o.SlowBy, nodefault.DefaultSlowBy))
		}
		starting, cancel := context.WithTimeout(ctx, clusterWait)
		defer cancel()
		err = c.Start(starting)
	}
	if err == nil {
		c.api, err = c.connect()
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

// planFaults prepares the nodes that the workload's node faults can strike.
func (c *cluster) planFaults(w *workload.Workload, wholeZones bool) {
	nodes, random := c.Nodes(), rand.New(rand.NewPCG(w.Seed, 0))
	c.drawn = make([]model.NodeID, len(w.NodeFaults))
	for i, f := range w.NodeFaults {
		if f.Target == workload.RandomNode {
			c.drawn[i] = nodes[random.IntN(len(nodes))]
		}
	}
	c.faults = nodefault.Attach(c.Cluster)
	aimedAt := func(kind string, id model.NodeID) bool {
		for i, f := range w.NodeFaults {
			if f.Kind == kind && (id == c.drawn[i] && id != nodefault.Outside || f.Target == workload.JournalNode && id.Role() == model.Journal ||
				f.Target == workload.BusiestNode && slices.Contains(nodes, id)) {
				return true
			}
		}
		return false
	}
	c.faults.Only(func(kind string, id model.NodeID) bool {
		_, mates := c.ZoneMates(id)
		return aimedAt(kind, id) || wholeZones && slices.ContainsFunc(mates, func(mate model.NodeID) bool { return aimedAt(kind, mate) })
	})
}

func (c *cluster) connect() (*client.Client, error) {
	settings, err := client.LoadConfig(c.ClientPath())
	if err != nil {
		return nil, err
	}
	if c.faults != nil {
		for i, j := range c.Journals {
			settings.Endpoints[i] = "https://" + c.faults.Route(nodefault.Outside, config.ID(j.Name), j.API)
		}
	}
	return client.New(settings)
}

// spreadLogs returns a way to read logs that uses all the journal nodes. One client sends all its queries to the same.
func (c *cluster) spreadLogs() (check.Logs, error) {
	const clientsPerNode = 2 // each picks its node at random
	for range clientsPerNode * len(c.api.Endpoints()) {
		reader, err := client.New(c.api.Config())
		if err != nil {
			return nil, err
		}
		c.readers = append(c.readers, reader)
	}
	var turn atomic.Int64
	return func(ctx context.Context, req *reprisev1.LogsRequest, yield func(*reprisev1.LogsResponse) error) error {
		return c.readers[int(turn.Add(1))%len(c.readers)].Logs(ctx, req, yield)
	}, nil
}

// addAgent runs a provider's agent in this process, as a node of its own.
func (c *cluster) addAgent(provider string, driver agent.Driver, log *slog.Logger) error {
	id := model.NodeOf(model.Agent, c.nextAgent)
	c.nextAgent++
	authority, err := c.Authority()
	if err != nil {
		return fmt.Errorf("%w; the benchmark issues its agents' certificates, so it needs the cluster's ca.crt and ca.key", err)
	}
	pair, err := authority.IssueNode(pki.Identity{Node: id, Provider: provider})
	if err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(authority.Cert, pair)
	if err != nil {
		return err
	}
	options := node.Options{Cluster: c.Cluster.Cluster, ID: id, Dial: map[model.NodeID]string{}, Log: log.With("provider", provider)}
	for _, j := range c.Journals {
		if c.faults != nil {
			options.Dial[config.ID(j.Name)] = c.faults.Route(id, config.ID(j.Name), j.Mesh)
		}
	}
	running, err := node.StartAgent(options, credentials, driver)
	if err == nil {
		c.agents = append(c.agents, running)
	}
	return err
}

// casualties reports the nodes that stopped although nothing told them to.
func (c *cluster) casualties() error {
	var errs []error
	for _, id := range c.Nodes() {
		if c.owned && !c.stopped && c.PID(id) == 0 {
			errs = append(errs, fmt.Errorf("%s stopped by itself; see %s", id, c.LogPath(id)))
		}
	}
	for _, running := range c.agents {
		errs = append(errs, running.Err())
	}
	return errors.Join(errs...)
}

// stopLoad ends the sessions and agents of this process.
func (c *cluster) stopLoad() {
	if c.generator != nil {
		c.generator.Close()
	}
	for _, running := range c.agents {
		running.Close()
	}
	c.generator, c.agents = nil, nil
}

// stopNodes stops a cluster that the run has started.
func (c *cluster) stopNodes() error {
	if !c.owned || c.stopped {
		return nil
	}
	c.stopped = true
	return c.Stop()
}

func (c *cluster) close() error {
	c.stopLoad()
	if c.listener != nil {
		c.listener.Close()
	}
	for len(c.replayers) > 0 {
		c.sites = append(c.sites, <-c.replayers)
	}
	for _, site := range c.sites {
		site.Close()
	}
	for _, reader := range c.readers {
		reader.Close()
	}
	if c.api != nil {
		c.api.Close()
	}
	err := c.stopNodes()
	if c.faults != nil {
		c.faults.Close()
	}
	return err
}

// discard removes a temporary cluster's folder, or with keepLogs, all of it but the nodes' logs.
func discard(dir string, keepLogs bool) error {
	if !keepLogs {
		return os.RemoveAll(dir)
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != "logs" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func allLed(status *reprisev1.GetClusterResponse) bool {
	return !slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return lane.Leader == "" })
}

// awaitStatus returns the first status that passes a test. It gives up after clusterWait, but not while a cluster that is that far behind catches up.
func awaitStatus(ctx context.Context, api *client.Client, what string, test func(*reprisev1.GetClusterResponse) bool) (*reprisev1.GetClusterResponse, error) {
	var behind backlog
	for began := time.Now(); ; {
		status, err := client.CallSlow(ctx, api, statusWait, client.API.GetCluster, &reprisev1.GetClusterRequest{})
		if err != nil || test(status) {
			return status, err
		}
		if behind.shrinks(status) {
			began = time.Now()
		} else if time.Since(began) > clusterWait {
			return nil, fmt.Errorf("waited %v for %s; the cluster is at epoch %d, has verified %d, and reports: %s",
				clusterWait, what, status.Epoch, status.VerifiedEpoch, strings.Join(status.Problems, "; "))
		}
		if err := sleep(ctx, statusPoll); err != nil {
			return nil, err
		}
	}
}

// backlog follows the epochs that were not verified when a wait began.
type backlog struct{ verified, through uint64 }

func (b *backlog) shrinks(status *reprisev1.GetClusterResponse) bool {
	before := b.verified
	b.through = cmp.Or(b.through, status.Epoch)
	b.verified = max(before, min(status.VerifiedEpoch, b.through))
	return b.verified > before
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
