package judge

import (
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

const (
	// MaxStall is the longest that one node's fault may delay any route.
	MaxStall = time.Second
	// MaxProgramStall is the longest that a hostile job may delay another's.
	MaxProgramStall = 200 * time.Millisecond
)

// Stall is the worst of one fault, or of one hold-up that no injected fault explains.
type Stall struct {
	Fault  string    `json:"fault"`
	Node   string    `json:"node,omitempty"`
	At     time.Time `json:"at"`
	Single bool      `json:"single_node"`
	// RouteMs is the longest that an input waited for its acknowledgement and reply.
	RouteMs int64 `json:"route_ms"`
	// EpochMs is the longest time between two epochs with records, and SettleMs from the fault's end to full health.
	EpochMs  int64 `json:"epoch_gap_ms"`
	SettleMs int64 `json:"settle_ms"`
}

type wait struct {
	sender   string
	from, to time.Duration
}

// waits returns those of the sessions' messages and the devices' results, in the order of sending.
func (j *judge) waits() (waits []wait) {
	replied := map[int64]time.Duration{}
	for _, r := range j.Replies {
		if replied[r.Tag] == 0 {
			replied[r.Tag] = r.At
		}
	}
	for _, in := range j.Inputs {
		if in.Acknowledged == 0 || strings.HasPrefix(in.Sender, "probe") {
			continue // A probe insists on its node.
		}
		waits = append(waits, wait{in.Sender, in.Sent, max(in.Acknowledged, replied[in.Tag])})
	}
	return waits
}

func (j *judge) measureStalls() {
	waits := j.waits()
	explained := make([]bool, len(waits))
	for _, f := range j.Faults {
		var longest time.Duration
		for i, w := range waits {
			if w.to >= f.Start && w.from <= f.Settled {
				// A failed agent's own results are late by definition.
				if explained[i] = true; w.sender != f.Node {
					longest = max(longest, w.to-max(w.from, f.Start))
				}
			}
		}
		stall := j.stall(f.Name, f.Start, f.Settled, longest)
		stall.Node, stall.Single, stall.SettleMs = f.Node, f.Single, (f.Settled - f.End).Milliseconds()
		j.verdict.Stalls = append(j.verdict.Stalls, stall)
		limit := MaxStall
		if f.Program {
			limit = MaxProgramStall
		}
		if f.Single {
			j.expect(trace.Timing, longest <= limit, "%s (%s) stalled a route for %v", f.Name, f.Node, longest.Round(time.Millisecond))
		}
	}

	// Faults from outside show only as runs of long waits.
	var run wait
	var longest time.Duration
	for i, w := range append(waits, wait{from: 1 << 61, to: 1 << 62}) {
		if w.to-w.from < MaxStall/4 || i < len(waits) && explained[i] {
			continue
		}
		if w.from > run.to+MaxStall {
			if longest > 0 {
				j.verdict.Stalls = append(j.verdict.Stalls, j.stall("(not injected here)", run.from, run.to, longest))
			}
			run, longest = w, 0
		}
		run.to, longest = max(run.to, w.to), max(longest, w.to-w.from)
	}
}

func (j *judge) stall(name string, from, to, longest time.Duration) Stall {
	first, last := j.Began.Add(from), j.Began.Add(to)
	var gap int64
	for i := 1; i < len(j.Log); i++ {
		if before, after := j.Log[i-1].Time, j.Log[i].Time; after-before > gap && after > first.UnixNano() && before < last.UnixNano() {
			gap = after - before
		}
	}
	return Stall{Fault: name, At: first.Round(time.Millisecond), RouteMs: longest.Milliseconds(), EpochMs: time.Duration(gap).Milliseconds()}
}
