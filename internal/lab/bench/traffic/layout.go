package traffic

import (
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

const (
	// A job is split when its peak needs more than wholeCores, into the fewest parts of at most partCores.
	// A part shares its thread with other cells, and on a slow or busy machine takes up to four times the estimate.
	wholeCores = 0.6
	partCores  = 0.12
	// fuelCores is all that a part can earn.
	fuelCores = 1.0
	// More parts must bring the busiest down to this share of its load.
	worthwhile = 0.95
	// These estimate what a message costs besides its work, and what it adds by leaving its cell.
	// Each is the greater of time (see BenchmarkFleet) and fuel, since both limit a part.
	messageSeconds      = 1.5e-6
	byteSeconds         = 0.6e-9
	recordSeconds       = 11e-9
	crossingSeconds     = 1e-6
	crossingByteSeconds = 3.3e-9
	// processBytes estimates a process's memory besides its state.
	processBytes = 4096
	// windowBytes allows for a window that is held, and for those that are over but still remembered.
	windowBytes = 2048
	// A part has room for the messages of openRoutes, at messageBytes each besides the payload.
	openRoutes, messageBytes = 8, 256
	// A part tells all its processes of a fault, and saves them, before it takes its next input.
	partProcesses = 32_768
	// partWindows leaves room for devices that do not divide evenly among the parts.
	partWindows = grid.MaxHeld / 2
)

// Layout is how the jobs of a class are split, as their researcher would declare it.
type Layout struct {
	// Parts is how many hold the workload's processes.
	Parts int
	// booker adds a part that only books. A part takes its inputs in order, so
	// one that is behind with them is late to learn that its windows have ended.
	booker bool
	// group is how many consecutive processes share a part.
	group     int
	memoryMiB uint32
}

// AllParts returns the number of parts that a job declares.
func (l Layout) AllParts() int {
	if l.booker {
		return l.Parts + 1
	}
	return l.Parts
}

func layOut(w *workload.Workload, c *workload.Class) Layout {
	best := split(w, c)
	best.booker = best.Parts < model.MaxParts && heldWindows(c) <= partWindows && best.mayRunDry(w, c)
	inFlight := (c.Fanout + 1) * (c.MessageBytes + messageBytes) * openRoutes
	waiting, size := w.PeakBacklog(c), w.LargestInput(c)
	if best.Parts > 1 { // the hops of all those inputs can wait too
		size += c.Fanout * (c.MessageBytes + messageBytes)
	}
	// Only half of a part's memory may hold inputs that wait.
	memory := 2*stateBytes(c)/best.Parts + heldWindows(c)*windowBytes + inFlight + 2*waiting*(size+messageBytes)
	best.memoryMiB = uint32(min(cell.DefaultMemoryMiB+memory>>20, cell.MaxMemoryMiB))
	return best
}

// split returns the fewest parts that carry a job's peak, as far as parts help.
func split(w *workload.Workload, c *workload.Class) Layout {
	whole, each := wholeCores, partCores
	switch c.Shape { // Each crossing on a route is a commit to wait for.
	case workload.Pipeline: // one for each part
		each = wholeCores
	case workload.Loop: // one for nearly each hop
		whole, each = fuelCores, fuelCores
	}
	fewest := min(fewestParts(c), model.MaxParts)
	for (fewest-1)*groups(c, fewest)[0] >= c.Processes { // no part is left empty
		fewest--
	}
	best := Layout{Parts: fewest, group: groups(c, fewest)[0]}
	least := best.peakCores(w, c)
	if least <= whole {
		return best
	}
	for parts := fewest + 1; parts <= min(c.Processes, model.MaxParts) && least > each; parts++ {
		for _, group := range groups(c, parts) {
			l := Layout{Parts: parts, group: group}
			if cores := l.peakCores(w, c); (parts-1)*group < c.Processes && cores < worthwhile*least {
				best, least = l, cores
			}
		}
	}
	return best
}

// groups returns the numbers of consecutive processes that may share a part, the preferred one first.
func groups(c *workload.Class, parts int) []int {
	switch {
	case c.Fanout == 0:
		return []int{1}
	case c.Shape == workload.Pipeline:
		return []int{(2*c.Fanout + parts) / parts}
	}
	return []int{2, 1}
}

// mayRunDry reports whether a job can fall so far behind that its devices' queues are at risk.
func (l Layout) mayRunDry(w *workload.Workload, c *workload.Class) bool {
	if len(c.Pools) == 0 {
		return false
	}
	cores, queue := l.peakCores(w, c), c.ShortestQueueS()
	piledUp := w.HeldS()
	if cores > wholeCores {
		piledUp = w.DurationS
	}
	ownShare := float64(c.Reservations*c.WindowMS) / 1000 / queue
	return piledUp*cores*ownShare > queue/4
}

func stateBytes(c *workload.Class) int { return c.Processes * (c.StateBytes + processBytes) }

func heldWindows(c *workload.Class) (windows int) {
	for _, p := range c.Pools {
		windows += p.PerJob * c.Reservations
	}
	return windows
}

// fewestParts returns the parts that a job needs whatever its load.
func fewestParts(c *workload.Class) int {
	parts := 1 + stateBytes(c)/(cell.MaxMemoryMiB<<20/2)
	parts = max(parts, 1+heldWindows(c)/partWindows)
	if c.Shape == workload.Wide || c.Shape == workload.Stream { // their routes cross at most twice
		parts = max(parts, 1+c.Processes/partProcesses)
	}
	return parts
}

// share returns the part of its job's messages that a process handles.
func share(c *workload.Class, p int) float64 {
	route, fanout, half := float64(c.RouteMessages()), float64(c.Fanout), float64(c.Processes/2)
	switch {
	case c.Fanout == 0:
		return 1 / float64(c.Processes)
	case c.Shape == workload.Pipeline && p == 0:
		return (route - 2*fanout) / route
	case c.Shape == workload.Pipeline && p <= 2*c.Fanout:
		return 1 / route
	case c.Shape == workload.Pipeline:
		return 0
	case p%2 == 1:
		return fanout / half / route
	case c.Shape == workload.Wide:
		return (route - fanout) / half / route
	case p == 0:
		return (route - fanout) / route
	}
	return 0
}

// peakCores estimates what the busiest part of the busiest job needs.
func (l Layout) peakCores(w *workload.Workload, c *workload.Class) float64 {
	shares, largest := make([]float64, l.Parts), 0.0
	for p := range c.Processes {
		part := l.PartOf(p)
		shares[part] += share(c, p)
		largest = max(largest, shares[part])
	}
	crossing := crossingSeconds + float64(c.MessageBytes)*crossingByteSeconds
	each := messageSeconds + float64(c.Work)*workload.RoundSeconds + float64(c.MessageBytes)*byteSeconds + float64(c.Telemetry)*recordSeconds
	if l.Parts > 1 && c.Shape == workload.Pipeline {
		each += crossing / float64(l.group)
	} else if l.Parts > 1 && c.Fanout > 0 {
		each += crossing
	}
	// An input, and its call or answer, cost only the part that takes it.
	entry := float64(w.LargestInput(c)) * byteSeconds
	if c.Linked || c.Shape == workload.Service {
		entry += crossing
	}
	if c.Fanout == 0 || c.Shape == workload.Wide {
		entry *= largest
	}
	inputs, messages := w.Peak(c)
	return messages*largest*each + inputs*entry
}

// PartOf returns the part that holds one of the workload's processes.
func (l Layout) PartOf(process int) int { return process / l.group % l.Parts }

// Process returns the workload's number of the process that a part spawned
// n-th, or -1 for the part's main, which is process 0 there.
func (l Layout) Process(part, n int) int {
	if n == 0 {
		return -1
	}
	return ((n-1)/l.group*l.Parts+part)*l.group + (n-1)%l.group
}
