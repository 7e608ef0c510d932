package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const computing = `
def main(args):
    sleep(1.5)
    for i in range(1000000):
        pass
`

// endsUnderCeilings reports whether a job that computes ends in time on three workers,
// of which the first few ask for almost no pace, and the last few are dead.
func endsUnderCeilings(asking, dead int) bool {
	w := calmWorld(0, func(w *world) bool { return len(w.workers) == 3 && w.rules.PacesCells() })
	w.client.submitProgram(compileUnder(w.rules, "computing.star", []byte(computing)), &reprisev1.JobSpec{})
	j := w.client.jobs[len(w.client.jobs)-1]
	for _, worker := range w.workers[3-dead:] {
		worker.Kill()
	}
	w.net.Run(500 * time.Millisecond)
	for _, worker := range w.workers[:asking] {
		for _, node := range w.topology.Nodes {
			askCeiling(worker, model.NodeID(node.Id), j.job, 1)
		}
	}
	w.net.Run(2 * time.Second)
	return j.job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED
}

func TestOneWorkersCeilingDoesNotSlowTwoOtherCopies(t *testing.T) {
	t.Parallel()
	if !endsUnderCeilings(1, 0) {
		t.Error("one worker has slowed the job")
	}
}

func TestACeilingHoldsIfNoTwoCopiesAreFaster(t *testing.T) {
	t.Parallel()
	if !endsUnderCeilings(0, 1) {
		t.Fatal("the job does not end even without a ceiling")
	}
	if endsUnderCeilings(2, 0) {
		t.Error("two workers of three could not slow the job")
	}
	if endsUnderCeilings(1, 1) {
		t.Error("one of the two workers that are left could not slow the job")
	}
}

// rationed starts a job on three workers, of which the first few say for 3 s that it can take ten messages a second.
func rationed(asking int, source string) (*world, *clientJob) {
	w := calmWorld(0, func(w *world) bool { return len(w.workers) == 3 && w.seed%7 != 6 })
	w.client.submitProgram(compileUnder(w.rules, "rationed.star", []byte(source)), &reprisev1.JobSpec{})
	j := w.client.jobs[len(w.client.jobs)-1]
	w.client.spared = append(w.client.spared, j)
	w.net.Run(500 * time.Millisecond)
	for _, after := range []time.Duration{0, time.Second} {
		w.net.After(after, func() {
			for _, worker := range w.workers[:asking] {
				for _, node := range w.topology.Nodes {
					askRation(worker, model.NodeID(node.Id), j.job, 10)
				}
			}
		})
	}
	w.net.Run(time.Second)
	return w, j
}

func TestMessagesAreRationedOnlyIfNoTwoCopiesKeepUp(t *testing.T) {
	t.Parallel()
	const messages = 50
	for asking, want := range map[int][2]int{1: {messages, messages}, 2: {10, 15}} {
		w, j := rationed(asking, idler)
		for range messages {
			w.client.messagePart(j, 0, 0)
		}
		sent := w.client.messages[len(w.client.messages)-messages:]
		saved := func() int {
			return len(slices.DeleteFunc(slices.Clone(sent), func(m *sentInput) bool { return !m.acknowledged }))
		}
		if w.net.Run(time.Second); saved() < want[0] || saved() > want[1] {
			t.Errorf("on the word of %d workers, %d messages were saved in a second", asking, saved())
		}
		if w.net.Run(3 * time.Second); saved() < messages {
			t.Errorf("only %d messages were saved once the word had lapsed", saved())
		}
	}
}

func TestAnOwnerWithABacklogWaitsForNewWindows(t *testing.T) {
	t.Parallel()
	one, other := deviceName(0, 1), deviceName(1, 1)
	for call, waits := range map[string]bool{
		fmt.Sprintf("book(%q, 0.1)", one):                  true,
		fmt.Sprintf("book(%q, 0.1, queue = True)", one):    true,
		fmt.Sprintf("book([%q, %q], 0.1)[1]", one, other):  true,
		fmt.Sprintf("book(%q, 0.1, at = now() + 60)", one): false,
	} {
		w, j := rationed(2, "def main(args):\n    [recv() for _ in range(12)]\n    return "+call+".ok\n")
		for range 20 {
			w.client.messagePart(j, 0, 0)
		}
		if w.net.Run(3 * time.Second); final(j.job) == waits {
			t.Errorf("%s: the job is %s", call, j.job.State)
		}
		if w.net.Run(5 * time.Second); j.job.Result.GetJson() != "true" {
			t.Errorf("%s: afterwards the job is %v", call, j.job)
		}
	}
}

func TestARefusedMessageThatIsAcknowledgedIsNoticed(t *testing.T) {
	t.Parallel()
	for seed := uint64(6); ; seed += 7 {
		w, planted := newWorld(seed, nil), false
		w.calm = true
		w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
			if m, ok := msg.(*meshpb.OfferReply); ok && m.Backlogged != nil {
				m.Status, m.Backlogged, planted = meshpb.OfferReply_STATUS_SAVED, nil, true
			} else if ok && planted && m.Status == meshpb.OfferReply_STATUS_GAP && to.Node == clientNode { // or else those behind it would never be done
				m.Status = meshpb.OfferReply_STATUS_SAVED
			}
			return true
		})
		found := w.run().Violations
		if !planted {
			continue
		} else if !slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == Saved }) {
			t.Errorf("violations: %v", found)
		}
		return
	}
}
