package quantum

import (
	"context"
	"math/bits"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

// merger makes a row of moves in fewer passes over a state. Gates without controls wait, as one matrix for each qubit, until something else needs that.
type merger struct {
	state state
	// touched has the qubits that may not be 0. Amplitudes in which another is 1 are zero, and are not visited.
	touched int
	// waiting has the qubits for which merged is set.
	waiting uint32
	merged  [32]qasm.Matrix
}

func (m *merger) make(ctx context.Context, next move) error {
	op := next.op
	if g := &op.Gate; op.Kind == qasm.OpGate && g.Controls == 0 {
		if m.waiting&(1<<g.Target) != 0 {
			m.merged[g.Target] = g.Matrix.Times(m.merged[g.Target])
		} else {
			m.merged[g.Target], m.waiting = g.Matrix, m.waiting|1<<g.Target
		}
		return nil
	}
	if err := m.flush(ctx, qubitsOf(op)); err != nil {
		return err
	} else if op.Kind == qasm.OpGate {
		m.apply(&op.Gate)
	} else {
		m.state.collapse(op, next.found, next.odds)
	}
	return ctx.Err()
}

// flush applies what waits for some qubits.
func (m *merger) flush(ctx context.Context, qubits uint32) error {
	for m.waiting&qubits != 0 {
		qubit := bits.TrailingZeros32(m.waiting & qubits)
		m.waiting &^= 1 << qubit
		if m.apply(&qasm.Gate{Matrix: m.merged[qubit], Target: qubit}); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (m *merger) apply(g *qasm.Gate) {
	m.touched |= 1 << g.Target
	m.state.applyAmong(g, m.touched)
}
