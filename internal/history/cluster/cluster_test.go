package cluster

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const lastEpoch = 60

// testNode serves two lanes. Its fault, if set, is asked before each piece of a stream.
type testNode struct {
	journal *historytest.Journal
	lanes   []*index.Lane
	server  *httptest.Server
	fault   func(ctx context.Context, piece int) error
	frozen  atomic.Bool
	hung    atomic.Bool
	// listedFrom is the entry that the last reader of each lane's checkpoints demanded.
	listedFrom [2]atomic.Uint64
}

func (n *testNode) Read(ctx context.Context, request *historypb.ReadRequest, emit Emit) error {
	lane := n.lanes[request.Lane]
	switch request.Topic {
	case historypb.Topic_TOPIC_CHECKPOINTS:
		n.listedFrom[request.Lane].Store(request.MinIndex)
		return emit(model.Marshal(lane.Status()), 0)
	case historypb.Topic_TOPIC_STATUS:
		status, err := lane.Await(ctx, (*historypb.Position).GetChainedEpoch, request.ThroughEpoch)
		if err != nil {
			return err
		}
		status.Topology = n.journal.Topology()
		return emit(model.Marshal(status), 0)
	}
	piece := 0
	return lane.Stream(ctx, request, func(data []byte, epoch model.Epoch) error {
		if piece++; n.fault != nil {
			if err := n.fault(ctx, piece); err != nil {
				return err
			}
		}
		return emit(data, epoch)
	})
}

// startNodes starts three nodes with empty lanes, and returns a source that knows of one.
func startNodes(t testing.TB) ([]*testNode, *Source) {
	topology := &journalpb.Topology{Version: 1, Lanes: []*journalpb.LaneConfig{{}, {}}}
	var (
		nodes   []*testNode
		running sync.WaitGroup
	)
	t.Cleanup(running.Wait)
	for number := range 3 {
		n := &testNode{journal: historytest.NewJournal(topology)}
		_, handler := NewHandler(n, n.hung.Load)
		n.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if n.frozen.Load() {
				<-r.Context().Done()
				return
			}
			handler.ServeHTTP(w, r)
		}))
		n.server.EnableHTTP2 = true
		id := uint32(model.NodeOf(model.Journal, number+1))
		topology.Nodes = append(topology.Nodes, &journalpb.JournalNode{Id: id, ApiAddress: n.server.Listener.Addr().String()})
		for lane, config := range topology.Lanes {
			config.Replicas = append(config.Replicas, id)
			l := index.New(index.Config{Lane: model.LaneID(lane), Journal: n.journal, FS: disk.NewMem(1), Log: slog.New(slog.DiscardHandler)})
			running.Go(func() { l.Run(t.Context()) })
			n.lanes = append(n.lanes, l)
		}
		n.server.StartTLS()
		t.Cleanup(n.server.Close)
		nodes = append(nodes, n)
	}
	return nodes, Dial(nodes[0].server.Client(), []string{nodes[0].server.URL})
}

func (n *testNode) load(t testing.TB, script *historytest.Script, share float64) {
	entries := script.Entries[:int(float64(len(script.Entries))*share)]
	n.journal.Append(script.Lane, entries...)
	if err := n.lanes[script.Lane].Reach(t.Context(), uint64(len(entries))); err != nil {
		t.Fatal(err)
	}
}

// bigScript has many epochs that are larger than a piece, so that streams break within them.
var bigScript = sync.OnceValue(func() *historytest.Script { return historytest.NewScript(1, 1, 0, lastEpoch, 200<<10) })

func checkLane(t *testing.T, src *Source) {
	t.Helper()
	var got []byte
	err := src.Lane(t.Context(), 1, 1, lastEpoch, true, func(inputs []byte) error {
		got = append(got, inputs...)
		return model.Validate(inputs)
	})
	if want := bigScript().Packed(1, lastEpoch, historytest.Everything); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d bytes and error %v; want %d other bytes", len(got), err, len(want))
	}
}

func TestStreamResumesOnAnotherReplica(t *testing.T) {
	nodes, src := startNodes(t)
	var breaks atomic.Int64
	for i, n := range nodes {
		n.load(t, bigScript(), 1)
		n.fault = func(_ context.Context, piece int) error {
			if piece <= 2*i+1 {
				return nil
			}
			breaks.Add(1)
			return errors.New("disk on fire")
		}
	}
	checkLane(t, src)
	if breaks.Load() < 10 {
		t.Fatalf("the stream broke only %d times", breaks.Load())
	}
}

func TestReplicasThatAreBehindDeadOrSilentAreLeft(t *testing.T) {
	nodes, src := startNodes(t)
	if _, err := src.Head(t.Context()); err != nil {
		t.Fatal(err)
	}
	nodes[0].load(t, bigScript(), 1)
	nodes[1].load(t, bigScript(), 0.3)
	nodes[2].frozen.Store(true)
	checkLane(t, src)

	nodes[2].frozen.Store(false)
	nodes[2].load(t, bigScript(), 1)
	nodes[0].fault = func(_ context.Context, piece int) error {
		if piece == 3 {
			nodes[0].server.CloseClientConnections()
		}
		return nil
	}
	checkLane(t, src)
}

func TestHeadIsTheFurthestReplicasAndReadsWait(t *testing.T) {
	nodes, src := startNodes(t)
	control := historytest.NewScript(1, 0, 0, lastEpoch, 10)
	nodes[0].load(t, control, 0.2)
	nodes[1].load(t, control, 0.6)
	want := model.Epoch(nodes[1].lanes[0].Status().Position.ChainedEpoch)
	if head, err := src.Head(t.Context()); err != nil || head.Chained != want {
		t.Fatalf("head is %d, %v; want %d", head.Chained, err, want)
	}

	// The rest is saved only once the call has been given all that there is.
	var once sync.Once
	nodes[1].fault = func(context.Context, int) error {
		once.Do(func() { nodes[2].journal.Append(0, control.Entries...) })
		return nil
	}
	if hashes, err := src.Hashes(t.Context(), 1, lastEpoch); err != nil || !slices.Equal(hashes, control.Hashes) {
		t.Fatalf("got %d hashes, %v", len(hashes), err)
	}
	times, err := src.Times(t.Context(), 24, 26)
	if want := []model.Time{historytest.TimeOf(24), historytest.TimeOf(25), historytest.TimeOf(26)}; err != nil || !slices.Equal(times, want) {
		t.Fatalf("got times %v, %v; want %v", times, err, want)
	}
}

func TestADamagedArchiveEndsTheCallOnlyIfNoReplicaCanAnswer(t *testing.T) {
	nodes, src := startNodes(t)
	damaged := func(context.Context, int) error { return history.ErrDamaged }
	for _, n := range nodes {
		n.load(t, bigScript(), 1)
	}
	nodes[0].fault, nodes[1].fault = damaged, damaged
	checkLane(t, src)
	nodes[2].fault = damaged
	err := src.Lane(t.Context(), 1, 1, lastEpoch, true, func([]byte) error { return nil })
	if !Damaged(err) || errors.Is(err, ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestCallersErrorEndsTheCall(t *testing.T) {
	nodes, src := startNodes(t)
	for _, n := range nodes {
		n.load(t, bigScript(), 1)
	}
	enough, calls := errors.New("enough"), 0
	err := src.Lane(t.Context(), 1, 1, lastEpoch, true, func([]byte) error {
		calls++
		return enough
	})
	if !errors.Is(err, enough) || calls != 1 {
		t.Fatalf("got %v after %d calls", err, calls)
	}
}

func TestRefusedCredentialsAreNotRetried(t *testing.T) {
	var calls atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	_, err := Dial(server.Client(), []string{server.URL}).Head(t.Context())
	if connect.CodeOf(err) != connect.CodePermissionDenied || calls.Load() != 1 {
		t.Fatalf("got %v after %d calls", err, calls.Load())
	}
}

// BenchmarkRemoteLane reads one lane over TLS and HTTP/2, with inputs of 8 KB on average.
func BenchmarkRemoteLane(b *testing.B) {
	const epochs = 2000
	nodes, src := startNodes(b)
	script := historytest.NewScript(1, 1, 0, epochs, 16<<10)
	for _, n := range nodes {
		n.load(b, script, 1)
	}
	b.SetBytes(int64(len(script.Packed(1, epochs, historytest.Everything))))
	for b.Loop() {
		if err := src.Lane(b.Context(), 1, 1, epochs, true, func([]byte) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}
