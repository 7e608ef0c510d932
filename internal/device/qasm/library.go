package qasm

import (
	_ "embed"
	"fmt"
	"math"
	"sync"
)

//go:embed library.inc
var librarySource string

// foreignNames gives the names that Braket, and then Quantinuum, have for gates of Qiskit's.
var foreignNames = map[string]string{
	"i": "id", "si": "sdg", "ti": "tdg", "v": "sx", "vi": "sxdg", "cv": "csx", "cnot": "cx", "ccnot": "ccx",
	"phaseshift": "p", "cphaseshift": "cp", "xx": "rxx", "yy": "ryy", "zz": "rzz", "prx": "r",
	"U1q": "r", "Rz": "rz", "RZZ": "rzz",
}

// library holds Qiskit's, Braket's and Quantinuum's standard gates. They are always in scope,
// because Qiskit's exports use many that neither include file defines; a
// circuit's own definition of the same name takes precedence.
var library = sync.OnceValue(func() map[string]*gate {
	c := newCompiler(&Program{}, nil)
	c.gates = primitiveGates()
	program, err := Parse(librarySource)
	if err == nil {
		err = c.statements(program.statements)
	}
	if err != nil {
		panic(fmt.Sprintf("qasm: the built-in library is broken: %v", err))
	}
	for synonym, name := range foreignNames {
		c.gates[synonym] = c.gates[name]
	}
	return c.gates
})

// primitiveGates returns the gates that are one matrix with some controls.
func primitiveGates() map[string]*gate {
	gates := map[string]*gate{}
	// The nth name has n controls.
	family := func(params int, matrix func(args []float64) Matrix, names ...string) {
		for controls, name := range names {
			gates[name] = &gate{params: params, qubits: controls + 1, matrix: matrix}
		}
	}
	fixed := func(m Matrix, names ...string) { family(0, func([]float64) Matrix { return m }, names...) }
	rotates := func(axis Matrix, names ...string) {
		family(1, func(a []float64) Matrix { return rotation(axis, a[0]) }, names...)
	}
	sqrtX := Matrix{1 + 1i, 1 - 1i, 1 - 1i, 1 + 1i}.scaled(0.5)

	fixed(PauliX, "x", "cx", "ccx", "c3x", "c4x")
	fixed(PauliY, "y", "cy")
	fixed(PauliZ, "z", "cz", "ccz")
	fixed(Matrix{1, 1, 1, -1}.scaled(math.Sqrt2/2), "h", "ch")
	fixed(Matrix{1, 0, 0, 1i}, "s", "cs")
	fixed(Matrix{1, 0, 0, -1i}, "sdg", "csdg")
	fixed(phaseShift(math.Pi/4), "t")
	fixed(phaseShift(-math.Pi/4), "tdg")
	fixed(sqrtX, "sx", "csx")
	fixed(sqrtX.inverse(), "sxdg")
	rotates(PauliX, "rx", "crx")
	rotates(PauliY, "ry", "cry")
	rotates(PauliZ, "rz", "crz")
	family(1, func(a []float64) Matrix { return phaseShift(a[0]) }, "p", "cp")
	family(2, func(a []float64) Matrix { return euler(math.Pi/2, a[0], a[1]) }, "u2")
	family(2, func(a []float64) Matrix { return euler(a[0], a[1]-math.Pi/2, math.Pi/2-a[1]) }, "r")
	family(3, func(a []float64) Matrix { return euler(a[0], a[1], a[2]) }, "u3", "cu3")
	gates["c3sx"] = &gate{qubits: 4, matrix: gates["sx"].matrix}
	gates["cu"] = &gate{params: 4, qubits: 2, matrix: func(a []float64) Matrix {
		return euler(a[0], a[1], a[2]).scaled(phase(a[3]))
	}}
	gates["gphase"] = &gate{params: 1, matrix: func(a []float64) Matrix { return Identity.scaled(phase(a[0])) }}
	gates["delay"] = &gate{params: 1, qubits: 1} // version 2 declares it opaque

	for synonym, name := range map[string]string{
		"U": "u3", "u": "u3", "CX": "cx", "c3sqrtx": "c3sx", "global_phase": "gphase",
		"u1": "p", "phase": "p", "cu1": "cp", "cphase": "cp",
	} {
		gates[synonym] = gates[name]
	}
	return gates
}
