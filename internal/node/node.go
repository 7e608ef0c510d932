// Package node runs one node of a cluster in this process, on real clocks, disks and sockets.
package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/reprise-grid/reprise/internal/access"
	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/actor/live"
	"github.com/reprise-grid/reprise/internal/agent"
	"github.com/reprise-grid/reprise/internal/config"
	"github.com/reprise-grid/reprise/internal/device/simulated"
	"github.com/reprise-grid/reprise/internal/disk"
	"github.com/reprise-grid/reprise/internal/model"
	"github.com/reprise-grid/reprise/internal/pki"
	"github.com/reprise-grid/reprise/internal/worker"
)

// Options say which node to run, and what only this node needs to know.
type Options struct {
	Cluster *config.Cluster
	ID      model.NodeID
	// DataDir, if set, replaces the node's folder in the configuration.
	DataDir string
	// ListenHost, if set, is where a journal node listens, in place of its addresses' hosts.
	ListenHost string
	// Dial holds addresses to use for journal nodes that are reached through a proxy.
	Dial map[model.NodeID]string
	// AcceptLoss lets a journal node vote although its peers cannot show its disk to be current.
	AcceptLoss bool
	// SlowDiskFile, if set, names a file while whose existence the node's disk is slowed.
	SlowDiskFile string
	Log        *slog.Logger
}

// Run runs the node until the context ends or the node fails.
func Run(ctx context.Context, o Options) error {
	credentials, err := o.Cluster.NodeCredentials(o.ID)
	if err != nil {
		return err
	}
	o.DataDir = cmp.Or(o.DataDir, o.Cluster.DataDir(o.ID))
	dir, err := disk.OpenDir(o.DataDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	release, err := announce(o.DataDir)
	if err != nil {
		return err
	}
	defer release()
	go profileOnSignal(ctx, o.DataDir, o.Log)

	var fs disk.FS = dir
	if o.SlowDiskFile != "" {
		fs = disk.Slowed(dir, func() bool {
			_, err := os.Stat(o.SlowDiskFile)
			return err == nil
		})
	}
	switch o.ID.Role() {
	case model.Journal:
		return runJournal(ctx, o, credentials, fs)
	case model.Worker:
		return runWorker(ctx, o, credentials, fs)
	default:
		return runAgent(ctx, o, credentials)
	}
}

func (o *Options) meshConfig(credentials *pki.Credentials) live.Config {
	return live.Config{TLS: credentials, Pinned: o.Dial, Allow: access.MeshPolicy, Log: o.Log}
}

func wait(ctx context.Context, mesh *live.Node) error {
	select {
	case <-ctx.Done():
		return nil
	case <-mesh.Done():
		return mesh.Err()
	}
}

func runWorker(ctx context.Context, o Options, credentials *pki.Credentials, fs disk.FS) error {
	mesh, err := live.Start(o.meshConfig(credentials))
	if err != nil {
		return err
	}
	defer mesh.Close()
	mesh.Spawn(actor.PortUsage, newMeter)
	mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
		return worker.New(env, worker.Config{Topology: o.Cluster.Topology(), Disk: fs, TelemetryBytes: o.Cluster.TelemetryMiB << 20})
	})
	return wait(ctx, mesh)
}

// StartAgent puts a driver's devices into a cluster. The caller closes the node.
func StartAgent(o Options, credentials *pki.Credentials, driver agent.Driver) (*live.Node, error) {
	mesh, err := live.Start(o.meshConfig(credentials))
	if err != nil {
		return nil, err
	}
	mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return agent.New(env, o.Cluster.Topology(), driver) })
	return mesh, nil
}

func runAgent(ctx context.Context, o Options, credentials *pki.Credentials) error {
	at := slices.IndexFunc(o.Cluster.Agents, func(a config.Agent) bool { return config.ID(a.Name) == o.ID })
	if at < 0 {
		return fmt.Errorf("%s has no [[agent]] named %s", o.Cluster.Path(), o.ID)
	}
	devices := o.Cluster.Agents[at]
	driver, err := simulated.New(simulated.Config{
		Provider: credentials.Provider, Quantum: devices.Quantum, Analog: devices.Analog,
		Qubits: devices.Qubits, Settings: devices.Settings,
	})
	if err != nil {
		return err
	}
	defer driver.Close()
	mesh, err := StartAgent(o, credentials, driver)
	if err != nil {
		return err
	}
	defer mesh.Close()
	return wait(ctx, mesh)
}
