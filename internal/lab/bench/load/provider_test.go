package load

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/lab/bench/oracle"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// recorder is an agent whose devices are all held by job 1.
type recorder struct {
	agent.Reporter
	window  agent.Window
	results func(device int, r *agent.Result)
	down    int
}

func (r *recorder) Result(device int, result *agent.Result) *agent.Window {
	r.results(device, result)
	return &r.window
}

func (r *recorder) Outage(o agent.Outage) {
	if o.ForGood {
		r.down += len(o.Devices)
	}
}

func (r *recorder) Up(devices []int) { r.down -= len(devices) }

func startProvider(t testing.TB, file string, change func(*workload.Workload)) *provider {
	w, err := workload.Load("../../../../workloads/"+file, 1)
	if err != nil {
		t.Fatal(err)
	}
	change(w)
	s := &shared{plan: traffic.NewPlan(w, "test")}
	s.clock.start(time.Now())
	return newProvider(s, 0)
}

func TestDevicesFollowTheEvents(t *testing.T) {
	p := startProvider(t, "stream.json", func(w *workload.Workload) {
		w.DurationS, w.Classes = 8, w.Classes[:1]
		w.Classes[0].Pools[0].CrashesPerHour = 0
		w.Events = []workload.Event{
			{Period: workload.Period{AtS: 1, ForS: 1}, Kind: workload.Burst, Arg: 2},
			{Period: workload.Period{AtS: 3, ForS: 1}, Kind: workload.Outage},
			{Period: workload.Period{AtS: 5, ForS: 1}, Kind: workload.Hold},
		}
	})
	var now time.Duration
	var produced, reported [9]float64
	var offered traffic.Totals
	report := &recorder{window: agent.Window{Cell: model.CellOf(1, 0, 1)}, results: func(_ int, r *agent.Result) {
		produced[p.clock.since(r.At)/time.Second]++
		reported[now/time.Second]++
		in, ok := p.plan.Remake(r.Tag)
		if !ok || in.Noisy != (r.Flags&model.FlagNoisy != 0) {
			t.Fatalf("tag %d does not give back its input", r.Tag)
		}
		p.plan.Enter(&offered, in)
	}}
	for ; now < 9*time.Second; now += tick {
		p.Poll(p.clock.wall(now), report)
		if inOutage := now > 3*time.Second && now <= 4*time.Second; inOutage != (report.down == 10) {
			t.Fatalf("%d devices are down at %v", report.down, now)
		}
	}
	const perSecond = 10 * 4000
	for second, want := range [][2]float64{{1, 1}, {2, 2}, {1, 1}, {0, 0}, {1, 1}, {1, 0}, {1, 2}, {1, 1}, {0, 0}} {
		if math.Abs(produced[second]/perSecond-want[0]) > 0.03 || math.Abs(reported[second]/perSecond-want[1]) > 0.03 {
			t.Errorf("second %d: %v produced and %v reported, want %v times %d", second, produced[second], reported[second], want, perSecond)
		}
	}
	if *p.byJob[1] != offered {
		t.Errorf("the totals are %+v, but the tags give %+v", p.byJob[1], offered)
	}
	for _, in := range p.open {
		if in.Due > 5*time.Second && in.Due < 6*time.Second {
			t.Fatalf("a held result is due at %v, before its release", in.Due)
		}
	}
}

func TestAHoldKeepsBackResultsButNoFailure(t *testing.T) {
	p := startProvider(t, "other/many-providers.json", func(w *workload.Workload) {
		w.Classes[0].Pools[0].ResultsPerS = 100
		w.Events = []workload.Event{
			{Period: workload.Period{AtS: 1, ForS: 4}, Kind: workload.Hold},
			{Period: workload.Period{AtS: 2, ForS: 1}, Kind: workload.Outage},
		}
	})
	var produced [6]int
	report := &recorder{results: func(_ int, r *agent.Result) { produced[p.clock.since(r.At)/time.Second]++ }}
	var changedAt []time.Duration
	for now := time.Duration(0); now < 6*time.Second; {
		before := report.down
		next := p.Poll(p.clock.wall(now), report).Next
		if report.down != before {
			changedAt = append(changedAt, now.Truncate(10*tick))
		}
		now = p.clock.since(next)
	}
	if !slices.Equal(changedAt, []time.Duration{2 * time.Second, 3 * time.Second}) || produced[2] > 0 || min(produced[1], produced[3]) < 50 {
		t.Errorf("the device failed and returned at %v, and produced %v in each second", changedAt, produced)
	}
}

func TestAQuietProviderSleepsUntilItsNextResult(t *testing.T) {
	p := startProvider(t, "other/many-providers.json", func(*workload.Workload) {})
	var now time.Duration
	polls, results := 0, 0
	report := &recorder{results: func(_ int, r *agent.Result) {
		if results++; now-p.clock.since(r.At) > tick {
			t.Errorf("the result of %v was reported at %v", p.clock.since(r.At), now)
		}
	}}
	for next := p.clock.wall(0); next != 0; polls++ {
		now = p.clock.since(next)
		next = p.Poll(next, report).Next
	}
	if results < 40 || polls > results+2 {
		t.Errorf("%d polls for %d results", polls, results)
	}
}

func TestARouteEndsWithItsLastDistinctReply(t *testing.T) {
	p := startProvider(t, "small.json", func(*workload.Workload) {})
	const wide = 4
	in := traffic.Input{Tag: 5 * p.plan.SampledBit(), Class: wide, Sampled: true}
	due, fanout := 3*time.Second, int64(p.plan.Classes[wide].Fanout)
	p.offer(1, p.totals(1), in, due)
	p.reply(in.Tag, due+time.Millisecond)
	for j := range fanout {
		if p.waits[wide].Route.Count() > 0 {
			t.Fatalf("the route ended after %d of its %d replies", j, fanout)
		}
		for range 2 {
			p.reply(in.Tag+oracle.Onward+fanout+j, due+time.Duration(j+1)*time.Millisecond)
		}
	}
	if w := &p.waits[wide]; w.First.Longest() != time.Millisecond || w.Route.Longest() != 16*time.Millisecond || len(p.open) > 0 {
		t.Errorf("first wait %v, route wait %v, %d open", w.First.Longest(), w.Route.Longest(), len(p.open))
	}
}

func BenchmarkResults(b *testing.B) {
	p := startProvider(b, "stream.json", func(w *workload.Workload) { w.DurationS = 1e5 })
	results := 0
	report := &recorder{results: func(int, *agent.Result) { results++ }}
	for now := time.Duration(0); results < b.N; now += tick {
		p.Poll(p.clock.wall(now), report)
	}
}
