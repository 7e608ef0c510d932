package quantum

import (
	"context"
	"math"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

const (
	// sharedBytes bounds what the shots of one call remember of their paths. A fork takes about forkBytes.
	sharedBytes, forkBytes = 160 << 20, 512
	// maxOwed bounds the moves that a state may lag by.
	maxOwed = 1 << 19
)

// path is the state of the shot in hand. Shots that have measured and jumped alike, without a gate's error, have the same state,
// so that is computed only when a shot needs odds that no earlier one did. It draws no random numbers.
type path struct {
	state state
	// owed has the moves that the state lacks. If isStale, it is still an earlier shot's.
	owed    []move
	isStale bool
	// at is nil once the shot has left what is remembered.
	root, at *fork
	spent    int
}

// move is a gate, or what a measurement or reset found, and the odds of that.
type move struct {
	op    *qasm.Op
	found byte
	odds  float64
}

// fork is what follows some results and jumps, if no other jump does: a measurement's odds, or the end.
type fork struct {
	odds       [2]float64
	cumulative []float64
	hasEnded   bool
	next       map[[2]int]*fork
}

func newPath(qubits int) path { return path{state: newState(qubits), root: new(fork)} }

func (p *path) restart() { p.owed, p.isStale, p.at = p.owed[:0], true, p.root }

func (p *path) do(ctx context.Context, m move) error {
	if p.owed = append(p.owed, m); len(p.owed) < maxOwed {
		return nil
	}
	return p.catchUp(ctx)
}

func (p *path) catchUp(ctx context.Context) error {
	merger := merger{state: p.state, touched: len(p.state) - 1}
	if p.isStale {
		p.state.restart()
		merger.touched = 0
	}
	for _, m := range p.owed {
		if err := merger.make(ctx, m); err != nil {
			return err
		}
	}
	p.owed, p.isStale = p.owed[:0], false
	return merger.flush(ctx, math.MaxUint32)
}

// turn follows what the operation at pc has found, or where it has jumped.
func (p *path) turn(pc, way int) {
	from, key := p.at, [2]int{pc, way}
	if from == nil {
		return
	} else if p.at = from.next[key]; p.at != nil || !p.spend(forkBytes) {
		return
	} else if from.next == nil {
		from.next = map[[2]int]*fork{}
	}
	p.at = new(fork)
	from.next[key] = p.at
}

func (p *path) spend(bytes int) bool {
	if p.spent+bytes > sharedBytes {
		return false
	}
	p.spent += bytes
	return true
}

// stray takes the shot off what is remembered, by a gate that the circuit lacks.
func (p *path) stray(ctx context.Context, g qasm.Gate) error {
	p.at = nil
	return p.do(ctx, move{op: &qasm.Op{Kind: qasm.OpGate, Gate: g}})
}

func (p *path) odds(ctx context.Context, qubit int) ([2]float64, error) {
	if p.at != nil && p.at.odds != [2]float64{} {
		return p.at.odds, nil
	}
	err := p.catchUp(ctx)
	odds := p.state.odds(qubit)
	if p.at != nil {
		p.at.odds = odds
	}
	return odds, err
}

// pick returns the basis state at a share of the final distribution. That is kept once a second shot ends there.
func (p *path) pick(ctx context.Context, share float64) (index int, err error) {
	at := p.at
	if at == nil || at.cumulative == nil {
		if err := p.catchUp(ctx); err != nil {
			return 0, err
		} else if at != nil && at.hasEnded && p.spend(8*len(p.state)) {
			at.cumulative = p.state.cumulative()
		}
	}
	if at != nil {
		if at.hasEnded = true; at.cumulative != nil {
			return firstAbove(at.cumulative, share*at.cumulative[len(at.cumulative)-1]), nil
		}
	}
	for i, amplitude := range p.state {
		// Rounding must never pick an impossible state.
		if chance := probability(amplitude); chance > 0 && share >= 0 {
			share, index = share-chance, i
		}
	}
	return index, nil
}
