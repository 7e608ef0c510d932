package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// threeLanes returns a calm world, of the first seed with three data lanes. Random rations would undo what a test arranges.
func threeLanes(unrationed bool) *world {
	for seed := uint64(0); ; seed++ {
		w := newWorld(seed, nil)
		if w.start(); len(w.topology.Lanes) == 4 && !w.reshapes() && !w.grows() && w.workerMemory() == 0 && (!unrationed || !w.overloads()) {
			w = newWorld(seed, nil)
			w.calm, w.rules = true, rules.Latest()
			return w
		}
	}
}

func runWithDeadLane(set rules.Set, meanwhile ...func(*world)) []Violation {
	w := threeLanes(meanwhile != nil)
	w.rules = set
	w.net.After(0, w.loseALane)
	for _, arrange := range meanwhile {
		arrange(w)
	}
	return w.run().Violations
}

func TestADeadLaneGetsNoPartOfANewJob(t *testing.T) {
	t.Parallel()
	if found := runWithDeadLane(rules.Latest()); len(found) > 0 {
		t.Errorf("violations: %v", found)
	}
}

// Semantics 3 steers only a job's first part.
func TestANewPartInADeadLaneIsNoticed(t *testing.T) {
	t.Parallel()
	if found := runWithDeadLane(rules.All()[2]); len(found) != 1 || !strings.Contains(found[0].Detail, "was dead when it was submitted") {
		t.Errorf("violations: %v", found)
	}
}

// rationThroughout has a job in each lane refuse a message until the dead lane is back. Unless it is declared, the checker knows of no cause.
func rationThroughout(declared bool) func(*world) {
	return func(w *world) {
		ration := func(j *clientJob) {
			for _, worker := range w.workers {
				for _, node := range w.topology.Nodes {
					askRation(worker, model.NodeID(node.Id), j.job, 0)
				}
			}
			if declared {
				j.overloadedAt = w.net.Now()
			}
		}
		const begin = time.Second
		w.net.After(begin, func() {
			for range w.topology.Lanes[1:] {
				w.client.submitProgram(compileUnder(w.rules, "idler.star", []byte(idler)), &reprisev1.JobSpec{})
				j := w.client.jobs[len(w.client.jobs)-1]
				w.client.spared = append(w.client.spared, j)
				for at := laneDiesAt; at < laneReturnsAt; at += time.Second {
					w.net.After(at-begin, func() { ration(j) })
				}
				w.net.After(laneMissedAt-time.Second-begin, func() { w.client.message(j) })
			}
		})
	}
}

func TestARationBesideADeadLaneBreaksNoPromise(t *testing.T) {
	t.Parallel()
	if found := runWithDeadLane(rules.Latest(), rationThroughout(true)); len(found) > 0 {
		t.Errorf("violations: %v", found)
	}
}

func TestAMessageThatIsUnsavedBesideADeadLaneIsNoticed(t *testing.T) {
	t.Parallel()
	fallSilent := func(w *world) {
		w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
			reply, _ := msg.(*meshpb.OfferReply)
			return reply.GetBacklogged() == nil || w.net.Now() < laneReturnsAt-time.Second/2
		})
	}
	for name, planted := range map[string][]func(*world){
		"a ration without a cause":              {rationThroughout(false)},
		"a rationing lane that stops answering": {rationThroughout(true), fallSilent},
	} {
		if found := runWithDeadLane(rules.Latest(), planted...); len(found) != 1 || !strings.Contains(found[0].Detail, "is not saved while another lane is dead") {
			t.Errorf("%s: violations: %v", name, found)
		}
	}
}
