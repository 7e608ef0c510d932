package files

import (
	"bytes"
	"context"
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// cluster has four nodes on disks in memory, of which the first three hold lane 1. Nothing happens in it unasked.
type cluster struct {
	*testing.T
	nodes    []*node
	topology atomic.Pointer[journalpb.Topology]
}

type node struct {
	*Store
	config Config
	disk   *disk.Mem
	// serving is nil while the node is down.
	serving atomic.Pointer[http.Handler]
	// runs counts its starts.
	runs    atomic.Int64
	address string
}

const runHeader = "Test-Run"

func (n *node) run() string { return strconv.FormatInt(n.runs.Load(), 10) }

// network addresses each request to the current run of its node. A real node's sockets end with
// it, but these stay open, and a request that nobody waits for could reach the next run.
type network struct {
	*cluster
	sockets http.RoundTripper
}

func (w network) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	for _, n := range w.nodes {
		if n.address == r.URL.Host {
			r.Header.Set(runHeader, n.run())
		}
	}
	return w.sockets.RoundTrip(r)
}

var alice, bob = Job{ID: 1, Owner: "alice", Lanes: 1}, Job{ID: 2, Owner: "bob", Lanes: 1}

func newCluster(t *testing.T, config Config) *cluster {
	c := &cluster{T: t}
	for i := range 4 {
		n := &node{config: config, disk: disk.NewMem(uint64(i))}
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			handler := n.serving.Load()
			if handler == nil || r.Header.Get(runHeader) != n.run() {
				panic(http.ErrAbortHandler)
			}
			(*handler).ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		n.config.Self, n.config.Disk, n.config.Topology = model.NodeID(i+1), n.disk, c.topology.Load
		n.config.Client = &http.Client{Transport: network{c, server.Client().Transport}}
		n.config.Log, n.address = slog.New(slog.DiscardHandler), server.Listener.Addr().String()
		n.disk.SetCapacity(1 << 40)
		n.start()
		c.nodes = append(c.nodes, n)
	}
	c.place(1, 2, 3)
	return c
}

func (c *cluster) place(replicas ...uint32) {
	next := &journalpb.Topology{Version: c.topology.Load().GetVersion() + 1, Lanes: []*journalpb.LaneConfig{{}, {Replicas: replicas}}}
	for _, n := range c.nodes {
		next.Nodes = append(next.Nodes, &journalpb.JournalNode{Id: uint32(n.config.Self), ApiAddress: n.address})
	}
	c.topology.Store(next)
}

func (n *node) start() {
	n.Store = Open(n.config)
	n.reads, n.writes = newPace(1<<40), newPace(1<<40)
	_, handler := n.Handler()
	n.runs.Add(1)
	n.serving.Store(&handler)
}

func (n *node) stop() { n.serving.Store(nil) }

// settle gives each node that is up enough turns to notice a change, to make its offers, and to drop what it may.
func (c *cluster) settle() {
	for range 3 {
		for _, n := range c.nodes {
			if n.serving.Load() != nil {
				var offers sync.WaitGroup
				c.must(n.spread.step(c.Context(), &offers))
				offers.Wait()
			}
		}
	}
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func layoutOf(data []byte) *reprisev1.FileLayout {
	sum := sha256.Sum256(data)
	layout := &reprisev1.FileLayout{Sha256: sum[:], Size: uint64(len(data))}
	for part := range slices.Chunk(data, client.PieceBytes) {
		name := client.PieceName(part)
		layout.Pieces = append(layout.Pieces, name[:])
	}
	return layout
}

func (n *node) keep(job Job, layout *reprisev1.FileLayout) ([][]byte, error) {
	return n.Keep(context.Background(), job, model.Time(time.Now().UnixNano()), []*reprisev1.FileLayout{layout})
}

// save returns nil once the file is acknowledged.
func (n *node) save(job Job, data []byte) error {
	for layout := layoutOf(data); ; {
		if lacking, err := n.keep(job, layout); err != nil || len(lacking) == 0 {
			return err
		}
		for part := range slices.Chunk(data, client.PieceBytes) {
			if err := n.Put(context.Background(), job, int64(len(part)), bytes.NewReader(part)); err != nil {
				return err
			}
		}
	}
}

func (n *node) read(job Job, sum []byte) ([]byte, error) {
	var got bytes.Buffer
	file, err := n.Find(context.Background(), job, sum)
	if err == nil {
		err = file.Copy(context.Background(), 0, &got)
	}
	return got.Bytes(), err
}

func (c *cluster) expect(n *node, job Job, data []byte) {
	c.Helper()
	if got, err := n.read(job, layoutOf(data).Sha256); err != nil || !bytes.Equal(got, data) {
		c.Fatalf("node %d gave %d bytes of %d, and the error %v", n.config.Self, len(got), len(data), err)
	}
}

// expectAlone reads at a node while the others are down.
func (c *cluster) expectAlone(n *node, job Job, data []byte) {
	c.Helper()
	for _, other := range c.nodes {
		defer other.serving.Store(other.serving.Swap(nil))
	}
	c.expect(n, job, data)
}

func (n *node) secure(ctx context.Context, segment *historypb.Summary) error {
	_, err := n.Secure(ctx, segment)
	return err
}
