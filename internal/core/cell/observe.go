package cell

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// Place names one of a cell's records.
type Place struct {
	Epoch model.Epoch
	// Index counts from 0 in the epoch's block.
	Index int
}

// Cause says why a record was written.
type Cause struct {
	// Kind, Epoch, Source and Seq name the lane's input that it all began with.
	// For a timer that is a marker.
	Kind        model.Kind
	Epoch       model.Epoch
	Source, Seq uint64
	// Item counts from 0 among that input's decisions, results or messages.
	Item int
	// Delivery is the Delivery record that began the step which wrote the record or
	// sent its message. It is zero if the input led to the record without one.
	Delivery Place
	// Earlier, if the input ended a process's timer or answered its call, is the
	// cause of the step that began the wait.
	Earlier *Cause
}

// Detail is what a record leaves out.
type Detail struct {
	// Value is the content of a message that was delivered or rejected.
	Value string
	// Contents holds the cause of each message or request in a crossing.
	Contents []*Cause
}

// Observer is told of each record as it is written, and may inspect the cell. A
// cause is zero if it lies before a checkpoint that the cell was restored from.
type Observer func(cell model.CellID, record Place, cause Cause, detail Detail)

// observation is what a cell keeps only for its observer. None of it is saved.
type observation struct {
	cause   *Cause // of the records being written; nil unless observed
	written int    // records in this epoch
	taken   int    // items of the present input
	detail  Detail // of the next record
	// wreck is the stack of the process whose failure is being handled.
	wreck   []vm.Frame
	wrecked *process
}

// causedBy makes an input the cause of what follows.
func (c *Cell) causedBy(in *model.Input) {
	if c.env.Observer != nil {
		c.cause, c.taken = &Cause{Kind: in.Kind, Epoch: c.epoch, Source: in.Source, Seq: in.Seq}, 0
	}
}

// causedByItem makes an input's next item the cause of what follows.
func (c *Cell) causedByItem(in *model.Input) {
	if c.env.Observer != nil {
		c.cause = &Cause{Kind: in.Kind, Epoch: c.epoch, Source: in.Source, Seq: in.Seq, Item: c.taken}
		c.taken++
	}
}

// following adds to the present cause that of a wait which it ends. A run of
// sleeps counts as one, so that causes form no long chains.
func (c *Cell) following(wait *Cause) {
	if c.env.Observer == nil {
		return
	}
	cause, earlier := c.currentCause(), Cause{}
	if wait != nil {
		earlier = *wait
	}
	if earlier.Delivery != (Place{}) {
		earlier.Earlier = nil
	} else if earlier.Earlier != nil {
		earlier = *earlier.Earlier
	}
	cause.Earlier = &earlier
	c.cause = &cause
}

// withCause adds the present cause to those of a crossing's contents.
func (c *Cell) withCause(contents []*Cause) []*Cause {
	if c.env.Observer == nil {
		return nil
	}
	return append(contents, c.cause)
}

// noteValue says what the message of the next record holds.
func (c *Cell) noteValue(m *message) {
	if c.env.Observer != nil && !m.value.IsAbsent() {
		c.detail.Value = m.value.Whole()
	}
}

// observe must follow each record.
func (c *Cell) observe() {
	if c.env.Observer == nil {
		return
	}
	c.env.Observer(c.id, Place{c.epoch, c.written}, c.currentCause(), c.detail)
	c.written, c.detail = c.written+1, Detail{}
}

func (c *Cell) currentCause() Cause {
	if c.cause == nil {
		return Cause{}
	}
	return *c.cause
}
