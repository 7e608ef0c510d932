package qasm_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

const prelude = "OPENQASM 3.0;\nqubit[3] q; bit[3] c;\n"

func checkRefused(t *testing.T, source string, line int, want string) {
	t.Helper()
	_, err := qasm.Compile(source, nil)
	located, ok := errors.AsType[*qasm.Error](err)
	if !ok || located.Line != line || !strings.Contains(located.Message, want) {
		t.Errorf("%.80q:\n got %.200v\nwant line %d: ...%s...", source, err, line, want)
	}
}

func TestMistakesAreRefusedWithTheirLine(t *testing.T) {
	for statement, want := range map[string]string{
		`include "mine.inc";`:                    "only stdgates.inc, qelib1.inc and hqslib1.inc",
		`include "../stdgates.inc";`:             `cannot include "../stdgates.inc"`,
		"for bit b in c { }":                     "over a register or an array is not supported",
		"float f = 2ns / 1ns;":                   "a duration is supported only",
		"float f = 2im;":                         "complex numbers are not supported",
		"defcal x $0 { }":                        `"defcal" is not supported`,
		"array[int, 2] a;":                       `"array" is not supported`,
		"input complex z;":                       `type "complex" is not supported`,
		"#pragma noise":                          `pragma "noise" is not supported`,
		"h q[0]":                                 `expected ";", found the end`,
		"/* never closed":                        "comment is not closed",
		`c = "01`:                                "string is not closed",
		"frob q[0];":                             `gate "frob" is not defined`,
		"gate g a { g a; }":                      `gate "g" is not defined`,
		"gate g a { } gate g a { }":              "already defined",
		"gate g a { measure a; }":                "can only call other gates",
		"opaque g a; g q[0];":                    "is opaque",
		"rx q[0];":                               "takes 1 arguments, not 0",
		"cx q[0];":                               "acts on 2 qubits here, not 1",
		"cx q[0], q[0];":                         "same qubit twice",
		"qubit[2] r; cx q, r;":                   "cannot be paired",
		"x q[3];":                                "index 3 is outside",
		"if (c[3]) x q;":                         "index 3 is outside",
		"x r;":                                   `"r" is not declared`,
		"x c;":                                   "expected qubits",
		"c[0] = measure q;":                      "3 qubits into 1 bits",
		"q = 1;":                                 "only bits and variables",
		"bit c;":                                 "already declared",
		"rx(1/0) q;":                             "must be a finite real number",
		"rzz(0.5j) q[0], q[1];":                  "must be a finite real number",
		"rx(c) q;":                               "known before the circuit runs",
		"rx(gamma(1)) q;":                        `function "gamma"`,
		"const int n = 1/0;":                     "division by zero",
		"break;":                                 "outside any loop",
		"pow(0.5) @ swap q[0], q[1];":            "fractional pow",
		"gate g a { reset a; } inv @ g q;":       "cannot take a modifier",
		"for int i in [0:0:3] x q;":              "step of a range is 0",
		"input float theta;":                     `input "theta" has no value`,
		"gate g a { x q[0]; } ctrl @ g q[0],$1;": "its own control",
	} {
		checkRefused(t, prelude+statement+"\n", 3, want)
	}
	checkRefused(t, "OPENQASM 4.0;", 1, "use 2 or 3")
	checkRefused(t, "// nothing\n", 1, "empty")
	checkRefused(t, "\ufeffOPENQASM 2.0;\r\n/* a\r\nb */\r\nfrob;\r\n", 4, "not defined")
}

func TestASliceDoesNotGoRoundItsRegister(t *testing.T) {
	for _, statement := range []string{
		"x q[-5:1];", "x q[0:-4];", "x q[2:-1:-4];", "x q[-4:];", "x q[7:];", "x q[0:-1:7];", "c[-4:0] = 0;", "if (c[0:-4] == 0) x q;", "let a = q[:-9];",
	} {
		checkRefused(t, prelude+statement+"\n", 3, "outside a register of size 3")
	}
	for statement, want := range map[string]int{
		"x q[-3:-1];": 3, "x q[:];": 3, "x q[-1:-1:-3];": 3, "x q[0:2:3];": 2, "x q[3:2];": 0, "for int i in [-6:-5] x q[i + 6];": 2,
	} {
		if circuit, err := qasm.Compile(prelude+statement, nil); err != nil || circuit.Qubits != want {
			t.Errorf("%s gives %+v, %v; want gates on %d qubits", statement, circuit, err, want)
		}
	}
}

func TestBitsThatDoNotFitAreRefused(t *testing.T) {
	for _, statement := range []string{
		`bit[2] d = "101";`, `const bit[2] d = "101";`, `c = "1000";`, `c[0:1] = "101";`, `c[0] = "10";`, `c |= "1000";`,
		"bit[2] d = c;", "bit[2] d = ~c;", "bit d = c[0:1];", "let a = c[0:1]; bit d = a;", `const bit[3] s = "101"; bit[2] d = s;`,
		`def f(bit[2] b) { } f("101");`, `def f() -> bit[2] { return "101"; } f();`, `def f() -> bit[3] { return "101"; } bit[2] d = f();`,
		"def f(qubit[3] a) -> bit[3] { return measure a; } bit[2] d = f(q);",
	} {
		checkRefused(t, prelude+statement+"\n", 3, "do not fit in")
	}
	for _, statement := range []string{
		`c = "101";`, `c = "1";`, `c = "0101";`, "bit[2] d = bit[2](c);", `bit d = c & "001";`, "bit d = c[2];", `bit d = c == "101";`,
		"c = 9;", "uint[8] k = 9; k += 1; c = k;", "uint[2] k = c;", "const uint k = 1; bit d = k;", "def f() -> uint { return 9; } c = f();",
	} {
		if _, err := qasm.Compile(prelude+statement, nil); err != nil {
			t.Errorf("%s: %v", statement, err)
		}
	}
}

func TestUnsupportedFeaturesAreNamed(t *testing.T) {
	const flip = "def f(qubit a) -> bit { h a; return measure a; } "
	for statement, want := range map[string]string{
		"#pragma braket noise bit_flip(0.1) q[0]":                `"braket noise"`,
		"#pragma braket result probability all":                  `"braket result"`,
		"pragma braket unitary([[0, 1], [1, 0]]) q[0]":           `"braket unitary"`,
		"#pragma braket verbatim box { x q; }":                   "is not supported",
		"float t = durationof({ x q; }) / 1ns;":                  "durationof is supported only",
		"opaque delay_1(t) a, b; delay_1(1) q[0], q[1];":         "is opaque",
		"opaque v(t) a; v(1) q[0];":                              "is opaque",
		"gate g(t) a { pow(2 * t) @ x a; } g q;":                 "takes 1 arguments, not 0",
		`include "hqslib1.inc"; cu3(1, 2, 3) q[0], q[1];`:        "defines it differently",
		"def f(qubit a) { f(a); } f(q[0]);":                      "recursion",
		"def f() -> int[f()] { return 1; } f();":                 "nest over the limit of 64",
		"opaque gpi(t) a; gpi(0.5) q;":                           "is opaque",
		"def f(readonly array[int, 2] a) { }":                    `"array"`,
		"def f(qubit a) { c[0] = measure a; } f(q[0]);":          `cannot see the variable "c"`,
		"def f() { break; } for int i in [0:1] f();":             "outside any loop",
		"def f() { } c = f();":                                   "returns no value",
		"def f() { return 1; } f();":                             "returns no value",
		"def f() -> int { } c = f();":                            `"f" reaches its end without return`,
		"def f(int n) -> int { if (n > 0) return 1; } c = f(0);": `"f" reaches its end without return`,
		"return;":                          "outside any subroutine",
		"rx(sin()) q;":                     "takes 1 argument",
		flip + "f(q);":                     "takes 1 qubits, not 3",
		flip + "f();":                      "takes 1 arguments, not 0",
		flip + "gate g a { f(a); }":        "can only call other gates",
		flip + "rx(f(q[0])) q;":            "known before the circuit runs",
		flip + "c[0] = f(q[0]) ^ f(q[1]);": "assign its result first",
		flip + "if (c[0] && f(q[1])) x q;": "assign its result first",
		flip + "switch (f(q[0])) { case 0 { } case 1 { } }": "assign its result first",
	} {
		checkRefused(t, prelude+statement+"\n", 3, want)
	}
	checkRefused(t, "OPENQASM 2.0;\rinclude \"hqslib1.inc\";\r// note\rcreg a[2]; a = a ^ 1;", 4, "classical assignments")
}

// doubling defines gates of which the last expands to 2^n copies of body.
func doubling(n int, body string) string {
	source := fmt.Sprintf("gate g0 a { %s }", body)
	for i := range n {
		source += fmt.Sprintf("gate g%d a { g%d a; g%[2]d a; }", i+1, i)
	}
	return source + fmt.Sprintf("g%d q[0];", n)
}

func TestLimits(t *testing.T) {
	for _, c := range []struct{ statement, want string }{
		{"qubit[25] wide; h wide;", "limit of 24 qubits"},
		{"qubit[2000000000] wide;", "limit of 65536"},
		{"qubit[65536] wide;", "limit of 65536 qubits"},
		{"bit[16384] wide;", "limit of 16384 bits"},
		{doubling(60, "x a;"), "limit of 500000 operations"},
		{doubling(60, ""), "limit of 10000000 steps"},
		{"pow(1e18) @ swap q[0], q[1];", "limit of 500000 operations"},
		{"for int i in [0:2000000000] { }", "limit of 500000 values"},
		{"for int i in [0:99999] for int j in [0:99999] { }", "limit of 10000000 steps"},
		{"const int n = 9**9**9;", "limit of 16384 bits"},
		{"const int n = 1 << 99999999999;", "limit of 16384 bits"},
		{"rx(" + strings.Repeat("9", 1<<20) + ") q;", "limit of 16384 characters"},
		{strings.Repeat("x", 1<<20), "limit of 1024 bytes"},
		{"rx(" + strings.Repeat("(", 1<<20), "nesting"},
		{"rx(" + strings.Repeat("-", 1<<20), "nesting"},
		{"rx(" + strings.Repeat("1+", 1<<20), "nesting"},
		{"x q" + strings.Repeat("[0]", 1<<20), "nesting"},
		{strings.Repeat("{", 1<<20), "nesting"},
		{strings.Repeat("inv@", 1<<19), "nesting"},
		{doubling(3000, "x a;"), "nest over the limit"},
	} {
		t.Run(c.want, func(t *testing.T) { checkRefused(t, prelude+c.statement, 3, c.want) })
	}
	if _, err := qasm.Parse(strings.Repeat(" ", qasm.MaxSourceBytes+1)); err == nil || !strings.Contains(err.Error(), "4194304 bytes") {
		t.Errorf("oversized source: %v", err)
	}
}

func TestInputsAnswerToBothSpellings(t *testing.T) {
	program, err := qasm.Parse("input float[64] _θ_0_; qubit q; rx(_θ_0_) q;")
	if err != nil {
		t.Fatal(err)
	}
	var gates []qasm.Gate
	for _, name := range []string{"_θ_0_", "θ[0]"} {
		circuit, err := program.Bind(map[string]float64{name: 0.5})
		if err != nil {
			t.Fatal(err)
		}
		gates = append(gates, circuit.Ops[0].Gate)
	}
	if gates[0] != gates[1] || gates[0].Matrix == qasm.Identity {
		t.Errorf("gates: %v", gates)
	}
	if _, err := program.Bind(map[string]float64{"_θ_0_": 1, "θ[0]": 2}); err == nil {
		t.Error("an input was accepted twice")
	}
}

func TestOnlyQubitsWithGatesAreSimulated(t *testing.T) {
	circuit, err := qasm.Compile("qubit[1000] q; bit[1000] c; reset q; id q; barrier q; cx q[7], q[900]; c = measure q;", nil)
	if err != nil || circuit.Qubits != 2 {
		t.Fatalf("got %v, want 2 qubits", err)
	}
}

// FuzzCompile checks that no text panics, and that whatever compiles is safe to run.
func FuzzCompile(f *testing.F) {
	files, err := filepath.Glob("../../../testdata/qasm/*.qasm")
	if err != nil || len(files) == 0 {
		f.Fatalf("no seed circuits: %v", err)
	}
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(string(source))
	}
	f.Add(prelude + `int[4] n = -3; let a = q[0:1] ++ q[{2}]; for int i in [2:-1:0] { n += c[i] << 1; if (n > 2 || !c) break; }`)
	f.Add(prelude + `negctrl(2) @ pow(0.5) @ inv @ h q[0], q[1], q[2]; while (c != "101") { c = measure q; continue; }`)
	f.Add(prelude + `float f; f = 1.5 * uint[2](c); switch (c) { case 0, 1 { gphase(pi); } default { box[1ns] { reset $1; } } }`)
	f.Add(prelude + `def f(qubit a, int n) -> bit { if (n > 1) return measure a; return 0; } while (!f(q[0], c)) { c[0] = f($1, 2); }`)
	f.Add(prelude + `gate x a { cx a, q[2]; } def f(qubit a) -> bit { return 1; } if (c[0] == f(q[2])) x q[0];`)
	f.Fuzz(func(t *testing.T, source string) {
		program, err := qasm.Parse(source)
		if err != nil {
			return
		}
		inputs := map[string]float64{}
		for _, name := range program.Inputs() {
			inputs[name] = 0.5
		}
		if circuit, err := program.Bind(inputs); err == nil {
			checkRunnable(t, circuit)
		}
		if listing, err := program.List(t.Context(), inputs); err == nil {
			checkListed(t, listing, listing.Instructions)
			if _, err := json.Marshal(listing); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func checkListed(t *testing.T, listing *qasm.Listing, block []qasm.Instruction) {
	outside := func(numbers []int, count int) bool {
		return slices.ContainsFunc(numbers, func(n int) bool { return n < 0 || n >= count })
	}
	for _, each := range block {
		if outside(each.Qubits, listing.Qubits) || outside(each.Bits, listing.Bits) {
			t.Fatalf("an instruction is unsound: %+v", each)
		}
		checkListed(t, listing, each.Body)
		checkListed(t, listing, each.Else)
	}
}

func checkRunnable(t *testing.T, circuit *qasm.Circuit) {
	memory := make(qasm.Memory, circuit.Bits)
	for pc, op := range circuit.Ops {
		var sound bool
		switch g := op.Gate; op.Kind {
		case qasm.OpGate:
			sound = g.Target >= 0 && (g.Controls|1<<g.Target)>>circuit.Qubits == 0 &&
				g.Controls&(1<<g.Target) == 0 && g.ControlValues&^g.Controls == 0
			for _, entry := range g.Matrix {
				sound = sound && real(entry)*real(entry)+imag(entry)*imag(entry) < 1.001
			}
		case qasm.OpClassical:
			next, err := op.Execute(pc, memory)
			sound = err != nil || next >= 0 && next <= len(circuit.Ops)
		default:
			sound = op.Qubit >= qasm.None && op.Qubit < circuit.Qubits && op.Cell >= qasm.None && op.Cell < circuit.Bits && op.Spare <= circuit.Spares
		}
		if !sound {
			t.Fatalf("operation %d is unsound: %+v", pc, op)
		}
	}
	if outcome := circuit.Outcome(memory); strings.Trim(outcome, "01 ") != "" {
		t.Fatalf("outcome %q", outcome)
	}
}
