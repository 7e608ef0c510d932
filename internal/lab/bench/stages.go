package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/stages"
)

// Breakdown says where routes waited, and what the machines' hosts took.
type Breakdown struct {
	Stages []StageReport `json:"stages"`
	// Machines begins with the one that lost the largest share.
	Machines    []MachineReport `json:"machines"`
	StolenCores float64         `json:"stolen_cores"`
	// Peaks has one for each sample, so that a slow second can be traced to a stage and a node.
	Peaks []Peaks `json:"peaks"`
}

// Peaks has each stage's longest time in the second before a sample, by the stage's name.
type Peaks struct {
	At     time.Time       `json:"at"`
	Stages map[string]Peak `json:"stages"`
}

// Peak is a time, and the node that took it.
type Peak struct {
	MS   Millis `json:"ms"`
	Node string `json:"node"`
}

// StageReport is one stage's times on all nodes.
type StageReport struct {
	Name    string `json:"name"`
	Samples uint64 `json:"samples"`
	P50MS   Millis `json:"p50_ms"`
	P90MS   Millis `json:"p90_ms"`
	P99MS   Millis `json:"p99_ms"`
	// LongestMS shows a stall of a stage that takes one thing at a time, which is only one sample.
	LongestMS Millis `json:"longest_ms"`
	// WorstNode has the highest p99 among those with enough samples for one.
	WorstNode  string `json:"worst_node,omitempty"`
	WorstP99MS Millis `json:"worst_node_p99_ms"`
}

// MachineReport is how one machine's processors spent the run, whatever ran there.
type MachineReport struct {
	Nodes       []string `json:"nodes"`
	Cores       uint32   `json:"cores"`
	BusyCores   float64  `json:"busy_cores"`
	StolenCores float64  `json:"stolen_cores"`
}

// probes adds up what the processes of a run report between samples.
type probes struct {
	times    map[string]*[stages.Count]stages.Histogram
	machines map[string]*watchedMachine
	peaks    []Peaks
}

type watchedMachine struct {
	first, last *reprisev1.MachineUsage
	nodes       map[string]bool
}

func newProbes() probes {
	return probes{map[string]*[stages.Count]stages.Histogram{}, map[string]*watchedMachine{}, nil}
}

// begin opens a sample.
func (p *probes) begin(at time.Time) { p.peaks = append(p.peaks, Peaks{at, map[string]Peak{}}) }

// add takes what a node has done between two of its reports.
func (p *probes) add(before, now *reprisev1.NodeUsage) {
	if p.times[now.Node] == nil {
		p.times[now.Node] = new([stages.Count]stages.Histogram)
	}
	restarted := !now.StartedAt.AsTime().Equal(before.StartedAt.AsTime())
	peaks := p.peaks[len(p.peaks)-1].Stages
	for stage := range stages.Count {
		total, earlier := &p.times[now.Node][stage], timesOf(before, stage)
		for bucket, n := range timesOf(now, stage) {
			if !restarted {
				n -= min(n, earlier[bucket])
			}
			total[bucket] += n
			if n > 0 && ms(stages.Bound(bucket)) > peaks[stage.String()].MS {
				peaks[stage.String()] = Peak{ms(stages.Bound(bucket)), now.Node}
			}
		}
	}
	if now.Machine == nil {
		return
	}
	m := p.machines[now.Machine.Id]
	if m == nil {
		m = &watchedMachine{first: now.Machine, nodes: map[string]bool{}}
		if before.Machine.GetId() == now.Machine.Id {
			m.first = before.Machine
		}
		p.machines[now.Machine.Id] = m
	}
	m.last, m.nodes[now.Node] = now.Machine, true
}

func timesOf(u *reprisev1.NodeUsage, stage stages.Stage) (h stages.Histogram) {
	copy(h[:], u.Stages[stage.String()].GetCounts())
	return h
}

func (p *probes) breakdown() (b Breakdown) {
	const enough = 100
	b.Peaks = p.peaks
	for stage := range stages.Count {
		report := StageReport{Name: stage.String()}
		var all stages.Histogram
		for _, node := range slices.Sorted(maps.Keys(p.times)) {
			h := &p.times[node][stage]
			if p99 := ms(h.Percentile(0.99)); h.Samples() >= enough && p99 > report.WorstP99MS {
				report.WorstNode, report.WorstP99MS = node, p99
			}
			for bucket, n := range h {
				all[bucket] += n
			}
		}
		report.Samples, report.P50MS, report.P99MS = all.Samples(), ms(all.Percentile(0.5)), ms(all.Percentile(0.99))
		report.P90MS, report.LongestMS = ms(all.Percentile(0.9)), ms(all.Percentile(1))
		b.Stages = append(b.Stages, report)
	}
	for _, m := range p.machines {
		busy, stolen := m.last.BusySeconds-m.first.BusySeconds, m.last.StolenSeconds-m.first.StolenSeconds
		if seconds := (busy + stolen + m.last.IdleSeconds - m.first.IdleSeconds) / float64(m.last.Cores); seconds > 0 {
			b.Machines = append(b.Machines, MachineReport{slices.Sorted(maps.Keys(m.nodes)), m.last.Cores, round(busy/seconds, 2), round(stolen/seconds, 2)})
			b.StolenCores = round(b.StolenCores+stolen/seconds, 2)
		}
	}
	slices.SortFunc(b.Machines, func(x, y MachineReport) int {
		return cmp.Or(cmp.Compare(y.StolenCores/float64(y.Cores), x.StolenCores/float64(x.Cores)), slices.Compare(x.Nodes, y.Nodes))
	})
	return b
}

func (b *Breakdown) writeStages(w io.Writer) {
	fmt.Fprintln(w, "\nSTAGES (ms)\tSAMPLES\tP50\tP90\tP99\tLONGEST\tWORST NODE'S P99")
	for _, s := range b.Stages {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%s\t%s %s\n", s.Name, s.Samples, s.P50MS.fine(), s.P90MS.fine(), s.P99MS.fine(), s.LongestMS.fine(), s.WorstP99MS.fine(), s.WorstNode)
	}
	if fmt.Fprintln(w); len(b.Machines) > 0 {
		worst := b.Machines[0]
		fmt.Fprintf(w, "stolen\t%.2f cores in all; most on the machine of %s (1 of %d), %.2f of its %d\n",
			b.StolenCores, worst.Nodes[0], len(b.Machines), worst.StolenCores, worst.Cores)
	}
}

// fine shows a time that may be far below a millisecond.
func (m Millis) fine() string {
	if m == 0 || m >= 10 {
		return m.String()
	}
	return fmt.Sprintf("%.2f", float64(m))
}
