package quantum

import (
	"math"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

// state is a state vector. Qubit q is bit q of an amplitude's index.
type state []complex128

func newState(qubits int) state {
	s := make(state, 1<<qubits)
	s[0] = 1
	return s
}

func (s state) restart() {
	clear(s)
	s[0] = 1
}

func (s state) apply(g *qasm.Gate) { s.applyAmong(g, len(s)-1) }

// applyAmong is for a state in which all qubits but those of a mask are 0.
func (s state) applyAmong(g *qasm.Gate, qubits int) {
	m, target := g.Matrix, 1<<g.Target
	isFlip, isPhase := m == qasm.PauliX, m[0] == 1 && m[1] == 0 && m[2] == 0
	// Visit the indices that have the target clear and the controls as
	// required, by counting through the subsets of the remaining bits.
	free := qubits &^ (target | int(g.Controls))
	for subset := 0; ; {
		i := subset | int(g.ControlValues)
		switch zero, one := s[i], s[i|target]; {
		case isFlip:
			s[i], s[i|target] = one, zero
		case isPhase:
			s[i|target] = m[3] * one
		default:
			s[i], s[i|target] = m[0]*zero+m[1]*one, m[2]*zero+m[3]*one
		}
		if subset = (subset - free) & free; subset == 0 {
			return
		}
	}
}

func probability(amplitude complex128) float64 {
	return real(amplitude)*real(amplitude) + imag(amplitude)*imag(amplitude)
}

func (s state) cumulative() []float64 {
	sums, total := make([]float64, len(s)), 0.0
	for i, amplitude := range s {
		total += probability(amplitude)
		sums[i] = total
	}
	return sums
}

// valueOf is a qubit's value in the basis state with the given index.
func valueOf(qubit, index int) byte {
	if qubit == qasm.None {
		return 0
	}
	return byte(index >> qubit & 1)
}

// odds returns the probabilities of measuring 0 and 1.
func (s state) odds(qubit int) (odds [2]float64) {
	for i, amplitude := range s {
		odds[valueOf(qubit, i)] += probability(amplitude)
	}
	return odds
}

// collapse leaves the state as it is after a measurement or reset that found
// the given value, which had the given probability.
func (s state) collapse(op *qasm.Op, found byte, odds float64) {
	scale := complex(1/math.Sqrt(odds), 0)
	for i := range s {
		if valueOf(op.Qubit, i) == found {
			s[i] *= scale
		} else {
			s[i] = 0
		}
	}
	if op.Kind == qasm.OpReset && found == 1 {
		s.apply(&qasm.Gate{Matrix: qasm.PauliX, Target: op.Qubit})
	}
}

// record stores a measured value, unless the operation discards it.
func record(memory qasm.Memory, op *qasm.Op, found byte) {
	if op.Kind == qasm.OpMeasure && op.Cell != qasm.None {
		memory[op.Cell] = found
	}
}
