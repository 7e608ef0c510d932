package quantum_test

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

func checkCertain(t *testing.T, cases map[string]string) {
	for body, want := range cases {
		t.Run(body, func(t *testing.T) {
			checkExact(t, compile(t, "qubit[3] q; bit[3] c;\n"+body+"\nc = measure q;", nil), distribution{want: 1})
		})
	}
}

func TestArithmeticOnBitsDoesNotWrap(t *testing.T) {
	const two = "x q[0:1]; c = measure q; "
	checkCertain(t, map[string]string{
		two + "if (c[0] + c[1] + c[2] >= 2) x q[2];":                     "111",
		two + "if (c[0] + c[1] + c[2] >= 3) x q[2];":                     "011",
		two + "int s = c[0] + 2 * c[1]; if (s == 3) x q[2];":             "111",
		two + "if ((c[0] | c[1] << 1) == 3) x q[2];":                     "111",
		two + "if (c[2] - c[0] < 0 && -c[1] == -1) x q[2];":              "111",
		two + "uint[2] k = 3; k += 0; if (c[0] + c[1] + k == 5) x q[2];": "111",
		two + "if ((c[0] == 1) + (c[1] == 1) == 2) x q[2];":              "111",
		two + "c[2] = c[0] + c[1]; if (!c[2] && ~c[0] == 0) x q[2];":     "111",
		two + "if (uint[1](c[0] + c[1]) == 0) x q[2];":                   "111",
		two + "if ((c[0] | 4) == 5) x q[2];":                             "111",
		"int[8] k = 1; if (k + 200 == 201 && k + 127 == -128) x q[0];":   "001",
		"bool a = true; rx((a + a) * pi / 2) q[0];":                      "001",
		"uint[2] k = 2; rx(2 * k * pi / 4) q[0];":                        "001",
		"uint[4] k = 1; rx(k * pi / 3) q[0]; rx(-k * pi / 3) q[0];":      "000",
		"uint[2] k = 3; if (k + 1 == 0) x q[0];":                         "001",
	})
}

// Each circuit turns a qubit by pi in all, and so flips it.
func TestAnIntegerDoesNotWrapOnItsWayToAFloat(t *testing.T) {
	checkCertain(t, map[string]string{
		"for uint[4] i in [1:1] { angle a = -i * pi / 3; rx(a) q[0]; rx(4 * pi / 3) q[0]; }": "001",
		"uint[4] k = 1; float a = (k - 2) * pi / 3; rx(a) q[0]; rx(4 * pi / 3) q[0];":        "001",
		"uint[2] k = 2; angle a = 2 * k * pi / 4; rx(a) q[0];":                               "001",
		"uint[2] k = 3; float f = k * k; rx(f * pi / 9) q[0];":                               "001",
		"uint[2] k = 3; float f = (k + 1) / 2; rx(f * pi / 2) q[0];":                         "001",
		"int[4] k = 4; float f = k ** 2; rx(f * pi / 16) q[0];":                              "001",
		"int[4] k = -8; float f = -k; rx(f * pi / 16) q[0]; rx(pi / 2) q[0];":                "001",
		"def turn(float f, qubit a) { rx(f * pi / 4) a; } uint[2] k = 3; turn(k + 1, q[0]);": "001",
		"def next(uint[2] k) -> float { return k + 1; } rx(next(3) * pi / 4) q[0];":          "001",
		"x q[0]; c = measure q; float f = 0; f += c - 2; if (f != -1) x q[0];":               "001",
		"x q[0]; c = measure q; if (c - 2 > 0.5) x q[0];":                                    "001",
	})
}

func TestAnIntegerDoesNotWrapInARangeOrAQubitsIndex(t *testing.T) {
	checkCertain(t, map[string]string{
		"for uint[2] i in [0:2] { for uint[2] j in [0:i-1] { x q[j]; } }": "010",
		"for uint[2] i in [1:1] { for int j in [-i:i] { x q[j + 1]; } }":  "111",
		"for uint[2] i in [0:0] { for int j in {i - 1} { x q[j]; } }":     "100",
		"uint[2] k = 2; x q[k * 2 / 2];":                                  "100",
		"uint[2] k = 0; x q[k - 1];":                                      "100",
	})
}

func TestABitIsReadWhereTheSameIndexWroteIt(t *testing.T) {
	checkCertain(t, map[string]string{
		"bit[5] d; for uint[2] i in [3:3] { d[i + 1] = 1; if (d[i + 1]) x q[0]; }": "10000 001",
		"bit[5] d; for uint[2] i in [0:0] { d[i - 1] = 1; if (d[i - 1]) x q[0]; }": "10000 001",
		"bit[4] d; d[0] = 1; for uint[2] i in [3:3] { if (d[i + 1]) x q[0]; }":     "0001 001",
		"bit[5] d; d[0] = 1; uint[2] k = 3; if (d[uint[2](k + 1)]) x q[0];":        "00001 001",
	})
}

func TestSignsAndWidthsMix(t *testing.T) {
	checkCertain(t, map[string]string{
		"uint[4] k = 1; int j = -k; if (j == -1 && -k < 0) x q[0];":                          "001",
		"uint[4] k = 1; uint[4] j = -k; if (j == 15 && (-k & 3) == 3) x q[0];":               "001",
		"uint[8] k = 200; int[8] j = 1; if (k * j == 200) x q[0];":                           "001",
		"uint[8] k = 200; int[4] j = -1; if (k + j == 199) x q[0];":                          "001",
		"uint[2] k = 3; for int i in [1:1] { if (k + i == 4) x q[0]; }":                      "001",
		"float f = sqrt(-1); if (f != f && !(f < 0) && !(f == f)) x q[0];":                   "001",
		"uint[4] k = 12; uint[8] s = k + k; int j = k - 13; if (s == 24 && j == -1) x q[0];": "001",
		"uint k = 1; float f = k - 2; if (f == -1) x q[0];":                                  "001",
		"uint[32] k = 2 ** 31; if (k * 3 / 2.0 ** 32 == 0.5) x q[0];":                        "001",
		"uint[2] k = 3; uint[2] j = (k + 1) / 2; if (j == 0) x q[0];":                        "001",
		// Qiskit writes such casts, and means the sum to wrap.
		"uint[2] k = 3; if (float[64](k + 1) == 0.0 && uint[8](k + k) == 2) x q[0];": "001",
		"uint[2] k = 3; uint[2] j = k + 1; float f = j; if (f == 0) x q[0];":         "001",
	})
}

func TestADurationsNameHasAScope(t *testing.T) {
	checkCertain(t, map[string]string{
		"def wait(qubit a) { duration t = 10ns; delay[t] a; } int t = 0; t = 1; if (t == 1) x q[0];":  "001",
		"int d = 0; for int i in [0:1] { stretch d; d = 5ns; } d = 1; if (d == 1) x q[0];":            "001",
		"duration t = 1ns; def f(int t) -> int { t += 1; return t; } t = 2ns; if (f(1) == 2) x q[0];": "001",
		"duration t = 1ns; { int t = 0; t = 1; if (t == 1) x q[0]; } t *= 2;":                         "001",
	})
}

func TestLoopTypesAndBackwardSlices(t *testing.T) {
	checkCertain(t, map[string]string{
		"for float v in {1} { float half = v / 2; rx(2 * pi * half) q[0]; }":          "001",
		"for uint[4] i in [8:8] { if (i[-1]) x q[0]; }":                               "001",
		"for uint i in [0:2] { for uint j in [i-1:-1:0] { x q[j]; } }":                "010",
		"for uint i in [1:1] { angle t = -i * pi / 3; rx(t) q[0]; rx(pi / 3) q[0]; }": "000",
		"for int i in [70:70] { if (2 ** i > 0) x q[0]; }":                            "001",
		"let r = q[:-1:]; x r[0];":                                                    "100",
		"x q[1:-1:];":                                                                 "011",
		"x q[:-1:1];":                                                                 "110",
	})
}

func TestWhatATypeCannotHoldIsRefused(t *testing.T) {
	for _, c := range []struct {
		source string
		input  float64
		want   string
	}{
		{"input bit[4] n;", 110, "cannot hold 110"},
		{"input uint[2] n;", 5, "cannot hold 5"},
		{"input uint n;", -1, "cannot hold -1"},
		{"input int n;", 1.9, "cannot hold 1.9"},
		{"input bool n;", 2, "cannot hold 2"},
		{"input uint[64] n;", 1 << 60, "too large"},
		{"input int n; for uint[2] i in [0:n] { }", 4, "cannot hold 4"},
		{"input bit[2] n; qubit q; rx(angle[2](n)) q;", 2, "between bits and an angle"},
		{"input bit[2] n; angle[2] a = n;", 2, "between bits and an angle"},
		{"input angle[4] n; bit[4] b; b = n;", 1.5, "between bits and an angle"},
		{"input angle[4] n; uint[8] b; b[0:3] = n;", 1.5, "between bits and an angle"},
		{"input bit[2] n; angle[2] a; a = n;", 2, "between bits and an angle"},
		{"input bit[2] n; qubit q; def r(angle[2] a, qubit z) { rx(a) z; } r(n, q);", 2, "between bits and an angle"},
		{"input angle[4] n; def f(angle[4] a) -> bit[4] { return a; } bit[4] b = f(n);", 1.5, "between bits and an angle"},
		{"input angle[4] n; if (bit[4](n) == 4) { }", 1.5, "between bits and an angle"},
	} {
		if _, err := qasm.Compile(c.source, map[string]float64{"n": c.input}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %v: got %v, want %q", c.source, c.input, err, c.want)
		}
	}
}
