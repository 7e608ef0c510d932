package replay

import (
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/grid"
	"github.com/reprise-grid/reprise/internal/model"
)

// epochsAhead is how far the grid may run ahead of the last verified epoch. It
// bounds what workers and queues hold.
const epochsAhead = 32

// controller runs the grid, and hands each epoch to the workers as soon as its
// decisions exist. It waits only for the crossings that the control lane stamps.
type controller struct {
	run     *gridRun
	station *station
	grid    *grid.Grid
	matcher *matcher

	queue    []epochInputs
	verified model.Epoch
	// stamped says that the matcher has the stamps of the first epoch in the queue.
	stamped bool
	bodies  map[crossingKey][]byte
}

func newController(run *gridRun, g *grid.Grid) *controller {
	c := &controller{run: run, grid: g, verified: run.reader.from, bodies: map[crossingKey][]byte{}}
	c.matcher = newMatcher(func(in *model.Input) { c.bodies[keyOf(in)] = in.Body })
	c.station = run.scheduler.add(c.step)
	return c
}

func (c *controller) step() (more bool) {
	if len(c.queue) == 0 || c.queue[0].seal.Epoch > c.verified+epochsAhead {
		return false
	}
	e := &c.queue[0]
	if !c.stamped {
		for in := range model.Inputs(e.control) {
			if in.Kind == model.KindCrossing {
				c.matcher.addStamp(in, e.seal.Epoch)
			}
		}
		c.stamped = true
	}
	if len(c.matcher.stamps) > 0 {
		return false
	}
	for in := range model.Inputs(e.control) {
		if in.Kind == model.KindCrossing && len(in.Body) == 0 {
			in.Body = c.bodies[keyOf(in)]
		}
		c.grid.Apply(in)
	}
	c.dispatch(e, c.grid.Seal(e.seal))
	clear(c.bodies)
	*e = epochInputs{}
	c.queue, c.stamped = c.queue[1:], false
	return true
}

func (c *controller) dispatch(e *epochInputs, outcome *grid.Outcome) {
	run := c.run
	run.verifier.expect(e.seal, e.hash, outcome.Records)
	decisions := make([][]byte, len(run.workers))
	for i := range outcome.Decisions {
		in := &outcome.Decisions[i]
		for _, w := range run.workersFor(in) {
			decisions[w] = in.Append(decisions[w])
		}
		run.carry(in)
	}
	marker := e.seal.Input(model.KindMarker)
	packedMarker := marker.Append(nil)
	for w, order := range run.workers {
		inputs := append(make([][]byte, 0, 2+len(e.lanes)), packedMarker, decisions[w])
		for _, lane := range e.lanes {
			if lane.bins != nil && len(lane.bins[w]) > 0 {
				inputs = append(inputs, lane.bins[w])
			}
		}
		order(&journalpb.ReplayOrder{Epoch: inputs, Verified: uint64(c.verified)})
	}
}
