package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/qasm"
)

// RunRow runs one row of a sweep as if it were a command: its request has only fixed inputs, and is not streamed.
type RunRow func(number int, r Request) (*Row, error)

var errNoTimeForRow = errors.New(model.NoTimeLeft + "the next row would not finish")

// Sweep runs a command's rows in order until one fails, and returns its outcome. A streamed sweep gives each to stream instead.
// Those are kept whatever follows, so each is fitted to the window by itself, and none is begun that the window's end would waste.
func (t *Task) Sweep(r Request, run RunRow, stream func(number int, row []byte)) (outcome json.RawMessage, err error) {
	if t.Device.GetDomain() != reprisev1.Domain_DOMAIN_QUANTUM {
		return nil, errors.New("only circuits can be swept or packed; send an analog device one command for each point")
	}
	count, err := r.Inputs.Rows()
	if err != nil {
		return nil, err
	}
	if t.byRow.Store(r.Stream); !r.Stream {
		t.rowsTogether.Store(int64(count))
	}
	t.Whole.Store(true)
	outcome = []byte(`{"rows":[`)
	var quickest time.Duration
	for number := range count {
		began := t.Elapsed()
		if !t.RowsAhead.Load() && (t.Left() <= 0 || r.Stream && t.Command.MayEndEarly && t.Left() <= quickest) {
			return nil, errNoTimeForRow
		} else if r.Stream {
			t.waited.Store(int64(began))
			t.Shots.Store(0)
		}
		row, err := runRow(number, r, run)
		if took := t.Elapsed() - began; number == 0 || took < quickest {
			quickest = took
		}
		switch {
		case !r.Stream:
			outcome, err = appendRow(outcome, row, number, count, r.Shots, err)
		case len(row) > rowRoom:
			err = rowTooLarge(r.Shots * advisedRowRoom / len(row))
		case row != nil:
			stream(number, row)
		}
		if err != nil {
			return nil, err
		}
	}
	return append(outcome, "]}"...), nil
}

// runRow returns a row's JSON. One that lacks shots comes with an error, so that the rest can be asked for.
func runRow(number int, r Request, run RunRow) ([]byte, error) {
	r.Inputs, r.Stream = qasm.Inputs{Fixed: r.Inputs.Row(number)}, false
	row, err := run(number, r)
	if err != nil {
		return nil, err
	}
	if row.Shots != r.Shots {
		err = fmt.Errorf("it gave %d of %d shots singly", row.Shots, r.Shots)
	}
	if row.Shots > r.Shots {
		return nil, err
	}
	return row.encode(number), err
}

// appendRow adds a row to an outcome, or else names it in its error. It stops as soon as the rest plainly cannot fit.
func appendRow(outcome, row []byte, number, count, shots int, err error) ([]byte, error) {
	if _, ofAllRows := errors.AsType[misfitError](err); ofAllRows {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("row %d: %w", number, err)
	}
	if number > 0 {
		outcome = append(outcome, ',')
	}
	outcome = append(outcome, row...)
	if expected := len(outcome) / (number + 1) * count; len(outcome) > ResultRoom || expected > 2*ResultRoom {
		return nil, TooLarge(shots * ResultRoom / expected)
	}
	return outcome, nil
}
