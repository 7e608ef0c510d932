package analog_test

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/analog"
)

func run(t *testing.T, p *analog.Problem, shots int) (results [][]float64) {
	t.Helper()
	err := analog.Run(t.Context(), p, shots, rand.New(rand.NewPCG(1, 2)), func(phases []float64) error {
		results = append(results, phases)
		return nil
	})
	if err != nil || len(results) != shots {
		t.Fatalf("%d of %d shots: %v", len(results), shots, err)
	}
	return results
}

func pair(scale float64) *analog.Problem {
	return &analog.Problem{
		Omega:     []float64{0.3 * scale, -0.3 * scale},
		Couplings: []analog.Coupling{{I: 0, J: 1, Strength: 1}},
		K:         analog.Schedule{{Value: 0.5 * scale}},
		Duration:  40 / scale,
	}
}

func TestTwoOscillatorsLock(t *testing.T) {
	// At the larger scale, a fixed time step would be unstable.
	for _, scale := range []float64{1, 1000} {
		for _, phases := range run(t, pair(scale), 5) {
			gap := math.Remainder(phases[0]-phases[1], 2*math.Pi)
			if want := math.Asin(0.6); math.Abs(gap-want) > 1e-6 {
				t.Errorf("scale %v: locked at %v, want %v", scale, gap, want)
			}
		}
	}
}

func TestPetersenMaximumCut(t *testing.T) {
	p := &analog.Problem{
		Omega: make([]float64, 10), Sigma: 0.3, Duration: 20,
		K: analog.Schedule{{Value: 1}}, Ks: analog.Schedule{{0, 0}, {20, 1.5}},
	}
	for i := range 5 {
		for _, edge := range [][2]int{{i, (i + 1) % 5}, {i, i + 5}, {i + 5, (i+2)%5 + 5}} {
			p.Couplings = append(p.Couplings, analog.Coupling{I: edge[0], J: edge[1], Strength: -1})
		}
	}
	cuts := map[int]int{}
	for _, phases := range run(t, p, 200) {
		cut := 0
		for _, c := range p.Couplings {
			if (math.Cos(phases[c.I]) < 0) != (math.Cos(phases[c.J]) < 0) {
				cut++
			}
		}
		cuts[cut]++
	}
	t.Logf("shots by cut: %v", cuts)
	// A random assignment reaches 12 once in a hundred.
	if cuts[12] < 100 {
		t.Errorf("most shots should find the maximum cut of 12: %v", cuts)
	}
}

func TestFreePhaseDriftsAndDiffuses(t *testing.T) {
	const shots = 4000
	p := &analog.Problem{Omega: []float64{0.25}, Initial: []float64{0}, Sigma: 0.2, Duration: 2}
	var sum, squares float64
	for _, phases := range run(t, p, shots) {
		sum, squares = sum+phases[0], squares+phases[0]*phases[0]
	}
	mean := sum / shots
	if variance := squares/shots - mean*mean; math.Abs(mean-0.5) > 0.02 || math.Abs(variance-0.08) > 0.008 {
		t.Errorf("mean %v and variance %v, want ωt = 0.5 and σ²t = 0.08", mean, variance)
	}
}

func TestRampedLockingFollowsClosedForm(t *testing.T) {
	// dφ = −Ks sin 2φ dt gives tan φ = tan φ0 · exp(−2∫Ks dt); here ∫Ks dt = 1.
	p := &analog.Problem{Omega: []float64{0}, Initial: []float64{1}, Ks: analog.Schedule{{0.5, 0}, {1.5, 1}}, Duration: 2}
	if got, want := run(t, p, 1)[0][0], math.Atan(math.Tan(1)*math.Exp(-2)); math.Abs(got-want) > 1e-4 {
		t.Errorf("phase %v, want %v", got, want)
	}
}

func TestBadProblemsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*analog.Problem){
		"0 oscillators":      func(p *analog.Problem) { p.Omega = nil },
		"initial phases":     func(p *analog.Problem) { p.Initial = []float64{1} },
		"must be positive":   func(p *analog.Problem) { p.Duration = 0 },
		"NaN is out":         func(p *analog.Problem) { p.Sigma = math.NaN() },
		"coupling (0, 2)":    func(p *analog.Problem) { p.Couplings[0].J = 2 },
		"goes back":          func(p *analog.Problem) { p.Ks = analog.Schedule{{2, 0}, {1, 0}} },
		"shorten the run or": func(p *analog.Problem) { p.Duration, p.K[0].Value = 1e6, 1e6 },
	} {
		p := pair(1)
		spoil(p)
		if err := p.Validate(1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestRunStopsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	shots := 0
	err := analog.Run(ctx, pair(1), 10, rand.New(rand.NewPCG(1, 2)), func([]float64) error {
		shots++
		cancel()
		return nil
	})
	if !errors.Is(err, context.Canceled) || shots != 1 {
		t.Errorf("ran %d shots and returned %v", shots, err)
	}
}
