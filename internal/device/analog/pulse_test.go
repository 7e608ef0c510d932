package analog_test

import (
	"math"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/analog"
)

func TestAPulseShorterThanAStepHasItsEffect(t *testing.T) {
	p := &analog.Problem{
		Omega: []float64{0, 0}, Initial: []float64{1, 0}, Duration: 1, Couplings: []analog.Coupling{{I: 0, J: 1, Strength: 1}},
		K: analog.Schedule{{Time: 0.501}, {Time: 0.501, Value: 5}, {Time: 0.509, Value: 5}, {Time: 0.509}},
	}
	phases := run(t, p, 1)[0]
	if got, want := phases[0]-phases[1], 2*math.Atan(math.Tan(0.5)*math.Exp(-2*5*0.008)); math.Abs(got-want) > 1e-3 {
		t.Errorf("the phases are %v apart, want %v", got, want)
	}
}
