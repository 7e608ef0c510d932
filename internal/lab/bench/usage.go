package bench

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node"
)

const (
	sampleEvery = time.Second
	// statusWait is how long a healthy node may take to report on a cluster that is not.
	statusWait = time.Second
	generator  = "generator"
)

// Usage is what the system and the generator consumed while the run was scored.
type Usage struct {
	SystemCores       float64 `json:"system_cores"`
	JournalCores      float64 `json:"journal_cores"`
	PeakMemoryMB      float64 `json:"peak_memory_mb"`
	GeneratorCores    float64 `json:"generator_cores"`
	GeneratorMemoryMB float64 `json:"generator_memory_mb"`
	// JournalBytesPerS is for one replica, and includes the carried bytes.
	JournalBytesPerS float64 `json:"journal_bytes_per_s"`
	CarriedBytesPerS float64 `json:"carried_bytes_per_s"`
	StampsPerS       float64 `json:"stamps_per_s"`
	// WorkPerS stays steady on a busy machine, where cores and waits do not.
	WorkPerS Work `json:"work_per_s"`
	Breakdown
}

// meter samples the nodes' own reports of their usage.
type meter struct {
	api   *client.Client
	sites *siteUsages

	mu    sync.Mutex
	nodes map[string]*metered
	usage Usage
	// probes is set once scoring has begun.
	probes *probes
}

type metered struct {
	last *reprisev1.NodeUsage
	// cpu is the processor time since scoring began, and recent that between the last two samples.
	cpu, recent float64
	// work is what it has done since scoring began.
	work Work
}

// run samples from the clock's zero, and scores the time between from and to.
func (m *meter) run(ctx context.Context, from, to time.Time) error {
	if err := m.sampleUntil(ctx, from); err != nil {
		return err
	}
	m.mu.Lock()
	for _, n := range m.nodes {
		n.cpu, n.work = 0, Work{}
	}
	m.probes = new(newProbes())
	m.mu.Unlock()
	from = time.Now()
	before, err := m.laneTotals(ctx)
	if err != nil {
		return err
	}
	if err := m.sampleUntil(ctx, to); err != nil {
		return err
	}
	seconds := time.Since(from).Seconds()
	after, err := m.laneTotals(ctx)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	u := &m.usage
	u.Breakdown = m.probes.breakdown()
	var work Work
	for name, n := range m.nodes {
		if name == generator {
			u.GeneratorCores = round(n.cpu/seconds, 2)
			continue
		}
		work = work.plus(n.work, 1)
		if u.SystemCores += n.cpu / seconds; strings.HasPrefix(name, model.Journal.String()) {
			u.JournalCores += n.cpu / seconds
		}
	}
	u.SystemCores, u.JournalCores = round(u.SystemCores, 2), round(u.JournalCores, 2)
	u.WorkPerS = work.per(seconds, 0)
	u.JournalBytesPerS = round(float64(after.Bytes-before.Bytes)/seconds, 0)
	u.CarriedBytesPerS = round(float64(after.CarriedBytes-before.CarriedBytes)/seconds, 0)
	u.StampsPerS = round(float64(after.Crossings-before.Crossings)/seconds, 0)
	return nil
}

func (m *meter) sampleUntil(ctx context.Context, end time.Time) error {
	for {
		last := !time.Now().Before(end)
		if err := m.sample(ctx); err != nil || last {
			return err
		}
		if err := sleep(ctx, min(sampleEvery, time.Until(end))); err != nil {
			return err
		}
	}
}

func (m *meter) sample(ctx context.Context) error {
	list, err := client.CallSlow(ctx, m.api, statusWait, client.API.ListNodeUsage, &reprisev1.ListNodeUsageRequest{})
	if err != nil {
		return fmt.Errorf("asking for the nodes' usage: %w", err)
	}
	own := node.Usage()
	own.Node = generator
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.probes != nil {
		m.probes.begin(time.Now())
	}
	for _, now := range append(list.Nodes, own) {
		n := m.nodes[now.Node]
		if n == nil {
			n = &metered{last: now}
			m.nodes[now.Node] = n
		}
		n.recent, n.work = now.CpuSeconds, n.work.plus(workOf(now), 1)
		if now.StartedAt.AsTime().Equal(n.last.StartedAt.AsTime()) {
			n.recent, n.work = n.recent-n.last.CpuSeconds, n.work.plus(workOf(n.last), -1)
		}
		if m.probes != nil {
			m.probes.add(n.last, now)
		}
		n.cpu, n.last = n.cpu+n.recent, now
	}
	m.sites.addTo(m.probes)
	var resident uint64
	for _, now := range list.Nodes {
		resident += now.ResidentBytes
	}
	m.usage.PeakMemoryMB = max(m.usage.PeakMemoryMB, float64(resident/1e6))
	m.usage.GeneratorMemoryMB = max(m.usage.GeneratorMemoryMB, float64(own.ResidentBytes/1e6))
	return nil
}

// busiest returns the node that used the most processor time of late.
func (m *meter) busiest() (name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	most := -1.0
	for candidate, n := range m.nodes {
		if candidate != generator && n.recent > most {
			name, most = candidate, n.recent
		}
	}
	return name
}

func (m *meter) laneTotals(ctx context.Context) (*reprisev1.LaneStatus, error) {
	status, err := awaitStatus(ctx, m.api, "every lane to have a leader", allLed)
	total := &reprisev1.LaneStatus{}
	for _, lane := range status.GetLanes() {
		total.Bytes += lane.Bytes
		total.CarriedBytes += lane.CarriedBytes
		total.Crossings += lane.Crossings
	}
	return total, err
}
