package node

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/stall"
	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/runner"
)

// runRunner uses the mesh only for its status and the topology. Its work goes through the API's port.
func runRunner(ctx context.Context, o Options, credentials *pki.Credentials, members *access.Members, fs disk.FS) error {
	folder, err := filepath.Abs(filepath.Join(o.DataDir, "scripts"))
	if err != nil {
		return err
	}
	web := &http.Client{Transport: credentials.APITransport()}
	defer web.CloseIdleConnections()
	next := o.ID.Number()
	var failingSince atomic.Pointer[time.Time]
	r, err := runner.New(ctx, runner.Config{
		Settings: o.runnerSettings(), Node: uint32(o.ID), Folder: folder, Log: o.Log,
		Secrets: o.secretFolders(), PackageFolder: filepath.Join(o.DataDir, "packages"),
		Poll: func(ctx context.Context, poll *journalpb.RunnerPoll) (*journalpb.Placements, error) {
			poll.Semantics = model.Semantics
			all := endpointsOf(members)
			at := connect.NewClient[journalpb.RunnerPoll, journalpb.Placements](web, all[next%len(all)]+gateway.RunnerPath)
			answer, err := at.CallUnary(ctx, connect.NewRequest(poll))
			if err != nil {
				next++
				failingSince.CompareAndSwap(nil, new(time.Now()))
				web.CloseIdleConnections()
				return nil, err
			}
			failingSince.Store(nil)
			return answer.Msg, nil
		},
		Connect: func(token string) (*client.Client, error) { return o.Cluster.ClientWith(token, endpointsOf(members)) },
	})
	if err != nil {
		return err
	}
	mesh, err := live.Start(o.meshConfig(credentials, members))
	if err != nil {
		return err
	}
	defer mesh.Close()
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	serving.Go(func() { r.Run(ctx) })
	free := &freeSpace{fs: fs}
	return o.watch(ctx, monitor.Config{Mesh: mesh, Members: members, Probe: func(_ context.Context, status *reprisev1.NodeStatus) []stall.Mark {
		status.Scripts, status.Offers, status.DiskFreeBytes = uint32(r.Running()), r.Offers(), free.bytes()
		if since := failingSince.Load(); since != nil && time.Since(*since) >= stall.Limit {
			monitor.NotReady(status, "no journal node tells it what to run; if the cluster is well, check its way to their API ports")
		}
		return nil
	}}, fs)
}

// secretFolders lists all that hold the cluster's keys or its jobs, and the file with the package index's password.
func (o *Options) secretFolders() []string {
	c := o.Cluster
	return []string{filepath.Dir(c.Path()), c.Resolve(c.Credentials), c.Resolve(c.Data), c.ArchiveLocation(), o.DataDir, packages.LoginsFile()}
}

func (o *Options) runnerSettings() runner.Settings {
	s, memory := o.Runner, machineMemory()/4*3
	if o.Cluster.Journals[0].OnLoopback() {
		memory = machineMemory() / 2 // It shares the machine with the other nodes.
	}
	s.Cores, s.Owner = cmp.Or(s.Cores, uint32(runtime.NumCPU())), cmp.Or(s.Owner, access.BootstrapUser)
	s.PackageIndex = cmp.Or(s.PackageIndex, o.Cluster.PackageIndex)
	s.MemoryMiB = cmp.Or(s.MemoryMiB, uint32(min(memory>>20, math.MaxUint32)))
	return s
}

func endpointsOf(members *access.Members) (all []string) {
	for _, journal := range members.Topology().Nodes {
		all = append(all, "https://"+journal.ApiAddress)
	}
	return all
}
