package provider

import (
	"encoding/json"
	"strconv"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/runner"
)

// sweep hands each row to Run as a command of its own, so that a provider needs to know nothing of sweeps.
func (dev *device) sweep(t *runner.Task, whole runner.Request) (outcome []byte, err error) {
	circuit := templateOf(whole.Program)
	count, _ := whole.Inputs.Rows() // Sweep refuses those that have none.
	return t.Sweep(whole, func(number int, r runner.Request) (*runner.Row, error) {
		c := circuit.fill(dev.command(t, r))
		c.placeIn(whole, number, count)
		c.laterRows = dev.rowsFrom(t, whole, number+1)
		row, err := dev.runRow(c, r)
		t.RowsAhead.Store(dev.hasRun(rowID(idOf(t), whole, number+1)))
		return row, err
	}, func(number int, row []byte) { t.Answer(model.FlagJSON, number, row) })
}

// placeIn makes a command one of so many rows of a request.
func (c *Command) placeIn(whole runner.Request, number, count int) {
	c.ID, c.needsLaterRows = rowID(c.ID, whole, number), !whole.Stream && number+1 < count
}

func rowID(command string, whole runner.Request, number int) string {
	if len(whole.Inputs.Swept) == 0 {
		return command
	}
	return command + "." + strconv.Itoa(number)
}

func (dev *device) runRow(c *Command, r runner.Request) (*runner.Row, error) {
	if circuit, err := c.Circuit(); err == nil {
		var sizes []int
		for _, register := range circuit.Registers {
			sizes = append(sizes, len(register))
		}
		if err := c.task.CheckRowSize(r, sizes); err != nil {
			return nil, err
		}
	}
	row := new(runner.Row)
	if c.row = row; r.Packed {
		c.Stream, c.packing = true, row
	}
	outcome, err := dev.carryOut(c)
	if err != nil {
		return nil, err
	}
	if row.Shots == 0 { // A device need not give single shots.
		row.Shots = r.Shots
	}
	row.Counts, row.Extra = countsIn(outcome)
	return row, nil
}

// countsIn splits an outcome into its counts and the rest, either of which may be nil.
func countsIn(outcome []byte) (counts map[string]int, rest []byte) {
	var entries map[string]json.RawMessage
	if json.Unmarshal(outcome, &entries) != nil {
		return nil, outcome
	}
	if json.Unmarshal(entries["counts"], &counts) != nil {
		counts = nil
	} else {
		delete(entries, "counts")
	}
	if len(entries) > 0 {
		rest, _ = json.Marshal(entries) // They were read as JSON.
	}
	return counts, rest
}
