package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"
)

// outcome is what one process reports.
type outcome struct {
	// Usage is for each second.
	Usage usage
	Tally tally
}

var usageNames = [...]string{"frames/s", "MB/s", "syncs/s", "cores", "host cores", "stolen"}

type usage [len(usageNames)]float64

// usage also reads the whole machine's time, which includes that of its network.
func (m *member) usage() usage {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // it fails only on a bad argument
	var user, nice, system, idle, waiting, hard, soft, stolen float64
	text, _ := os.ReadFile("/proc/stat") // all stay 0 on a system without it
	_, _ = fmt.Sscanf(string(text), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &waiting, &hard, &soft, &stolen)
	const ticks = 100
	sent := m.node.Stats()
	return usage{
		float64(sent.FramesSent), float64(sent.BytesSent) / 1e6, float64(m.syncs.Load()),
		time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds(), (user + nice + system + hard + soft) / ticks, stolen / ticks,
	}
}

func sum(outcomes []outcome) tally {
	all := newTally()
	for _, o := range outcomes {
		t := o.Tally
		all.Inputs, all.Replies = all.Inputs+t.Inputs, all.Replies+t.Replies
		all.Wrong, all.Early, all.Missing = all.Wrong+t.Wrong, all.Early+t.Early, all.Missing+t.Missing
		for r, waits := range t.Waits {
			for wait, count := range waits {
				all.Waits[r][wait] += count
			}
		}
	}
	return all
}

// quantile returns a wait in milliseconds, and how many there are.
func quantile(waits map[int]int, share float64) (ms float64, total int) {
	for _, count := range waits {
		total += count
	}
	seen := 0
	for _, wait := range slices.Sorted(maps.Keys(waits)) {
		if seen += waits[wait]; float64(seen) >= share*float64(total) {
			return float64(wait+1) * waitUnit.Seconds() * 1e3, total
		}
	}
	return 0, 0
}

// report prints a run's results, and returns an error if a check failed. Hosts' figures mean something only if each process has its own.
func (p *plan) report(to io.Writer, outcomes []outcome, ownHosts bool) error {
	all, w := sum(outcomes), tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintf(w, "== %s, x%g: %d inputs, %d replies; %d wrong, %d early, %d missing\n", p.mode, p.scale, all.Inputs, all.Replies, all.Wrong, all.Early, all.Missing)
	for r, waits := range all.Waits {
		p50, count := quantile(waits, 0.5)
		p99, _ := quantile(waits, 0.99)
		if fmt.Fprintf(w, "%s\tp50 %.1f ms\tp99 %.1f ms\tof %d", routeNames[r], p50, p99, count); p.roundTrip > 0 {
			fmt.Fprintf(w, "\tp50 %.2f round trips", p50/1e3/p.roundTrip.Seconds())
		}
		fmt.Fprintln(w)
	}
	names := usageNames[:]
	if !ownHosts {
		names = names[:4]
	}
	fmt.Fprint(w, "\nsum (most)")
	for _, name := range names {
		fmt.Fprint(w, "\t", name)
	}
	for _, role := range []string{"agent", "leader", "replica", "worker", "all"} {
		var total, most usage
		count := 0
		for process, o := range outcomes {
			if role == "all" || role == p.role(process) {
				count++
				for i, value := range o.Usage {
					total[i], most[i] = total[i]+value, max(most[i], value)
				}
			}
		}
		fmt.Fprintf(w, "\n%d %s", count, role)
		for i := range names {
			fmt.Fprintf(w, "\t%.*f (%.*f)", i/3*2, total[i], i/3*2, most[i])
		}
	}
	if fmt.Fprintln(w); all.Wrong+all.Early+all.Missing > 0 || all.Replies == 0 {
		return fmt.Errorf("mode %s failed its checks", p.mode)
	}
	return nil
}
