// Package workload reads, scales and validates the files that workloads/FORMAT.md
// describes. It accepts the same files as workloads/totals.py.
package workload

import (
	"fmt"
	"math"
	"time"
)

// Shape is the route that a class's inputs take.
type Shape string

// The shapes.
const (
	Stream   Shape = "stream"
	Loop     Shape = "loop"
	Sweep    Shape = "sweep"
	Pipeline Shape = "pipeline"
	Wide     Shape = "wide"
	Service  Shape = "service"
)

// The values of Class.OnFault.
const (
	Retry      = "retry"
	Abort      = "abort"
	AbortOwner = "abort_owner"
)

// The kinds of Event.
const (
	Outage  = "outage"
	Hold    = "hold"
	Burst   = "burst"
	Churn   = "churn"
	Readers = "readers"
	Replay  = "replay"
)

// The kinds of NodeFault.
const (
	Kill     = "kill"
	Pause    = "pause"
	Isolate  = "isolate"
	Slow     = "slow"
	SlowDisk = "slow_disk"
)

// The targets of a NodeFault.
const (
	JournalNode = "journal"
	BusiestNode = "busiest"
	RandomNode  = "random"
)

const (
	// CrashLength is how long a crashed device is down.
	CrashLength = 2 * time.Second
	// RoundSeconds is the rough cost of one round of work.
	RoundSeconds = 4e-9
)

// Workload is one file. A field is required unless its tag says omitempty.
type Workload struct {
	Seed        uint64      `json:"seed"`
	DurationS   float64     `json:"duration_s"`
	Researchers int         `json:"researchers"`
	Skew        float64     `json:"skew"`
	Providers   int         `json:"providers"`
	Classes     []*Class    `json:"classes"`
	Events      []Event     `json:"events"`
	NodeFaults  []NodeFault `json:"node_faults"`
}

// Class is a kind of job.
type Class struct {
	Shape        Shape   `json:"shape"`
	Jobs         int     `json:"jobs"`
	Processes    int     `json:"processes"`
	Work         int     `json:"work"`
	MessageBytes int     `json:"message_bytes"`
	StateBytes   int     `json:"state_bytes"`
	Telemetry    int     `json:"telemetry"`
	Fanout       int     `json:"fanout,omitempty"`
	Linked       bool    `json:"linked,omitempty"`
	LifetimeS    float64 `json:"lifetime_s,omitempty"`
	WindowMS     int     `json:"window_ms,omitempty"`
	Reservations int     `json:"reservations,omitempty"`
	OnFault      string  `json:"on_fault,omitempty"`
	ClientPerS   float64 `json:"client_per_s,omitempty"`
	Pools        []*Pool `json:"pools,omitempty"`
}

// Pool is some of a class's devices.
type Pool struct {
	Domain         string  `json:"domain"`
	Devices        int     `json:"devices"`
	PerJob         int     `json:"per_job"`
	ResultsPerS    float64 `json:"results_per_s"`
	ResultBytes    int     `json:"result_bytes"`
	Noise          float64 `json:"noise"`
	Timeouts       float64 `json:"timeouts"`
	CrashesPerHour float64 `json:"crashes_per_hour"`
}

// Period is when something happens, on the run's clock.
type Period struct {
	AtS  float64 `json:"at_s"`
	ForS float64 `json:"for_s"`
}

// Overlaps reports whether the period shares an instant with the time from one moment up to another.
func (p Period) Overlaps(from, to time.Duration) bool { return p.Start() < to && from < p.End() }

// Event is a change in the offered load.
type Event struct {
	Period
	Kind string  `json:"kind"`
	Arg  float64 `json:"arg"`
}

// NodeFault is a failure of one of the system's nodes.
type NodeFault struct {
	Period
	Kind   string `json:"kind"`
	Target string `json:"arg"`
}

// Seconds converts a time in a workload.
func Seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Start returns when the period begins.
func (p Period) Start() time.Duration { return Seconds(p.AtS) }

// End returns when the period is over.
func (p Period) End() time.Duration { return Seconds(p.AtS + p.ForS) }

// Duration returns the length of the run.
func (w *Workload) Duration() time.Duration { return Seconds(w.DurationS) }

// WarmUp returns the first part of the run, which is not scored.
func (w *Workload) WarmUp() time.Duration { return w.Duration() / 10 }

// Scale multiplies the load by k.
func (w *Workload) Scale(k float64) {
	up := func(n int) int { return int(min(math.Ceil(math.Round(float64(n)*k*1e6)/1e6), math.MaxInt32)) }
	w.Researchers = up(w.Researchers)
	for _, c := range w.Classes {
		c.ClientPerS *= k
		for _, p := range c.Pools {
			if p.Devices = up(p.Devices); c.Jobs == 1 {
				p.PerJob = up(p.PerJob)
			}
		}
		if c.Jobs != 1 {
			c.Jobs = up(c.Jobs)
		} else if k != 1 {
			c.Processes = up(c.Processes) + up(c.Processes)%2
		}
	}
}

// SetDuration changes the length of the run, and the times of its events and
// node faults in proportion. Rates and lifetimes stay.
func (w *Workload) SetDuration(seconds float64) {
	stretch := func(p *Period) {
		p.AtS, p.ForS = p.AtS*seconds/w.DurationS, p.ForS*seconds/w.DurationS
	}
	for i := range w.Events {
		stretch(&w.Events[i].Period)
	}
	for i := range w.NodeFaults {
		stretch(&w.NodeFaults[i].Period)
	}
	w.DurationS = seconds
}

// Service returns the class that linked classes call, or nil.
func (w *Workload) Service() *Class {
	for _, c := range w.Classes {
		if c.Shape == Service {
			return c
		}
	}
	return nil
}

// ClassName names a class in reports, such as "0-loop".
func (w *Workload) ClassName(class int) string {
	return fmt.Sprintf("%d-%s", class, w.Classes[class].Shape)
}

// Device is one device of a workload.
type Device struct {
	Class    int
	Pool     *Pool
	Provider int
}

// Devices lists the devices by number.
func (w *Workload) Devices() []Device {
	var devices []Device
	for class, c := range w.Classes {
		for _, p := range c.Pools {
			for range p.Devices {
				devices = append(devices, Device{Class: class, Pool: p, Provider: len(devices) % w.Providers})
			}
		}
	}
	return devices
}

// SlotDevices returns the numbers of the devices that the job in a slot uses.
func (w *Workload) SlotDevices(class, slot int) []int {
	var devices []int
	first := 0
	for i, c := range w.Classes[:class+1] {
		for _, p := range c.Pools {
			for k := 0; i == class && k < p.PerJob; k++ {
				devices = append(devices, first+(slot+k)%p.Devices)
			}
			first += p.Devices
		}
	}
	return devices
}
