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
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// survey is what the journal nodes answered at one time.
type survey struct {
	// lineage is the one to go on from, unless doubt says why the operator must choose. topology is the latest that is known of it.
	lineage  string
	doubt    error
	topology *journalpb.Topology
	answers  map[uint32]*historypb.StandResponse
	// asked may include nodes that only the configuration names.
	asked []uint32
}

func majority(of []uint32) int { return len(of)/2 + 1 }

// those lists, in order, the nodes whose answers pass a test.
func (s survey) those(test func(*historypb.StandResponse) bool) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.answers)), func(node uint32) bool { return !test(s.answers[node]) })
}

func undecided(a *historypb.StandResponse) bool { return a.GetRun() != 0 && a.GetPlan() == nil }

// best returns the answer with the best log of a lane, or nil if none has an entry. Of two that end alike, the one that has let go of less is better.
func (s survey) best(lane int) (best *historypb.StandResponse) {
	for _, node := range s.those(undecided) {
		log, rival := s.answers[node].Lanes[uint32(lane)], best.GetLanes()[uint32(lane)]
		if cmp.Or(archive.CompareEntries(log.GetLast(), rival.GetLast()), cmp.Compare(rival.GetReleased().GetIndex(), log.GetReleased().GetIndex())) > 0 {
			best = s.answers[node]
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

// plan returns one that some node has taken up, and whether that is known to be fulfilled. One that is not comes first.
func (s survey) plan() (plan *historypb.RecoveryPlan, fulfilled bool) {
	for _, node := range s.those(func(a *historypb.StandResponse) bool { return a.Plan != nil }) {
		plan = s.answers[node].Plan
		if len(s.those(func(a *historypb.StandResponse) bool { return a.Fulfilled && a.Plan.GetLineage() == plan.Lineage })) == 0 {
			return plan, false
		}
	}
	return plan, plan != nil
}

// obstacle says why no plan can be made from these answers, if none can.
//
// A silent node may be lost, or only late with the best log, and the logs of the others may be old copies. So only the operator can write it off.
func (s survey) obstacle() string {
	if running := s.those(func(a *historypb.StandResponse) bool { return !undecided(a) && len(a.Lanes) > 0 }); len(running) > 0 {
		return fmt.Sprintf("%s must stop before the lanes can be made to fit; restart each with --accept-loss", names(running))
	}
	if silent := s.unaccounted(); len(silent) > 0 {
		return fmt.Sprintf("waiting for %s, which may hold the best log; start each with --accept-loss, and with an empty folder only if its disk is gone. "+
			"If a disk is gone and its node cannot be started, restart any other with --accept-loss --lost NAME", names(silent))
	}
	var needed []uint32
	for lane := range s.topology.Lanes {
		voters := s.voters(lane)
		if apart := slices.DeleteFunc(slices.Clone(voters), func(node uint32) bool { return undecided(s.answers[node]) }); len(voters)-len(apart) < majority(voters) {
			needed = append(needed, apart...)
		}
	}
	if len(needed) > 0 {
		return fmt.Sprintf("waiting for a majority of each lane; start enough of %s with --accept-loss, and with an empty folder if its disk is gone", names(needed))
	}
	return ""
}

// unaccounted lists the nodes that neither answer nor are declared lost.
func (s survey) unaccounted() []uint32 {
	all := slices.Clone(s.asked)
	for _, node := range s.topology.Nodes {
		all = append(all, node.Id)
	}
	return slices.DeleteFunc(all, func(node uint32) bool {
		declares := func(a *historypb.StandResponse) bool { return slices.Contains(a.Lost, node) }
		return s.answers[node] != nil || slices.Contains(s.topology.Removed, node) || len(s.those(declares)) > 0
	})
}

// sound reports whether a lane shows no sign of a loss: a majority still holds all that any replica knows to have been committed.
func (s survey) sound(lane int) bool {
	commit := uint64(1)
	for _, a := range s.answers {
		commit = max(commit, a.Lanes[uint32(lane)].GetCommit())
	}
	holders := s.those(func(a *historypb.StandResponse) bool { return a.Lanes[uint32(lane)].GetLast().GetIndex() >= commit })
	return len(holders) >= majority(s.voters(lane))
}

// markSetBack says which lanes may go on without entries that were committed.
func (s survey) markSetBack(plan *historypb.RecoveryPlan) {
	shown := false
	for i, lane := range plan.Lanes {
		lane.SetBack = !s.sound(i) || lane.Kept.GetIndex() < lane.Best.GetIndex()
		shown = shown || !s.sound(i)
	}
	// A plan that was given up half-way may have cut a lane, and left no word of that in the control lane.
	untold := func(a *historypb.StandResponse) bool {
		return a.LastPlan.GetLineage() == s.lineage && a.LastPlan.GetTerm() > plan.Lanes[model.ControlLane].Best.GetTerm()
	}
	// Disks that all went back to one moment look sound. The operator knows of a loss, so if none shows, it may be anywhere.
	if !shown || len(s.those(untold)) > 0 {
		plan.Lanes[model.ControlLane].SetBack = true
	}
}

func names(nodes []uint32) string {
	var all []string
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		all = append(all, model.NodeID(node).String())
	}
	return strings.Join(all, ", ")
}
