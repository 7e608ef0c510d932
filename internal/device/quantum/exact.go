package quantum

import (
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"math/cmplx"
	"slices"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

const (
	// MaxBranchBytes bounds the states that Exact holds at once.
	MaxBranchBytes = 1 << 30
	// MaxOutcomeBytes bounds the table that Exact returns. It has room for
	// every outcome of 20 qubits.
	MaxOutcomeBytes = 128 << 20

	// entryBytes is the overhead of a branch, or of a row in the table.
	entryBytes = 64
	// negligible is the probability below which a branch or outcome is dropped.
	// That is what ends a repeat-until-success loop. The work limit keeps the
	// total lost far below 1e-9.
	negligible = 1e-18
)

// branch is one history of mid-circuit measurement results.
type branch struct {
	weight float64
	state  state
	memory qasm.Memory
}

// Exact returns the noiseless probability of each possible outcome, keyed as
// by [qasm.Circuit.Outcome].
func Exact(ctx context.Context, circuit *qasm.Circuit) (map[string]float64, error) {
	p := newPlan(circuit)
	if err := p.rehearse(ctx); err != nil {
		return nil, err
	}
	e := explorer{
		plan:    p,
		meter:   meter{ctx: ctx},
		waiting: map[int][]branch{0: {{1, newState(circuit.Qubits), make(qasm.Memory, circuit.Bits)}}},
		live:    1,
		table:   map[string]float64{},
		seed:    maphash.MakeSeed(),
	}
	for len(e.waiting) > 0 {
		// Always advancing the branches furthest behind brings them to each
		// operation together, where equal ones can be merged.
		pc := slices.Min(slices.Collect(maps.Keys(e.waiting)))
		branches := e.waiting[pc]
		delete(e.waiting, pc)
		if pc < len(p.body) && p.body[pc].Kind != qasm.OpGate {
			branches = e.merge(branches)
		}
		for _, b := range branches {
			if err := e.step(pc, b); err != nil {
				return nil, err
			}
		}
	}
	return e.table, nil
}

// explorer follows every branch of a circuit.
type explorer struct {
	plan
	meter   meter
	waiting map[int][]branch // by the index of their next operation
	live    int
	table   map[string]float64
	seed    maphash.Seed
}

func (e *explorer) step(pc int, b branch) error {
	if pc == len(e.body) {
		e.live--
		return e.tabulate(b)
	}
	op, next := &e.body[pc], pc+1
	err := e.meter.charge(&e.plan, pc)
	if err != nil {
		return err
	}
	switch {
	case op.Spare != 0:
		record(b.memory, op, 0)
	case op.Kind == qasm.OpGate:
		b.state.apply(&op.Gate)
	case op.Kind == qasm.OpClassical:
		if next, err = op.Execute(pc, b.memory); err != nil {
			return err
		}
	default:
		return e.split(op, next, b)
	}
	e.waiting[next] = append(e.waiting[next], b)
	return nil
}

// split follows both results of a measurement or reset.
func (e *explorer) split(op *qasm.Op, next int, b branch) error {
	odds := b.state.odds(op.Qubit)
	possible := [2]bool{b.weight*odds[0] > negligible, b.weight*odds[1] > negligible}
	e.live--
	for found := range byte(2) {
		if !possible[found] {
			continue
		}
		child := b
		if found == 0 && possible[1] {
			if (e.live+2)*(16*len(b.state)+len(b.memory)+entryBytes) > MaxBranchBytes {
				return &qasm.Error{Line: op.Line, Message: fmt.Sprintf(
					"mid-circuit measurements branch into over %d MiB of states: sample the circuit instead", MaxBranchBytes>>20)}
			}
			child.state, child.memory = slices.Clone(b.state), slices.Clone(b.memory)
		}
		child.weight *= odds[found]
		child.state.collapse(op, found, odds[found])
		record(child.memory, op, found)
		e.live++
		e.waiting[next] = append(e.waiting[next], child)
	}
	return nil
}

// merge joins branches that have the same memory and state. Without it, a loop
// with several ways to go round again would branch exponentially.
func (e *explorer) merge(branches []branch) []branch {
	if len(branches) == 1 {
		return branches
	}
	merged := branches[:0]
	seen := make(map[uint64]int, len(branches))
	for _, b := range branches {
		key := e.fingerprint(b)
		if i, ok := seen[key]; ok && alike(merged[i], b) {
			merged[i].weight += b.weight
			e.live--
			continue
		}
		seen[key] = len(merged)
		merged = append(merged, b)
	}
	clear(branches[len(merged):])
	return merged
}

// fingerprint removes the branch's global phase, then hashes it coarsely.
// Equal states that round apart only miss a merge.
func (e *explorer) fingerprint(b branch) uint64 {
	// Some amplitude of a unit vector is at least this likely.
	leading := b.state[slices.IndexFunc(b.state, func(a complex128) bool { return probability(a) > 0.3/float64(len(b.state)) })]
	turn := cmplx.Conj(leading) / complex(cmplx.Abs(leading), 0)
	hash := maphash.Bytes(e.seed, b.memory)
	for i := range b.state {
		b.state[i] *= turn
		const grain, multiplier = 1e7, 0x9e3779b97f4a7c15
		hash = (hash + uint64(int64(math.Round(real(b.state[i])*grain)))) * multiplier
		hash = (hash + uint64(int64(math.Round(imag(b.state[i])*grain)))) * multiplier
	}
	return hash
}

func alike(a, b branch) bool {
	const tolerance = 1e-13
	distance := 0.0
	for i := range a.state {
		distance += probability(a.state[i] - b.state[i])
	}
	return distance < tolerance*tolerance && slices.Equal(a.memory, b.memory)
}

// tabulate adds a finished branch's final measurements to the table.
func (e *explorer) tabulate(b branch) error {
	measured := 0
	for i := range e.final {
		measured |= int(qubitsOf(&e.final[i]))
	}
	// Sum over the other qubits in place: i&measured is never ahead of i.
	for i, amplitude := range b.state {
		b.state[i] = 0
		b.state[i&measured] += complex(b.weight*probability(amplitude), 0)
	}
	for index, sum := range b.state {
		if real(sum) <= negligible {
			continue
		}
		for i := range e.final {
			record(b.memory, &e.final[i], valueOf(e.final[i].Qubit, index))
		}
		outcome := e.Outcome(b.memory)
		e.table[outcome] += real(sum)
		if len(e.table)*(len(outcome)+entryBytes) > MaxOutcomeBytes {
			return fmt.Errorf("the table of outcomes is over the limit of %d MiB: measure fewer qubits, or sample the circuit", MaxOutcomeBytes>>20)
		}
		if err := e.meter.ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}
