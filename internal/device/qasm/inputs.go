package qasm

import (
	"fmt"
	"maps"
	"slices"
)

// MaxRows bounds a sweep.
const MaxRows = 100_000

// Inputs are the values of a program's inputs. A swept one has a value for each row, and a fixed one the same in all.
type Inputs struct {
	Fixed map[string]float64
	Swept map[string][]float64
}

// NewInputs returns none, ready to be added to.
func NewInputs() Inputs { return Inputs{Fixed: map[string]float64{}, Swept: map[string][]float64{}} }

// Rows counts the rows. There is one if nothing is swept.
func (in Inputs) Rows() (int, error) {
	names := slices.Sorted(maps.Keys(in.Swept))
	if len(names) == 0 {
		return 1, nil
	}
	rows := len(in.Swept[names[0]])
	for _, name := range names {
		if n := len(in.Swept[name]); n != rows {
			return 0, fmt.Errorf("input %.100q has %d values, and %.100q has %d; give each list one value for each row", names[0], rows, name, n)
		}
	}
	if rows < 1 || rows > MaxRows {
		return 0, fmt.Errorf("input %.100q has %d values; a sweep has from 1 to %d rows", names[0], rows, MaxRows)
	}
	return rows, nil
}

// Row returns every input's value in one of the rows.
func (in Inputs) Row(number int) map[string]float64 {
	values := make(map[string]float64, len(in.Fixed)+len(in.Swept))
	maps.Copy(values, in.Fixed)
	for name, column := range in.Swept {
		values[name] = column[number]
	}
	return values
}
