package analog_test

import (
	"math"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/analog"
)

// slipped solves dφ = (ω − k sin 2φ) dt from φ = 0, for k < ω. That is Adler's equation.
func slipped(omega, k, t float64) float64 {
	beat := math.Sqrt(omega*omega - k*k)
	x := beat*t - math.Atan(k/beat)
	return math.Atan((k+beat*math.Tan(x))/omega) + math.Pi*math.Round(x/math.Pi)
}

func TestOscillatorsThatNeverLockFollowTheClosedForm(t *testing.T) {
	for _, size := range []struct{ omega, duration float64 }{{1, 40}, {1, 4000}, {30, 40}, {100, 1}, {100, 400}, {1e6, 1e-3}} {
		for _, share := range []float64{0.01, 0.5, 0.9} {
			k := analog.Schedule{{Value: share * size.omega}}
			for name, p := range map[string]*analog.Problem{
				"one":    {Omega: []float64{size.omega}, Initial: []float64{0}, Ks: k},
				"a pair": {Omega: []float64{size.omega, -size.omega}, Initial: []float64{0, 0}, K: k, Couplings: []analog.Coupling{{I: 0, J: 1, Strength: 1}}},
			} {
				p.Duration = size.duration
				off := math.Remainder(run(t, p, 1)[0][0]-slipped(size.omega, k[0].Value, size.duration), 2*math.Pi)
				if math.Abs(off) > 1e-3 {
					t.Errorf("%s at %+v, with a force of %v of ω: the phase is %v off", name, size, share, off)
				}
			}
		}
	}
}

func TestNoiseSpreadsAPinnedPhaseByTheRightAmount(t *testing.T) {
	// In a deep well the variance is σ² / 4Ks. These 204,800 phases give it to 0.3%.
	const n, shots, ks = 4096, 50, 1000.0
	p := &analog.Problem{Omega: make([]float64, n), Initial: make([]float64, n), Ks: analog.Schedule{{Value: ks}}, Sigma: 1, Duration: 3 / ks}
	squares := 0.0
	for _, phases := range run(t, p, shots) {
		for _, phase := range phases {
			squares += phase * phase
		}
	}
	if ratio := squares / (n * shots) * 4 * ks; math.Abs(ratio-1) > 0.015 {
		t.Errorf("the variance is %v of the right one", ratio)
	}
}

func TestStrongNoiseGivesVonMisesDistribution(t *testing.T) {
	// With Ks = σ², the mean of cos 2φ is I₁(1) / I₀(1). These phases give it to 0.0013.
	const n, shots, want = 4096, 50, 0.44639
	p := &analog.Problem{Omega: make([]float64, n), Ks: analog.Schedule{{Value: 900}}, Sigma: 30, Duration: 3.0 / 900}
	sum := 0.0
	for _, phases := range run(t, p, shots) {
		for _, phase := range phases {
			sum += math.Cos(2 * phase)
		}
	}
	if got := sum / (n * shots); math.Abs(got-want) > 0.004 {
		t.Errorf("the mean of cos 2φ is %v, want %v", got, want)
	}
}
