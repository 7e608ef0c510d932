package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Both leaders keep their majorities, their markers and their workers. The planted bug is a replica that passes nothing on.
func TestCrossingsGoAroundACutBetweenTwoLeaders(t *testing.T) {
	t.Parallel()
	for _, planted := range []bool{false, true} {
		w := calmWorld(0, func(w *world) bool { return len(w.topology.Lanes) == 3 })
		leaders := map[string]bool{w.laneStatus(1).Leader: true, w.laneStatus(2).Leader: true}
		cut, bypassedAt := true, time.Duration(0)
		w.drop(func(from, to actor.Addr, msg any) bool {
			if _, bypass := msg.(*meshpb.Bypass); bypass {
				if bypassedAt = w.net.Now(); planted {
					return true
				}
			}
			return cut && leaders[from.Node.String()] && leaders[to.Node.String()]
		})
		if lag := w.longestLag(4 * time.Second); (lag > time.Second) != planted {
			t.Errorf("a hash took %v; the bug is planted: %t", lag, planted)
		}
		cut = false
		mendedAt := w.net.Now()
		if w.net.Run(2 * time.Second); bypassedAt > mendedAt+time.Second/2 {
			t.Errorf("the bypass is still in use %v after the link is mended", bypassedAt-mendedAt)
		}
	}
}

// Each direction between each two leaders is cut in turn. One of them then loses its offers, and the other its answers.
// The cut begins with an offer, since a lead that moves before any is made leaves nothing to go around.
func TestCrossingsGoAroundAOneWayCutBetweenTwoLeaders(t *testing.T) {
	t.Parallel()
	for _, lanes := range [][2]model.LaneID{{1, 2}, {2, 1}, {0, 1}, {1, 0}, {0, 2}, {2, 0}} {
		w := calmWorld(0, func(w *world) bool { return len(w.topology.Lanes) == 3 })
		mute, deaf, bypasses := w.laneStatus(lanes[0]).Leader, w.laneStatus(lanes[1]).Leader, 0
		cut, ends := false, map[actor.Port]bool{actor.LanePort(lanes[0]): true, actor.LanePort(lanes[1]): true}
		w.drop(func(from, to actor.Addr, msg any) bool {
			switch msg.(type) {
			case *meshpb.Bypass:
				bypasses++
			case *meshpb.Offer:
				cut = cut || ends[from.Port] && ends[to.Port]
			}
			return cut && from.Node.String() == mute && to.Node.String() == deaf
		})
		for giveUp := w.net.Now() + 4*time.Second; !cut && w.net.Now() < giveUp; {
			w.net.Run(time.Millisecond)
		}
		if lag := w.longestLag(4 * time.Second); lag > time.Second || bypasses == 0 || len(w.result.Violations) > 0 {
			t.Errorf("lanes %v: a hash took %v, with %d bypasses; violations: %v", lanes, lag, bypasses, w.result.Violations)
		}
	}
}

// One worker says that all is stamped and delivered, while the others' vouches are lost in spells, and the agents are deaf until their relays restart.
func TestNothingIsLostOnOneWorkersWordThatItIsDone(t *testing.T) {
	t.Parallel()
	const spell, deafUntil = time.Second, 5 * time.Second
	boasting := func(liars int) *world {
		w := newWorld(1, nil)
		w.deafen(2*time.Second, deafUntil)
		w.restartJournalsAt(deafUntil)
		w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
			lies := from.Node.Role() == model.Worker && from.Node.Number() <= liars
			switch m := msg.(type) {
			case *meshpb.Vouch:
				return w.healed || w.net.Now()%spell > spell/2
			case *meshpb.Report:
				if lies {
					m.Coverage.Through = m.Through
					proto.Size(m) // The network has already measured it once.
				}
			case *meshpb.Hello:
				for i := 0; lies && i < len(m.Running); i++ {
					m.Running[i].Settled = uint64(w.journal.ledgers[0].Seal.Epoch)
				}
				proto.Size(m)
			}
			return true
		})
		return w
	}
	w := boasting(1)
	if mustKeepPromises(t, w); w.heard[0].excused || w.heard[1].excused {
		t.Error("an agent was told of a loss")
	}
	if len(boasting(99).run().Violations) == 0 {
		t.Error("nothing is lost though every worker says so")
	}
}

// Each leader in turn passes crossings and replies, and dies before the copies, or all but one of them, have heard so.
func TestALeadersDeathLosesNothingThatItHadPassed(t *testing.T) {
	t.Parallel()
	for informed := range 2 {
		t.Run(fmt.Sprint(informed, " informed"), func(t *testing.T) {
			t.Parallel()
			const every, muteFor = 2 * time.Second, 300 * time.Millisecond
			w := newWorld(1, nil)
			w.calm = true
			w.drop(func(_, to actor.Addr, msg any) bool {
				_, answer := msg.(*meshpb.Passed)
				lost := answer && to.Node.Number() > informed || bringsReplies(msg) && to.Node.Role() == model.Agent
				return lost && !w.healed && w.net.Now()%every > every-muteFor
			})
			for at := every; at < faultsFor; at += every {
				w.restartJournalsAt(at)
			}
			if mustKeepPromises(t, w); w.heard[0].excused || w.heard[1].excused {
				t.Error("an agent was told of a loss")
			}
		})
	}
}

// The planted bug is a notice that comes later than new copies and leaders need.
func TestALossOfRepliesThatNoTwoCopiesHaveIsToldPromptly(t *testing.T) {
	t.Parallel()
	holdUntil := func(until time.Duration) *world {
		w := loseHoldersInTurn()
		w.drop(func(_, _ actor.Addr, msg any) bool {
			if m, ok := msg.(*meshpb.Replies); ok && w.net.Now() < until {
				m.Lacks, m.Through = 0, 0
				proto.Size(m)
			}
			return false
		})
		return w
	}
	mustKeepPromises(t, holdUntil(0))
	mustViolate(t, holdUntil(14*time.Second), Delivery, "replies never came")
}

// The planted bug holds replies up from their gates until the jobs have ended, though no copy or leader is new.
func TestALateReplyThatNobodyInheritedIsNoticed(t *testing.T) {
	t.Parallel()
	w, ended := newWorld(1, nil), false
	w.calm = true
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Vouch); ok && !ended && w.net.Now() > faultsFor/2 {
			keepRuns(m, func(channel uint32) bool { return channel != gate.Replies })
		}
		return true
	})
	w.start()
	if w.net.Run(faultsFor); !w.settle() {
		t.Fatal(w.result.Violations)
	}
	p := newPast(w)
	ended = true
	if w.checkReplies(p); len(w.result.Violations) == 0 {
		t.Error("the planted bug went unnoticed")
	}
	if w.net.Run(time.Second); len(w.missingReplies(p)) > 0 {
		t.Error("the replies were lost, and not just late")
	}
}
