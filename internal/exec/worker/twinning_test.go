package worker

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestHowLongACopyWaitsForItsTwin(t *testing.T) {
	const step, never = 10 * time.Millisecond, time.Minute
	for name, c := range map[string]struct {
		// answer is what the leader says at each step, unless it is nil.
		answer       func(marks []uint64) *meshpb.Seconded
		command, end time.Duration
	}{
		"the twin agrees":        {func(marks []uint64) *meshpb.Seconded { return &meshpb.Seconded{Marks: marks} }, step, step},
		"its epoch is agreed":    {func([]uint64) *meshpb.Seconded { return &meshpb.Seconded{Compared: 5} }, step, step},
		"the twin is far behind": {func([]uint64) *meshpb.Seconded { return &meshpb.Seconded{TwinLag: int64(time.Second)} }, step, step},
		"the twin is tardy":      {func([]uint64) *meshpb.Seconded { return &meshpb.Seconded{TwinTardy: true} }, step, endPatience},
		"a tardy twin differs":   {func([]uint64) *meshpb.Seconded { return &meshpb.Seconded{TwinTardy: true, Disputed: true} }, never, never},
		"the twin is silent":     {func([]uint64) *meshpb.Seconded { return &meshpb.Seconded{Compared: 4} }, sendPatience, endPatience},
		"the leader is silent":   {nil, sendPatience, endPatience},
		"the copies differ":      {func([]uint64) *meshpb.Seconded { return &meshpb.Seconded{Disputed: true, TwinLag: int64(time.Second)} }, never, never},
	} {
		// What it last heard of the twin is old news.
		w := twinning{inForce: true, twinLag: time.Hour}
		crossings := []crossing{{Input: model.Input{Source: 1, Seq: 1, Epoch: 5}, last: true}}
		outputs := []*meshpb.Output{{Cell: 1, Epoch: 5, Reservation: 1, Number: 1}}
		command, end := never, never
		for now := time.Duration(0); now < never; now += step {
			if len(w.siftCrossings(crossings, now)) > 0 {
				end = now
			}
			if len(w.siftOutputs(outputs, now)) > 0 {
				command = now
			}
			if want := map[bool]model.Epoch{true: 4, false: 9}[end == never]; w.complete(9) != want {
				t.Fatalf("%s: all crossings are said to have left through epoch %d, not %d", name, w.complete(9), want)
			}
			crossings, outputs = nil, nil
			if w.claimAgain(); c.answer != nil {
				w.hear(c.answer(w.unsent), now+step)
			}
		}
		if command != c.command || end != c.end {
			t.Errorf("%s: the command left after %v and the end after %v, not %v and %v", name, command, end, c.command, c.end)
		}
	}
}

func TestACellsMessagesKeepTheirOrderAndHoldUpNoOtherCells(t *testing.T) {
	w := twinning{inForce: true}
	to := model.CellOf(9, 0, 1)
	w.siftCrossings([]crossing{
		{Input: model.Input{Source: 1, Cell: to, Seq: 1, Epoch: 5}}, {Input: model.Input{Source: 1, Cell: to, Seq: 2, Epoch: 5}},
		{Input: model.Input{Source: 1, Seq: 1, Epoch: 5}, last: true}, {Input: model.Input{Source: 2, Cell: to, Seq: 1, Epoch: 5}},
	}, 0)
	w.siftOutputs([]*meshpb.Output{{Cell: 1, Epoch: 5, Number: 1}, {Cell: 1, Epoch: 5, Number: 2}, {Cell: 2, Epoch: 5, Number: 1}}, 0)
	marks := w.unsent
	w.hear(&meshpb.Seconded{Marks: []uint64{marks[1], marks[2], marks[3], marks[5], marks[6]}}, 1)
	if crossings, replies := w.siftCrossings(nil, 1), w.siftOutputs(nil, 1); len(crossings) != 1 || len(replies) != 1 || w.earliestReply() != 5 {
		t.Errorf("while the first cell's first ones wait, %v and %v left", crossings, replies)
	}
	w.hear(&meshpb.Seconded{Marks: marks}, 2)
	if crossings, replies := w.siftCrossings(nil, 2), w.siftOutputs(nil, 2); len(crossings) != 3 || !crossings[2].last || len(replies) != 2 || len(w.weights) > 0 {
		t.Errorf("then %v and %v left, and %v is still counted", crossings, replies, w.weights)
	}
}

func TestACellThatHoldsMuchForItsTwinWaits(t *testing.T) {
	w := twinning{inForce: true}
	to := model.CellOf(9, 0, 1)
	w.siftCrossings([]crossing{{Input: model.Input{Source: 1, Cell: to, Epoch: 5, Body: make([]byte, cellInFlight)}}, {Input: model.Input{Source: 2, Cell: to, Epoch: 5}}}, 0)
	if !w.recount() || len(w.throttled) != 1 || w.throttled[0] != 1 {
		t.Errorf("these wait: %v", w.throttled)
	}
	w.hear(&meshpb.Seconded{Marks: w.unsent}, 1)
	if w.siftCrossings(nil, 1); !w.recount() || len(w.throttled) > 0 {
		t.Errorf("these still wait: %v", w.throttled)
	}
}
