package commands

import (
	"encoding/csv"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

// parseInput refuses digits that are likelier to be bits than a number.
func parseInput(text string) (float64, error) {
	text = strings.TrimSpace(text)
	if digits, binary := strings.CutPrefix(text, "0b"); binary {
		n, err := strconv.ParseUint(digits, 2, 64)
		return float64(n), err
	} else if len(text) > 1 && text[0] == '0' && strings.Trim(text, "01") == "" && strings.Contains(text[:len(text)-1], "1") {
		return 0, strconv.ErrSyntax
	}
	value, err := strconv.ParseFloat(text, 64)
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return 0, strconv.ErrRange
	}
	return value, err
}

func (o *circuitOptions) readInputs(command *cobra.Command) (qasm.Inputs, error) {
	inputs := qasm.NewInputs()
	for _, assignment := range o.inputs {
		name, texts, _ := strings.Cut(assignment, "=")
		var values []float64
		for text := range strings.SplitSeq(texts, ",") {
			value, err := parseInput(text)
			if err != nil {
				return inputs, fmt.Errorf("--input %.100s: expected NAME=NUMBER, such as theta=0.5, for bits s=0b0110, or for a sweep theta=0,0.5,1", assignment)
			}
			values = append(values, value)
		}
		if delete(inputs.Swept, name); len(values) > 1 {
			inputs.Swept[name] = values
		} else {
			inputs.Fixed[name] = values[0]
		}
	}
	if o.sweep == "" {
		return inputs, nil
	}
	table, err := readText(command, o.sweep)
	if err != nil {
		return inputs, err
	}
	if err := addColumns(inputs, table); err != nil {
		return inputs, fmt.Errorf("%s: %w", o.sweep, err)
	}
	return inputs, nil
}

// addColumns reads CSV whose first line names the inputs.
func addColumns(inputs qasm.Inputs, table string) error {
	reader := csv.NewReader(strings.NewReader(table))
	reader.TrimLeadingSpace = true
	lines, err := reader.ReadAll()
	if err != nil {
		return err
	} else if len(lines) < 2 {
		return fmt.Errorf("it has %d lines; give one that names the inputs, and one of numbers for each row", len(lines))
	}
	for column, name := range lines[0] {
		name = strings.TrimSpace(strings.TrimPrefix(name, "#")) // NumPy writes a header as a comment.
		if _, fixed := inputs.Fixed[name]; fixed || inputs.Swept[name] != nil {
			return fmt.Errorf("input %.100q is given twice", name)
		}
		for row, line := range lines[1:] {
			value, err := parseInput(line[column])
			if err != nil {
				return fmt.Errorf("row %d of input %.100q is %.100q; give finite numbers, with commas between them", row, name, line[column])
			}
			inputs.Swept[name] = append(inputs.Swept[name], value)
		}
	}
	return nil
}
