package quantum_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/device/quantum"
)

const referenceDir = "../../../testdata/qasm"

type distribution = map[string]float64

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func compile(t testing.TB, source string, inputs map[string]float64) *qasm.Circuit {
	t.Helper()
	circuit, err := qasm.Compile(source, inputs)
	if err != nil {
		t.Fatal(err)
	}
	return circuit
}

func sample(t testing.TB, circuit *qasm.Circuit, shots int, noise quantum.Noise) distribution {
	t.Helper()
	shares := distribution{}
	err := quantum.Sample(t.Context(), circuit, shots, noise, rand.New(rand.NewPCG(1, 2)), func(outcome string) error {
		shares[outcome] += 1 / float64(shots)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return shares
}

// variation is the total variation distance between two distributions.
func variation(a, b distribution) float64 {
	sum := 0.0
	for outcome, p := range a {
		sum += math.Abs(p - b[outcome])
	}
	for outcome, p := range b {
		if _, counted := a[outcome]; !counted {
			sum += p
		}
	}
	return sum / 2
}

func checkExact(t *testing.T, circuit *qasm.Circuit, want distribution) {
	t.Helper()
	got, err := quantum.Exact(t.Context(), circuit)
	if err != nil {
		t.Fatal(err)
	}
	if !(variation(got, want) < 5e-10) {
		t.Errorf("exact probabilities:\n got %v\nwant %v", got, want)
	}
}

func checkSampled(t *testing.T, circuit *qasm.Circuit, noise quantum.Noise, want distribution) {
	t.Helper()
	if got := sample(t, circuit, 100_000, noise); !(variation(got, want) < 0.015) {
		t.Errorf("sampled shares:\n got %v\nwant %v", got, want)
	}
}

func TestReferenceCircuits(t *testing.T) {
	var expected struct {
		Cases []struct {
			ActiveQubits int `json:"active_qubits"`
			Runs         []struct {
				File          string
				Inputs        map[string]float64
				Probabilities distribution
			}
		}
	}
	if err := json.Unmarshal(readFile(t, filepath.Join(referenceDir, "expected.json")), &expected); err != nil || len(expected.Cases) == 0 {
		t.Fatalf("no reference cases: %v", err)
	}
	for _, c := range expected.Cases {
		for i, run := range c.Runs {
			t.Run(fmt.Sprint(run.File, "/", i), func(t *testing.T) {
				circuit := compile(t, string(readFile(t, filepath.Join(referenceDir, run.File))), run.Inputs)
				if circuit.Qubits > c.ActiveQubits {
					t.Errorf("simulates %d qubits, but only %d are touched", circuit.Qubits, c.ActiveQubits)
				}
				checkExact(t, circuit, run.Probabilities)
				checkSampled(t, circuit, quantum.Noise{}, run.Probabilities)
			})
		}
	}
}
