package floor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	oneWay   = 10 * time.Millisecond
	trip     = 2 * oneWay
	syncTime = 3 * time.Millisecond
)

// grid is two lanes of five replicas and three workers each, under a fake clock, where only hops and syncs take time.
type grid struct {
	layout Layout
	// slow stations take a second longer over all that they send.
	slow      []string
	listeners map[string]pipes
}

type pipes struct {
	net.Listener
	conns chan net.Conn
	ended <-chan struct{}
}

func (p pipes) Close() error { return nil }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.ended:
		time.Sleep(time.Nanosecond) // Every context that follows from this one ends first.
		return nil, net.ErrClosed
	}
}

// distant delays each write, and keeps their order.
type distant struct {
	net.Conn
	delay time.Duration
	last  chan struct{}
	sent  *sync.WaitGroup
}

func (d *distant) Write(data []byte) (int, error) {
	data, before, done := slices.Clone(data), d.last, make(chan struct{})
	d.last = done
	d.sent.Go(func() {
		defer close(done)
		if time.Sleep(d.delay); before != nil {
			<-before
		}
		_, _ = d.Conn.Write(data)
	})
	return len(data), nil
}

type (
	slowFS   struct{ disk.FS }
	slowFile struct{ disk.File }
)

func (slowFS) Create(string) (disk.File, error)            { return slowFile{}, nil }
func (slowFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (slowFile) Close() error                              { return nil }
func (slowFile) Sync() error                               { time.Sleep(syncTime); return nil }

func onGrid(t *testing.T, slow []string, test func(*Driver)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		g := &grid{slow: slow, listeners: map[string]pipes{}}
		for _, lane := range []string{"a", "b"} {
			var names []string
			for i := range 8 {
				names = append(names, fmt.Sprint(lane, i))
				g.listeners[names[i]] = pipes{conns: make(chan net.Conn), ended: ctx.Done()}
			}
			g.layout.Lanes = append(g.layout.Lanes, Lane{names[0], names[1:5], [][]string{names[5:]}})
			g.layout.Gateways = append(g.layout.Gateways, names[:5]...)
		}
		var running sync.WaitGroup
		defer running.Wait()
		defer time.Sleep(time.Minute)
		defer end()
		for name, listener := range g.listeners {
			running.Go(func() {
				if err := Serve(ctx, listener, g.dialFrom(name, &running), slowFS{}); err != nil {
					t.Error(err)
				}
			})
		}
		d, err := Connect(ctx, g.layout, g.dialFrom("", &running), func(_, to string) string { return to })
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		test(d)
	})
}

func (g *grid) dialFrom(from string, sent *sync.WaitGroup) Dial {
	end := func(conn net.Conn, sender string) net.Conn {
		if slices.Contains(g.slow, sender) {
			return &distant{Conn: conn, delay: oneWay + time.Second, sent: sent}
		}
		return &distant{Conn: conn, delay: oneWay, sent: sent}
	}
	return func(_ context.Context, to string) (net.Conn, error) {
		near, far := net.Pipe()
		g.listeners[to].conns <- end(far, to)
		return end(near, from), nil
	}
}

// These times are the yardstick, as journal/floor.md derives it. They must not change with the route.
func TestAChainWaitsForItsHopsQuorumsAndSyncs(t *testing.T) {
	for _, c := range []struct {
		name, gateway string
		paths         [][]int
		slow          []string
		want          time.Duration
	}{
		{"a reply", "", [][]int{{0}}, nil, 2*trip + syncTime},
		{"a call inside a lane", "", [][]int{{0, 0, 0}}, nil, 4*trip + syncTime},
		{"a call across lanes", "", [][]int{{0, 1, 0}}, nil, 5*trip + 3*syncTime},
		{"a client's reply", "b2", [][]int{{0}}, nil, 3*trip + syncTime},
		{"a client's reply through the leader", "a0", [][]int{{0}}, nil, 2*trip + syncTime},
		{"a client's call across lanes", "a1", [][]int{{0, 1, 0}}, nil, 6*trip + 3*syncTime},
		{"the longest branch", "", [][]int{{0}, {0, 0}, {0, 1, 1}}, nil, 9*oneWay + 2*syncTime},
		{"two slow followers and a slow worker", "", [][]int{{0}}, []string{"a1", "a2", "a5"}, 2*trip + syncTime},
		{"three slow followers", "", [][]int{{0}}, []string{"a1", "a2", "a3"}, 2*trip + syncTime + time.Second},
		{"three slow followers, once inside a lane", "", [][]int{{0, 0, 0}}, []string{"a1", "a2", "a3"}, 4*trip + syncTime + time.Second},
		{"two slow workers", "", [][]int{{0}}, []string{"a5", "a6"}, 2*trip + time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			onGrid(t, c.slow, func(d *Driver) {
				var timing Timing
				d.send(&chain{timing: &timing}, frame{Kind: input, Gateway: c.gateway, Paths: c.paths})
				time.Sleep(time.Minute)
				d.mu.Lock()
				defer d.mu.Unlock()
				if got := timing.Waits.Longest(); got != c.want || timing.Waits.Count() != 1 {
					t.Errorf("%d chains ended, after %v and not %v", timing.Waits.Count(), got, c.want)
				}
			})
		})
	}
}

func corvane(t *testing.T) *traffic.Plan {
	w, err := workload.Load("../../../../workloads/corvane.json", 10)
	if err != nil {
		t.Fatal(err)
	}
	return traffic.NewPlan(w, "test")
}

func TestEachClassIsTimedInsideALaneAndAcrossLanes(t *testing.T) {
	plan := corvane(t)
	if shapes := Shapes(plan, 1); len(shapes) != 5 {
		t.Errorf("one lane has the shapes %+v", shapes)
	}
	shapes := Shapes(plan, 2)
	// The linked loop and the split job come twice.
	trips := []int{4, 5, 2, 2, 2, 4, 5}
	onGrid(t, nil, func(d *Driver) {
		timings, err := d.Time(t.Context(), shapes, time.Now(), time.Second, 6*time.Second, time.Second)
		if err != nil || len(timings) != len(trips) {
			t.Fatal(len(timings), err)
		}
		for i, timing := range timings {
			if median := timing.Waits.Percentile(0.5); int(median/trip) != trips[i] || timing.Waits.Count() < 2*chainsPerS || timing.Lost > 0 {
				t.Errorf("%+v has a median of %v in %d chains, and lost %d", shapes[i], median, timing.Waits.Count(), timing.Lost)
			}
		}
	})
}

func TestChainsThatDoNotEndAreCountedApart(t *testing.T) {
	shapes := Shapes(corvane(t), 1)[1:2]
	onGrid(t, []string{"a0", "b0"}, func(d *Driver) {
		timings, err := d.Time(t.Context(), shapes, time.Now(), 0, time.Second/2, trip)
		if err != nil || timings[0].Lost == 0 || timings[0].Waits.Count() > 0 {
			t.Error(timings, err)
		}
	})
}

func TestASplitRouteVisitsALaneForEachChangeOfPart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		class                          workload.Class
		group, parts, branches, visits int
	}{
		{workload.Class{Shape: workload.Stream, Processes: 8}, 1, 4, 1, 1},
		{workload.Class{Shape: workload.Loop, Processes: 8, Fanout: 3}, 2, 1, 1, 1},
		// With two parts and groups of one, every hop crosses.
		{workload.Class{Shape: workload.Loop, Processes: 8, Fanout: 3}, 1, 2, 1, 7},
		{workload.Class{Shape: workload.Sweep, Processes: 32, Fanout: 8}, 1, 2, 8, 3},
		{workload.Class{Shape: workload.Wide, Processes: 64, Fanout: 16}, 1, 2, 16, 3},
		{workload.Class{Shape: workload.Pipeline, Processes: 10, Fanout: 4, Linked: true}, 3, 3, 1, 5},
		// The fourth part holds no stage.
		{workload.Class{Shape: workload.Pipeline, Processes: 100, Fanout: 4}, 3, 4, 1, 3},
	} {
		shape := Shape{Across: true, class: &c.class, partOf: func(p int) int { return p / c.group % c.parts }}
		for range 20 {
			paths := shape.paths(random, 8, false)
			if len(paths) != c.branches || slices.ContainsFunc(paths, func(p []int) bool { return len(p) != c.visits || p[0] != paths[0][0] }) {
				t.Fatalf("%s in %d parts takes %v", c.class.Shape, c.parts, paths)
			}
		}
	}
}

func TestOnlyTheFirstVisitCarriesAnInputsBytes(t *testing.T) {
	var e entry
	sent := e.split(frame{Paths: [][]int{{0}, {0, 0}, {0, 1}, {0, 1, 0}}, Payload: make([]byte, 1<<20), SendsBytes: 64})
	var sizes []int
	for _, out := range slices.Concat(e.inward, e.outward) {
		sizes = append(sizes, len(out.Payload))
	}
	if sent != 3*64 || !slices.Equal(sizes, []int{64, 0, 2 * 64}) {
		t.Errorf("its outputs have %v bytes, and %d in all", sizes, sent)
	}
}
