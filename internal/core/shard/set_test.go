package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// The tests of package cell show that no way of driving a Set changes its output.

const (
	echo  = "def main(args):\n    while True:\n        reply(recv().origin)"
	heavy = "def main(args):\n    for _ in range(1000):\n        mix(1, 10000)\n    recv()"
)

var first, second = model.CellOf(1, 0, 1), model.CellOf(2, 0, 1)

type rig struct {
	*Set
	t           *testing.T
	replies     int
	checkpoints []model.Epoch
	state       []byte
}

func (r *rig) Crossing(*model.Input, bool)    {}
func (r *rig) Output(*meshpb.Output)          { r.replies++ }
func (r *rig) Block(model.CellDigest, []byte) {}

func (r *rig) Checkpoint(epoch model.Epoch, state State) {
	r.checkpoints, r.state = append(r.checkpoints, epoch), state.Bytes()
}

func markerOf(epoch model.Epoch) model.Input {
	return model.Seal{Epoch: epoch, Time: model.Time(epoch) * 1e9, Lanes: 1, Semantics: model.Semantics, Checkpoint: true}.Input(model.KindMarker)
}

func decisionFor(id model.CellID, d *journalpb.Decision) model.Input {
	return model.Input{Kind: model.KindDecision, Cell: id, Body: model.Marshal(&journalpb.Decisions{Decisions: []*journalpb.Decision{d}})}
}

func ping(id model.CellID) model.Input {
	return model.Input{Kind: model.KindClient, Cell: id, Source: 9, Body: (&model.Item{Flags: model.FlagWantReply}).Append(nil)}
}

// newRig starts jobs 1, 2, ... in epoch 1.
func newRig(t *testing.T, sources ...string) *rig {
	r := &rig{t: t}
	r.Set = New(new(cell.Programs), r)
	r.push(markerOf(1))
	for i, source := range sources {
		program, _, err := cell.Compile("job.star", []byte(source))
		if err != nil {
			t.Fatal(err)
		}
		start := &journalpb.Decision_Start{Start: &journalpb.Start{Program: program, Lanes: 1}}
		r.push(decisionFor(model.CellOf(model.JobID(i+1), 0, 1), &journalpb.Decision{Kind: start}))
	}
	return r
}

func (r *rig) push(inputs ...model.Input) {
	r.t.Helper()
	for _, in := range inputs {
		if err := r.Push(&in); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *rig) expect(complete model.Epoch, replies int, checkpoints ...model.Epoch) {
	r.t.Helper()
	if r.Complete() != complete || r.replies != replies || !slices.Equal(r.checkpoints, checkpoints) {
		r.t.Fatalf("complete through %d, %d replies, checkpoints %v; want %d, %d, %v",
			r.Complete(), r.replies, r.checkpoints, complete, replies, checkpoints)
	}
}

func TestALightCellPassesAHeavyOne(t *testing.T) {
	r := newRig(t, heavy, echo)
	r.push(markerOf(2), markerOf(3), ping(second))
	r.Run(2 * sliceFuel)
	r.expect(0, 1)
	r.Run(1 << 40)
	r.expect(2, 1, 1, 2)
}

func TestALightCellWaitsForOneSliceAmongManyHeavyOnes(t *testing.T) {
	const heavies = 20
	r := newRig(t, append([]string{echo}, slices.Repeat([]string{heavy}, heavies)...)...)
	r.Run(2 * heavies * sliceFuel)
	for replies := range 5 {
		r.push(ping(first))
		r.Run(sliceFuel + sliceFuel/10)
		r.expect(0, replies+1)
	}
}

func TestHeavyCellsGetFairShares(t *testing.T) {
	const (
		mixing   = "def main(args):\n    while True:\n        mix(1, %d)"
		counting = "def main(args):\n    while True:\n        pass"
	)
	r := newRig(t, fmt.Sprintf(mixing, 100), counting, fmt.Sprintf(mixing, 1000), fmt.Sprintf(mixing, 5000), counting, fmt.Sprintf(mixing, 100))
	for range 2000 {
		r.Run(sliceFuel / 3)
	}
	for _, id := range r.Cells() {
		if share := float64(r.Inspect(id).Fuel) / float64(r.Fuel()); share < 0.5/6 || share > 2.0/6 {
			t.Errorf("%v had %.2f of the fuel", id, share)
		}
	}
}

func TestAWideCellIsSavedInSlices(t *testing.T) {
	r := newRig(t, "def idle(state):\n    recv()\ndef main(args):\n    for _ in range(2000):\n        spawn(idle, words(500))\n    recv()", echo)
	r.Run(1 << 40)
	r.push(markerOf(2), ping(first))
	rounds := 0
	for ; len(r.checkpoints) == 0; rounds++ {
		r.push(ping(second))
		before := r.Fuel()
		if r.Run(2 * sliceFuel); r.replies != rounds+1 || r.Fuel()-before > 3*sliceFuel {
			t.Fatalf("round %d took %d fuel, and there are %d replies", rounds, r.Fuel()-before, r.replies)
		}
	}
	if rounds < 10 {
		t.Errorf("saving took only %d rounds", rounds)
	}
}

func TestTheSmallestSlicesFinishACheckpoint(t *testing.T) {
	r := newRig(t, echo)
	r.push(markerOf(2))
	for i := 0; i < 100_000 && r.Run(1); i++ {
	}
	r.expect(1, 0, 1)
}

func TestAMissingBodyHoldsUpOnlyItsCell(t *testing.T) {
	r := newRig(t, echo, echo)
	r.push(markerOf(2), model.Input{Kind: model.KindCrossing, Cell: first, Source: 5, Seq: 1}, ping(first), markerOf(3), ping(second))
	if r.Run(1<<40) || r.Backlog() == 0 {
		t.Fatalf("a Set that waits for a body has work, or a backlog of %d", r.Backlog())
	}
	r.expect(1, 1, 1)
	r.Supply(5, 1, []byte("x"))
	r.Supply(5, 2, []byte("early"))
	r.push(model.Input{Kind: model.KindCrossing, Cell: first, Source: 5, Seq: 2})
	r.End()
	r.Run(1 << 40)
	r.expect(3, 2, 1, 2, 3)
	if len(r.bodies) != 0 {
		t.Fatalf("%d bodies are left", len(r.bodies))
	}
}

func TestIdleAndEndedCellsCostNothing(t *testing.T) {
	r := newRig(t, "def main(args):\n    sleep(10)", "def main(args):\n    pass")
	r.SkipCheckpoints()
	r.push(markerOf(2), ping(model.CellOf(77, 0, 1)), markerOf(3))
	r.Run(1 << 40)
	fuel := r.Fuel()
	for epoch := model.Epoch(4); epoch <= 10; epoch++ {
		r.push(markerOf(epoch))
		r.Run(1 << 40)
	}
	if r.Fuel() != fuel || len(r.slots) != 1 || len(r.markers) != 1 || r.Wake() != 11e9 {
		t.Fatalf("fuel %d, %d cells, %d markers, wake %d", r.Fuel()-fuel, len(r.slots), len(r.markers), r.Wake())
	}
}

func TestOpenCommandsSurviveACheckpoint(t *testing.T) {
	r := newRig(t, "def main(args):\n    spawn(lambda: run(book('p/q', 9), 'c'), domain='quantum')\n    recv()")
	granted := &journalpb.Granted{Id: 1, Domain: reprisev1.Domain_DOMAIN_QUANTUM, Agent: 4, Start: 2e9, End: 11e9}
	r.push(markerOf(2), decisionFor(first, &journalpb.Decision{Kind: &journalpb.Decision_Granted{Granted: granted}}), markerOf(3))
	r.Run(1 << 40)
	var err error
	if r.Set, err = Load(r.state, new(cell.Programs), r); err != nil {
		t.Fatal(err)
	}
	r.push(markerOf(3))
	if open := r.Flights(0)[0].Commands(); len(open) != 1 || open[0].Address != 4 || open[0].Epoch != 2 || open[0].Number != 1 {
		t.Fatalf("the open commands are %v", open)
	}
	outcome := &model.Item{Flags: model.FlagLast, Reservation: 1, Command: 1}
	r.push(model.Input{Kind: model.KindResults, Cell: first, Source: model.SourceOf(4, 1), Body: outcome.Append(nil)})
	r.Run(1 << 40)
	if open := r.Flights(0); len(open) != 0 {
		t.Fatalf("%v is still open", open)
	}
}

func TestMisuseIsAnError(t *testing.T) {
	for want, in := range map[string]model.Input{
		"do not directly follow": decisionFor(first, &journalpb.Decision{}),
		"follows marker 1":       markerOf(1),
		"upgrade it":             model.Seal{Epoch: 2, Lanes: 1, Semantics: model.Semantics + 1}.Input(model.KindMarker),
	} {
		r := newRig(t, echo)
		r.Run(1)
		if err := r.Push(&in); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := Load(model.Marshal(&journalpb.ShardState{Version: stateVersion + 1}), nil, nil); err == nil {
		t.Error("a newer format was loaded")
	}
}

// Otherwise it would look like a job that only computes, and be slowed just when it has to catch up.
func TestInputsCountForACellThatHasHadNoTurn(t *testing.T) {
	r := newRig(t, echo)
	r.push(ping(first), ping(first))
	if inputs := (&Governed{Set: r.Set}).Standing(first).Inputs; inputs != 2 {
		t.Errorf("%d inputs count, want 2", inputs)
	}
}
