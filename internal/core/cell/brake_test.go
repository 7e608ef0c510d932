package cell_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	flooder   = "def main(args):\n    while True:\n        send(pid(1, 0), 'x' * 4000)\n        sleep(0)"
	forwarder = "def main(args):\n" + polling
	polling   = "    while True:\n        m = recv(timeout = 0)\n        if not m:\n            sleep(0)\n            continue\n        send(pid(1, 0), m.value)\n        reply(m.origin)"
)

func brakeOf(on bool) *journalpb.Decision {
	return &journalpb.Decision{Kind: &journalpb.Decision_Brake{Brake: on}}
}

// second runs a hundred epochs, and returns how many crossings they had. Each goes on from a checkpoint, if the lane takes those.
func (l *lane) second(each func(epoch int)) int {
	before := len(l.crossings)
	for i := range 100 {
		if l.checkpoint {
			l.restore()
		}
		l.mark(10 * time.Millisecond)
		each(i)
		l.run()
	}
	return len(l.crossings) - before
}

func (l *lane) secondAfter(id model.CellID, decisions ...*journalpb.Decision) int {
	return l.second(func(epoch int) {
		if epoch == 0 && len(decisions) > 0 {
			l.decide(id, decisions...)
		}
	})
}

func TestABrakeLeavesATrickleUntilItIsReleasedOrLapses(t *testing.T) {
	var histories [][]block
	for _, checkpoints := range []bool{false, true} {
		l, id := newLane(t), cellOf(1, 0)
		l.checkpoint = checkpoints
		l.mark(0)
		l.decide(id, startOf(t, flooder, &reprisev1.JobSpec{Parts: 2}))
		l.run()
		sent := []int{l.secondAfter(id), l.secondAfter(id, brakeOf(true)), l.secondAfter(id, brakeOf(false)), l.secondAfter(id, brakeOf(true))}
		for range cell.BrakeLife / time.Second {
			sent = append(sent, l.secondAfter(id))
		}
		// The trickle is just over two a second, and begins with a second's worth.
		if want := []int{100, 4, 100, 4, 3, 2, 2, 2, 100}; !slices.Equal(sent, want) {
			t.Errorf("each second had %v messages, want %v", sent, want)
		}
		l.end()
		histories = append(histories, l.sortedBlocks())
	}
	if !slices.EqualFunc(histories[0], histories[1], func(a, b block) bool { return a.Epoch == b.Epoch && bytes.Equal(a.records, b.records) }) {
		t.Error("checkpoints change the records")
	}
}

func TestABrakeFillsNoMailbox(t *testing.T) {
	l, id := newLane(t), cellOf(1, 0)
	l.checkpoint = true
	l.mark(0)
	l.decide(id, startOf(t, forwarder, &reprisev1.JobSpec{Parts: 2, MemoryMib: 1}))
	l.run()
	messages := 0
	// The bursts are far apart, and each would fill the mailboxes several times.
	for second := range 16 {
		l.second(func(epoch int) {
			if epoch == 0 {
				l.decide(id, brakeOf(true))
			}
			for i := 0; i < 5 && second%8 == 0; i++ {
				l.client(id, model.Item{Flags: model.FlagWantReply, Payload: make([]byte, 4000)})
				messages++
			}
		})
	}
	if l.secondAfter(id, brakeOf(false)); len(l.outputs) != messages {
		t.Errorf("%d of %d messages were answered", len(l.outputs), messages)
	}
}

func TestABrakeCostsANearlyFullJobNoMessage(t *testing.T) {
	const source = "def main(args):\n    kept = ['x' * 10000 + str(i) for i in range(95)]\n" + polling + "\n    return kept"
	for _, braked := range []bool{false, true} {
		l, id := newLane(t), cellOf(1, 0)
		l.mark(0)
		l.decide(id, startOf(t, source, &reprisev1.JobSpec{Parts: 2, MemoryMib: 1}), brakeOf(braked))
		l.second(func(int) { l.client(id, model.Item{Flags: model.FlagWantReply, Payload: make([]byte, 4000)}) })
		if l.secondAfter(id, brakeOf(false)); len(l.outputs) != 100 {
			t.Errorf("with a brake: %v, %d of 100 messages were answered", braked, len(l.outputs))
		}
	}
}

func TestABrakeMakesNoTimeoutRunOutAndNoReplyWait(t *testing.T) {
	const source = `
def report():
    while True:
        send(pid(1, 0), "x" * 10000)
        sleep(0.5)

def helper(naps):
    while True:
        m = recv()
        for i in range(naps):
            send(pid(1, 0), "x" * 10000)
            sleep(0.01)
        send(m.sender, m.value)

def ask(naps):
    h = spawn(helper, naps)
    while True:
        send(h, 1)
        if recv(timeout = 0.03 + 0.02 * naps) == None:
            fail("a timeout ran out")
        sleep(0.1)

def main(args):
    for i in range(4):
        spawn(report)
    spawn(ask, 0)
    spawn(ask, 5)
    while True:
        reply(recv().origin)
`
	l, id := newLane(t), cellOf(1, 0)
	l.checkpoint = true
	l.mark(0)
	l.decide(id, startOf(t, source, &reprisev1.JobSpec{Parts: 2}))
	asked := 0
	for range 10 {
		l.second(func(int) {
			if len(l.outputs) != asked {
				t.Fatalf("after %v, %d of %d messages are answered", time.Duration(l.now-origin), len(l.outputs), asked)
			}
			l.decide(id, brakeOf(true))
			l.client(id, model.Item{Flags: model.FlagWantReply})
			asked++
		})
	}
	if slices.ContainsFunc(l.crossings, func(in model.Input) bool { return in.Cell == model.Grid }) {
		t.Error("a process has failed")
	}
}

func TestABrakeSlowsAFloodThatATimeoutPaces(t *testing.T) {
	l, id := newLane(t), cellOf(1, 0)
	l.mark(0)
	l.decide(id, startOf(t, strings.Replace(flooder, "sleep(0)", "recv(timeout = 0.001)", 1), &reprisev1.JobSpec{Parts: 2}))
	l.run()
	if free, braked := l.secondAfter(id), l.secondAfter(id, brakeOf(true)); free != 100 || braked > 5 {
		t.Errorf("it sends %d messages a second, and %d under a brake", free, braked)
	}
}

func TestABrakedCellWakesAtTheSameTimeAfterACheckpoint(t *testing.T) {
	l, id := newLane(t), cellOf(1, 0)
	l.checkpoint = true
	l.mark(0)
	l.decide(id, startOf(t, flooder, &reprisev1.JobSpec{Parts: 2}))
	for epoch := range 80 {
		l.mark(100 * time.Millisecond)
		l.decide(id, brakeOf(epoch%70 != 69))
		l.client(id, model.Item{Payload: make([]byte, 30_000)})
		l.end()
		before := l.set.Wake()
		if l.restore(); l.set.Wake() != before {
			t.Fatalf("in epoch %d, it wakes at %v, and after a checkpoint at %v", epoch, before, l.set.Wake())
		}
	}
}

func TestMailThatIsNeverReadDoesNotUndoABrake(t *testing.T) {
	l, id := newLane(t), cellOf(1, 0)
	l.mark(0)
	l.decide(id, startOf(t, flooder, &reprisev1.JobSpec{Parts: 2}))
	sent := 0
	for range 8 {
		sent = l.second(func(int) {
			l.decide(id, brakeOf(true))
			l.client(id, model.Item{Payload: make([]byte, 10_000)})
		})
	}
	if sent > 3 {
		t.Errorf("it still sends %d messages a second", sent)
	}
}

func TestEarlierRulesHaveNoBrake(t *testing.T) {
	l, id := newLane(t), cellOf(1, 0)
	l.mark(0)
	l.decide(id, startOf(t, flooder, &reprisev1.JobSpec{Parts: 2}))
	l.semantics = 6
	l.run()
	if sent := l.secondAfter(id, brakeOf(true)); sent != 100 {
		t.Errorf("it sends %d messages a second", sent)
	}
}
