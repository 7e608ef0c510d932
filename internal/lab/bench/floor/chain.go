package floor

import (
	"math/rand/v2"
	"slices"

	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// Shape is the route of one class, with its job's parts and its service in one lane, or Across several.
type Shape struct {
	Class  int
	Across bool

	class  *workload.Class
	partOf func(process int) int
}

// Shapes returns those that a plan's routes can take on so many data lanes.
func Shapes(plan *traffic.Plan, lanes int) (shapes []Shape) {
	for i, class := range plan.Classes {
		if class.Shape == workload.Service {
			continue
		}
		s := Shape{Class: i, class: class, partOf: plan.Layouts[i].PartOf}
		if shapes = append(shapes, s); lanes > 1 && (class.Linked || plan.Layouts[i].Parts > 1 && class.Fanout > 0) {
			s.Across = true
			shapes = append(shapes, s)
		}
	}
	return shapes
}

// source draws where an input comes from, as often as the workload does, and returns its size.
func (s Shape) source(random *rand.Rand) (client, noisy bool, bytes int) {
	rate := func(p *workload.Pool) float64 { return float64(p.Devices) * p.ResultsPerS * (1 - p.Timeouts) }
	total := s.class.ClientPerS
	for _, p := range s.class.Pools {
		total += rate(p)
	}
	at := random.Float64() * total
	for _, p := range s.class.Pools {
		if at -= rate(p); at < 0 {
			return false, random.Float64() < p.Noise, p.ResultBytes
		}
	}
	return true, false, s.class.MessageBytes
}

// paths draws the lanes that each branch of a route visits. A message that stays in its part visits none.
func (s Shape) paths(random *rand.Rand, lanes int, noisy bool) (paths [][]int) {
	first, step := random.IntN(lanes), 0
	if s.Across {
		step = 1
	}
	entry, branches := s.route(random)
	laneOf := func(process int) int { return (first + step*s.partOf(process)) % lanes }
	home := laneOf(entry)
	begun := []int{home}
	if noisy {
		return [][]int{begun}
	} else if s.class.Linked && s.Across {
		begun = append(begun, (home+1+random.IntN(lanes-1))%lanes, home)
	} else if s.class.Linked {
		begun = append(begun, home, home)
	}
	for _, processes := range branches {
		path, at := slices.Clip(begun), entry
		for _, next := range processes {
			if s.partOf(next) != s.partOf(at) {
				path = append(path, laneOf(next))
			}
			at = next
		}
		paths = append(paths, path)
	}
	return paths
}

// route draws the process that takes an input, and those that each branch then goes to, as workloads/FORMAT.md has them.
func (s Shape) route(random *rand.Rand) (entry int, branches [][]int) {
	if s.class.Fanout == 0 {
		return 0, [][]int{nil}
	}
	half := s.class.Processes / 2
	even := func() int { return 2 * random.IntN(half) }
	var chain []int
	switch s.class.Shape {
	case workload.Pipeline:
		for stage := range 2 * s.class.Fanout {
			chain = append(chain, stage+1)
		}
	case workload.Loop:
		for range s.class.Fanout {
			chain = append(chain, even()+1, 0)
		}
	default:
		head := func() int { return 0 }
		if s.class.Shape == workload.Wide {
			head = even
		}
		from := random.IntN(half)
		for j := range s.class.Fanout {
			branches = append(branches, []int{2*((from+j)%half) + 1, head()})
		}
		return head(), branches
	}
	return 0, [][]int{chain}
}
