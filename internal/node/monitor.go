package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/exec/worker"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

// defaultMetrics is a free port that only this machine can reach. `reprise cluster --json` shows it.
const defaultMetrics = "127.0.0.1:0"

// startMonitor watches the node, and serves its metrics and health checks until stop is called.
func (o *Options) startMonitor(config monitor.Config) (m *monitor.Monitor, stop func(), err error) {
	listener, err := net.Listen("tcp", cmp.Or(o.Metrics, o.Cluster.Metrics, defaultMetrics))
	if err != nil {
		return nil, nil, fmt.Errorf("opening the metrics port: %w; give this node another with --metrics", err)
	}
	config.Seeds, config.Release, config.Address = o.seeds(), o.Release, reachableAt(listener.Addr().(*net.TCPAddr))
	config.Keys, config.ClockID, config.Zone = o.keys, o.clockID(), o.Zone
	m = monitor.Start(config)
	server := &http.Server{Handler: m.Handler(), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	go func() { _ = server.Serve(listener) }() // It ends only when closed.
	o.Log.Info("started", "release", o.Release, "metrics", config.Address)
	return m, func() { server.Close() }, nil
}

// reachableAt names this machine in place of "all interfaces".
func reachableAt(address *net.TCPAddr) string {
	if host, err := os.Hostname(); err == nil && address.IP.IsUnspecified() {
		return net.JoinHostPort(host, fmt.Sprint(address.Port))
	}
	return address.String()
}

func freeBytes(fs disk.FS) uint64 {
	free, _ := fs.Free() // A disk that cannot say has none.
	return uint64(max(free, 0))
}

func probeWorker(mesh *live.Node, fs disk.FS) func(context.Context, *reprisev1.NodeStatus) []stall.Mark {
	free := &freeSpace{fs: fs}
	return func(ctx context.Context, status *reprisev1.NodeStatus) []stall.Mark {
		copies, answered := monitor.Ask[map[uint32]int](ctx, mesh, actor.PortMain, worker.CountCopies{})
		status.Lanes, status.DiskFreeBytes = slices.Sorted(maps.Keys(copies)), free.bytes()
		for _, n := range copies {
			status.Copies += uint32(n)
		}
		if !answered {
			monitor.NotReady(status, "it is too busy to answer")
		}
		said, answered := monitor.Ask[witness.Condition](ctx, mesh, actor.PortWitness, witness.Describe{})
		status.Witness = said.Informed || !answered
		return nil // The leaders of its lanes watch its copies.
	}
}
