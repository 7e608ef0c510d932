package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/check"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// Report is the result of a run. workloads/README.md defines each figure.
type Report struct {
	ChecksFailed int            `json:"checks_failed"`
	Checks       []check.Result `json:"checks"`

	DurationS           float64 `json:"duration_s"`
	MessagesPerS        float64 `json:"messages_per_s"`
	OfferedMessagesPerS float64 `json:"offered_messages_per_s"`
	InputsPerS          float64 `json:"inputs_per_s"`
	TelemetryPerS       float64 `json:"telemetry_per_s"`

	RouteP99MS        Millis        `json:"route_p99_ms"`
	Worst5sRouteP99MS Millis        `json:"worst_5s_route_p99_ms"`
	OutsideScopeP99MS Millis        `json:"outside_scope_p99_ms"`
	LongestStallMS    Millis        `json:"longest_stall_ms"`
	MissingReplies    int           `json:"missing_replies"`
	LateReplies       int           `json:"late_replies"`
	ToldReplies       int           `json:"told_replies"`
	LostReplies       int           `json:"lost_replies"`
	Classes           []ClassReport `json:"classes"`
	// RouteP99BySecondMS is of the worst class, from the start of the run.
	RouteP99BySecondMS []Millis `json:"route_p99_by_second_ms"`
	// CalmRouteP99MS is of the worst class, in the seconds without a node fault or an event that changes the load.
	CalmRouteP99MS Millis `json:"calm_route_p99_ms"`

	DeviceIdleShare float64 `json:"device_idle_share"`
	TelemetryLagMS  Millis  `json:"telemetry_lag_ms"`
	ReplaySpeedup   float64 `json:"replay_speedup"`
	JobReplayMS     Millis  `json:"job_replay_ms"`

	Overload
	Usage
	Floors
	WorkPerMessage Work              `json:"work_per_message"`
	StampedShare   float64           `json:"stamped_share"`
	NodeFaults     []NodeFaultReport `json:"node_faults"`
	Covered        Covered           `json:"covered"`
}

// ClassReport holds the waits of one class.
type ClassReport struct {
	Name         string      `json:"name"`
	Parts        int         `json:"parts"`
	First        WaitsReport `json:"first"`
	Route        WaitsReport `json:"route"`
	Submit       WaitsReport `json:"submit"`
	OutsideScope WaitsReport `json:"outside_scope"`
	// These divide Route by where the input came from.
	ClientRoute WaitsReport `json:"client_route"`
	DeviceRoute WaitsReport `json:"device_route"`
}

// NodeFaultReport is one injected node fault, and what it did to the waits.
type NodeFaultReport struct {
	Kind string `json:"kind"`
	Node string `json:"node"`
	// Role is what the node did when the fault began, and Target how the workload chose it.
	Role   string `json:"role"`
	Target string `json:"target"`
	workload.Period
	// RouteP99MS is of the worst class, in the seconds that the fault overlaps.
	RouteP99MS Millis `json:"route_p99_ms"`
	// SettledRouteP99MS is the same in the whole seconds from 1 s after it begins.
	SettledRouteP99MS Millis `json:"settled_route_p99_ms"`
	// Events says that one which changes the load overlaps those seconds too.
	Events bool `json:"events"`
}

func (f *NodeFaultReport) String() string {
	return fmt.Sprintf("%s of %s (%s: %s) at %.1f s for %.1f s", f.Kind, f.Node, f.Target, f.Role, f.AtS, f.ForS)
}

// WaitsReport summarises one kind of wait.
type WaitsReport struct {
	Samples      uint64 `json:"samples"`
	P50MS        Millis `json:"p50_ms"`
	P99MS        Millis `json:"p99_ms"`
	Worst5sP99MS Millis `json:"worst_5s_p99_ms"`
	LongestMS    Millis `json:"longest_ms"`
}

// Covered says how much the checks saw, so that none can pass on nothing unnoticed.
type Covered struct {
	Jobs            int     `json:"jobs"`
	Inputs          uint64  `json:"inputs"`
	RejectedInputs  uint64  `json:"rejected_inputs"`
	AuditedJobs     uint64  `json:"audited_jobs"`
	AuditedMessages uint64  `json:"audited_messages"`
	ReadRecords     uint64  `json:"read_records"`
	Faults          int     `json:"faults"`
	AffectedJobs    int     `json:"affected_jobs"`
	Windows         int     `json:"windows"`
	MovedWindows    int     `json:"moved_windows"`
	EpochsVerified  uint64  `json:"epochs_verified"`
	ReplayWorkers   int     `json:"replay_workers"`
	JobReplays      int     `json:"job_replays"`
	CheckingS       float64 `json:"checking_s"`
}

func round(x float64, digits int) float64 {
	return math.Round(x*math.Pow10(digits)) / math.Pow10(digits)
}

func share(part, whole uint64) float64 { return round(float64(part)/float64(max(whole, 1)), 5) }

func newReport(e *check.Evidence, v *check.Verdict, faults []NodeFaultReport) *Report {
	o := e.Outcome
	rate := func(delivered, warmUp uint64) float64 {
		return round(float64(delivered-min(delivered, warmUp))/o.Scored.Seconds(), 0)
	}
	r := &Report{
		ChecksFailed: len(v.Failed()), Checks: v.Results[:], DurationS: e.Plan.DurationS,
		MessagesPerS: rate(v.Delivered.Messages, o.WarmUp.Messages), OfferedMessagesPerS: round(e.Plan.MessagesPerS(), 0),
		InputsPerS: rate(v.Delivered.Inputs, o.WarmUp.Inputs), TelemetryPerS: rate(v.Delivered.Telemetry, o.WarmUp.Telemetry),
		MissingReplies: len(v.Missing), LateReplies: v.Fates[load.Late], ToldReplies: v.Fates[load.Told], LostReplies: v.Fates[load.Lost],
		DeviceIdleShare: share(o.Idle, o.Results), TelemetryLagMS: ms(o.TelemetryLag),
		StampedShare: share(v.Stamped, v.Delivered.Messages),
		Covered: Covered{
			Jobs: len(o.Jobs), Inputs: v.Delivered.Inputs + v.Rejected, RejectedInputs: v.Rejected,
			AuditedJobs: v.AuditedJobs, AuditedMessages: v.AuditedMessages, ReadRecords: o.ReadRecords,
			Faults: v.Faults, AffectedJobs: v.Affected, Windows: v.Windows, MovedWindows: v.Moves,
			EpochsVerified: e.Grid.EpochsVerified, JobReplays: len(o.Replays),
		},
	}
	for _, replay := range o.Replays {
		r.JobReplayMS = max(r.JobReplayMS, ms(replay.Took))
	}
	for _, missing := range v.Missing {
		o.CountInfinite(missing)
	}
	r.addWaits(e, faults)
	return r
}

func (r *Report) addWaits(e *check.Evidence, faults []NodeFaultReport) {
	r.NodeFaults = slices.Clone(faults)
	for class, c := range e.Plan.Classes {
		if w := &e.Outcome.Waits[class]; c.Shape != workload.Service {
			r.addClass(e.Plan, class, w)
			r.addNodeFaults(e.Plan.Events, &w.Route)
		}
	}
	r.addOverload(e.Plan.Workload, e.Outcome)
}

// addNodeFaults takes one class's route waits into the figures of each node fault, and of the calm between them.
func (r *Report) addNodeFaults(events []workload.Event, route *waits.Timeline) {
	// What a period leaves behind, such as the results of a hold, comes just after it.
	const wake = time.Second
	eventful := func(from, to time.Duration) bool {
		return slices.ContainsFunc(events, func(e workload.Event) bool {
			return e.ChangesLoad() && e.Overlaps(from-wake, to)
		})
	}
	for i := range r.NodeFaults {
		f := &r.NodeFaults[i]
		f.RouteP99MS = max(f.RouteP99MS, ms(route.During(f.Overlaps)))
		f.SettledRouteP99MS = max(f.SettledRouteP99MS, ms(route.During(func(from, to time.Duration) bool {
			return from >= f.Start()+time.Second && to <= f.End()
		})))
		f.Events = eventful(f.Start().Truncate(time.Second), (f.End() + time.Second - 1).Truncate(time.Second))
	}
	r.CalmRouteP99MS = max(r.CalmRouteP99MS, ms(route.During(func(from, to time.Duration) bool {
		return !eventful(from, to) && !slices.ContainsFunc(r.NodeFaults, func(f NodeFaultReport) bool { return f.Overlaps(from-wake, to) })
	})))
}

func summarise(t *waits.Timeline, length time.Duration) WaitsReport {
	return WaitsReport{t.Count(), ms(t.Percentile(0.5)), ms(t.Percentile(0.99)), ms(t.Worst(0, length)), ms(t.Longest())}
}

func (r *Report) addClass(plan *traffic.Plan, class int, w *load.Waits) {
	summary := func(t *waits.Timeline) WaitsReport { return summarise(t, plan.Duration()) }
	c := ClassReport{
		Name: plan.ClassName(class), Parts: plan.Layouts[class].AllParts(),
		First: summary(&w.First), Route: summary(&w.Route), Submit: summary(&w.Submit), OutsideScope: summary(&w.Outside),
		ClientRoute: summary(&w.Clients), DeviceRoute: summary(&w.Devices),
	}
	var duringOutages []time.Duration
	for _, e := range plan.Events {
		if e.Kind == workload.Outage {
			duringOutages = append(duringOutages, w.Outside.Worst(e.Start(), e.End()))
		}
	}
	if len(duringOutages) > 0 {
		c.OutsideScope.Worst5sP99MS = ms(slices.Max(duringOutages))
	}
	r.Classes = append(r.Classes, c)
	r.RouteP99MS = max(r.RouteP99MS, c.Route.P99MS)
	r.Worst5sRouteP99MS = max(r.Worst5sRouteP99MS, c.Route.Worst5sP99MS)
	r.OutsideScopeP99MS = max(r.OutsideScopeP99MS, c.OutsideScope.Worst5sP99MS)
	r.LongestStallMS = max(r.LongestStallMS, c.Route.LongestMS)
	for second, p99 := range w.Route.BySecond() {
		if second == len(r.RouteP99BySecondMS) {
			r.RouteP99BySecondMS = append(r.RouteP99BySecondMS, 0)
		}
		r.RouteP99BySecondMS[second] = max(r.RouteP99BySecondMS[second], ms(p99))
	}
}

func newTable(out io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(out, 0, 0, 2, ' ', 0) }

// writeMeasured writes what is known as soon as the load has ended.
func (r *Report) writeMeasured(w io.Writer) {
	fmt.Fprintln(w, "WAITS (ms)\tSAMPLES\tFIRST P99\tROUTE P50\tROUTE P99\tWORST 5 S\tLONGEST\tOUTSIDE SCOPE\tSUBMIT P99\tDEVICES P50\tP99\tCLIENTS P50\tP99")
	for _, c := range r.Classes {
		fmt.Fprintf(w, "%s\t%d", c.Name, c.Route.Samples)
		for _, value := range []Millis{
			c.First.P99MS, c.Route.P50MS, c.Route.P99MS, c.Route.Worst5sP99MS, c.Route.LongestMS, c.OutsideScope.Worst5sP99MS, c.Submit.P99MS,
			c.DeviceRoute.P50MS, c.DeviceRoute.P99MS, c.ClientRoute.P50MS, c.ClientRoute.P99MS,
		} {
			fmt.Fprintf(w, "\t%s", value)
		}
		fmt.Fprintln(w)
	}
	r.writeFloor(w)
	r.writeStages(w)
	fmt.Fprintf(w, "calm\troute p99 %s ms\n", r.CalmRouteP99MS)
	fmt.Fprint(w, "by second\troute p99")
	for _, p99 := range r.RouteP99BySecondMS {
		fmt.Fprintf(w, " %s", p99)
	}
	fmt.Fprintln(w)
	for _, f := range r.NodeFaults {
		fmt.Fprintf(w, "node fault\troute p99 %s ms (%s after a second) in the %s", f.RouteP99MS, f.SettledRouteP99MS, &f)
		if f.Events {
			fmt.Fprint(w, ", beside an event")
		}
		fmt.Fprintln(w)
	}
	r.writeOverload(w)
	fmt.Fprintf(w, "system\t%.2f cores (%.2f in journal nodes), %.0f MB at peak\n", r.SystemCores, r.JournalCores, r.PeakMemoryMB)
	work := r.WorkPerS
	fmt.Fprintf(w, "each second\t%.0f frames in %.0f packets (%.0f MB), %.0f allocations (%.0f MB), %.0f context switches\n",
		work.Frames, work.Packets, work.SentBytes/1e6, work.Allocations, work.AllocatedBytes/1e6, work.ContextSwitches)
	fmt.Fprintf(w, "generator\t%.2f cores, %.0f MB at peak, %s ms late at most\n", r.GeneratorCores, r.GeneratorMemoryMB, r.GeneratorLagMS)
	fmt.Fprintf(w, "devices\t%.2f%% idle\n", 100*r.DeviceIdleShare)
	fmt.Fprintf(w, "telemetry\t%s ms behind at the end\n", r.TelemetryLagMS)
}

// WriteText writes the report for a person.
func (r *Report) WriteText(out io.Writer) error {
	w := newTable(out)
	r.writeMeasured(w)
	fmt.Fprintf(w, "load\t%.0f messages/s (%.0f offered), %.0f inputs/s, %.0f telemetry records/s\n",
		r.MessagesPerS, r.OfferedMessagesPerS, r.InputsPerS, r.TelemetryPerS)
	work := r.WorkPerMessage
	fmt.Fprintf(w, "each message\t%.3f frames, %.3f packets, %.1f allocations of %.0f bytes in all\n", work.Frames, work.Packets, work.Allocations, work.AllocatedBytes)
	fmt.Fprintf(w, "journal\t%.1f MB/s (%.1f carried), %.1f%% of messages stamped\n", r.JournalBytesPerS/1e6, r.CarriedBytesPerS/1e6, 100*r.StampedShare)
	fmt.Fprintf(w, "replay\t%.1f times real time on %d workers; slowest job %s ms\n", r.ReplaySpeedup, r.Covered.ReplayWorkers, r.JobReplayMS)
	if r.MissingReplies > 0 {
		fmt.Fprintf(w, "replies\t%d missing: %d late, %d told of as lost, %d lost in silence\n", r.MissingReplies, r.LateReplies, r.ToldReplies, r.LostReplies)
	}
	c := r.Covered
	fmt.Fprintf(w, "checked\t%d inputs of %d jobs, %d messages one by one, %d faults, %d windows, %d epochs\n\n",
		c.Inputs, c.Jobs, c.AuditedMessages, c.Faults, c.Windows, c.EpochsVerified)
	for _, result := range r.Checks {
		verdict := "passed"
		if result.Violations > 0 {
			verdict = fmt.Sprintf("FAILED, %d violations:\n    %s", result.Violations, strings.Join(result.Examples, "\n    "))
		}
		fmt.Fprintf(w, "check %d, %s\t%s\n", result.Check, result.Name, verdict)
	}
	return w.Flush()
}
