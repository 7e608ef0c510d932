package replica

import (
	"log/slog"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// liveLane proposes what it is sent, and reports each of those once it is applied.
type liveLane struct {
	*Group
	waiting [][]byte
	applied chan<- struct{}
}

func (l *liveLane) Receive(from actor.Addr, msg any) {
	if data, ok := msg.([]byte); ok {
		l.waiting = append(l.waiting, data)
	} else {
		l.Group.Receive(from, msg)
	}
}

func (l *liveLane) Flush() {
	for ; len(l.waiting) > 0 && l.Leading(); l.waiting = l.waiting[1:] {
		if _, err := l.Propose(l.waiting[0]); err != nil {
			panic(err)
		}
	}
	l.Group.Flush()
}

func (l *liveLane) Apply(_ uint64, data []byte) {
	if data != nil && l.Leading() {
		l.applied <- struct{}{}
	}
}

func (*liveLane) Restore(uint64, []byte)  {}
func (*liveLane) Readable(uint64, uint64) {}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// startLive runs three nodes in this process, with TLS over loopback and real files.
func startLive(b *testing.B, lanes int) (propose func(lane int, data []byte), applied <-chan struct{}) {
	authority, done := must(pki.NewAuthority()), make(chan struct{}, 1024)
	ids := []model.NodeID{node(1), node(2), node(3)}
	addresses := map[model.NodeID]string{}
	var listeners []net.Listener
	for _, id := range ids {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		listeners, addresses[id] = append(listeners, listener), listener.Addr().String()
	}
	var nodes []*live.Node
	for i, id := range ids {
		dir := must(disk.OpenDir(b.TempDir()))
		log := must(wal.Open(dir, wal.Options{}))
		n := must(live.Start(live.Config{
			TLS: must(authority.Credentials(pki.Identity{Node: id})), Listener: listeners[i], Peers: addresses, Log: slog.New(slog.DiscardHandler),
		}))
		b.Cleanup(func() { n.Close(); log.Close(); dir.Close() })
		for lane := range model.LaneID(lanes) {
			n.Spawn(actor.LanePort(lane), func(env actor.Env) actor.Actor {
				if lane == 0 {
					wal.Start(env, log)
				}
				l := &liveLane{applied: done}
				l.Group = New(env, Config{Lane: lane, Log: log, Founders: ids, Preferred: ids[lane%3]}, l)
				return l
			})
			time.Sleep(10 * ms) // lets the writer start first
		}
		nodes = append(nodes, n)
	}
	time.Sleep(3 * time.Second)
	return func(lane int, data []byte) {
		n := nodes[lane%3]
		n.Post(actor.Addr{Node: n.ID(), Port: actor.LanePort(model.LaneID(lane))}, data)
	}, done
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkCommitLatency(b *testing.B) {
	propose, applied := startLive(b, 1)
	var took []time.Duration
	for b.Loop() {
		start := time.Now()
		propose(0, make([]byte, 1<<10))
		<-applied
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
}

func BenchmarkThroughput(b *testing.B) {
	const inFlight = 4
	propose, applied := startLive(b, 1)
	data := make([]byte, 256<<10)
	for range inFlight {
		propose(0, data)
	}
	b.SetBytes(int64(len(data)))
	start := cpuTime()
	for b.Loop() {
		<-applied
		propose(0, data)
	}
	b.ReportMetric((cpuTime()-start).Seconds()/(float64(b.N*len(data))/1e9), "cpu-s/GB")
}

// BenchmarkIdle gives five lanes the two entries a second that an idle cluster has.
func BenchmarkIdle(b *testing.B) {
	const lanes = 5
	propose, applied := startLive(b, lanes)
	start := cpuTime()
	for b.Loop() {
		for lane := range lanes {
			propose(lane, make([]byte, 32))
		}
		for range lanes {
			<-applied
		}
		time.Sleep(500 * ms)
	}
	b.ReportMetric(100*(cpuTime()-start).Seconds()/b.Elapsed().Seconds()/3, "%core/node")
}
