// Package node runs one node of a cluster in this process, on real clocks, disks and sockets.
package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/exec/worker"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/script/runner"
)

// Options say which node to run, and what only this node needs to know.
type Options struct {
	Cluster *config.Cluster
	ID      model.NodeID
	// DataDir, if set, replaces the node's folder in the configuration.
	DataDir string
	// Zone, if set, replaces the topology's for a node other than a journal node.
	Zone string
	// ListenHost, if set, is where a journal node listens, in place of its addresses' hosts.
	ListenHost string
	// Dial holds addresses to use for journal nodes that are reached through a proxy.
	Dial map[model.NodeID]string
	// AcceptLoss lets a journal node vote although its peers cannot show its disk to be current.
	AcceptLoss bool
	// Lost are the journal nodes that it then need not wait for, since their disks are gone.
	Lost []model.NodeID
	// Lineage is the history that it then goes on from, if there are several.
	Lineage string
	// Rewind has it then go on from the folders, although the archive holds more.
	Rewind bool
	// SlowDiskFile, if set, names a file while whose existence the node's disk is slowed.
	SlowDiskFile string
	// Skew, if set, is added to the wall clock that the node's actors see. SkewFile is where it comes from.
	Skew     func() time.Duration
	SkewFile string
	// Metrics, if set, replaces the address for metrics in the configuration.
	Metrics string
	// Driver, if set, makes an agent's devices, in place of the simulated ones in the configuration.
	Driver func(provider string) (agent.Driver, error)
	// Devices, if set, names those without calling any.
	Devices func(provider string) []*reprisev1.Device
	// Standby has an agent leave its devices to any other process that has them. StopsWithin and MayNotStop are as in an agent.Start.
	Standby     bool
	StopsWithin time.Duration
	MayNotStop  bool
	// Runner is what a runner offers. A zero field takes its default.
	Runner runner.Settings
	// Release names the build.
	Release string
	Log     *slog.Logger

	keys           *keyring
	identity       *identity.Record
	founding       *founding.Node
	savingTopology *disk.Background
}

// Run runs the node until the context ends or the node fails.
func Run(ctx context.Context, o Options) error {
	credentials, err := o.Cluster.NodeCredentials(o.ID)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	keys, stopKeeping, err := keepCredentials(o.Cluster, credentials, o.Log)
	if err != nil {
		return err
	}
	defer stopKeeping()
	o.keys, o.DataDir = keys, cmp.Or(o.DataDir, o.Cluster.DataDir(o.ID))
	dir, err := openData(ctx, o.ID.Role(), o.DataDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := restore.CheckFinished(o.DataDir); err != nil {
		return err
	}
	release, err := announce(ctx, o.DataDir)
	if err != nil {
		return err
	}
	defer release()
	go ProfileOnSignal(ctx, o.DataDir, o.Log)

	var fs disk.FS = dir
	if o.SlowDiskFile != "" {
		fs = disk.Slowed(dir, func() bool {
			_, err := os.Stat(o.SlowDiskFile)
			return err == nil
		})
	}
	return o.inOwnCluster(ctx, fs, func(ctx context.Context, o Options) error {
		o.founding = founding.NewNode(o.identity, o.Cluster.ArchiveLocation(), o.Cluster.Workers)
		return o.founding.Run(ctx, func(ctx context.Context) error { return runRole(ctx, o, credentials, fs) })
	})
}

func runRole(ctx context.Context, o Options, credentials *pki.Credentials, fs disk.FS) (err error) {
	if err := o.consultArchive(ctx); err != nil {
		return err
	}
	o.savingTopology = new(disk.Background)
	defer o.savingTopology.Wait(nil)
	switch members := o.members(fs); o.ID.Role() {
	case model.Journal:
		err = runJournal(ctx, o, credentials, members, fs)
	case model.Worker:
		err = runWorker(ctx, o, credentials, members, fs)
	case model.Runner:
		err = runRunner(ctx, o, credentials, members, fs)
	default:
		err = runAgent(ctx, o, credentials, members, fs)
	}
	// Removal is no failure, so that a service manager does not start the node again.
	if errors.Is(err, monitor.ErrRemoved) {
		o.Log.Warn(errors.Join(err, o.keys.erase()).Error())
		return nil
	}
	return err
}

func (o *Options) meshConfig(credentials *pki.Credentials, members *access.Members) live.Config {
	config := live.Config{
		TLS: credentials, Peers: o.Cluster.MeshAddresses(), Pinned: o.Dial, Allow: members.Allow, AllowPrevious: members.AllowPrevious,
		Skew: o.Skew, Log: o.Log,
	}
	if o.identity != nil {
		config.Introducer = o.identity
	}
	return config
}

func wait(ctx context.Context, mesh *live.Node) error {
	select {
	case <-ctx.Done():
		return nil
	case <-mesh.Done():
		return mesh.Err()
	}
}

// watch monitors a worker or an agent until it stops.
func (o *Options) watch(ctx context.Context, config monitor.Config, fs disk.FS) error {
	config.Keep = func(topology *journalpb.Topology) { o.savingTopology.Do(func() { o.keepIn(fs)(topology) }) }
	config.Hints = identity.LastJournals(fs)
	_, stop, err := o.startMonitor(config)
	if err != nil {
		return err
	}
	defer stop()
	return wait(ctx, config.Mesh)
}

func runWorker(ctx context.Context, o Options, credentials *pki.Credentials, members *access.Members, fs disk.FS) error {
	mesh, err := live.Start(o.meshConfig(credentials, members))
	if err != nil {
		return err
	}
	defer mesh.Close()
	mesh.Spawn(actor.PortUsage, meterOf(mesh))
	_ = witness.Reserve(fs) // A worker runs on a full disk too, and its witness tries again at each save.
	mesh.Spawn(actor.PortWitness, func(env actor.Env) actor.Actor { return witness.New(env, fs, members.Topology).In(o.Zone, o.clockID()) })
	mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
		return worker.New(env, worker.Config{
			Topology: members.Topology(), Zone: o.Zone, Disk: fs, TelemetryBytes: o.Cluster.TelemetryMiB << 20,
			Threads:     runtime.GOMAXPROCS(0),
			Cores:       busyCores(o.Cluster, runtime.NumCPU(), runtime.GOMAXPROCS(0)),
			MemoryBytes: budgetOf(o.Cluster, model.Worker), Heap: new(processHeap), Post: mesh.Post, Machine: ownCores,
		})
	})
	return o.watch(ctx, monitor.Config{Mesh: mesh, Members: members, Probe: probeWorker(mesh, fs)}, fs)
}
