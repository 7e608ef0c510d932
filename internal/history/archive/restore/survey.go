package restore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// survey is what the journal nodes answered at one time.
type survey struct {
	// topology is the latest that any of them knows.
	topology *journalpb.Topology
	answers  map[uint32]*historypb.StandResponse
}

func compareEntries(a, b *historypb.EntryId) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

func majority(of []uint32) int { return len(of)/2 + 1 }

// those lists, in order, the nodes whose answers pass a test.
func (s survey) those(test func(*historypb.StandResponse) bool) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.answers)), func(node uint32) bool { return !test(s.answers[node]) })
}

func undecided(a *historypb.StandResponse) bool { return a.GetRun() != 0 && a.GetPlan() == nil }

// best returns the answer with the best log of a lane, or nil if none has an entry.
func (s survey) best(lane int) (best *historypb.StandResponse) {
	for _, node := range s.those(undecided) {
		if a := s.answers[node]; compareEntries(a.Lanes[uint32(lane)].GetLast(), best.GetLanes()[uint32(lane)].GetLast()) > 0 {
			best = a
		}
	}
	return best
}

// voters are a lane's replicas, and the node with its best log, which may have been leaving it.
func (s survey) voters(lane int) []uint32 {
	voters := slices.Clone(s.topology.Lanes[lane].Replicas)
	if best := s.best(lane); best != nil {
		voters = append(voters, best.Node)
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

// everyLane reports whether each lane has a replica that runs and passes a test.
func (s survey) everyLane(test func(*historypb.LaneStanding) bool) bool {
	for lane := range s.topology.Lanes {
		if !s.runs(lane, test) {
			return false
		}
	}
	return true
}

func (s survey) runs(lane int, test func(*historypb.LaneStanding) bool) bool {
	return len(s.those(func(a *historypb.StandResponse) bool { return a.Run == 0 && test(a.Lanes[uint32(lane)]) })) > 0
}

// resumed is the test for a lane that has had a leader since a plan.
func resumed(plan *historypb.RecoveryPlan) func(*historypb.LaneStanding) bool {
	return func(l *historypb.LaneStanding) bool { return l.GetLast().GetTerm() > plan.Term }
}

// plan returns the latest that any node has taken up, and whether that is known to be fulfilled.
func (s survey) plan() (plan *historypb.RecoveryPlan, fulfilled bool) {
	for _, a := range s.answers {
		if a.Plan.GetTerm() > plan.GetTerm() {
			plan, fulfilled = a.Plan, false
		}
		fulfilled = fulfilled || a.Fulfilled && a.Plan.GetTerm() == plan.GetTerm()
	}
	return plan, fulfilled
}

// obstacle says why no plan can be made from these answers. If there is none, silent lists the replicas that it would do without.
//
// A silent node may be lost, or only late with the best log. The others go on without it only if each of its lanes has a
// log left, and either enough to hold all that was committed, or no majority would be lost if that node were not.
func (s survey) obstacle() (obstacle string, silent []uint32) {
	if running := s.those(func(a *historypb.StandResponse) bool { return !undecided(a) && len(a.Lanes) > 0 }); len(running) > 0 {
		return fmt.Sprintf("%s must stop before the lanes can be made to fit; restart each with --accept-loss", names(running)), nil
	}
	var needed, doubtful []uint32
	for lane := range s.topology.Lanes {
		voters := s.voters(lane)
		var unheard, apart []uint32
		logs := 0
		for _, node := range voters {
			a := s.answers[node]
			if a == nil {
				unheard = append(unheard, node)
			} else if a.Lanes[uint32(lane)] != nil {
				logs++
			}
			if !undecided(a) {
				apart = append(apart, node)
			}
		}
		switch {
		case len(voters)-len(apart) < majority(voters):
			needed = append(needed, apart...)
		case logs == 0:
			needed = append(needed, unheard...)
		case logs <= len(voters)-majority(voters):
			doubtful = append(doubtful, unheard...)
		}
		silent = append(silent, unheard...)
	}
	for _, node := range doubtful {
		if s.maySurvive(node) {
			needed = append(needed, node)
		}
	}
	if len(needed) > 0 {
		return fmt.Sprintf("waiting for %s, which may hold the best log; start each with --accept-loss, and with an empty folder only if its disk is gone", names(needed)), nil
	}
	return "", silent
}

// maySurvive reports whether some lane may have lost half its disks although a silent node has kept its own.
func (s survey) maySurvive(silent uint32) bool {
	for lane, config := range s.topology.Lanes {
		lost := slices.DeleteFunc(s.voters(lane), func(node uint32) bool { return node == silent || s.answers[node].GetLanes()[uint32(lane)] != nil })
		if 2*len(lost) >= len(config.Replicas) {
			return true
		}
	}
	return false
}

func names(nodes []uint32) string {
	var all []string
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		all = append(all, model.NodeID(node).String())
	}
	return strings.Join(all, ", ")
}
