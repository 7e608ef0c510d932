package cell_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

var seeds = flag.Uint64("seeds", 10, "how many random runs the metamorphic tests make")

// variation is a way of running a tape that must change nothing.
type variation struct {
	rng *rand.Rand
	// from is the epoch of the checkpoint to start at, or 0.
	from model.Epoch
	// only is the one cell to run, or 0.
	only model.CellID
	// late supplies crossings' bodies after their stamps.
	late, observe bool
	// shelve takes each cell through a file before it is given an input.
	shelve bool
}

func (v variation) replay(t *testing.T, w *chaos) *collector {
	out := new(collector)
	set, err := shard.Load(w.checkpoints[v.from], programs, out)
	must(t, err)
	if v.only != 0 {
		set.Keep(v.only)
	}
	if v.observe {
		set.Observe(func(model.CellID, cell.Place, cell.Cause, cell.Detail) {})
	}
	var withheld []model.Input
	supply := func() {
		for _, in := range withheld {
			set.Supply(in.Source, in.Seq, in.Body)
		}
		withheld = nil
	}
	eagerness := 1 + v.rng.IntN(30)
	var epoch model.Epoch
	for _, in := range w.tape {
		if in.Kind == model.KindMarker {
			epoch = in.Epoch
		}
		if epoch <= v.from {
			continue
		}
		for in.Kind != model.KindDecision && v.rng.IntN(eagerness+1) <= 1 && set.Run(1<<v.rng.IntN(16)) && v.rng.IntN(200) > 0 {
			if v.observe {
				set.Inspect(w.cells[v.rng.IntN(len(w.cells))])
			}
		}
		if v.shelve && in.Kind != model.KindDecision {
			runAll(set)
			if c := set.Cell(cmp.Or(in.Cell, w.cells[v.rng.IntN(len(w.cells))])); c != nil && c.Live() {
				must(t, c.Shelve(new(stored.Buffer)))
				must(t, c.Unshelve())
			}
		}
		if v.rng.IntN(50) == 0 {
			supply()
		}
		if v.late && in.Kind == model.KindCrossing {
			withheld = append(withheld, in)
			in.Body = nil
		}
		must(t, set.Push(&in))
	}
	supply()
	set.End()
	for more := true; more; {
		more = set.Run(1 << v.rng.IntN(14))
	}
	if set.Complete() != w.epoch || set.Backlog() != 0 || len(set.Cells()) != 0 || set.Wake() != 0 {
		t.Fatalf("complete through %d of %d, with backlog %d, cells %v, wake %d", set.Complete(), w.epoch, set.Backlog(), set.Cells(), set.Wake())
	}
	return out
}

// difference compares a variation's output with the first run's.
func (v variation) difference(want, got *collector) error {
	wanted := slices.DeleteFunc(want.sortedBlocks(), func(b block) bool { return b.Epoch <= v.from || v.only != 0 && b.Cell != v.only })
	blocks := got.sortedBlocks()
	for i := range min(len(wanted), len(blocks)) {
		if blocks[i].CellDigest != wanted[i].CellDigest {
			return fmt.Errorf("epoch %d, %v: the records differ", wanted[i].Epoch, wanted[i].Cell)
		}
	}
	if len(blocks) != len(wanted) {
		return fmt.Errorf("%d blocks, want %d", len(blocks), len(wanted))
	}
	for _, epoch := range slices.Sorted(maps.Keys(want.checkpoints)) {
		if epoch > v.from && v.only == 0 && !bytes.Equal(got.checkpoints[epoch], want.checkpoints[epoch]) {
			return fmt.Errorf("the checkpoints of epoch %d differ", epoch)
		}
	}
	return nil
}

func TestNothingButInputsMatters(t *testing.T) {
	for seed := range *seeds {
		w := runChaos(t, seed)
		rng := rand.New(rand.NewPCG(seed, 1))
		starts := append(slices.Sorted(maps.Keys(w.checkpoints)), 0, 0, 0)
		for _, from := range starts {
			v := variation{rng: rng, from: from, late: rng.IntN(2) == 0, observe: rng.IntN(4) == 0}
			if rng.IntN(4) == 0 {
				v.only = w.cells[rng.IntN(len(w.cells))]
			}
			if err := v.difference(&w.collector, v.replay(t, w)); err != nil {
				t.Fatalf("seed %d, %+v: %v", seed, v, err)
			}
		}
	}
}

func TestShelvingACellWithinAnEpochChangesNothing(t *testing.T) {
	for seed := range *seeds {
		w, v := runChaos(t, seed), variation{rng: rand.New(rand.NewPCG(seed, 1)), shelve: true}
		if err := v.difference(&w.collector, v.replay(t, w)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAChangedInputIsNoticed(t *testing.T) {
	w := runChaos(t, 0)
	first := slices.IndexFunc(w.tape, func(in model.Input) bool { return in.Kind == model.KindClient })
	w.tape = slices.Delete(w.tape, first, first+1)
	v := variation{rng: rand.New(rand.NewPCG(0, 1))}
	if v.difference(&w.collector, v.replay(t, w)) == nil {
		t.Fatal("a run without one input compared equal")
	}
}

// audit checks promise 3 on a finished run: each offered item and each command
// has exactly one logged outcome, and nothing reaches a process after its end.
func audit(t *testing.T, blocks []block, items int64) error {
	type owned struct {
		cell model.CellID
		id   uint64
	}
	logged, outcomes, gone := make(map[int64]int), make(map[owned]int), make(map[owned]bool)
	for _, b := range blocks {
		for _, r := range decode(t, b) {
			delivery, rejection := r.GetDelivery(), r.GetRejection()
			logged[delivery.GetTag()+rejection.GetTag()]++
			if command := delivery.GetCommand() + rejection.GetCommand(); command != 0 {
				outcomes[owned{b.Cell, command}]++
			}
			switch {
			case r.GetSent().GetReservation() != 0:
				outcomes[owned{b.Cell, uint64(r.GetSent().Tag)}] += 0
			case delivery != nil && gone[owned{b.Cell, delivery.Process}]:
				return fmt.Errorf("epoch %d, %v: a delivery to process %d, which has ended", b.Epoch, b.Cell, delivery.Process)
			case r.GetEscalation().GetAction() == reprisev1.Action_ACTION_TERMINATE:
				gone[owned{b.Cell, r.GetEscalation().Process}] = true
			case r.GetProcess().GetKind() == reprisev1.ProcessEvent_KIND_EXITED:
				gone[owned{b.Cell, r.GetProcess().Process}] = true
			}
		}
	}
	for i := range items {
		if n := logged[firstTag+i]; n != 1 {
			return fmt.Errorf("item %d is logged %d times", i, n)
		}
	}
	for command, n := range outcomes {
		if n != 1 {
			return fmt.Errorf("%v: command %d has %d outcomes", command.cell, command.id, n)
		}
	}
	return nil
}

func TestEverythingHasOneOutcome(t *testing.T) {
	for seed := range 4 * *seeds {
		w := runChaos(t, seed)
		if err := audit(t, w.sortedBlocks(), w.tags); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAuditFindsPlantedFaults(t *testing.T) {
	w := runChaos(t, 0)
	must(t, audit(t, w.sortedBlocks(), w.tags))
	for name, planted := range map[string]*reprisev1.Record{
		"an item twice":         {Kind: &reprisev1.Record_Rejection{Rejection: &reprisev1.Rejection{Tag: firstTag}}},
		"a delivery to the end": {Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{Process: 1}}},
		"no outcome":            {Kind: &reprisev1.Record_Sent{Sent: &reprisev1.Sent{To: &reprisev1.Sent_Reservation{Reservation: 1}, Tag: 1 << 20}}},
	} {
		extra := block{model.CellDigest{Cell: w.cells[0]}, record.Append(nil, planted)}
		if audit(t, append(w.sortedBlocks(), extra), w.tags) == nil {
			t.Errorf("the audit missed %s", name)
		}
	}
}
