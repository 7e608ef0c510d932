package audit

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/audit/judge"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// Report is the outcome of an audit.
type Report struct {
	Scenario     string `json:"scenario"`
	Seed         uint64 `json:"seed"`
	ChecksFailed int    `json:"checks_failed"`
	// LongestStallMs is the longest under the fault of a single node.
	LongestStallMs int64  `json:"longest_stall_ms"`
	PeakMemoryMiB  uint64 `json:"peak_node_memory_mib"`
	*judge.Verdict
}

// NewReport judges a trace.
func NewReport(t *trace.Trace) *Report {
	r := &Report{Scenario: t.Scenario, Seed: t.Seed, Verdict: judge.Judge(t)}
	for _, result := range r.Results {
		r.ChecksFailed += min(result.Violations, 1)
	}
	for _, stall := range r.Stalls {
		if stall.Single {
			r.LongestStallMs = max(r.LongestStallMs, stall.RouteMs)
		}
	}
	for _, peak := range t.PeakMemory {
		r.PeakMemoryMiB = max(r.PeakMemoryMiB, peak>>20)
	}
	return r
}

// WriteText prints the report for people.
func (r *Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(r.Stalls) > 0 {
		fmt.Fprintln(w, "AT\tFAULT\tNODE\tROUTE STALL\tEPOCH GAP\tHEALTHY AFTER")
		for _, s := range r.Stalls {
			fmt.Fprintf(w, "%s\t%s\t%s\t%d ms\t%d ms\t%d ms\n", s.At.Format(time.TimeOnly), s.Fault, s.Node, s.RouteMs, s.EpochMs, s.SettleMs)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintln(w, "CHECK\tCOMPARED\tVIOLATIONS")
	for _, result := range r.Results {
		fmt.Fprintf(w, "%s\t%d\t%d\n", result.Check, result.Compared, result.Violations)
	}
	fmt.Fprintln(w)
	for _, result := range r.Results {
		for _, example := range result.Examples {
			fmt.Fprintf(w, "%s: %s\n", result.Check, example)
		}
	}
	fmt.Fprintf(w, "Scenario %s, seed %d: %d inputs (%d rejected, %d replies lost), %d records, %d logged faults.\n",
		r.Scenario, r.Seed, r.Inputs, r.Rejected, r.LostReplies, r.Records, r.Faults)
	fmt.Fprintf(w, "%d results were spread to other parts, windows moved %d times, and %d commands ran in those.\n", r.Spread, r.Moves, r.MovedCommands)
	fmt.Fprintf(w, "The largest fault revoked %d reservations, in an epoch of %d records. The largest node held %d MiB.\n",
		r.MostRevoked, r.MostRecords, r.PeakMemoryMiB)
	return w.Flush()
}
