// Package analog simulates a network of coupled phase oscillators:
//
//	dφi = [ωi − K(t) Σj Jij sin(φi−φj) − Ks(t) sin 2φi] dt + σ dW
//
// With J = −1 on a graph's edges and Ks rising, the phases settle at 0 or π,
// on the two sides of a large cut.
package analog

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// Limits on one run.
const (
	MaxOscillators = 4096
	MaxCouplings   = 100_000
	// MaxWork bounds steps × (oscillators + couplings), over all shots.
	MaxWork = 2_000_000_000
	// MaxMagnitude bounds every number in a problem, so that none overflows.
	MaxMagnitude = 1e6
)

const (
	// longestStep is the time step of a problem whose forces are gentle.
	longestStep = 0.01
	// longestTurn is the most radians by which an oscillator may turn in a step.
	longestTurn = 0.1
	// errorBudget bounds turn⁴ × force × duration, in proportion to which the steps' errors add up.
	errorBudget = 0.1
)

// Coupling joins two oscillators, symmetrically: Jij = Jji = Strength.
type Coupling struct {
	I, J     int
	Strength float64
}

// Point is a corner of a [Schedule].
type Point struct{ Time, Value float64 }

// Schedule is a piecewise-linear function of time. It holds its first and last
// values outside its points, and is zero if it has none.
type Schedule []Point

// At returns the value at time t.
func (s Schedule) At(t float64) float64 { return s.along(t, t) }

// along returns the value at time t of the piece that holds from another time on. They differ at a jump.
func (s Schedule) along(since, t float64) float64 {
	next := sort.Search(len(s), func(i int) bool { return s[i].Time > since })
	switch {
	case len(s) == 0:
		return 0
	case next == 0:
		return s[0].Value
	case next == len(s):
		return s[next-1].Value
	}
	from, to := s[next-1], s[next]
	return from.Value + (to.Value-from.Value)*(t-from.Time)/(to.Time-from.Time)
}

func (s Schedule) peak() (peak float64) {
	for _, p := range s {
		peak = max(peak, math.Abs(p.Value))
	}
	return peak
}

// Problem is one experiment.
type Problem struct {
	// Omega has each oscillator's natural frequency, and so sets their number.
	Omega     []float64
	Couplings []Coupling
	K, Ks     Schedule
	Sigma     float64
	Duration  float64
	// Initial has the starting phases. If it is empty, each shot draws its own.
	Initial []float64
}

// Validate checks that the problem is well formed, and that the given number of
// shots is within the limits.
func (p *Problem) Validate(shots int) error {
	n := len(p.Omega)
	switch {
	case n < 1 || n > MaxOscillators:
		return fmt.Errorf("there are %d oscillators: there must be from 1 to %d", n, MaxOscillators)
	case len(p.Couplings) > MaxCouplings:
		return fmt.Errorf("there are %d couplings, over the limit of %d", len(p.Couplings), MaxCouplings)
	case len(p.Initial) != 0 && len(p.Initial) != n:
		return fmt.Errorf("there are %d initial phases for %d oscillators", len(p.Initial), n)
	case p.Duration <= 0:
		return fmt.Errorf("duration is %v: it must be positive", p.Duration)
	case p.Sigma < 0:
		return fmt.Errorf("sigma is %v: it must not be negative", p.Sigma)
	case shots < 1:
		return fmt.Errorf("shots is %d: it must be at least 1", shots)
	}
	numbers := slices.Concat(p.Omega, p.Initial, []float64{p.Sigma, p.Duration})
	joined := make(map[[2]int]bool, len(p.Couplings))
	for _, c := range p.Couplings {
		if min(c.I, c.J) < 0 || max(c.I, c.J) >= n || c.I == c.J {
			return fmt.Errorf("coupling (%d, %d) must join two different oscillators from 0 to %d", c.I, c.J, n-1)
		}
		pair := [2]int{min(c.I, c.J), max(c.I, c.J)}
		if joined[pair] {
			return fmt.Errorf("coupling (%d, %d) is listed twice: one entry joins a pair both ways, so list it once, with its whole strength", c.I, c.J)
		}
		joined[pair] = true
		numbers = append(numbers, c.Strength)
	}
	for _, schedule := range []Schedule{p.K, p.Ks} {
		for i, point := range schedule {
			if i > 0 && point.Time < schedule[i-1].Time {
				return fmt.Errorf("a schedule goes back from time %v to %v", schedule[i-1].Time, point.Time)
			}
			numbers = append(numbers, point.Time, point.Value)
		}
	}
	for _, x := range numbers {
		if !(math.Abs(x) <= MaxMagnitude) {
			return fmt.Errorf("%v is out of range: every number must be within ±%v", x, MaxMagnitude)
		}
	}
	if work := p.steps() * float64(shots) * float64(n+len(p.Couplings)); work > MaxWork {
		return fmt.Errorf("steps × (oscillators + couplings) × shots is %.3g, over the limit of %.3g: shorten the run or take fewer shots", work, float64(MaxWork))
	}
	return nil
}

// stretch is a part of the run in which no schedule has a corner, and its number of equal steps.
type stretch struct{ from, length, steps float64 }

func (p *Problem) steps() (steps float64) {
	for _, s := range p.stretches() {
		steps += s.steps
	}
	return steps
}

// step is the longest that keeps the whole run accurate, however strong the forces are and however long they act.
func (p *Problem) step() float64 {
	pull := make([]float64, len(p.Omega))
	for _, c := range p.Couplings {
		pull[c.I] += math.Abs(c.Strength)
		pull[c.J] += math.Abs(c.Strength)
	}
	k, ks, fastest := p.K.peak(), p.Ks.peak(), 0.0
	for i, omega := range p.Omega {
		// The last term is how fast noise spreads 2φ.
		fastest = max(fastest, math.Abs(omega)+k*pull[i]+ks+4*p.Sigma*p.Sigma)
	}
	force := k*slices.Max(pull) + ks
	return min(longestStep, min(longestTurn, math.Pow(errorBudget/(force*p.Duration), 0.25))/fastest)
}

// stretches divides the run at every corner, so that no pulse is passed over.
func (p *Problem) stretches() (stretches []stretch) {
	step, ends := p.step(), []float64{0, p.Duration}
	for _, corner := range slices.Concat(p.K, p.Ks) {
		ends = append(ends, min(max(corner.Time, 0), p.Duration))
	}
	ends = slices.Compact(slices.Sorted(slices.Values(ends)))
	for i, end := range ends[1:] {
		stretches = append(stretches, stretch{ends[i], end - ends[i], math.Ceil((end - ends[i]) / step)})
	}
	return stretches
}

// Run integrates the problem once for each shot, and calls each with the final
// phases, in [−π, π]. It stops at the first error, which may be one from each.
func Run(ctx context.Context, p *Problem, shots int, random *rand.Rand, each func(phases []float64) error) error {
	if err := p.Validate(shots); err != nil {
		return err
	}
	n := len(p.Omega)
	scratch := func() []float64 { return make([]float64, n) }
	network := network{Problem: p, sin: scratch(), cos: scratch(), speed: scratch(), start: scratch(), rates: scratch(), mean: scratch()}
	stretches := p.stretches()
	for range shots {
		phases := slices.Clone(p.Initial)
		for len(phases) < n {
			phases = append(phases, (2*random.Float64()-1)*math.Pi)
		}
		for _, s := range stretches {
			if err := network.integrate(ctx, s, phases, random); err != nil {
				return err
			}
		}
		for i, phase := range phases {
			phases[i] = math.Remainder(phase, 2*math.Pi)
		}
		if err := each(phases); err != nil {
			return err
		}
	}
	return nil
}

// network is a problem with scratch space.
type network struct {
	*Problem
	sin, cos, start, rates, mean []float64
	// speed is ω plus the noise of the present step.
	speed []float64
}

// stages are those of the classical Runge-Kutta method: how far into the step each looks, and its weight.
var stages = [4]struct{ at, weight float64 }{{0, 1.0 / 6}, {0.5, 1.0 / 3}, {0.5, 1.0 / 3}, {1, 1.0 / 6}}

// integrate takes the noise as a force that is constant in each step, which is sound since it is additive.
// That is fourth order without noise, and strong order 1 with it.
func (n *network) integrate(ctx context.Context, s stretch, phases []float64, random *rand.Rand) error {
	dt := s.length / s.steps
	noise := n.Sigma / math.Sqrt(dt)
	for step := range int(s.steps) {
		if err := ctx.Err(); err != nil {
			return err
		}
		for i, phase := range phases {
			if math.Abs(phase) > math.Pi { // A large phase would round each step's turn.
				phase = math.Remainder(phase, 2*math.Pi)
			}
			n.start[i], n.mean[i], n.speed[i] = phase, 0, n.Omega[i]+noise*random.NormFloat64()
		}
		for _, stage := range stages {
			for i := range phases {
				phases[i] = n.start[i] + stage.at*dt*n.rates[i]
			}
			n.drift(s, (float64(step)+stage.at)*dt, phases, n.rates)
			for i, rate := range n.rates {
				n.mean[i] += stage.weight * rate
			}
		}
		for i := range phases {
			phases[i] = n.start[i] + dt*n.mean[i]
		}
	}
	return nil
}

// drift sets rates to dφ/dt at a time into the stretch. It takes one sine and cosine
// for each oscillator, rather than one for each coupling.
func (n *network) drift(s stretch, t float64, phases, rates []float64) {
	k, ks := n.K.along(s.from, s.from+t), n.Ks.along(s.from, s.from+t)
	for i, phase := range phases {
		n.sin[i], n.cos[i] = math.Sincos(phase)
		rates[i] = n.speed[i] - ks*2*n.sin[i]*n.cos[i]
	}
	for _, c := range n.Couplings {
		force := k * c.Strength * (n.sin[c.I]*n.cos[c.J] - n.cos[c.I]*n.sin[c.J])
		rates[c.I] -= force
		rates[c.J] += force
	}
}
