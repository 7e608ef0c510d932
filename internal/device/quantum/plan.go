// Package quantum simulates compiled circuits with a state vector.
//
// [Exact] returns the noiseless probability of every outcome. [Sample] draws
// shots with gate and readout noise, and hands each over as it is drawn. Both
// stop when their context ends, and refuse work past the limits below.
package quantum

import (
	"context"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

const (
	// MaxShots bounds one call of Sample.
	MaxShots = 1_000_000
	// MaxWork bounds one shot, or one call of Exact. An operation costs the
	// size of the state, and at least minOpWork: so this allows 4,194,304
	// operations on up to 14 qubits, and 4,096 on 24.
	MaxWork   = 1 << 36
	minOpWork = 1 << 14
)

// plan splits a circuit into a body and final measurements. The final ones can
// all be read from one state, without collapsing it once for each.
type plan struct {
	*qasm.Circuit
	body, final []qasm.Op
}

// newPlan moves to the end each measurement that nothing later depends on.
// Transpilers interleave such measurements with gates on other qubits.
func newPlan(circuit *qasm.Circuit) plan {
	straight := 0 // from here on, every run executes every operation once
	for i, op := range circuit.Ops {
		if op.Kind == qasm.OpClassical {
			straight = max(straight, i+1, op.Jump)
		}
	}
	p := plan{Circuit: circuit}
	var usedQubits uint32
	writtenCells := map[int]bool{}
	for _, op := range slices.Backward(circuit.Ops[straight:]) {
		qubits := qubitsOf(&op)
		if op.Kind == qasm.OpMeasure {
			if qubits&usedQubits == 0 && !writtenCells[op.Cell] {
				p.final = append(p.final, op)
				continue
			}
			writtenCells[op.Cell] = true
		}
		usedQubits |= qubits
		p.body = append(p.body, op)
	}
	slices.Reverse(p.final)
	slices.Reverse(p.body)
	p.body = slices.Concat(circuit.Ops[:straight], p.body)
	return p
}

// qubitsOf returns the mask of qubits that a quantum operation touches.
func qubitsOf(op *qasm.Op) uint32 {
	switch {
	case op.Kind == qasm.OpGate:
		return op.Gate.Controls | 1<<op.Gate.Target
	case op.Qubit == qasm.None:
		return 0
	}
	return 1 << op.Qubit
}

// meter counts work against MaxWork, and notices the end of a context.
type meter struct {
	ctx       context.Context
	stateSize int
	spent     int64
}

func (m *meter) charge(op *qasm.Op) error {
	// A node of a classical expression takes about as long as this many amplitudes.
	const workPerNode = 64
	if m.spent += int64(max(m.stateSize, minOpWork, op.Cost*workPerNode)); m.spent > MaxWork {
		return &qasm.Error{Line: op.Line, Message: fmt.Sprintf(
			"the run is over the limit of %d operations for a circuit this wide: look for a loop that never ends",
			MaxWork/int64(max(m.stateSize, minOpWork)))}
	}
	return m.ctx.Err()
}
