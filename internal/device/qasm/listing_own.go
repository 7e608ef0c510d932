package qasm

import (
	"regexp"
	"slices"
)

// OwnGate is a gate of a device's own, which a listing names instead of expanding it.
type OwnGate struct {
	Name           string
	Qubits, Params int
}

// Qiskit defines a gate again for each set of angles, and numbers the names.
var numberedCopy = regexp.MustCompile(`__?\d+$`)

// ownName returns the device's gate that a call names, or "".
func (l *lister) ownName(name string, g *gate) string {
	if len(l.own) == 0 {
		return ""
	}
	for _, name := range []string{name, numberedCopy.ReplaceAllString(name, "")} {
		if slices.Contains(l.own, OwnGate{name, g.qubits, g.params}) {
			return name
		}
	}
	return ""
}

func (c *compiler) listOwn(line int, name string, g *gate, args []float64, qubits []int) error {
	instruction := Instruction{Name: name, Qubits: qubits, Params: args}
	if !g.definition.opaque {
		steps, err := c.nested(line, func() error { return c.listDefinition(line, g, args, qubits) })
		if err != nil {
			return err
		}
		if !renumber(steps, qubits) { // It is more than a gate on those qubits.
			return c.listDefinition(line, g, args, qubits)
		}
		instruction.Definition = append([]Instruction{}, steps...)
	}
	return c.lister.add(line, instruction)
}

// renumber gives listed steps their qubits' places among those of a call, unless they use another.
func renumber(steps []Instruction, qubits []int) bool {
	for _, step := range steps {
		for i, qubit := range step.Qubits {
			step.Qubits[i] = slices.IndexFunc(qubits, func(given int) bool { return given%MaxDeclaredQubits == qubit })
			if step.Qubits[i] < 0 {
				return false
			}
		}
	}
	return true
}
