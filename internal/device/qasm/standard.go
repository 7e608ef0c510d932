package qasm

import (
	"math/cmplx"
	"slices"
	"strings"
	"sync"
)

// standardNames are those of Qiskit's standard gates, by which devices name theirs.
var standardNames = strings.Fields(`
	id x y z h s sdg t tdg sx sxdg rx ry rz r p u u1 u2 u3
	cx cy cz ch cs csdg csx crx cry crz cp cu cu1 cu3 swap iswap dcx ecr rxx ryy rzz rzx xx_plus_yy xx_minus_yy
	ccx ccz cswap rccx c3sx rcccx`)

// StandardGates yields the name of each standard gate, and how many qubits it acts on.
func StandardGates(yield func(name string, qubits int) bool) {
	for _, name := range standardNames {
		if !yield(name, library()[name].qubits) {
			return
		}
	}
}

// StandardSteps gives the sequence as which each standard gate is simulated.
var StandardSteps = sync.OnceValue(func() map[string][]Op {
	steps := map[string][]Op{}
	for name, qubits := range StandardGates {
		c, g := newCompiler(&Program{}, nil), library()[name]
		c.library = library()
		if err := c.apply(0, g, make([]float64, g.params), []int{0, 1, 2, 3}[:qubits]); err != nil {
			panic(err)
		}
		steps[name] = c.ops
	}
	return steps
})

// standardName returns the standard gate that a call comes to, or "". Qiskit's exports define
// many standard gates anew, so a circuit's own gate counts if it does what its name says.
func (c *compiler) standardName(line int, name string, g *gate, args []float64) (string, error) {
	standard := c.library[name]
	if g == standard && !slices.Contains(standardNames, name) {
		if at := slices.IndexFunc(standardNames, func(other string) bool { return c.library[other] == g }); at >= 0 {
			return standardNames[at], nil
		}
	}
	switch {
	case !slices.Contains(standardNames, name) || g.qubits != standard.qubits || g.params != standard.params:
		return "", nil
	case g == standard:
		return name, nil
	}
	own, err := c.probe(line, g, args)
	if own == nil {
		return "", err
	}
	meant, err := c.probe(line, standard, args)
	if err != nil {
		return "", err
	}
	var overlap complex128
	for i := range own {
		overlap += own[i] * cmplx.Conj(meant[i])
	}
	phase := overlap / complex(cmplx.Abs(overlap), 0)
	for i := range own {
		if !(cmplx.Abs(own[i]-phase*meant[i]) < 1e-12) {
			return "", nil
		}
	}
	return name, nil
}

// probe returns the columns of a gate's matrix, one after another, or nil if it resets a qubit or acts on one that it is not given.
func (c *compiler) probe(line int, g *gate, args []float64) ([]complex128, error) {
	const unnamed = 2 * MaxDeclaredQubits // past the declared qubits and the physical ones
	ops, places, err := c.expand(line, g, args, nil, sequence(unnamed, g.qubits))
	if err != nil || len(places) > g.qubits || slices.ContainsFunc(ops, func(op Op) bool { return op.Kind != OpGate }) {
		return nil, err
	}
	size := 1 << g.qubits
	columns := make([]complex128, size*size)
	for i := range size {
		columns[i*size+i] = 1
	}
	for _, op := range ops {
		if op.Gate.Target == None {
			continue
		}
		m, bit := op.Gate.Matrix, 1<<op.Gate.Target
		for i := range columns {
			if i&bit == 0 && uint32(i)&op.Gate.Controls == op.Gate.ControlValues {
				a, b := columns[i], columns[i|bit]
				columns[i], columns[i|bit] = m[0]*a+m[1]*b, m[2]*a+m[3]*b
			}
		}
	}
	return columns, c.spend(line, len(ops)*size)
}

// expand returns a gate's operations without emitting them. Their qubits are places in the list that it returns.
func (c *compiler) expand(line int, g *gate, args []float64, modifiers []boundModifier, qubits []int) ([]Op, []int, error) {
	ops, active, lister := c.ops, c.active, c.lister
	defer func() { c.ops, c.active, c.lister = ops, active, lister }()
	c.ops, c.active, c.lister = nil, map[int]int{}, nil
	for _, qubit := range qubits {
		if _, err := c.activate(line, qubit); err != nil {
			return nil, nil, err
		}
	}
	err := c.applyModified(line, g, args, modifiers, qubits)
	places := make([]int, len(c.active))
	for qubit, place := range c.active {
		places[place] = qubit
	}
	return slices.DeleteFunc(c.ops, func(op Op) bool { return op.Kind == OpID }), places, err
}
