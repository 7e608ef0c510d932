package quantum_test

import (
	"fmt"
	"math"
	"math/cmplx"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

func TestSubroutinesAndOtherToolsHabits(t *testing.T) {
	const read = "def read(qubit a) -> bit { return measure a; } "
	for body, want := range map[string]string{
		"// note\rx q[0];\r@note\rx q[1];":                                                                                   "011",
		"#pragma braket verbatim\nbox { x q[0]; }\npragma braket verbatim // why\nbox { }":                                   "001",
		"if (c[0])\n#pragma braket verbatim\nbox { x q[0]; }":                                                                "000",
		"opaque delay(t) a; opaque delay_77(t) a; delay_77(4) q[0]; x q[0];":                                                 "001",
		"duration d = 2 * durationof({ x q[0]; h q[1]; }); delay[d] q; x q[2];":                                              "100",
		"delay[durationof({ x q[0]; }) / 2] q; box[durationof({ x q[0]; })] { x q[1]; }":                                     "010",
		"gate g(unused) a { rx(pi) a; } gate outer a { g a; } outer q[0];":                                                   "001",
		"gate v a { x a; } int i = 1; v q[i];":                                                                               "010",
		"def f(qubit[2] r, int n) { x r[n]; } f(q[1:2], 1); f(q[{1, 0}], 1);":                                                "101",
		"def f(qreg r[2]) { x r; } def g(qubit[3] r) { f(r[0:1]); f(r[1:2]); } g(q);":                                        "101",
		"def half(float a) -> float { return a / 2; } rx(half(2 * pi)) q[0];":                                                "001",
		"def pick(int n) -> int { if (n > 3) return 2; return 0; } x q[pick(4) + pick(1)];":                                  "100",
		"def f(int n) { n += 1; } int n = 1; f(n); if (n == 1) x q[0];":                                                      "001",
		"def f(qubit a, bit b) { if (b) return; x a; } c[0] = 1; f(q[0], c[0]); f(q[1], c[1]);":                              "010",
		"def swapped(int a, int b) -> int { return a - b; } int a = 1; int b = 3; x q[swapped(b, a)];":                       "100",
		"def both(qubit[2] r) -> bit[2] { bit[2] b = measure r; return b; } x q[1]; if (both(q[0:1]) == 2) x q[2];":          "110",
		"def first(bit[3] b) -> int { for int i in [0:2] if (b[i]) return i; return -1; } c = 6; if (first(c) == 1) x q[0];": "001",
		read + "def both(bit a, bit b) -> bit { return a & !b; } x q[0]; if (both(read(q[0]), read(q[1]))) x q[2];":          "101",
		"def f(bit b) -> int { if (b) return 1; else return 2; } if (f(c[0]) == 2) x q[0];":                                  "001",
		"def f(bit b) -> int { if (b) return 1; } x q[0]; c[0] = measure q[0]; if (f(c[0]) == 1) x q[1];":                    "011",
		"def f(qubit a) -> bit { while (true) { x a; bit b = measure a; if (b) return b; } } c[1] = f(q[0]);":                "001",
		"def f(int n) -> int { if (n > 0) return n; } for int n in [0:1] { if (n == 0) continue; if (f(n) == 1) x q[0]; }":   "001",
		"def f(int n) -> int { if (n > 0) return n; } def g(int n) { if (n == 0) return; f(n); } g(0); x q[0];":              "001",
		read + "while (!read(q[0])) h q[0];":                                                                                 "001",
		read + "x q[0]; int n = 2; n += read(q[0]); int m = read(q[0]); if (n + m == 4) x q[1];":                             "011",
		read + "x q[0]; read(q[0]); int fresh; if (fresh == 0) x q[1];":                                                      "011",
	} {
		t.Run(body, func(t *testing.T) {
			checkExact(t, compile(t, "qubit[3] q; bit[3] c;\n"+body+"\nc = measure q;", nil), distribution{want: 1})
		})
	}
}

// TestForeignGates compares gates with their makers' matrices. Quantinuum's, which version 2 cannot
// control, are given Qiskit's global phase. The first qubit is the highest bit.
func TestForeignGates(t *testing.T) {
	const a, b, angle = 0.4, 1.1, 0.7
	e := func(x float64) complex128 { return cmplx.Rect(1, x) }
	cos, sin := complex(math.Cos(angle/2), 0), complex(0, math.Sin(angle/2))
	const h, up, down = math.Sqrt2 / 2, 0.5 + 0.5i, 0.5 - 0.5i
	diagonal := func(p, q, r, s complex128) []complex128 {
		return []complex128{p, 0, 0, 0, 0, q, 0, 0, 0, 0, r, 0, 0, 0, 0, s}
	}
	// cross has one block on |00> and |11>, and another on |01> and |10>.
	cross := func(even, odd [4]complex128) []complex128 {
		return []complex128{even[0], 0, 0, even[1], 0, odd[0], odd[1], 0, 0, odd[2], odd[3], 0, even[2], 0, 0, even[3]}
	}
	turn := func(by, axis float64, phase complex128) [4]complex128 {
		c, s := phase*complex(math.Cos(by/2), 0), phase*complex(0, -math.Sin(by/2))
		return [4]complex128{c, s * e(-axis), s * e(axis), c}
	}
	tilted, same := turn(angle, a, 1), [4]complex128{1, 0, 0, 1}
	for call, want := range map[string][]complex128{
		"i": {1, 0, 0, 1}, "si": {1, 0, 0, -1i}, "ti": {1, 0, 0, e(-math.Pi / 4)},
		"v": {up, down, down, up}, "vi": {down, up, up, down},
		"phaseshift(0.7)": {1, 0, 0, e(angle)}, "Rz(0.7)": {e(-angle / 2), 0, 0, e(angle / 2)},
		"prx(0.7, 0.4)": tilted[:], "U1q(0.7, 0.4)": tilted[:],
		"gpi(0.4)": {0, e(-a), e(a), 0}, "gpi2(0.4)": {h, -1i * h * e(-a), -1i * h * e(a), h},
		"cnot":                   {1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1, 0, 0, 1, 0},
		"cv":                     {1, 0, 0, 0, 0, 1, 0, 0, 0, 0, up, down, 0, 0, down, up},
		"ecr":                    {0, 0, h, 1i * h, 0, 0, 1i * h, h, h, -1i * h, 0, 0, -1i * h, h, 0, 0},
		"cphaseshift(0.7)":       diagonal(1, 1, 1, e(angle)),
		"cphaseshift00(0.7)":     diagonal(e(angle), 1, 1, 1),
		"cphaseshift01(0.7)":     diagonal(1, e(angle), 1, 1),
		"cphaseshift10(0.7)":     diagonal(1, 1, e(angle), 1),
		"zz(0.7)":                diagonal(e(-angle/2), e(angle/2), e(angle/2), e(-angle/2)),
		"RZZ(0.7)":               diagonal(e(-angle/2), e(angle/2), e(angle/2), e(-angle/2)),
		"ZZ()":                   diagonal(e(-math.Pi/4), e(math.Pi/4), e(math.Pi/4), e(-math.Pi/4)),
		"pswap(0.7)":             cross(same, [4]complex128{0, e(angle), e(angle), 0}),
		"xy(0.7)":                cross(same, [4]complex128{cos, sin, sin, cos}),
		"xx(0.7)":                cross(turn(angle, 0, 1), turn(angle, 0, 1)),
		"yy(0.7)":                cross(turn(-angle, 0, 1), turn(angle, 0, 1)),
		"ms(0.4, 1.1, 0.7)":      cross(turn(angle, a+b, 1), turn(angle, a-b, 1)),
		"Rxxyyzz(0.4, 1.1, 0.7)": cross(turn(a-b, 0, e(-angle/2)), turn(a+b, 0, e(angle/2))),
	} {
		// The gates on $0 and $1 fix their order in the state, and multiply to nothing.
		size, source := 2, fmt.Sprintf("%s $0;", call)
		if len(want) == 16 {
			size, source = 4, fmt.Sprintf("p(0) $0; p(0) $1; %s $1, $0;", call)
		}
		for column := range size {
			for row, got := range image(compile(t, source, nil), size, column) {
				if cmplx.Abs(got-want[row*size+column]) > 1e-12 {
					t.Errorf("%s[%d, %d] is %v, want %v", call, row, column, got, want[row*size+column])
				}
			}
		}
	}
	checkExact(t, compile(t, "qubit[3] q; bit[3] c; x q[0]; ccnot q[0], q[1], q[2]; cnot q[0], q[1]; ccnot q[0], q[1], q[2]; c = measure q;", nil), distribution{"111": 1})
	checkExact(t, compile(t, `OPENQASM 2.0; include "hqslib1.inc"; qreg q[1]; creg c[1]; U1q(pi, 0.3*pi) q[0]; measure q -> c;`, nil), distribution{"1": 1})
}

// image returns the state to which a circuit's gates take a basis state.
func image(circuit *qasm.Circuit, size, basis int) []complex128 {
	state := make([]complex128, size)
	state[basis] = 1
	for _, op := range circuit.Ops {
		g, bit := op.Gate, 1<<op.Gate.Target
		for i := range state {
			if i&bit == 0 && uint32(i)&g.Controls == g.ControlValues {
				state[i], state[i|bit] = g.Matrix[0]*state[i]+g.Matrix[1]*state[i|bit], g.Matrix[2]*state[i]+g.Matrix[3]*state[i|bit]
			}
		}
	}
	return state
}
