package replay

import (
	"bytes"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// epochsPerOrder is the most that the grid decides before it passes the decisions on.
const epochsPerOrder = 16

// controller runs the grid, and passes on its decisions.
//
// If the grid waited for the cells' requests, each cell would wait for the slowest every few epochs. So it
// takes a request's carried bytes as a prediction, and the epoch counts only once the very same bytes have
// been derived. That proves as much, because a request comes from an earlier epoch than any that it affects.
type controller struct {
	run     *gridRun
	station *station
	grid    *PastGrid
	matcher *matcher

	queue []epochInputs
	// requests are those that are stamped and not yet derived.
	requests map[crossingKey]request
	// unconfirmed are the epochs from the first that has any of those.
	unconfirmed []*stampedEpoch
	// next is the first epoch in the queue, once its stamps are known.
	next *stampedEpoch
}

type request struct {
	epoch *stampedEpoch
	// predicted is nil if the carried bytes are missing or damaged.
	predicted []byte
}

type stampedEpoch struct {
	epoch model.Epoch
	// underived counts its requests, and unknown those among them that have no prediction.
	underived, unknown int
	// derived holds the bodies of those that had none.
	derived map[crossingKey][]byte
}

func newController(run *gridRun, g *PastGrid) *controller {
	c := &controller{run: run, grid: g, requests: map[crossingKey]request{}}
	c.matcher = newMatcher(c.supply)
	c.station = run.scheduler.add(c.step)
	return c
}

func (c *controller) supply(in *model.Input) {
	key := keyOf(in)
	r := c.requests[key]
	switch {
	case r.predicted == nil:
		r.epoch.derived[key] = in.Body
		r.epoch.unknown--
	case !bytes.Equal(r.predicted, in.Body):
		c.run.scheduler.fail(fmt.Errorf("the history has been tampered with: crossing %d from %v has its stamp's checksum, and other bytes than are derived",
			in.Seq, model.CellID(in.Source)))
		return
	}
	r.epoch.underived--
	delete(c.requests, key)
}

func (c *controller) step() (more bool) {
	var batch []decidedEpoch
	for len(batch) < epochsPerOrder && len(c.queue) > 0 && c.mayDecide(&c.queue[0]) {
		batch = append(batch, c.decide(&c.queue[0]))
		c.queue[0] = epochInputs{}
		c.queue, c.next = c.queue[1:], nil
	}
	if len(batch) > 0 {
		c.run.decided(batch)
	}
	var confirmed model.Epoch
	for len(c.unconfirmed) > 0 && c.unconfirmed[0] != c.next && c.unconfirmed[0].underived == 0 {
		confirmed, c.unconfirmed = c.unconfirmed[0].epoch, c.unconfirmed[1:]
	}
	if v := c.run.verifier; confirmed != 0 {
		v.station.post(func() { v.confirmed = confirmed })
	}
	return len(batch) == epochsPerOrder
}

// mayDecide takes in an epoch's stamps, and reports whether each has a body by now.
func (c *controller) mayDecide(e *epochInputs) bool {
	if c.next != nil {
		return c.next.unknown == 0
	}
	for in := range model.Inputs(e.control) {
		// A stamp that repeats an earlier one must not take its place.
		if _, repeated := c.requests[keyOf(in)]; repeated && in.Kind == model.KindCrossing {
			return false
		}
	}
	c.next = &stampedEpoch{epoch: e.seal.Epoch, derived: map[crossingKey][]byte{}}
	c.unconfirmed = append(c.unconfirmed, c.next)
	for in := range model.Inputs(e.control) {
		if in.Kind == model.KindCrossing {
			c.addStamp(*in)
		}
	}
	return c.next.unknown == 0
}

func (c *controller) addStamp(stamp model.Input) {
	e, key := c.next, keyOf(&stamp)
	if len(stamp.Body) == 0 || !c.run.reader.recorded(&stamp) {
		if _, repeated := c.requests[key]; repeated {
			return
		}
		r := request{epoch: e}
		if len(stamp.Body) > 0 && stamp.Epoch < e.epoch && model.Checksum(stamp.Body) == stamp.Check {
			r.predicted = stamp.Body
		} else {
			e.unknown++
		}
		e.underived++
		c.requests[key], stamp.Body = r, nil
	}
	c.matcher.addStamp(&stamp, e.epoch)
}

// decidedEpoch is what the grid made of one.
type decidedEpoch struct {
	epoch     model.Epoch
	decisions []model.Input
	records   []byte
}

func (c *controller) decide(e *epochInputs) decidedEpoch {
	for in := range model.Inputs(e.control) {
		if body, derived := c.next.derived[keyOf(in)]; derived && in.Kind == model.KindCrossing {
			in.Body = body
		}
		c.grid.Apply(in)
	}
	outcome := c.grid.Seal(c.run.scheduler.ctx, e.seal)
	return decidedEpoch{e.seal.Epoch, outcome.Decisions, outcome.Records}
}
