package quantum

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

func samplerOf(t *testing.T, source string, noise Noise) *sampler {
	program, err := qasm.Parse(source)
	if err != nil {
		t.Fatal(err)
	}
	circuit, err := program.Bind(nil)
	if err != nil {
		t.Fatal(err)
	}
	return newSampler(newPlan(circuit), noise, rand.New(rand.NewPCG(1, 2)))
}

const branching = `qubit[3] q; bit[3] c; bit m;
	for int i in [0:2] { ry(0.7) q; cx q[0], q[1]; m = measure q[1]; if (m) { h q[2]; reset q[0]; } else { rx(1) q[0]; } }
	while (m) { h q[1]; m = measure q[1]; }
	c = measure q;`

func TestSharingAPathChangesNoShot(t *testing.T) {
	for _, noise := range []Noise{{}, {Readout: 0.2}, {OneQubit: 0.01, TwoQubit: 0.05, Readout: 0.05}} {
		var outcomes [3][]string
		for i, room := range []int{0, 20 * forkBytes, sharedBytes} {
			s := samplerOf(t, branching, noise)
			s.path.spent = sharedBytes - room
			for range 2000 {
				if room == 0 {
					s.path.root = nil
				}
				if err := s.shot(context.Background()); err != nil {
					t.Fatal(err)
				}
				outcomes[i] = append(outcomes[i], s.Outcome(s.memory))
			}
		}
		if !slices.Equal(outcomes[0], outcomes[1]) || !slices.Equal(outcomes[0], outcomes[2]) {
			t.Errorf("with %+v, shots that share differ from those that do not", noise)
		}
	}
}

func TestAKnownPathIsNotSimulatedAgain(t *testing.T) {
	s := samplerOf(t, "qubit[2] q; bit[2] c; h q[0]; cx q[0], q[1]; cx q[0], q[1]; reset q[1]; x q[1]; c = measure q;", Noise{})
	for shot := range 10 {
		if err := s.shot(context.Background()); err != nil || s.path.isStale != (shot >= 2) {
			t.Fatalf("shot %d: left the state alone: %v, %v", shot, s.path.isStale, err)
		}
	}
}

func TestMergedGatesGiveTheStateOfSingleOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	gates := []string{"x", "h", "t", "rz(0.3)", "U(1, 2, 3)", "cx", "cz", "cp(0.7)", "crx(0.4)", "negctrl @ x", "negctrl @ h", "swap", "ccx"}
	for range 300 {
		source := "qubit[6] q; bit[6] c;"
		for range 1 + random.IntN(30) {
			n, q := random.IntN(len(gates)), random.Perm(6)
			source += fmt.Sprintf([]string{"%s q[%[2]d];", "%s q[%[2]d], q[%[3]d];", "%s q[%d], q[%d], q[%d];"}[min(n/5, 1)+n/12], gates[n], q[0], q[1], q[2])
		}
		s := samplerOf(t, source+"c = measure q;", Noise{})
		if err := s.prepare(t.Context()); err != nil {
			t.Fatal(err)
		}
		want := newState(s.Qubits)
		for _, op := range s.body {
			want.apply(&op.Gate)
		}
		if !slices.EqualFunc(s.path.state, want, func(a, b complex128) bool { return probability(a-b) < 1e-24 }) {
			t.Fatalf("%s gives another state", source)
		}
	}
}
