package quantum

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

// Noise is a device's error model. The zero value is a perfect device.
type Noise struct {
	// OneQubit and TwoQubit are the probabilities that a gate, without and with
	// controls, is followed by a random Pauli error on its qubits.
	OneQubit float64 `json:"one_qubit"`
	TwoQubit float64 `json:"two_qubit"`
	// Readout is the probability that a measurement records the wrong bit.
	Readout float64 `json:"readout"`
}

// Validate checks that each rate is a probability.
func (n Noise) Validate() error {
	for _, p := range []float64{n.OneQubit, n.TwoQubit, n.Readout} {
		if !(p >= 0 && p <= 1) {
			return fmt.Errorf("noise rate %v is not between 0 and 1", p)
		}
	}
	return nil
}

func (n Noise) after(g *qasm.Gate) float64 {
	if g.Controls == 0 {
		return n.OneQubit
	}
	return n.TwoQubit
}

// InAny is the probability that an error follows at least one of the gates.
func (n Noise) InAny(gates []qasm.Op) (chance float64) {
	for i := range gates {
		chance += (1 - chance) * n.after(&gates[i].Gate)
	}
	return chance
}

// Sample runs independent shots, and calls each with every outcome as it is
// drawn. It stops at the first error, which may be one from each.
func Sample(ctx context.Context, circuit *qasm.Circuit, shots int, noise Noise, random *rand.Rand, each func(outcome string) error) error {
	if shots < 1 || shots > MaxShots {
		return fmt.Errorf("shots is %d: it must be from 1 to %d", shots, MaxShots)
	}
	if err := noise.Validate(); err != nil {
		return err
	}
	p := newPlan(circuit)
	if err := p.rehearse(ctx); err != nil {
		return err
	}
	s := newSampler(p, noise, random)
	if err := s.prepare(ctx); err != nil {
		return err
	}
	for range shots {
		if err := s.shot(ctx); err != nil {
			return err
		}
		if err := each(circuit.Outcome(s.memory)); err != nil {
			return err
		}
	}
	return nil
}

// sampler draws one noisy trajectory for each shot.
type sampler struct {
	plan
	noise  Noise
	random *rand.Rand
	path   path
	memory qasm.Memory
	spares []byte

	// If the body is all gates, every shot in which none fails ends in the
	// same state: ideal is its cumulative distribution, and failedBy[i] is the
	// probability that some gate up to i fails.
	ideal, failedBy []float64
}

func newSampler(p plan, noise Noise, random *rand.Rand) *sampler {
	return &sampler{plan: p, noise: noise, random: random, path: newPath(p.Qubits), memory: make(qasm.Memory, p.Bits), spares: make([]byte, 1+p.Spares)}
}

func (s *sampler) prepare(ctx context.Context) error {
	if slices.ContainsFunc(s.body, func(op qasm.Op) bool { return op.Kind != qasm.OpGate }) {
		return nil
	}
	if err := s.run(ctx, math.MaxInt); err != nil {
		return err
	}
	if err := s.path.catchUp(ctx); err != nil {
		return err
	}
	s.ideal = s.path.state.cumulative()
	clean := 1.0
	for i := range s.body {
		clean *= 1 - s.noise.after(&s.body[i].Gate)
		s.failedBy = append(s.failedBy, 1-clean)
	}
	return nil
}

// firstAbove returns the index of the first cumulative probability above x.
func firstAbove(cumulative []float64, x float64) int {
	return sort.Search(len(cumulative), func(i int) bool { return cumulative[i] > x })
}

func (s *sampler) shot(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	clear(s.memory)
	clear(s.spares)
	firstFailure := qasm.None
	if s.ideal != nil {
		if firstFailure = firstAbove(s.failedBy, s.random.Float64()); firstFailure == len(s.body) {
			s.readFinal(firstAbove(s.ideal, s.random.Float64()*s.ideal[len(s.ideal)-1]))
			return nil
		}
	}
	if err := s.run(ctx, firstFailure); err != nil {
		return err
	}
	index, err := s.path.pick(ctx, s.random.Float64())
	s.readFinal(index)
	return err
}

// run executes the body from the start. The gate at firstFailure fails, those
// before it do not, and those after it fail at random.
func (s *sampler) run(ctx context.Context, firstFailure int) error {
	s.path.restart()
	meter := meter{ctx: ctx}
	for pc := 0; pc < len(s.body); {
		op, next := &s.body[pc], pc+1
		err := meter.charge(&s.plan, pc)
		if err != nil {
			return err
		}
		switch {
		case op.Spare != 0:
			s.runOnSpare(op)
		case op.Kind == qasm.OpGate:
			err = s.path.do(ctx, move{op: op})
			if err == nil && (pc == firstFailure || pc > firstFailure && s.random.Float64() < s.noise.after(&op.Gate)) {
				err = s.depolarise(ctx, qubitsOf(op))
			}
		case op.Kind == qasm.OpClassical:
			if next, err = op.Execute(pc, s.memory); next != pc+1 {
				s.path.turn(pc, next)
			}
		default:
			err = s.measure(ctx, pc)
		}
		if err != nil {
			return err
		}
		pc = next
	}
	return nil
}

var paulis = [4]qasm.Matrix{qasm.Identity, qasm.PauliX, qasm.PauliY, qasm.PauliZ}

// depolarise applies a uniformly random Pauli string, other than the identity.
func (s *sampler) depolarise(ctx context.Context, qubits uint32) error {
	choice := 1 + s.random.Uint64N(1<<(2*bits.OnesCount32(qubits))-1)
	for ; choice != 0; choice, qubits = choice>>2, qubits&(qubits-1) {
		if err := s.path.stray(ctx, qasm.Gate{Matrix: paulis[choice&3], Target: bits.TrailingZeros32(qubits)}); err != nil {
			return err
		}
	}
	return nil
}

func (s *sampler) measure(ctx context.Context, pc int) error {
	op := &s.body[pc]
	odds, err := s.path.odds(ctx, op.Qubit)
	if err != nil {
		return err
	}
	var found byte
	if s.random.Float64()*(odds[0]+odds[1]) < odds[1] {
		found = 1
	}
	s.read(op, found)
	s.path.turn(pc, int(found))
	return s.path.do(ctx, move{op, found, odds[found]})
}

func (s *sampler) readFinal(index int) {
	for i := range s.final {
		if op := &s.final[i]; op.Spare != 0 {
			s.runOnSpare(op)
		} else {
			s.read(op, valueOf(op.Qubit, index))
		}
	}
}

func (s *sampler) runOnSpare(op *qasm.Op) {
	switch bit := &s.spares[op.Spare]; op.Kind {
	case qasm.OpMeasure:
		s.read(op, *bit)
	case qasm.OpReset:
		*bit = 0
	default: // Two of the three Pauli errors flip it, and only an odd number of flips shows.
		if flip := s.noise.OneQubit * 2 / 3; s.random.Float64() < (1-math.Pow(1-2*flip, float64(op.Times)))/2 {
			*bit ^= 1
		}
	}
}

// read records a measurement, with readout error.
func (s *sampler) read(op *qasm.Op, found byte) {
	if s.random.Float64() < s.noise.Readout {
		found ^= 1
	}
	record(s.memory, op, found)
}
