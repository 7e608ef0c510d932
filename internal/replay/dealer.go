package replay

import (
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// errMisled says that a lane names other cells as having decisions than the grid derives, although the grid's
// records are right. Those names have no authority, so it is no divergence.
var errMisled = errors.New("a lane's list of decisions is not the grid's")

// dealer hands the epochs and decisions of some shards to their workers.
//
// If cells got an epoch only once the grid had decided it, and the grid decided only once it had their requests, all
// would wait for the slowest every few epochs. But a lane names the cells that had decisions in each epoch, also where
// it has dropped the bodies. So epochs are dealt as they are read, and only those cells wait. An epoch counts once the
// grid has derived decisions for exactly those cells.
type dealer struct {
	station *station
	deal    deal
	workers []func(*journalpb.ReplayOrder)
	// patient ignores the lanes' names, and deals an epoch only when it is decided.
	patient bool
	// tell takes the epoch through which the names were right, and whether those of the next are wrong.
	tell func(matched model.Epoch, misled bool)

	// inputs are the epochs after dealt, and named the cells with decisions in those after matched, by lane.
	inputs []epochInputs
	named  [][][]model.CellID
	// decisions are those after matched, through decided.
	decisions                               []model.Input
	dealt, matched, decided, verified, told model.Epoch
	misled                                  bool
}

func newDealer(r *reader, workers []func(*journalpb.ReplayOrder), tell func(model.Epoch, bool)) *dealer {
	return &dealer{
		deal: r.deal, workers: workers, patient: r.patient, tell: tell,
		dealt: r.from, matched: r.from, decided: r.from, verified: r.from, told: r.from,
	}
}

// take notes what an order says of the grid and the verifier.
func (d *dealer) take(order *journalpb.ReplayOrder) {
	for in := range model.Inputs(order.Decisions) {
		d.decisions = append(d.decisions, *in)
	}
	d.decided, d.verified = max(d.decided, model.Epoch(order.Decided)), max(d.verified, model.Epoch(order.Verified))
}

func (d *dealer) step() (more bool) {
	ready := len(d.inputs)
	if d.patient {
		ready = min(ready, int(d.decided-d.dealt))
	}
	if ready > 0 || d.verified > d.told {
		d.dealEpochs(d.inputs[:ready])
		clear(d.inputs[:ready])
		d.inputs = d.inputs[ready:]
	}
	if !d.misled && d.matched < min(d.dealt, d.decided) {
		d.dealDecisions()
		d.tell(d.matched, d.misled)
	}
	return false
}

// dealEpochs sends each worker its part of some epochs, and tells it how far they are verified.
func (d *dealer) dealEpochs(epochs []epochInputs) {
	orders := make([]journalpb.ReplayOrder, len(d.workers))
	add := func(parcels ...parcel) {
		for _, p := range parcels {
			orders[p.to].Inputs = append(orders[p.to].Inputs, p.packed)
		}
	}
	due := d.decisions
	for i := range epochs {
		e, marker := &epochs[i], epochs[i].seal.Input(model.KindMarker)
		packed := marker.Append(nil)
		for w := range orders {
			add(parcel{w, packed})
		}
		named := make([][]model.CellID, len(e.lanes))
		for lane := range named {
			named[lane] = e.lanes[lane].decided
		}
		for ; d.patient && len(due) > 0 && due[0].Epoch <= e.seal.Epoch; due = due[1:] {
			if in := &due[0]; in.Epoch == e.seal.Epoch && d.deal.workerOf(in.Cell) != nobody {
				named[in.Cell.Lane()-1] = append(named[in.Cell.Lane()-1], in.Cell)
			}
		}
		var expected []byte
		for _, id := range slices.Concat(named...) {
			expected = (&model.Input{Kind: model.KindDecision, Cell: id}).Append(expected)
		}
		add(d.deal.sort(expected)...)
		for _, lane := range e.lanes {
			add(lane.parcels...)
		}
		d.named = append(d.named, named)
	}
	d.dealt, d.told = d.dealt+model.Epoch(len(epochs)), d.verified
	for w, send := range d.workers {
		orders[w].Verified = uint64(d.verified)
		send(&orders[w])
	}
}

// dealDecisions passes on those of the epochs that are dealt, as far as they are for the cells that were named.
func (d *dealer) dealDecisions() {
	byWorker := make([][]byte, len(d.workers))
	for ; d.matched < min(d.dealt, d.decided); d.matched++ {
		count := 0
		for count < len(d.decisions) && d.decisions[count].Epoch == d.matched+1 {
			count++
		}
		if d.misled = !d.agree(d.named[0], d.decisions[:count]); d.misled {
			break
		}
		for i := range count {
			d.deal.addDecision(byWorker, &d.decisions[i])
		}
		clear(d.decisions[:count])
		d.named[0], d.named, d.decisions = nil, d.named[1:], d.decisions[count:]
	}
	for w, decisions := range byWorker {
		if len(decisions) > 0 {
			d.workers[w](&journalpb.ReplayOrder{Decisions: decisions})
		}
	}
}

// agree reports whether an epoch's decisions are for the named cells, in each lane's order. It uses up the names.
func (d *dealer) agree(named [][]model.CellID, decisions []model.Input) bool {
	for i := range decisions {
		id := decisions[i].Cell
		if d.deal.workerOf(id) == nobody {
			continue
		}
		cells := &named[id.Lane()-1]
		if len(*cells) == 0 || (*cells)[0] != id {
			return false
		}
		*cells = (*cells)[1:]
	}
	return !slices.ContainsFunc(named, func(cells []model.CellID) bool { return len(cells) > 0 })
}
