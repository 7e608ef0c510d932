package runner

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/qasm"
)

// Request is what a program's run() asks, or one row of that.
type Request struct {
	Program json.RawMessage `json:"program"`
	Shots   int             `json:"shots"`
	Stream  bool            `json:"stream"`
	Packed  bool            `json:"packed"`
	Follows bool            `json:"follows"`
	Joins   bool            `json:"joins"`
	Timed   bool            `json:"timed"`
	Inputs  qasm.Inputs     `json:"-"`
	// Circuit parses the program of a command to a quantum device, once for all its rows.
	Circuit func() (*qasm.Program, error) `json:"-"`
}

// IsSweep reports whether the command is answered with rows.
func (r Request) IsSweep() bool { return r.Packed || len(r.Inputs.Swept) > 0 }

// DecodeStrictly reads JSON, and refuses keys that it does not know.
func DecodeStrictly(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// Request decodes the command. A timed one's time runs from then.
func (t *Task) Request() (Request, error) {
	r, err := requestOf(t.Command)
	if r.Timed {
		t.startStopwatch()
	}
	return r, err
}

func requestOf(command *agent.Command) (r Request, err error) {
	var decoded struct {
		Request
		Given map[string]any `json:"inputs"`
	}
	if err := DecodeStrictly([]byte(command.Payload.GetJson()), &decoded); err != nil {
		return r, fmt.Errorf("a command is a JSON object with program, shots, inputs, stream, packed, follows, joins and timed: %w", err)
	}
	r = decoded.Request
	r.Circuit = sync.OnceValues(func() (*qasm.Program, error) {
		var source string
		if json.Unmarshal(r.Program, &source) != nil {
			return nil, errors.New("a quantum device's program is OpenQASM text")
		}
		return qasm.Parse(source)
	})
	r.Inputs, err = inputsOf(decoded.Given)
	return r, err
}

func inputsOf(given map[string]any) (qasm.Inputs, error) {
	inputs := qasm.NewInputs()
	for _, name := range slices.Sorted(maps.Keys(given)) {
		switch value := given[name].(type) {
		case float64:
			inputs.Fixed[name] = value
		case []any:
			inputs.Swept[name] = make([]float64, len(value))
			for row, each := range value {
				number, isNumber := each.(float64)
				if !isNumber {
					return inputs, fmt.Errorf("row %d of input %.100q is not a number; give a flat list of numbers", row, name)
				}
				inputs.Swept[name][row] = number
			}
		case nil:
			return inputs, fmt.Errorf("input %.100q is None; give a number", name)
		default:
			return inputs, fmt.Errorf("input %.100q is neither a number nor a list of numbers", name)
		}
	}
	return inputs, nil
}
