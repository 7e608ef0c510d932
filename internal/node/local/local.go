// Package local runs a whole cluster on this machine, each node as its own process.
package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/config"
)

const (
	pollEvery = 20 * time.Millisecond
	// stopGrace is how long nodes get to stop before they are killed, which is just as safe.
	stopGrace = 5 * time.Second
)

// Cluster is a cluster's folder, and the processes that run from it.
type Cluster struct {
	*config.Cluster
	// Binary is the reprise executable that nodes run. It defaults to this process's.
	Binary string
	// Detach lets nodes outlive this process.
	Detach bool
	// Apart says that the nodes have machines of their own, so those started here take all its cores, and the others are not expected here.
	Apart bool
	// Dial, if set, returns the address that one node should use for a journal node.
	Dial func(from, to model.NodeID, address string) string
	// Flags, if set, returns more flags for a node's command.
	Flags func(model.NodeID) []string
}

// Open reads the cluster in dir, running or not.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	cluster, err := config.Load(filepath.Join(dir, config.FileName))
	if err != nil {
		return nil, err
	}
	binary, err := os.Executable()
	return &Cluster{Cluster: cluster, Binary: binary}, err
}

// Client returns an operator's client.
func (c *Cluster) Client() (*client.Client, error) {
	clientConfig, err := client.LoadConfig(c.ClientPath())
	if err != nil {
		return nil, err
	}
	return client.New(clientConfig)
}

// PID returns a node's process, or 0 if it is not running.
func (c *Cluster) PID(id model.NodeID) int { return node.PID(c.DataDir(id)) }

// LogPath returns the file that takes a node's log.
func (c *Cluster) LogPath(id model.NodeID) string { return c.Resolve("logs/" + id.String() + ".log") }

// Start starts every node that is not running, and waits until the cluster can run jobs.
func (c *Cluster) Start(ctx context.Context) error {
	for _, id := range c.Nodes() {
		if err := c.StartNode(id); err != nil {
			return err
		}
	}
	if err := c.AwaitReady(ctx); err != nil {
		return err
	}
	return c.noteStart()
}

// StartNode starts one node, unless it is running.
func (c *Cluster) StartNode(id model.NodeID) error {
	if c.PID(id) != 0 {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(c.LogPath(id)), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(c.LogPath(id), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(c.Binary, "node", id.String(), "--cluster", c.Path())
	share := threadsOf(id.Role(), ownThreads, len(c.Journals)+c.SharingWorkers(runtime.NumCPU()))
	if !c.Apart {
		command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", share)}, os.Environ()...)
	}
	for _, j := range c.Journals {
		if c.Dial != nil && config.ID(j.Name) != id {
			command.Args = append(command.Args, "--dial", j.Name+"="+c.Dial(id, config.ID(j.Name), j.Mesh))
		}
	}
	if c.Flags != nil {
		command.Args = append(command.Args, c.Flags(id)...)
	}
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !c.Detach {
		// The node stops when this pipe closes, however this process ends.
		command.Args = append(command.Args, "--stop-with-stdin")
		if _, err := command.StdinPipe(); err != nil {
			return err
		}
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", id, err)
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	for c.PID(id) == 0 {
		select {
		case <-exited:
			return c.stopped(id)
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}

// stopped explains a node that is not running by the end of its log.
func (c *Cluster) stopped(id model.NodeID) error {
	log, _ := os.ReadFile(c.LogPath(id))
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Errorf("%s stopped: %s (see %s)", id, lines[len(lines)-1], c.LogPath(id))
}

// AwaitReady waits until every node is ready, every shard runs twice and every device is registered.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	api, err := c.Client()
	if err != nil {
		return err
	}
	defer api.Close()
	for {
		for _, id := range c.Nodes() {
			if !c.Apart && c.PID(id) == 0 {
				return c.stopped(id)
			}
		}
		pending, err := c.found(ctx, api)
		if err != nil {
			return err
		}
		missing := errors.New(pending)
		if pending == "" {
			missing = c.ready(ctx, api)
		}
		if missing == nil || errors.Is(missing, errEarlierRelease) {
			return missing
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster is not ready: %w; its logs are in %s", missing, c.Resolve("logs"))
		case <-time.After(5 * pollEvery):
		}
	}
}

func (c *Cluster) ready(ctx context.Context, api *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	status, err := client.CallSlow(ctx, api, time.Second, client.API.GetCluster, &reprisev1.GetClusterRequest{WithNodes: true})
	if err != nil {
		return err
	}
	for _, id := range c.Nodes() {
		if !slices.ContainsFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool {
			return n.Node == id.String() && n.Ready && n.TopologyVersion == status.TopologyVersion
		}) {
			return notReady(status, id)
		}
	}
	for _, lane := range status.Lanes {
		placed := !slices.ContainsFunc(lane.Shards, func(s *reprisev1.ShardStatus) bool { return len(s.Workers) < 2 })
		if lane.Leader == "" || lane.VerifiedEpoch == 0 || !placed {
			return fmt.Errorf("lane %d is not running yet", lane.Lane)
		}
	}
	devices, err := client.Call(ctx, api, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
	if err != nil {
		return err
	}
	want, nodes := 0, c.Nodes()
	for _, a := range c.Agents {
		if slices.Contains(nodes, config.ID(a.Name)) { // a removed agent keeps its entry
			want += a.Quantum + a.Analog
		}
	}
	if len(devices.Devices) < want {
		return fmt.Errorf("%d of %d devices are registered", len(devices.Devices), want)
	}
	return nil
}

// Signal sends a signal to a node, if it is running.
func (c *Cluster) Signal(id model.NodeID, signal syscall.Signal) error {
	pid := c.PID(id)
	if pid == 0 {
		return nil
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signalling %s: %w", id, err)
	}
	return nil
}

// Kill ends a node at once, and returns when it is gone.
func (c *Cluster) Kill(id model.NodeID) error {
	for c.PID(id) != 0 {
		if err := c.Signal(id, syscall.SIGKILL); err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

// Stop ends every node that runs from the folder, including any added since it was founded, and any started before its data setting was edited.
func (c *Cluster) Stop() error {
	former := c.asLastStarted()
	nodes, formerNodes := c.NodesWithData(), former.NodesWithData()
	if len(nodes)+len(formerNodes) == 0 && c.hasRun() {
		return fmt.Errorf("cannot tell which nodes run, since %s has no node's folder; check `data` in %s", c.Resolve(c.Data), c.Path())
	}
	// Agents go first, while the journal can still take their last outcomes.
	agents := slices.DeleteFunc(slices.Clone(nodes), func(id model.NodeID) bool { return id.Role() != model.Agent })
	return errors.Join(c.stopAll(agents), c.stopAll(nodes), former.stopAll(formerNodes))
}
