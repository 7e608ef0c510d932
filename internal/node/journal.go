package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/gridhost"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/roll"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/node/sealed"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// callersWithin is how long a node that needs no other waits before it serves. If its disk is from before the cluster
// grew, the others are dialling it, and say so. It outlasts a dial that was lost, and the pause before the next.
const callersWithin = 1500 * time.Millisecond

func runJournal(ctx context.Context, o Options, credentials *pki.Credentials, members *access.Members, fs disk.FS) error {
	recovery := o.recovery(credentials, members, fs)
	members, err := o.readyLog(ctx, recovery, credentials, members)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The node was asked to stop.
	} else if err != nil {
		return err
	}
	if findJournal(members.Topology(), o.ID) == nil {
		if err := o.join(ctx, credentials, members); err != nil || ctx.Err() != nil {
			return err
		}
		o.keepIn(fs)(members.Topology())
	}
	self := findJournal(members.Topology(), o.ID)
	settings := o.Cluster.LaneSettings()
	settings.MemoryBytes = MemoryBudget(o.Cluster)
	settings.Recovered, settings.ClockID = recovery.Resumed(), o.clockID()
	settings.Objection = o.objection(ctx, len(members.Topology().Lanes))
	grid := &gridhost.Spawner{TelemetryBytes: o.Cluster.TelemetryMiB << 20, ContainsPanics: true}
	journal, err := server.Open(server.Config{
		ID: o.ID, Topology: members.Topology(), Configured: o.seeds(), Disk: fs, Lanes: settings,
		OnTopology: func(topology *journalpb.Topology) {
			members.Adopt(topology)
			o.identity.NoteTopology(topology)
		},
		HostGrid: grid.Spawn, Background: o.savingTopology,
	})
	if err != nil {
		return err
	}
	defer journal.Close()
	if err := o.identity.Confirm(journal.Log()); err != nil {
		return err
	}
	alone := len(members.Topology().Lanes[model.ControlLane].Replicas) == 1 && journal.Log().Last(model.ControlLane) > 0

	known := roll.Open(fs, o.configured())
	defer known.Close()
	meshConfig := o.meshConfig(credentials, members)
	meshConfig.Listen = o.listenAddress(self.MeshAddress)
	mesh, err := live.Start(meshConfig)
	if err != nil {
		return err
	}
	defer mesh.Close()
	callersHeard := time.After(callersWithin)
	mesh.Spawn(actor.PortUsage, meterOf(mesh))
	mesh.Spawn(actor.PortMain, journal.Start)

	bootstrap, err := pki.ParseTokenHash(o.Cluster.OperatorTokenHash)
	if err != nil {
		return fmt.Errorf("operator_token_hash: %w", err)
	}
	var started atomic.Pointer[gateway.Gateway]
	stored, stopFiles, err := o.startFiles(credentials, journal.Topology, fs, &started)
	if err != nil {
		return err
	}
	defer stopFiles()
	history, err := keeper.Start(keeper.Config{
		Self: o.ID, Dir: filepath.Join(o.DataDir, keeper.Folder), Journal: journal, Disk: fs, Changes: &grid.Changes, Mesh: mesh, Log: o.Log,
		Archive: o.Cluster.ArchiveLocation(), KeepLocal: o.Cluster.KeepLocal.Duration, Term: journal.Log().Term, Snapshot: journal.Log().Snapshot, Room: journal.Log(), Entries: journal.Log(),
		Client: &http.Client{Transport: o.identity.Transport(credentials.APITransport())}, Cluster: o.identity, FirstToken: bootstrap[:], SecureFiles: stored.Secure,
	})
	if err != nil {
		return err
	}
	defer history.Close()
	expiring := &expiry{mesh: mesh, history: history, files: stored, heeding: o.identity}
	health := &journalHealth{api: &started, expiry: expiring, mesh: mesh, journal: journal, history: history, files: stored, free: &freeSpace{fs: fs}, pulse: newDiskPulse(), strays: o.identity.Problems, acceptLoss: o.AcceptLoss, founding: o.founding.Problems(journal)}
	watcher, stopWatching, err := o.startMonitor(monitor.Config{Mesh: mesh, Members: members, Probe: health.probe, OutOfTouch: health.outOfTouch, Roll: known})
	if err != nil {
		return err
	}
	defer stopWatching()

	memory := MemoryBudget(o.Cluster)
	told := &notices{Book: o.startOperators(mesh, journal, history, fs), members: members, record: o.identity}
	defer told.Close()
	credentials.Refuse(told.refuses)
	api := gateway.Start(gateway.Config{
		Node: mesh, Topology: journal.Topology(), Bootstrap: bootstrap, SigningKey: o.keys.signingKey, History: history.Source(), Disk: fs,
		Problems: health.problems, Stuck: o.founding.Stuck(journal), Removed: told.removed, Revoked: told.revoked, Log: o.Log,
		Memory: memory, LargestPart: budget.LargestPart(memory), ReplayRoom: replayRoom(memory), Workers: o.Cluster.Workers, Journals: o.seeds(),
	})
	defer api.Close()
	defer api.Witness(o.identity, func() error { return cmp.Or(o.identity.Ended(), history.OtherRun()) })()
	stopFollowing, err := o.followNotices(told, api.Epoch)
	if err != nil {
		return err
	}
	defer stopFollowing()
	api.MindDisk(health.pulse.untilHung)
	api.Remember(told)
	api.ServeLogins(o.Cluster.SignOn.Provider())
	forJoiners, err := o.Cluster.ForJoiners()
	if err != nil {
		return err
	}
	api.ServeJoins(forJoiners)
	api.MountInternal(sealed.Path, o.keys.pads.Box)
	api.ServeFiles(stored)
	started.Store(api)
	api.MountInternal(o.identity.Guard(stored.Handler()))
	api.KeepPartsIn(rerunFiles(fs))
	api.Mux().Handle(o.founding.Handler(journal))
	api.MountInternal(o.identity.Guard(history.Handler(health.pulse.hung)))
	recovery.Running(func(ctx context.Context) *historypb.StandResponse { return standing(ctx, mesh, journal) })
	api.MountInternal(recovery.Handler())
	watcher.Register(api.Metrics()...)
	watcher.Checks(api.Mux(), false)

	ctx, stop := context.WithCancelCause(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer stop(nil)
	beside.Go(func() { health.filling.watch(ctx, fs, o.ID.String(), o.Log) })
	beside.Go(func() { health.pulse.watch(ctx, fs, journal.Log()) })
	beside.Go(func() { health.scrub(ctx, cmp.Or(o.Cluster.ScrubEvery.Duration, defaultScrubEvery), o.Log) })
	beside.Go(func() { recovery.Watch(ctx) })
	expiring.start(ctx, api, &beside)
	beside.Go(func() { o.inheritTokens(ctx, api) })
	beside.Go(func() { o.tend(ctx, api, mesh, members) })
	beside.Go(func() { o.repeatRevocations(ctx, api, told) })
	beside.Go(func() {
		o.repeatRefusals(ctx, api, told, credentials)
		stop(nil)
	})
	if alone {
		awaitClosed(ctx.Done(), callersHeard)
	}
	failed := make(chan error, 1)
	go func() {
		failed <- serve(o, credentials, api, self.ApiAddress)
		stop(nil)
	}()
	err = wait(ctx, mesh)
	select {
	case err = <-failed:
	default:
	}
	return err
}

func serve(o Options, credentials *pki.Credentials, api *gateway.Gateway, address string) error {
	listener, tlsConfig, err := o.listenAPI(credentials, address)
	if err != nil {
		return err
	}
	o.Log.Info("serving", "api", o.listenAddress(address))
	return api.Serve(listener, tlsConfig)
}

func (o *Options) listenAPI(credentials *pki.Credentials, address string) (net.Listener, *tls.Config, error) {
	listener, err := net.Listen("tcp", o.listenAddress(address))
	return listener, credentials.APIServer(), err
}

func (o *Options) listenAddress(advertised string) string {
	if o.ListenHost == "" {
		return advertised
	}
	_, port, _ := net.SplitHostPort(advertised)
	return net.JoinHostPort(o.ListenHost, port)
}
