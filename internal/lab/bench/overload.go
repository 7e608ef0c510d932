package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/lab/hog"
)

// recoveredWait is the route p99 within which a second counts as recovered.
const recoveredWait = 50 * time.Millisecond

// Overload is the part of a report that shows whether the cluster keeps up, and how soon it does again.
type Overload struct {
	Pace
	DroppedStarts uint64 `json:"dropped_starts"`
	SubmitP99MS   Millis `json:"submit_p99_ms"`
	// GeneratorLagMS is the longest that the generator overslept.
	GeneratorLagMS Millis `json:"generator_lag_ms"`
	// RecoveryS is the longest of the disturbances'.
	RecoveryS    *float64      `json:"recovery_s"`
	Disturbances []Disturbance `json:"disturbances"`
	PaceBySecond []Pace        `json:"pace_by_second"`
	Hog          *hog.Tally    `json:"hog,omitempty"`
}

// Pace holds the rates of some period.
type Pace struct {
	OfferedStartsPerS    float64 `json:"offered_starts_per_s"`
	StartsPerS           float64 `json:"starts_per_s"`
	EndsPerS             float64 `json:"ends_per_s"`
	FinishedMessagesPerS float64 `json:"finished_messages_per_s"`
	RefusalsPerS         float64 `json:"refusals_per_s"`
	RepeatsPerS          float64 `json:"repeats_per_s"`
}

// Disturbance is some node faults and changes of the load, with no whole second of calm between them.
type Disturbance struct {
	Causes []string `json:"causes"`
	workload.Period
	Pace
	// RecoveryS runs from its end until every second's route p99 stays within recoveredWait. It is nil if the run
	// has no whole second left, and endless if the last before the next disturbance, or the run's end, is still slow.
	RecoveryS *float64 `json:"recovery_s"`
}

func paceOf(r *load.Rates, from, to time.Duration) Pace {
	perS := func(c waits.Counts) float64 { return round(c.PerS(from, to), 1) }
	return Pace{perS(r.DueStarts), perS(r.Starts), perS(r.Ends), perS(r.Messages), perS(r.Refusals), perS(r.Repeats)}
}

func (p Pace) String() string {
	return fmt.Sprintf("%.0f of %.0f starts, %.0f ends, %.0f finished messages, %.0f refusals and %.0f repeats a second",
		p.StartsPerS, p.OfferedStartsPerS, p.EndsPerS, p.FinishedMessagesPerS, p.RefusalsPerS, p.RepeatsPerS)
}

// addOverload needs the report's waits.
func (r *Report) addOverload(w *workload.Workload, o *load.Outcome) {
	r.Overload = Overload{
		Pace: paceOf(&o.Rates, w.WarmUp(), w.Duration()), DroppedStarts: o.Rates.Dropped.Total(),
		GeneratorLagMS: ms(o.Rates.Lag.Longest()), Hog: o.Hog, Disturbances: disturbances(w.Events, r.NodeFaults),
	}
	for _, c := range r.Classes {
		r.SubmitP99MS = max(r.SubmitP99MS, c.Submit.P99MS)
	}
	for to := time.Second; to <= w.Duration(); to += time.Second {
		r.PaceBySecond = append(r.PaceBySecond, paceOf(&o.Rates, to-time.Second, to))
	}
	for i := range r.Disturbances {
		d, calmUntilS := &r.Disturbances[i], w.DurationS
		if i+1 < len(r.Disturbances) {
			calmUntilS = r.Disturbances[i+1].AtS
		}
		d.Pace, d.RecoveryS = paceOf(&o.Rates, d.Start(), d.End()), recovery(r.RouteP99BySecondMS, d.AtS+d.ForS, calmUntilS)
		if d.RecoveryS != nil && (r.RecoveryS == nil || *d.RecoveryS > *r.RecoveryS) {
			r.RecoveryS = d.RecoveryS
		}
	}
}

func disturbances(events []workload.Event, faults []NodeFaultReport) (merged []Disturbance) {
	var each []Disturbance
	for _, e := range events {
		if e.ChangesLoad() {
			each = append(each, Disturbance{Causes: []string{e.Kind}, Period: e.Period})
		}
	}
	for _, f := range faults {
		each = append(each, Disturbance{Causes: []string{f.Kind + " of " + f.Node}, Period: f.Period})
	}
	slices.SortStableFunc(each, func(a, b Disturbance) int { return cmp.Compare(a.AtS, b.AtS) })
	for _, d := range each {
		if n := len(merged); n > 0 && math.Floor(d.AtS) <= math.Ceil(merged[n-1].AtS+merged[n-1].ForS) {
			last := &merged[n-1]
			last.Causes, last.ForS = append(last.Causes, d.Causes...), max(last.ForS, round(d.AtS+d.ForS-last.AtS, 3))
		} else {
			merged = append(merged, d)
		}
	}
	return merged
}

// recovery judges the seconds that overlap a calm, but for one that its end cuts.
func recovery(p99BySecond []Millis, fromS, toS float64) *float64 {
	end := int(toS)
	if float64(end) <= math.Ceil(fromS) {
		return nil
	}
	for second := min(end, len(p99BySecond)) - 1; second >= int(fromS); second-- {
		switch {
		case p99BySecond[second] <= ms(recoveredWait):
		case second == end-1:
			return new(waits.Infinite.Seconds())
		default:
			return new(round(float64(second+1)-fromS, 3))
		}
	}
	return new(0.0)
}

func (o *Overload) writeOverload(w io.Writer) {
	fmt.Fprintf(w, "pace\t%s; %d starts dropped\n", o.Pace, o.DroppedStarts)
	for _, d := range o.Disturbances {
		after := "no time was left to recover"
		if d.RecoveryS != nil && *d.RecoveryS >= waits.Infinite.Seconds() {
			after = "did not recover"
		} else if d.RecoveryS != nil {
			after = fmt.Sprintf("recovered in %.1f s", *d.RecoveryS)
		}
		fmt.Fprintf(w, "at %.1f s\t%s for %.1f s: %s; %s\n", d.AtS, strings.Join(d.Causes, ", "), d.ForS, d.Pace, after)
	}
	if h := o.Hog; h != nil {
		fmt.Fprintf(w, "hog\t%d of %d accepted; with repeats, %d sent and %d refused\n", h.Accepted, h.Due, h.Sent, h.Refused)
	}
}
