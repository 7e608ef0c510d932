package load

import (
	"context"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
)

// statsPoll is how often the clients' counts are read.
const statsPoll = 100 * time.Millisecond

// Rates says what happened when.
type Rates struct {
	// DueStarts and Dropped count by the time at which a job fell due. Starts count when it was accepted, and Ends when its end was reported.
	DueStarts, Dropped, Starts, Ends waits.Counts
	// Messages estimates those whose routes had ended, from the sampled inputs.
	Messages waits.Counts
	// Refusals and Repeats are those of client.Stats.
	Refusals, Repeats waits.Counts
	// Lag is how late the generator itself woke, which no cluster can cause but by taking its cores.
	Lag waits.Timeline
}

func (r *roster) note(change func(*Rates)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.rates)
}

// start is a job that fell due, and its wait to be accepted. That of one which was dropped is endless.
type start struct{ due, wait time.Duration }

// countStarts adds them to the rates once the slots have stopped, and returns each class's waits.
func (r *roster) countStarts(rates *Rates) []Waits {
	classes := make([]Waits, len(r.slots))
	for _, s := range slices.Concat(r.slots...) {
		for _, each := range s.starts {
			if rates.DueStarts.Add(each.due, 1); each.wait == waits.Infinite {
				rates.Dropped.Add(each.due, 1)
			} else {
				rates.Starts.Add(each.due+each.wait, 1)
			}
			if each.due >= r.plan.WarmUp() {
				classes[s.class].Submit.Add(each.due, each.wait)
			}
		}
	}
	return classes
}

// sampleClients reads the counts of the workload's clients until the end of the run.
func (g *Generator) sampleClients(ctx context.Context) {
	total := func() (sum client.Stats) {
		for _, c := range append([]*client.Client{g.operator}, g.clients.own...) {
			stats := c.Stats()
			sum.Refusals, sum.Repeats = sum.Refusals+stats.Refusals, sum.Repeats+stats.Repeats
		}
		return sum
	}
	last := total()
	for at := time.Duration(0); at < g.plan.Duration() && g.clock.until(ctx, at+statsPoll); at += statsPoll {
		lag, next := g.clock.now()-at-statsPoll, total()
		g.roster.note(func(rates *Rates) {
			rates.Lag.Add(at, lag)
			rates.Refusals.Add(at, next.Refusals-last.Refusals)
			rates.Repeats.Add(at, next.Repeats-last.Repeats)
		})
		last = next
	}
}
