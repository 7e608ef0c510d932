// Package oracle computes the right answers of workloads/FORMAT.md. It is
// written from that page alone, and imports nothing from the engine.
package oracle

import "github.com/reprise-grid/reprise/internal/lab/bench/workload"

// The positions of a route. The messages after an answer count on from Onward:
// in a sweep or a wide job, first the F that go out and then the F that follow.
const (
	Entry = iota
	Call
	Answer
	Onward
)

// Mix is one SplitMix64 step.
func Mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Step is one message: who handles it, and the x that the handler computes.
type Step struct {
	// Process is -1 at a position that the route skips. At Call, it is the service's.
	Process int
	X       uint64
}

// EntryProcess returns the process that takes an input whose words have that sum.
func EntryProcess(c *workload.Class, sum uint64) int {
	switch c.Shape {
	case workload.Stream:
		return int(sum % uint64(c.Processes))
	case workload.Wide:
		return even(c, sum)
	default:
		return 0
	}
}

// Route returns, by position, the messages that one input causes.
func Route(c, service *workload.Class, sum uint64, noisy bool) []Step {
	route := Opening(c, service, sum, noisy)
	if noisy {
		return route
	}
	last := route[Entry]
	if c.Linked {
		last = handle(c, last.Process, outgoing(service, route[Call], 0))
		route[Answer] = last
	}
	route = append(route, make([]Step, 2*c.Fanout)...)
	hops := route[Onward:]
	for k := range hops {
		to, from, j := 0, last, 0
		switch fansOut := k < c.Fanout; c.Shape {
		case workload.Loop:
			if k%2 == 0 {
				to = odd(c, from.X, 0)
			}
		case workload.Pipeline:
			to = k + 1
		default:
			if fansOut {
				to, j = odd(c, from.X, k), k
			} else if from = hops[k-c.Fanout]; c.Shape == workload.Wide {
				to = even(c, from.X)
			}
		}
		hops[k] = handle(c, to, outgoing(c, from, j))
		if c.Shape == workload.Loop || c.Shape == workload.Pipeline {
			last = hops[k]
		}
	}
	return route
}

// Opening is Route as far as the call, which is all that a service sees.
func Opening(c, service *workload.Class, sum uint64, noisy bool) []Step {
	route := []Step{Entry: handle(c, EntryProcess(c, sum), sum), Call: {Process: -1}, Answer: {Process: -1}}
	if c.Linked && !noisy {
		route[Call] = handle(service, int(route[Entry].X%uint64(service.Processes)), outgoing(c, route[Entry], 0))
	}
	return route
}

func handle(c *workload.Class, process int, sum uint64) Step {
	for range c.Work {
		sum = Mix(sum)
	}
	return Step{process, sum}
}

// outgoing returns the sum of the words of a step's message j.
func outgoing(c *workload.Class, from Step, j int) (sum uint64) {
	for i := range uint64(c.MessageBytes / 8) {
		sum += Mix(from.X + uint64(j+1)<<32 + i)
	}
	return sum
}

func odd(c *workload.Class, x uint64, j int) int {
	h := c.Processes / 2
	return 2*((int(x%uint64(h))+j)%h) + 1
}

func even(c *workload.Class, x uint64) int { return 2 * int(x%uint64(c.Processes/2)) }

// Telemetry returns a step's telemetry record i.
func (s Step) Telemetry(i int) uint64 { return Mix(s.X + uint64(i)) }

// Job is the state of all the processes of one job.
type Job struct {
	words  int
	state  []uint64
	chains []uint64
	count  uint64
}

// NewJob returns a job that has handled nothing.
func NewJob(c *workload.Class) *Job {
	j := &Job{words: c.StateBytes / 8, chains: make([]uint64, c.Processes)}
	j.state = make([]uint64, 0, c.Processes*j.words)
	for p := range uint64(c.Processes) {
		for i := range uint64(j.words) {
			j.state = append(j.state, Mix(p<<32+i))
		}
	}
	return j
}

// Handle applies one message, and returns what that adds to Chain.
func (j *Job) Handle(s Step) uint64 {
	j.count++
	j.state[s.Process*j.words+int(s.X%uint64(j.words))] += s.X
	before := j.chains[s.Process]
	j.chains[s.Process] = Mix(before ^ s.X)
	return j.chains[s.Process] - before
}

// HandleRoute applies the messages of a route that stay inside the job.
func (j *Job) HandleRoute(route []Step) {
	for position, s := range route {
		if position != Call && s.Process >= 0 {
			j.Handle(s)
		}
	}
}

// Count returns how many messages were handled.
func (j *Job) Count() uint64 { return j.count }

// Digest returns the sum of Mix over all state words. It does not depend on order.
func (j *Job) Digest() (sum uint64) {
	for _, word := range j.state {
		sum += Mix(word)
	}
	return sum
}

// Chain returns the sum of the processes' chains. It depends on each one's order.
func (j *Job) Chain() (sum uint64) {
	for _, chain := range j.chains {
		sum += chain
	}
	return sum
}
