package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// maxCount bounds researchers, jobs, processes and devices, so that an absurd
// scale is refused before it is allocated.
const maxCount = 10_000_000

func need(ok bool, why string) error {
	if ok {
		return nil
	}
	return errors.New(why)
}

func (w *Workload) validate() error {
	devices, services, linked, largest := 0, 0, 0, w.Researchers
	for _, c := range w.Classes {
		largest = max(largest, c.Jobs, c.Processes, c.Fanout)
		for _, p := range c.Pools {
			devices, largest = devices+p.Devices, max(largest, p.Devices)
		}
		if c.Shape == Service {
			services++
		}
		if c.Linked {
			linked = 1
		}
	}
	if err := cmp.Or(
		need(largest <= maxCount, fmt.Sprintf("a count is over the limit of %d", maxCount)),
		need(w.DurationS > 0 && w.Researchers > 0 && devices > 0, "needs a duration, researchers and devices"),
		need(1 <= w.Providers && w.Providers <= devices, "every provider needs a device"),
		need(services == linked, "linked classes and one service class go together"),
	); err != nil {
		return err
	}
	for i, c := range w.Classes {
		if err := w.validateClass(c); err != nil {
			return fmt.Errorf("class %d: %w", i, err)
		}
	}
	return cmp.Or(w.validateEvents(), w.validateNodeFaults())
}

func (w *Workload) validateClass(c *Class) error {
	flat := c.Shape == Stream || c.Shape == Service
	if err := cmp.Or(
		need(slices.Contains([]Shape{Stream, Loop, Sweep, Pipeline, Wide, Service}, c.Shape) &&
			slices.Contains([]string{Retry, Abort, AbortOwner}, c.OnFault), "unknown shape or on_fault"),
		need(c.Jobs > 0 && c.Processes > 0 && c.Work > 0, "jobs, processes and work must be positive"),
		need(flat == (c.Fanout == 0), "fanout is 0 for stream and service, and only for them"),
		need(flat || c.Processes%2 == 0, "processes must be even"),
		need(c.Shape != Pipeline || c.Processes > 2*c.Fanout, "too few processes for the pipeline"),
	); err != nil {
		return err
	}
	if w.hottest(c) > 0.6 {
		return errors.New("one process needs more than 60% of a core")
	}
	if c.Shape == Service {
		return need(len(c.Pools) == 0 && !c.Linked && c.ClientPerS == 0 && c.LifetimeS == 0, "a service only answers calls")
	}
	if len(c.Pools) == 0 {
		return errors.New("needs a pool")
	}
	for _, p := range c.Pools {
		if err := cmp.Or(
			need((p.Domain == "quantum" || p.Domain == "analog") && 1 <= p.PerJob && p.PerJob <= p.Devices, "bad domain or per_job"),
			need(p.ResultsPerS > 0 && p.Noise < 1 && p.Timeouts < 1, "bad rate, noise or timeouts"),
		); err != nil {
			return err
		}
	}
	queues := c.queuesS()
	return cmp.Or(
		need(slices.Min(queues) >= max(0.5, float64(c.WindowMS)/500), "a device has under 0.5 s or two windows booked"),
		need(slices.Max(queues) <= cmp.Or(c.LifetimeS, w.DurationS)/2, "a device queue exceeds half a job's life"),
	)
}

func (w *Workload) validatePeriod(kind string, p Period) error {
	return need(p.ForS > 0 && p.AtS+p.ForS <= w.DurationS, fmt.Sprintf("%s at %g s does not fit in the run", kind, p.AtS))
}

func (w *Workload) validateEvents() error {
	for _, e := range w.Events {
		ok := false
		switch e.Kind {
		case Outage, Hold:
			ok = e.Arg == math.Trunc(e.Arg) && e.Arg < float64(w.Providers)
		case Burst, Readers, Replay:
			ok = e.Arg > 0
		case Churn:
			ok = e.Arg > 0 && e.Arg <= 1
		}
		if err := cmp.Or(w.validatePeriod(e.Kind, e.Period), need(ok, fmt.Sprintf("bad event at %g s", e.AtS))); err != nil {
			return err
		}
	}
	return nil
}

func (w *Workload) validateNodeFaults() error {
	slices.SortStableFunc(w.NodeFaults, func(a, b NodeFault) int { return cmp.Compare(a.AtS, b.AtS) })
	freeAt := 0.0
	for _, f := range w.NodeFaults {
		known := slices.Contains([]string{Kill, Pause, Isolate, Slow, SlowDisk}, f.Kind) &&
			slices.Contains([]string{JournalNode, BusiestNode, RandomNode}, f.Target)
		if err := cmp.Or(
			w.validatePeriod(f.Kind, f.Period),
			need(known, fmt.Sprintf("bad node fault at %g s", f.AtS)),
			need(f.AtS >= freeAt, "node faults overlap"),
		); err != nil {
			return err
		}
		freeAt = f.AtS + f.ForS
	}
	return nil
}
