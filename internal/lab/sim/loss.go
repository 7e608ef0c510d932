package sim

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

const (
	// One seed in lossEvery loses a journal machine for good, and must finish without it.
	lossEvery = 17
	// absenceSettles is how long the witnesses may take to save that.
	absenceSettles = 2500 * time.Millisecond
)

func (w *world) losesAMachine() bool {
	return w.seed%lossEvery == lossEvery-1 && !w.grows() && !w.cutsOneSide() || w.repairs()
}

// loseAMachine is the run's only kind of fault. With an operator, it strikes during a change.
func (w *world) loseAMachine() {
	w.result.Coverage.Faults++
	switch turn := w.seed / lossEvery; {
	case w.repairs():
		w.repair.loseMachines()
	case w.reshapes() && turn%2 == 0:
		w.net.After(0, w.loseAFounder)
	case w.reshapes():
		w.net.After(0, w.loseOneWhileANewcomerFills)
	case turn%2 == 0:
		w.net.After(w.between(time.Second, 2*time.Second), w.loseOneThenRestart)
	default:
		w.net.After(w.between(time.Second, faultsFor), w.loseOneInAPowerCut)
	}
}

func (w *world) lose(node model.NodeID) {
	w.log.Info("fault", "at", w.net.Now(), "kind", "gone for good", "node", node)
	w.gone = node
	w.net.Node(node).Crash()
}

func (w *world) anyReplica() model.NodeID {
	return model.NodeID(pick(w.rand, pick(w.rand, w.topology.Lanes...).Replicas...))
}

func (w *world) survivors() []*simnet.Node {
	return slices.DeleteFunc(w.machines(), func(n *simnet.Node) bool { return n.ID() == w.gone })
}

// loseOneThenRestart needs no operator for one restart, even if that disk is stale by then. A power cut also restarts the witnesses, and so needs one.
func (w *world) loseOneThenRestart() {
	w.lose(w.anyReplica())
	restarted := w.survivors()[w.rand.IntN(len(w.journals)-1)]
	backup := restarted.Disk().Clone()
	w.faultsEnd = w.net.Now() + absenceSettles
	w.net.After(absenceSettles, func() {
		stopped := pick(w.rand, []*simnet.Node{restarted}, w.survivors())
		for _, n := range stopped {
			n.Crash()
		}
		if w.rand.IntN(2) == 0 {
			restarted.Disk().Restore(backup)
		}
		for _, n := range stopped {
			n.Start()
		}
		if len(stopped) > 1 {
			w.demandWait(func(*journalpb.LaneConfig) []model.NodeID { return []model.NodeID{w.gone} })
		}
	})
}

func (w *world) loseOneInAPowerCut() {
	for _, n := range w.machines() {
		n.Crash()
	}
	w.lose(w.anyReplica())
	for _, n := range w.survivors() {
		w.net.After(w.between(0, 300*time.Millisecond), n.Start)
	}
	w.net.After(time.Second, w.followAdvice)
}

var lostAdvice = regexp.MustCompile("`reprise cluster lost (.*)`")

// followAdvice is an operator who runs the command that a node's errors name, for as long as they do.
func (w *world) followAdvice() {
	for _, m := range w.journals {
		advice := lostAdvice.FindStringSubmatch(m.running.Stuck())
		if !m.Up() || advice == nil {
			continue
		}
		if advice[1] != w.gone.String() {
			w.violated(Progress, "%s blames %s, but %s is gone", m.ID(), advice[1], w.gone)
		}
		for _, other := range w.journals {
			other.Post(actor.Addr{Node: other.ID(), Port: actor.PortMain}, &meshpb.NodesLost{Nodes: []uint32{uint32(w.gone)}})
		}
	}
	w.net.After(time.Second, w.followAdvice)
}

// demandWait follows a power cut after which each lane must wait for some nodes, if awaited names any, and errors must say so.
// An operator's word then reaches only those lanes, so that the others must go on unaided.
func (w *world) demandWait(awaited func(*journalpb.LaneConfig) []model.NodeID) {
	const started, patience = time.Second, 3 * time.Second // which outlasts every wait of a census
	for lane, config := range w.latestTopology().Lanes {
		lost := awaited(config)
		if len(lost) == 0 {
			continue
		}
		w.faultsEnd = max(w.faultsEnd, w.net.Now()+started+patience)
		w.net.After(started, func() {
			epoch := w.journal.ledgers[lane].Seal.Epoch
			w.net.After(patience, func() {
				if w.journal.ledgers[lane].Seal.Epoch != epoch {
					w.violated(Saved, "after a power cut, lane %d went on without %v, whose disks it cannot know", lane, lost)
				}
				w.checkBlame(model.LaneID(lane), lost)
				w.declareLost(model.LaneID(lane), lost)
			})
		})
	}
}

// stuck returns what each replica of a lane says that an operator must do.
func (w *world) stuck(lane model.LaneID) (reasons []string) {
	for _, m := range w.journals {
		if m.Up() && slices.Contains(m.running.Lanes(), lane) {
			if reason := m.running.View(lane).Stuck(); reason != "" {
				reasons = append(reasons, reason)
			}
		}
	}
	return reasons
}

// checkBlame demands that some replica advises to declare those nodes lost, and no node that runs.
func (w *world) checkBlame(lane model.LaneID, lost []model.NodeID) {
	reasons := w.stuck(lane)
	if !slices.ContainsFunc(reasons, func(reason string) bool {
		var named []string
		if advice := lostAdvice.FindStringSubmatch(reason); advice != nil {
			named = strings.Fields(advice[1])
		}
		return !slices.ContainsFunc(w.journals, func(m *journalMachine) bool {
			isNamed := slices.Contains(named, m.ID().String())
			return isNamed && !w.absent(m.ID()) || !isNamed && slices.Contains(lost, m.ID())
		})
	}) {
		w.violated(Progress, "%v are gone, but lane %d says %q", lost, lane, reasons)
	}
}

// declareLost repeats an operator's word, as the command does, until a lane no longer waits.
func (w *world) declareLost(lane model.LaneID, lost []model.NodeID) {
	if len(w.stuck(lane)) == 0 {
		return
	}
	word := new(meshpb.NodesLost)
	for _, node := range lost {
		word.Nodes = append(word.Nodes, uint32(node))
	}
	for _, m := range w.journals {
		m.Post(actor.Addr{Node: m.ID(), Port: actor.LanePort(lane)}, word)
	}
	w.net.After(time.Second, func() { w.declareLost(lane, lost) })
}

// loseAFounder strikes as the operator asks for a new lane.
func (w *world) loseAFounder() {
	lanes := len(w.topology.Lanes)
	w.operator.changes = []*reprisev1.ChangeTopologyRequest{{Change: &reprisev1.ChangeTopologyRequest_Lanes{Lanes: uint32(lanes)}}}
	w.onChange(func(m *meshpb.SetTopology) { w.lose(model.NodeID(pick(w.rand, m.Topology.Lanes[lanes].Replicas...))) })
}

// loseOneWhileANewcomerFills moves a replica of the control lane to a node that gets no entry. Epochs must go on.
func (w *world) loseOneWhileANewcomerFills() {
	const within = 3 * time.Second
	replicas := w.topology.Lanes[model.ControlLane].Replicas
	stay, newcomer := replicas[1:], w.journals[len(w.journals)-1].ID()
	set := &reprisev1.SetReplicas{}
	for _, node := range append(slices.Clone(stay), uint32(newcomer)) {
		set.Nodes = append(set.Nodes, model.NodeID(node).String())
	}
	w.operator.changes = []*reprisev1.ChangeTopologyRequest{{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: set}}}
	filling := true
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		m, _ := msg.(*meshpb.ReplicaMessage)
		return !filling || to != actor.Addr{Node: newcomer, Port: actor.LanePort(model.ControlLane)} || len(m.GetRaft().GetEntries()) == 0
	})
	w.onChange(func(*meshpb.SetTopology) {
		// Workers with neither memory nor disk to spare hold up epochs too, so the time counts from when they have room.
		deadline := max(w.net.Now()+time.Second, w.crampedUntil) + within
		w.faultsEnd = max(w.faultsEnd, deadline)
		w.net.After(time.Second, func() {
			w.lose(model.NodeID(pick(w.rand, stay...)))
			sealed := w.journal.ledgers[0].Seal.Epoch
			w.net.After(deadline-w.net.Now(), func() {
				if filling = false; w.journal.ledgers[0].Chained <= sealed+1 {
					w.violated(Progress, "epochs stopped while a newcomer filled: %s", w.journal.describe())
				}
			})
		})
	})
}

// onChange runs a function just after the operator first asks for a new topology. Only the finalizer names its requests.
func (w *world) onChange(do func(*meshpb.SetTopology)) {
	asked := false
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.SetTopology); ok && m.Request == "" && !asked {
			asked = true
			w.net.After(w.between(0, 3*time.Millisecond), func() { do(m) })
		}
		return true
	})
}
