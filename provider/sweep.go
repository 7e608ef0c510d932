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
	return t.Sweep(whole, func(number int, r runner.Request) (*runner.Row, error) {
		t.AwaitNews(t.Work())
		c := circuit.fill(dev.command(t, r))
		if len(whole.Inputs.Swept) > 0 {
			c.ID += "." + strconv.Itoa(number)
		}
		return dev.runRow(c, r)
	}, func(number int, row []byte) { t.Answer(model.FlagJSON, number, row) })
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
