package workload

import (
	"math"
	"slices"
)

// InputsPerS returns the offered rate of results and client messages, outside bursts.
func (w *Workload) InputsPerS() (rate float64) {
	for _, c := range w.Classes {
		inputs, _ := c.rates()
		rate += inputs
	}
	return rate
}

// MessagesPerS returns the rate of messages that the offered inputs cause.
func (w *Workload) MessagesPerS() (rate float64) {
	for _, c := range w.Classes {
		rate += w.handled(c)
	}
	return rate
}

// RouteMessages returns how many messages an input that is not noisy causes
// inside its own job. A linked class causes one more at the service.
func (c *Class) RouteMessages() int {
	if c.Linked {
		return 2 + 2*c.Fanout
	}
	return 1 + 2*c.Fanout
}

// Peak returns the inputs and messages per second in the busiest job of a class,
// while it holds all its devices during the largest burst.
func (w *Workload) Peak(c *Class) (inputs, messages float64) {
	if c.Shape == Service {
		calls := w.handled(c) / float64(c.Jobs) * w.peakBurst()
		return calls, calls
	}
	inputs = w.peakInputs(c)
	routes := inputs
	for _, p := range c.Pools {
		routes -= float64(p.PerJob) * p.ResultsPerS * (1 - (1-p.Timeouts)*(1-p.Noise))
	}
	return inputs * w.peakBurst(), (inputs + routes*float64(c.RouteMessages()-1)) * w.peakBurst()
}

// PeakBacklog estimates the most inputs or calls that wait in one job of a class,
// after a hold or a burst.
func (w *Workload) PeakBacklog(c *Class) int {
	seconds := w.HeldS()
	for _, e := range w.Events {
		if e.Kind == Burst {
			seconds += e.ForS
		}
	}
	inputs, _ := w.Peak(c)
	return int(seconds * inputs)
}

// HeldS returns the length of all holds together.
func (w *Workload) HeldS() (seconds float64) {
	for _, e := range w.Events {
		if e.Kind == Hold {
			seconds += e.ForS
		}
	}
	return seconds
}

// ShortestQueueS returns the least time that is booked on any device of a class that has some.
func (c *Class) ShortestQueueS() float64 { return slices.Min(c.queuesS()) }

// LargestInput returns the bytes of the largest result, client message, call or answer that a job of a class takes.
func (w *Workload) LargestInput(c *Class) int {
	bytes := c.MessageBytes
	if c.Linked {
		bytes = max(bytes, w.Service().MessageBytes)
	}
	for _, p := range c.Pools {
		bytes = max(bytes, p.ResultBytes)
	}
	for _, caller := range w.Classes {
		if c.Shape == Service && caller.Linked {
			bytes = max(bytes, caller.MessageBytes)
		}
	}
	return bytes
}

// Zipf returns the share of each of n ranks, with weight 1/rank^skew.
func Zipf(n int, skew float64) []float64 {
	shares, total := make([]float64, n), 0.0
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -skew)
		total += shares[i]
	}
	for i := range shares {
		shares[i] /= total
	}
	return shares
}

// rates returns a class's inputs per second, and how many of them start a route.
func (c *Class) rates() (inputs, routes float64) {
	inputs, routes = c.ClientPerS, c.ClientPerS
	for _, p := range c.Pools {
		results := float64(p.Devices) * p.ResultsPerS * (1 - p.Timeouts)
		inputs, routes = inputs+results, routes+results*(1-p.Noise)
	}
	return inputs, routes
}

// handled returns the messages per second that a class's processes receive.
func (w *Workload) handled(c *Class) (rate float64) {
	if c.Shape != Service {
		inputs, routes := c.rates()
		return inputs + routes*float64(c.RouteMessages()-1)
	}
	for _, caller := range w.Classes {
		if _, routes := caller.rates(); caller.Linked {
			rate += routes
		}
	}
	return rate
}

// peakBurst returns the highest factor at any time. Bursts that overlap multiply.
func (w *Workload) peakBurst() float64 {
	peak := w.burst()
	for _, first := range w.Events {
		factor := 1.0
		for _, e := range w.Events {
			if e.Kind == Burst && e.Overlaps(first.Start(), first.Start()+1) {
				factor *= max(e.Arg, 1)
			}
		}
		peak = max(peak, factor)
	}
	return peak
}

// burst returns the largest factor of a single burst, by which the format judges a file.
func (w *Workload) burst() float64 {
	factor := 1.0
	for _, e := range w.Events {
		if e.Kind == Burst {
			factor = max(factor, e.Arg)
		}
	}
	return factor
}

func (w *Workload) peakInputs(c *Class) (rate float64) {
	for _, p := range c.Pools {
		rate += float64(p.PerJob) * p.ResultsPerS
	}
	return rate + c.ClientPerS*Zipf(c.Jobs, w.Skew)[0]
}

// hottest returns the share of a core that a class's busiest process needs for its work.
func (w *Workload) hottest(c *Class) float64 {
	perInput, sharers := c.RouteMessages()-c.Fanout, 1
	switch c.Shape {
	case Stream, Service:
		sharers = c.Processes
	case Wide:
		sharers = c.Processes / 2
	case Pipeline:
		perInput -= c.Fanout
	}
	rate := w.peakInputs(c) * float64(perInput)
	if c.Shape == Service {
		rate = w.handled(c)
	}
	return rate / float64(sharers) * float64(c.Work) * RoundSeconds * w.burst()
}

// queuesS returns the seconds booked on each of a class's devices.
func (c *Class) queuesS() []float64 {
	perJob := float64(c.Reservations*c.WindowMS) / 1000
	var queues []float64
	for _, p := range c.Pools {
		for device := range p.Devices {
			users := 0
			for k := range p.PerJob {
				firstSlot := (device - k + p.Devices) % p.Devices
				users += (c.Jobs - firstSlot + p.Devices - 1) / p.Devices
			}
			queues = append(queues, float64(users)*perJob)
		}
	}
	return queues
}
