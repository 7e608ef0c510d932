package floor

import (
	"math/rand/v2"

	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// Shape is the route of one class, with its job's parts and its service in one lane, or Across several.
type Shape struct {
	Class  int
	Across bool

	class *workload.Class
	parts int
}

// Shapes returns those that a plan's routes can take on so many data lanes.
func Shapes(plan *traffic.Plan, lanes int) (shapes []Shape) {
	for i, class := range plan.Classes {
		if class.Shape == workload.Service {
			continue
		}
		s := Shape{Class: i, class: class, parts: plan.Layouts[i].Parts}
		if shapes = append(shapes, s); lanes > 1 && (class.Linked || s.parts > 1 && class.Fanout > 0) {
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
	home, step := random.IntN(lanes), 0
	entry := []int{home}
	if s.Across {
		step = 1
	}
	if noisy {
		return [][]int{entry}
	} else if s.class.Linked && s.Across {
		entry = append(entry, (home+1+random.IntN(lanes-1))%lanes, home)
	} else if s.class.Linked {
		entry = append(entry, home, home)
	}
	for _, parts := range s.branches(random) {
		path, at := entry[:len(entry):len(entry)], 0
		for _, part := range parts {
			if part != at {
				path, at = append(path, (home+step*part)%lanes), part
			}
		}
		paths = append(paths, path)
	}
	return paths
}

// branches draws the parts that a route's messages go to, counting from the part that took the input.
func (s Shape) branches(random *rand.Rand) (branches [][]int) {
	if s.parts == 1 || s.class.Fanout == 0 {
		return [][]int{nil}
	}
	var chain []int
	switch s.class.Shape {
	case workload.Pipeline:
		for part := range s.parts {
			chain = append(chain, part)
		}
	case workload.Loop:
		for range s.class.Fanout {
			chain = append(chain, random.IntN(s.parts), 0)
		}
	default:
		for range s.class.Fanout {
			last := 0
			if s.class.Shape == workload.Wide {
				last = random.IntN(s.parts)
			}
			branches = append(branches, []int{random.IntN(s.parts), last})
		}
		return branches
	}
	return [][]int{chain}
}
