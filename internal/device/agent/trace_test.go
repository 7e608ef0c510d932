package agent_test

import (
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

type memoryTrace struct {
	left   *journalpb.Started
	broken error
}

func (m *memoryTrace) Left() *journalpb.Started { return m.left }

func (m *memoryTrace) Write(started *journalpb.Started) error {
	if m.broken == nil {
		m.left = started
	}
	return m.broken
}

func TestASuccessorReportsATraceThatCoversEveryStart(t *testing.T) {
	w := newWorld(t, 1)
	first := w.schedule.Incarnation
	if w.trace.left.GetThroughEpoch() == 0 {
		t.Error("the trace does not cover the commands of earlier incarnations")
	}
	w.grant(1, 0, 100*ms, 900*ms)
	for i, epoch := range []uint64{12, 11, 30} {
		if w.sim.Run(100 * ms); epoch == 30 {
			w.trace.broken = errors.New("no room")
		}
		w.post(&meshpb.Commands{Commands: []*meshpb.Command{{Cell: uint64(holder), Reservation: 1, Number: uint64(i + 1), Epoch: epoch}}})
	}
	w.runTo(450 * ms)
	w.checkStarted("1:1", "1:2")
	w.trace.broken = nil
	w.node.Kill()
	w.node.Start()
	w.runTo(500 * ms)
	if got := w.controls[len(w.controls)-1].GetAgentStart().GetPredecessor(); got.GetIncarnation() != first || got.GetThroughEpoch() != 12 {
		t.Errorf("the successor reports %v", got)
	}
}
