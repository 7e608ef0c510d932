package node

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/files"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// startFiles runs a journal node's store of files until stop. The gateway starts later.
func (o *Options) startFiles(credentials *pki.Credentials, topology func() *journalpb.Topology, fs disk.FS, api *atomic.Pointer[gateway.Gateway],
) (store *files.Store, stop func(), err error) {
	// Pieces go over HTTP/1.1, which takes a fraction of the processor time, and keeps them off the connection that history is read through.
	transport := &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute, DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		return (&tls.Dialer{Config: credentials.APIClient()}).DialContext(ctx, network, address)
	}}
	config := files.Config{
		Self: o.ID, Disk: fs, Topology: topology, Client: &http.Client{Transport: o.identity.Transport(transport)},
		KeepLocal: o.Cluster.KeepLocal.Duration, Quota: min(o.Cluster.FilesMiB, math.MaxInt64>>21) << 20,
		WritesPerSecond: int64(o.Cluster.FilesMiBPerSecond) << 20, Memory: MemoryBudget(o.Cluster), Log: o.Log,
		Awaited: func(ctx context.Context, job uint64) bool {
			return api.Load() == nil || api.Load().AwaitsFiles(ctx, job)
		},
	}
	if location := o.Cluster.ArchiveLocation(); location != "" {
		if config.Archive, err = archive.Open(location); err != nil {
			return nil, nil, err
		}
		config.Archive.ReadFor(o.identity)
	}
	store = files.Open(config)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { store.Run(ctx) })
	return store, func() {
		cancel()
		running.Wait()
		if transport.CloseIdleConnections(); config.Archive != nil {
			_ = config.Archive.Close() // Nothing is being written.
		}
	}, nil
}
