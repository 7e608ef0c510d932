package quantum_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/device/quantum"
)

// TestLanguage covers what people write by hand, and Qiskit does not export.
func TestLanguage(t *testing.T) {
	certain := func(outcome string) distribution { return distribution{outcome: 1} }
	for body, want := range map[string]distribution{
		"x q[0]; ctrl @ x q[0], q[1]; negctrl @ x q[0], q[2];":            certain("011"),
		"x q[1]; ctrl @ negctrl @ x q[1], q[0], q[2];":                    certain("110"),
		"x q[0:1]; ctrl(2) @ U(pi, 0, pi) q[0], q[1], q[2];":              certain("111"),
		"h q[0]; ctrl @ gphase(pi) q[0]; h q[0];":                         certain("001"),
		"h q[0]; negctrl @ gphase(1) q[0]; p(1) q[0]; h q[0];":            certain("000"),
		"pow(1/2) @ x q[0]; sxdg q[0]; pow(0.5) @ x q[1]; sx q[1];":       certain("010"),
		"h q[0]; pow(0.5) @ p(-pi) q[0]; s q[0]; h q[0];":                 certain("001"),
		"gate g a { h a; z a; h a; } pow(0.5) @ g q[0]; sx q[0];":         certain("001"),
		"x q[0]; inv @ dcx q[0], q[1];":                                   certain("011"),
		"x q[0]; pow(-2) @ dcx q[0], q[1]; pow(0) @ x q[2];":              certain("010"),
		"gate x a { } x q[0]; swap q[0], q[1];":                           certain("000"),
		"let a = q[2] ++ q[0:1]; x a[0]; x a[-1];":                        certain("110"),
		"const int n = 5 / 2; x q[n];":                                    certain("100"),
		"for int i in [0:2] if (i != 1) x q[i];":                          certain("101"),
		"for i in {0, 1} { bit b; if (!b) x q[i]; b = measure q[i]; }":    certain("011"),
		"int n = 0; while (n < 3) { n += 1; x q[0]; }":                    certain("001"),
		"int[3] n = 3; n += 1; if (n == -4) x q[0];":                      certain("001"),
		"float f; f = 0.5; f *= 3; if (f > 1.25 && int(f) == 1) x q[1];":  certain("010"),
		`c = "110"; if (c[1:2] == 3) x q[0];`:                             certain("001"),
		"rx(-2**2 * pi / 4) q[0]; rx(2**-1 * τ) q[1];":                    certain("011"),
		"h q[0]; measure q[0]; h q[0];":                                   {"000": 0.5, "001": 0.5},
		"h q[0]; cx q[0], q[1]; reset q[0];":                              {"000": 0.5, "010": 0.5},
		"@note anything at all\nbox { x q[0]; }":                          certain("001"),
		"while (c != 7) { reset q; h q; c = measure q; }":                 certain("111"),
		"for int i in [1:200] { h q; c = measure q; reset q; } x q[2];":   certain("100"),
		"duration d = 10ns; d = 2 * d; delay[d] q; barrier; x q[{0, 2}];": certain("101"),
		"bit[70] w; w[69] = 1; if (w == 590295810358705651712) x q[0];":   certain("1" + strings.Repeat("0", 69) + " 001"),
	} {
		t.Run(body, func(t *testing.T) {
			checkExact(t, compile(t, "qubit[3] q; bit[3] c;\n"+body+"\nc = measure q;", nil), want)
		})
	}
}

func TestOutcomes(t *testing.T) {
	for source, want := range map[string]distribution{
		"qubit q; bit a; bit b; bit[1] r; x q; a = measure q;":                        {"0 01": 1},
		"qubit[2] q; bit c; x q[0]; c = measure q[0]; c = measure q[1];":              {"0": 1},
		"qubit[2] q; bit c; x q[0]; c = measure q[0]; c = measure q[1]; x q[1];":      {"0": 1},
		"qubit q; bit[2] c; h q; c[0] = measure q; c[1] = measure q;":                 {"00": 0.5, "11": 0.5},
		"qubit q; bit[2] c; h q; c[0] = measure q; if (!c[0]) c[1] = measure $3;":     {"00": 0.5, "01": 0.5},
		"OPENQASM 2.0; qreg box[1]; creg bit[1]; rx(2^2*pi/4) box; measure box->bit;": {"1": 1},
		"OPENQASM 2.0; opaque delay(t) a; qreg q[1]; creg c[1]; delay(10) q;":         {"0": 1},
	} {
		t.Run(source, func(t *testing.T) {
			checkExact(t, compile(t, source, nil), want)
			checkSampled(t, compile(t, source, nil), quantum.Noise{}, want)
		})
	}
}

// TestLibraryPhases controls the composite gates, which turns their global
// phase into a measurable one, and undoes each by its textbook definition.
func TestLibraryPhases(t *testing.T) {
	for gate, definition := range map[string]string{
		"rxx(0.7)":              "h a; h b; cx a, b; rz(0.7) b; cx a, b; h a; h b;",
		"ryy(0.7)":              "rx(pi/2) a; rx(pi/2) b; cx a, b; rz(0.7) b; cx a, b; rx(-pi/2) a; rx(-pi/2) b;",
		"rzx(0.7)":              "h b; cx a, b; rz(0.7) b; cx a, b; h b;",
		"iswap":                 "s a; s b; h a; cx a, b; cx b, a; h b;",
		"ecr":                   "rzx(pi/4) a, b; x a; rzx(-pi/4) a, b;",
		"xx_plus_yy(0.7, 0.3)":  "rz(0.3) a; rxx(0.35) a, b; ryy(0.35) a, b; rz(-0.3) a;",
		"xx_minus_yy(0.7, 0.3)": "rz(-0.3) b; rxx(0.35) a, b; ryy(-0.35) a, b; rz(0.3) b;",
	} {
		t.Run(gate, func(t *testing.T) {
			checkExact(t, compile(t, fmt.Sprintf(`gate g a, b { %s } bit c; h $0; U(1, 2, 3) $1; U(2, 1, 4) $2;
				ctrl @ %s $0, $1, $2; ctrl @ inv @ g $0, $1, $2; h $0; c = measure $0;`, definition, gate), nil), distribution{"0": 1})
		})
	}
}

func TestNoise(t *testing.T) {
	// X or Y, two of the three Pauli errors, flip the bit; two gates flip it if exactly one fails.
	const flip = 0.3 * 2 / 3
	const flipOfTwo = 2 * flip * (1 - flip)
	for _, c := range []struct {
		body  string
		noise quantum.Noise
		want  distribution
	}{
		{"x q[0];", quantum.Noise{Readout: 0.1}, distribution{"01": 0.81, "00": 0.09, "11": 0.09, "10": 0.01}},
		{"x q[0];", quantum.Noise{OneQubit: 0.3}, distribution{"01": 1 - flip, "00": flip}},
		{"x q[0]; x q[0];", quantum.Noise{OneQubit: 0.3}, distribution{"00": 1 - flipOfTwo, "01": flipOfTwo}},
		{"id q[0];", quantum.Noise{OneQubit: 0.3}, distribution{"00": 1 - flip, "01": flip}},
		{"ctrl @ id q[0], q[1];", quantum.Noise{TwoQubit: 0.3}, distribution{"00": 0.76, "01": 0.08, "10": 0.08, "11": 0.08}},
		{"inv @ id q[0];", quantum.Noise{OneQubit: 0.3}, distribution{"00": 1 - flip, "01": flip}},
		{"gate g a, b { x a; id b; } pow(0.5) @ pow(2) @ g q[0], q[1]; reset q[0];", quantum.Noise{OneQubit: 0.3}, distribution{"00": 1 - flip, "10": flip}},
		{"qubit[30] spare; id spare; id q[1]; id q[1];", quantum.Noise{OneQubit: 0.3}, distribution{"00": 1 - flipOfTwo, "10": flipOfTwo}},
		{"id q[1]; x q[1];", quantum.Noise{OneQubit: 0.3}, distribution{"10": 1 - flipOfTwo, "00": flipOfTwo}},
		{"qubit[30] spare; id spare; id q[1]; x q[1];", quantum.Noise{OneQubit: 0.3}, distribution{"10": 1 - flipOfTwo, "00": flipOfTwo}},
		{"cx q[0], q[1];", quantum.Noise{TwoQubit: 0.3}, distribution{"00": 0.76, "01": 0.08, "10": 0.08, "11": 0.08}},
	} {
		// A leading reset makes every shot run in full, which must not change the answer.
		for _, lead := range []string{"", "reset q;"} {
			checkSampled(t, compile(t, "qubit[2] q; bit[2] c;"+lead+c.body+"c = measure q;", nil), c.noise, c.want)
		}
	}
	for body, want := range map[string]distribution{
		"c[0] = measure q[0]; c[1] = measure q[0];":                                                  {"00": 1 - flip, "11": flip},
		"c[0] = measure q[0]; reset q[0]; c[1] = measure q[0];":                                      {"00": 1 - flip, "01": flip},
		"c[0] = measure q[0]; if (c[0]) reset q[0]; c[1] = measure q[0];":                            {"00": 1 - flip, "01": flip},
		"if (c[0]) id q[0]; id q[0]; c[0] = measure q[0];":                                           {"00": 1 - flipOfTwo, "01": flipOfTwo},
		"int n = 0; while (n < 1) { id q[0]; n += 1; } c[0] = measure q[0];":                         {"00": 1 - flipOfTwo, "01": flipOfTwo},
		"c[0] = measure q[0]; id q[0]; c[1] = measure q[0];":                                         {"00": (1 - flip) * (1 - flip), "01": flip * flip, "10": (1 - flip) * flip, "11": flip * (1 - flip)},
		"c[0] = measure q[0]; c[1] = measure q[0]; x q[1]; reset q[1]; c[1] = measure q[1]; x q[1];": {"00": 1 - flip, "01": flip},
	} {
		checkSampled(t, compile(t, "qubit[30] q; bit[2] c; id q;"+body, nil), quantum.Noise{OneQubit: 0.3}, want)
	}
	// A misread bit steers later gates, but leaves the qubit as it was.
	feedback := compile(t, "qubit q; bit[2] c; x q; c[0] = measure q; if (c[0]) x q; c[1] = measure q;", nil)
	checkSampled(t, feedback, quantum.Noise{Readout: 0.2}, distribution{"01": 0.64, "11": 0.16, "10": 0.16, "00": 0.04})
}

func TestRunsEnd(t *testing.T) {
	random, ignore := rand.New(rand.NewPCG(1, 2)), func(string) error { return nil }
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	soon, stop := context.WithTimeout(t.Context(), 30*time.Second) // simulating up to the limit takes minutes
	defer stop()
	for _, c := range []struct {
		ctx          context.Context
		source, want string
	}{
		{t.Context(), "qubit q;\nwhile (true) h q;", "line 2: the run is over the limit of 4194304 operations"},
		// This is refused before any gate runs, which would notice the cancellation.
		{cancelled, "qubit[20] q; x q;\nfor int i in [1:70000] cz q[0], q[1];", "limit of 65536 operations for a circuit of 20 qubits: it needs at least 70020"},
		{t.Context(), "qubit[20] q; bit c; x q; for int i in [1:40000] { if (c) h q[0]; h q[1]; }", "it needs at least 80020"},
		{t.Context(), "qubit[20] q; bit c; c = 1;\nif (c) for int i in [1:4000] x q;", "line 2: the run is over the limit of 65536"},
		{soon, "qubit[24] q; bit c; int n = 0; while (n < 900) { h q; c = measure q[0]; n += 1; }", "over the limit of 4096"},
		{t.Context(), "bit c;\nint n = 1 / c;", "line 2: division by zero"},
		{t.Context(), "def f(bit b) -> int { if (b) return 1; } qubit q; bit c = measure q;\nint n = f(c);", `line 2: subroutine "f" reaches its end without return`},
		{cancelled, "qubit q; while (true) h q;", "context canceled"},
	} {
		circuit := compile(t, c.source, nil)
		_, exactErr := quantum.Exact(c.ctx, circuit)
		for _, err := range []error{exactErr, quantum.Sample(c.ctx, circuit, 1, quantum.Noise{}, random, ignore)} {
			if err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("%q: got %v, want %q", c.source, err, c.want)
			}
		}
	}

	circuit := compile(t, "qubit q; h q;", nil)
	enough, shots := errors.New("enough"), 0
	err := quantum.Sample(t.Context(), circuit, 10, quantum.Noise{}, random, func(string) error { shots++; return enough })
	if !errors.Is(err, enough) || shots != 1 {
		t.Errorf("drew %d shots and returned %v", shots, err)
	}
	if quantum.Sample(t.Context(), circuit, quantum.MaxShots+1, quantum.Noise{}, random, ignore) == nil {
		t.Error("too many shots were accepted")
	}
	if quantum.Sample(t.Context(), circuit, 1, quantum.Noise{Readout: math.NaN()}, random, ignore) == nil {
		t.Error("a noise rate of NaN was accepted")
	}
}

func TestOversizedTableIsRefused(t *testing.T) {
	_, err := quantum.Exact(t.Context(), compile(t, "qubit[14] q; bit[16000] c; h q; c[0:13] = measure q;", nil))
	if err == nil || !strings.Contains(err.Error(), "limit of 128 MiB") {
		t.Errorf("got %v", err)
	}
}

// BenchmarkSample draws 1,024 noisy shots of a GHZ state, with and without the
// leading reset that makes each shot run in full.
func BenchmarkSample(b *testing.B) {
	for _, qubits := range []int{2, 10, 16} {
		for _, lead := range []string{"", "reset q[0];"} {
			source := fmt.Sprintf("qubit[%d] q; bit[%[1]d] c; %s h q[0]; for int i in [1:%[1]d-1] cx q[i-1], q[i]; c = measure q;", qubits, lead)
			b.Run(fmt.Sprintf("qubits=%d/dynamic=%t", qubits, lead != ""), func(b *testing.B) {
				circuit := compile(b, source, nil)
				for b.Loop() {
					sample(b, circuit, 1024, quantum.Noise{OneQubit: 1e-4, TwoQubit: 1e-3, Readout: 2e-3})
				}
			})
		}
	}
}

// BenchmarkLayers has rotations on every qubit, between chains of controlled gates.
func BenchmarkLayers(b *testing.B) {
	const turns = "for int i in [0:%[1]d-1] { ry(0.3+i) q[i]; rz(0.7*i+1) q[i]; }"
	for _, qubits := range []int{4, 14} {
		for _, gate := range []string{"cx", "cz", "crx(0.4)"} {
			source := fmt.Sprintf("qubit[%[1]d] q; bit[%[1]d] c; for int n in [1:2] { "+turns+" for int i in [1:%[1]d-1] %[2]s q[i-1], q[i]; } "+turns+" c = measure q;", qubits, gate)
			b.Run(fmt.Sprintf("qubits=%d/%s", qubits, gate), func(b *testing.B) {
				circuit, random := compile(b, source, nil), rand.New(rand.NewPCG(1, 2))
				for b.Loop() {
					_ = quantum.Sample(b.Context(), circuit, 100, quantum.Noise{OneQubit: 1e-4, TwoQubit: 1e-3}, random, func(string) error { return nil })
				}
			})
		}
	}
}
