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
// all be read from one state, without collapsing it once for each. What is done to spares is final too, if it can be.
type plan struct {
	*qasm.Circuit
	body, final []qasm.Op
	// ahead[i] is the least work that a run must still do on reaching body[i].
	ahead []int64
	loops bool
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
	writtenCells, usedSpares := map[int]bool{}, map[int]bool{}
	for _, op := range slices.Backward(circuit.Ops[straight:]) {
		qubits := qubitsOf(&op)
		measures := op.Kind == qasm.OpMeasure
		if (measures || op.Spare != 0) && qubits&usedQubits == 0 && !usedSpares[op.Spare] && (!measures || !writtenCells[op.Cell]) {
			p.final = append(p.final, op)
			continue
		}
		if measures {
			writtenCells[op.Cell] = true
		}
		usedSpares[op.Spare] = op.Spare != 0
		usedQubits |= qubits
		p.body = append(p.body, op)
	}
	slices.Reverse(p.final)
	slices.Reverse(p.body)
	p.body = slices.Concat(circuit.Ops[:straight], p.body)
	p.measureAhead()
	return p
}

// measureAhead takes the cheaper side of every branch, and counts nothing beyond the end of a loop's body.
func (p *plan) measureAhead() {
	p.ahead = make([]int64, len(p.body)+1)
	for i := len(p.body) - 1; i >= 0; i-- {
		op, rest := &p.body[i], p.ahead[i+1]
		switch {
		case op.Kind != qasm.OpClassical || op.Jump == qasm.None:
		case op.Jump <= i:
			rest, p.loops = 0, true
		default:
			rest = min(rest, p.ahead[op.Jump])
		}
		p.ahead[i] = p.price(op) + rest
	}
}

// rehearse follows loops and branches without any qubits, until a measurement decides something.
// So it refuses in moments a run that would take a minute to reach the limit.
func (p *plan) rehearse(ctx context.Context) error {
	var most int64
	for i := range p.body {
		most += p.price(&p.body[i])
	}
	if !p.loops && most <= MaxWork {
		return nil
	}
	m, memory := meter{ctx: ctx}, make(qasm.Memory, p.Bits)
	for pc := 0; pc < len(p.body); {
		if err := m.charge(p, pc); err != nil {
			return err
		}
		op, next := &p.body[pc], pc+1
		switch {
		case op.Kind == qasm.OpMeasure && op.Cell != qasm.None:
			memory[op.Cell] = qasm.Unknown
		case op.Kind == qasm.OpClassical:
			var undecided error // The run itself reports any other cause.
			if next, undecided = op.Execute(pc, memory); undecided != nil {
				next = len(p.body)
			}
		}
		pc = next
	}
	return nil
}

// price is the work of an operation. One on a spare does not visit the state.
func (p *plan) price(op *qasm.Op) int64 {
	if op.Spare != 0 {
		return minOpWork
	}
	return p.work(op.Cost)
}

// work is the price of an operation with that classical cost.
func (p *plan) work(cost int) int64 {
	// A node of a classical expression takes about as long as this many amplitudes.
	const workPerNode = 64
	return int64(max(1<<p.Qubits, minOpWork, cost*workPerNode))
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
	ctx   context.Context
	spent int64
}

// charge pays for one operation of the body. It refuses as soon as the run is bound to pass the limit.
func (m *meter) charge(p *plan, pc int) error {
	op := &p.body[pc]
	if m.spent+p.ahead[pc] > MaxWork {
		advice := fmt.Sprintf("it needs at least %d, so use fewer gates or qubits", (m.spent+p.ahead[pc]-1)/p.work(0)+1)
		if p.loops && p.ahead[pc] <= MaxWork {
			advice = "look for a loop that never ends"
		}
		return &qasm.Error{Line: op.Line, Message: fmt.Sprintf(
			"the run is over the limit of %d operations for a circuit of %d qubits: %s", MaxWork/p.work(0), p.Qubits, advice)}
	}
	m.spent += p.price(op)
	return m.ctx.Err()
}
