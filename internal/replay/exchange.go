package replay

import (
	"errors"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// This file passes on what the reader, the grid, the workers and the verifier of a stretch have for each other.

// begin gives out epochs that have been read.
func (r *gridRun) begin(epochs []epochInputs) {
	r.verifier.expect(epochs)
	sealed, markers := make([]epochInputs, len(epochs)), make([][]byte, len(epochs))
	for i, e := range epochs {
		marker := e.seal.Input(model.KindMarker)
		sealed[i], markers[i] = epochInputs{seal: e.seal, control: e.control}, marker.Append(nil)
	}
	if d := r.dealer; d != nil {
		d.station.post(func() { d.inputs = append(d.inputs, epochs...) })
	} else {
		r.tellAll(func() *journalpb.ReplayOrder { return &journalpb.ReplayOrder{Inputs: markers} })
	}
	r.controller.station.post(func() { r.controller.queue = append(r.controller.queue, sealed...) })
}

// tellAll sends each worker an order of its own.
func (r *gridRun) tellAll(order func() *journalpb.ReplayOrder) {
	for _, send := range r.workers {
		send(order())
	}
}

// decided passes on what the grid has made of some epochs.
func (r *gridRun) decided(batch []decidedEpoch) {
	r.verifier.station.post(func() { r.verifier.takeGrid(batch) })
	dealers := r.deal
	if r.dealer != nil {
		dealers = dealToMachines(r.deal.end, 1)
	}
	byDealer := make([][]byte, dealers.workers)
	for _, e := range batch {
		for i := range e.decisions {
			dealers.addDecision(byDealer, &e.decisions[i])
			r.carry(&e.decisions[i])
		}
	}
	for i, decisions := range byDealer {
		r.tellDealer(i, &journalpb.ReplayOrder{Decisions: decisions, Decided: uint64(batch[len(batch)-1].epoch)})
	}
}

func (r *gridRun) tellDealer(machine int, order *journalpb.ReplayOrder) {
	if d := r.dealer; d != nil {
		d.station.post(func() { d.take(order) })
	} else {
		r.workers[machine](order)
	}
}

// matched takes the word of this process's dealer.
func (r *gridRun) matched(epoch model.Epoch, misled bool) {
	r.verifier.station.post(func() {
		if r.verifier.matched = epoch; misled {
			r.verifier.noteMisled(epoch + 1)
		}
	})
}

// receive passes on a worker's result. It runs on that worker's goroutine, so
// a crossing reaches its destination in one step.
func (r *gridRun) receive(worker int, result *journalpb.ReplayResult) {
	if result.Error != "" {
		r.scheduler.fail(errors.New(result.Error))
	}
	if r.options.Origin != nil {
		r.assigning.RLock()
		defer r.assigning.RUnlock()
	}
	r.route(result.Crossings)
	if result.Closing != nil {
		r.verifier.station.post(func() { r.addSeams(result) })
	}
	if result.Complete != 0 || result.Misled != 0 || len(result.Digests) > 0 || len(result.Blocks) > 0 || len(result.Stalls) > 0 {
		r.verifier.station.post(func() { r.verifier.take(worker, result) })
	}
	if result.Address != nil {
		if all := r.traffic.introduce(worker, *result.Address); all != nil {
			r.tellAll(func() *journalpb.ReplayOrder { return &journalpb.ReplayOrder{Peers: all} })
		}
	}
	if len(result.Sent) > 0 {
		r.traffic.count(worker, result.Sent, result.Received)
	}
}

// route sends packed crossings to whoever runs their destinations, all for one in one order.
func (r *gridRun) route(crossings []byte) {
	if r.options.Carried != nil {
		for in := range model.Inputs(crossings) {
			r.carry(in)
		}
	}
	for _, p := range r.deal.sort(crossings) {
		if p.to == nobody {
			// No stamp in the control lane names any that is not for the grid.
			r.controller.station.post(func() { r.controller.matcher.addDerived(p.packed) })
		} else {
			r.workers[p.to](&journalpb.ReplayOrder{Crossings: p.packed})
		}
	}
}

func (r *gridRun) carry(in *model.Input) {
	if r.options.Carried != nil {
		r.carrying.Lock()
		defer r.carrying.Unlock()
		r.options.Carried(in)
	}
}

// advance lets everyone know that an epoch is verified.
func (r *gridRun) advance(verified model.Epoch) {
	if verified >= r.told+verifiedStep {
		r.told = verified
		for machine := range r.workers {
			if r.dealer == nil || machine == 0 {
				r.tellDealer(machine, &journalpb.ReplayOrder{Verified: uint64(verified)})
			}
		}
	}
	signal(r.scheduler.changed)
	r.stretch.progress(verified)
}
