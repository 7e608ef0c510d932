package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/test/tier"
)

// cutOffForGood parts a lane's first leader from the workers or the agents, and never mends that.
func cutOffForGood(w *world, lane model.LaneID, role model.Role, cut func(n *simnet.Sim, leader, other model.NodeID)) {
	w.calm = true
	w.net.After(time.Second, func() {
		for _, n := range w.machines() {
			if n.ID().Role() == role {
				cut(w.net, model.NodeID(w.topology.Lanes[lane].Replicas[0]), n.ID())
			}
		}
	})
}

func bothWays(n *simnet.Sim, a, b model.NodeID) {
	n.Cut(a, b)
	n.Cut(b, a)
}

func TestALeaderCutOffFromOneSideGivesUpTheLead(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, cut := range map[string]func(*simnet.Sim, model.NodeID, model.NodeID){
		"both ways": bothWays, "mute": (*simnet.Sim).Cut, "deaf": func(n *simnet.Sim, a, b model.NodeID) { n.Cut(b, a) },
	} {
		for i, role := range []model.Role{model.Worker, model.Worker, model.Agent, model.Agent} {
			lane := model.LaneID(i % 2)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				w := newWorld(uint64(i), nil)
				cutOffForGood(w, lane, role, cut)
				var terms []uint64
				// The lead has a second to move. Workers only enlist with the control lane, so there it counts from the first that the cut hinders.
				movedBy, hindered := 2*time.Second, role != model.Worker || lane != model.ControlLane
				w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
					if now := w.net.Now(); !hindered && now > time.Second && is[*meshpb.Enlist](msg) {
						movedBy, hindered, terms = min(now, 3*time.Second)+time.Second, true, nil
					}
					if m, ok := msg.(*meshpb.Leader); ok && from.Port == actor.LanePort(lane) && w.net.Now() > movedBy {
						terms = append(terms, m.Term)
					}
					return true
				})
				w.linger = 10 * time.Second
				if violations := w.run().Violations; len(violations) > 0 {
					t.Fatalf("lane %d, cut off from each %s: %v", lane, role, violations)
				}
				if first, last := terms[0], terms[len(terms)-1]; first != last {
					t.Errorf("lane %d, cut off from each %s, went from term %d to %d after %v", lane, role, first, last, movedBy)
				}
			})
		}
	}
}

func TestAnAgentIsServedThroughAFollower(t *testing.T) {
	t.Parallel()
	w := newWorld(2, nil)
	cutOffForGood(w, 1, model.Agent, bothWays)
	terms := map[uint64]bool{}
	var saved, commanded, replied bool
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		if w.net.Now() < time.Second || to.Node.Role() != model.Agent || uint32(from.Node) == w.topology.Lanes[1].Replicas[0] {
			return true
		}
		ofLane := from.Port == actor.LanePort(1)
		switch m := msg.(type) {
		case *meshpb.Leader:
			if ofLane {
				terms[m.Term] = true
			}
		case *meshpb.OfferReply:
			saved = saved || ofLane && m.Status == meshpb.OfferReply_STATUS_SAVED
		case *meshpb.Commands:
			commanded = commanded || ofLane
		case *meshpb.Replies:
			replied = replied || m.Lane == 1 && len(m.Packed) > 0
		}
		return true
	})
	if violations := w.run().Violations; len(violations) > 0 || len(terms) != 1 || !saved || !commanded || !replied {
		t.Errorf("results saved: %t; commands: %t; replies: %t; terms: %v; violations: %v", saved, commanded, replied, terms, violations)
	}
}

// One that has just started follows no schedule until it knows the time.
func TestAnAgentIsToldTheTimeThroughAFollower(t *testing.T) {
	t.Parallel()
	w, told := newWorld(2, nil), false
	cutOffForGood(w, model.ControlLane, model.Agent, bothWays)
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		told = told || is[*meshpb.Time](msg) && to.Node.Role() == model.Agent && w.net.Now() > 2*time.Second && uint32(from.Node) != w.topology.Lanes[0].Replicas[0]
		return true
	})
	if violations := w.run().Violations; len(violations) > 0 || !told {
		t.Errorf("told: %t; violations: %v", told, violations)
	}
}

// The leader still hears such a follower, which keeps asking for votes.
func TestAFollowerThatCannotHearItsLeaderIsNoAgentsWay(t *testing.T) {
	t.Parallel()
	for follower := 1; follower <= 2; follower++ {
		w := newWorld(2, nil)
		cutOffForGood(w, 1, model.Agent, bothWays)
		w.net.After(time.Second, func() {
			replicas := w.topology.Lanes[1].Replicas
			w.net.Cut(model.NodeID(replicas[0]), model.NodeID(replicas[follower]))
		})
		answered := map[model.NodeID]bool{}
		w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
			m, ok := msg.(*meshpb.Replies)
			if ok && m.Lane == 1 && w.net.Now() > 2*time.Second && to.Node.Role() == model.Agent && uint32(from.Node) != w.topology.Lanes[1].Replicas[0] {
				answered[to.Node] = true
			}
			return true
		})
		w.net.After(faultsFor-time.Millisecond, func() {
			if w.net.Heal(); len(answered) != providers {
				t.Errorf("with follower %d deaf, the lane's replies reached only %v", follower, answered)
			}
		})
		if violations := w.run().Violations; len(violations) > 0 {
			t.Errorf("with follower %d deaf: %v", follower, violations)
		}
	}
}

func TestALeaderThatKeepsTheLeadIsNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	cutOffForGood(w, 1, model.Worker, bothWays)
	w.tamper = append(w.tamper, withoutHandover)
	mustViolate(t, w, Progress, "not finished")
}

func TestWindowsRevokedForOneCutLinkAreNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	cutOffForGood(w, model.ControlLane, model.Agent, bothWays)
	w.tamper, w.linger = append(w.tamper, withoutHandover, func(_, _ actor.Addr, msg any) bool {
		_, heard := msg.(*meshpb.AgentHeard)
		return !heard
	}), 14*time.Second
	mustViolate(t, w, Containment, "for silence")
}

func TestAnAgentThatAnyReplicaHearsIsNotSilent(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	cutOffForGood(w, model.ControlLane, model.Agent, bothWays)
	w.tamper, w.linger = append(w.tamper, withoutHandover), 17*time.Second
	w.net.After(faultsFor+16*time.Second, w.net.Heal)
	if violations := w.run().Violations; len(violations) > 0 {
		t.Fatal(violations)
	}
}

func withoutHandover(_, _ actor.Addr, msg any) bool {
	return !is[*meshpb.Stranded](msg) && !is[*meshpb.Forwarded](msg)
}

func mustViolate(t *testing.T, w *world, promise Promise, detail string) {
	t.Helper()
	violations := w.run().Violations
	if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == promise && strings.Contains(v.Detail, detail) }) {
		t.Errorf("the planted bug went unnoticed; violations: %v", violations)
	}
}
