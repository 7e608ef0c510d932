package cell

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// A supervisor restarts its processes when they fail. Handles count from 1, so each is higher than its parent's. Handle 0 is the job.
//
// A handle is a plain number, which a program may use at any time. So no supervisor is ever freed, but one that is like the last takes no room.
type supervisors struct {
	runs  []supervisorRun
	count int
	// restarts has the times of recent ones, by handle.
	restarts btree.Map[uint64, []model.Time]
}

// supervisorRun stands for the handles from its first up to the next run's.
type supervisorRun struct {
	first int
	policy
}

type policy struct {
	parent, depth, limit int
	within               model.Time
	all                  bool
}

func (s *supervisors) of(handle int) policy {
	return s.runs[sort.Search(len(s.runs), func(i int) bool { return s.runs[i].first > handle })-1].policy
}

// rootOf returns the highest supervisor above one, or 0 for the job.
func (s *supervisors) rootOf(handle int) int {
	for handle != 0 && s.of(handle).parent != 0 {
		handle = s.of(handle).parent
	}
	return handle
}

func (c *Cell) sharesSupervisors() bool { return c.m.Rules().SharesSupervisors() }

func (c *Cell) bytesOfRun(p policy) int64 {
	if c.sharesSupervisors() {
		return entryBytes
	}
	return entryBytes + 8*int64(p.limit)
}

// addSupervisor returns its handle.
func (c *Cell) addSupervisor(p policy) (int, error) {
	s := &c.supervisors
	if s.count == 0 || s.of(s.count) != p || !c.sharesSupervisors() {
		if err := c.m.Alloc(c.bytesOfRun(p)); err != nil {
			return 0, err
		}
		s.runs = append(s.runs, supervisorRun{s.count + 1, p})
	}
	s.count++
	return s.count, nil
}

func (c *Cell) countSupervisors(census *vm.Census) {
	for _, run := range c.supervisors.runs {
		census.Bytes(c.bytesOfRun(run.policy))
	}
	if c.supervisors.count > 0 && c.sharesSupervisors() {
		for _, times := range c.supervisors.restarts.Scan {
			census.Bytes(entryBytes + 8*int64(len(times)))
		}
	}
}

// wouldRestart reports whether a supervisor would restart a process that failed now.
func (c *Cell) wouldRestart(p *process) bool {
	s := &c.supervisors
	for handle := p.supervisor; handle != 0; handle = s.of(handle).parent {
		policy := s.of(handle)
		times, _ := s.restarts.Get(uint64(handle))
		if old, _ := slices.BinarySearch(times, c.now-policy.within); len(times)-old < policy.limit {
			return true
		}
	}
	return false
}

// allowRestart counts one, unless there have been too many of late.
func (c *Cell) allowRestart(handle int) bool {
	s := &c.supervisors
	p := s.of(handle)
	times, known := s.restarts.Get(uint64(handle))
	times = slices.DeleteFunc(times, func(t model.Time) bool { return t < c.now-p.within })
	if len(times) >= p.limit {
		return false
	}
	s.restarts.Set(uint64(handle), append(times, c.now))
	if !known && c.sharesSupervisors() && bits.OnesCount(uint(s.restarts.Len())) == 1 {
		c.forgetRestarts(func(handle int, last model.Time) bool { return last < c.now-s.of(handle).within })
	}
	return true
}

func (c *Cell) forgetRestarts(forgets func(handle int, last model.Time) bool) {
	restarts := &c.supervisors.restarts
	if c.sharesSupervisors() {
		c.spend(int64(restarts.Len()) * fuelVisit)
	}
	for _, handle := range restarts.Keys() {
		if times, _ := restarts.Get(handle); forgets(int(handle), times[len(times)-1]) {
			restarts.Delete(handle)
		}
	}
}

// subtrees returns a test for the supervisors at or below the given ones.
func (c *Cell) subtrees(roots ...int) (inside func(handle int) bool) {
	visits := c.processes.len()
	if !c.sharesSupervisors() {
		visits += c.supervisors.count
	}
	c.spend(int64(visits) * fuelVisit)
	known := map[int]bool{0: false}
	for _, root := range roots {
		known[root] = true
	}
	inside = func(handle int) bool {
		if _, seen := known[handle]; !seen {
			known[handle] = inside(c.supervisors.of(handle).parent)
		}
		return known[handle]
	}
	return inside
}

func (c *Cell) walkSupervisors(k *codec) {
	s, shares, last := &c.supervisors, c.sharesSupervisors(), 0
	if shares {
		bounded(k, &s.count, 0, maxCounter)
	}
	list(k, &s.runs, func(run *supervisorRun) {
		if shares && last > 0 {
			bounded(k, &run.first, last+1, s.count)
		} else {
			run.first = last + 1
		}
		bounded(k, &run.parent, 0, run.first-1)
		bounded(k, &run.limit, 0, maxRestarts)
		numbers(k, &run.depth)
		numbers(k, &run.within)
		k.flags(&run.all)
		if last = run.first; !shares {
			times, _ := s.restarts.Get(uint64(last))
			if numberList(k, &times); k.loading() && len(times) > 0 {
				s.restarts.Set(uint64(last), times)
			}
		}
	})
	if !shares {
		s.count = last
		return
	}
	walkMap(k, &s.restarts, func(times *[]model.Time) {
		numberList(k, times)
		k.require(len(*times) > 0)
	})
	lowest, _, _ := s.restarts.Min()
	k.require((s.count == 0) == (last == 0) && (s.restarts.Len() == 0 || lowest > 0 && s.count > 0))
}
