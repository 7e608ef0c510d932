package qasm_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

func showCondition(c qasm.Condition) string {
	if c.Op == "bit" {
		return fmt.Sprint("b", c.Bit)
	}
	var args []string
	for _, arg := range c.Args {
		args = append(args, showCondition(arg))
	}
	if len(args) == 1 && c.Op != "not" {
		return args[0]
	}
	return c.Op + "(" + strings.Join(args, " ") + ")"
}

func show(instructions []qasm.Instruction) string {
	var lines []string
	for _, i := range instructions {
		line := strings.ReplaceAll(fmt.Sprintf("%s%v%s %v %v %v", i.Name, i.Params, i.Unit, i.Qubits, i.Controls, i.Bits), "[]", "")
		if i.Condition != nil {
			line += " " + showCondition(*i.Condition)
		}
		if i.Count != 0 {
			line += fmt.Sprint(" ", i.Count)
		}
		for _, block := range [][]qasm.Instruction{i.Body, i.Else} {
			if block != nil {
				line += " {" + show(block) + "}"
			}
		}
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	return strings.Join(lines, "; ")
}

func TestListings(t *testing.T) {
	const head = "qubit[100] q; bit[2] c; bit[12] wide;\n"
	for source, want := range map[string]string{
		"cnot q[99], q[3]; U(1, 2, 3) q[0]; pswap(1) q[0], q[1];": "cx [99 3]; u[1 2 3] [0]; cx [0 1]; p[1] [1]; cx [1 0]; cx [0 1]",
		"rz(1/2) $126; delay[40dt] $3; barrier $3, $1;":           "rz[0.5] [126]; delay[40]dt [3]; barrier [1 3]",
		"negctrl @ ctrl @ x q[70], q[5], q[2];":                   "unitary [70 5 2] [0 1]",
		// A circuit's own gate is the standard one only if it does the same.
		"gate ecr a, b { s a; sx b; cx a, b; x a; } ecr q[1], q[0];": "ecr [1 0]",
		"gate ecr a, b { s a; sx b; cx a, b; } ecr q[1], q[0];":      "s [1]; sx [0]; cx [1 0]",
		"gate rz(t) a { p(t + 1e-9) a; } rz(0) q[0];":                "p[1e-09] [0]",

		"if (c == 1) x q[0]; else y q[0];":                           "if_else and(b0 not(b1)) {x [0]} {y [0]}",
		"if (c >= 1 || false) x q[0];":                               "if_else or(not(and(not(b0) not(b1))) or()) {x [0]}",
		"if (wide == 5000) x q[0]; else y q[0];":                     "y [0]",
		"while (!c[1]) c[1] = measure q[4];":                         "while_loop not(b0) {measure [4] [0]}",
		"for int i in [0:1] x q[i];":                                 "x [0]; x [1]",
		"for int i in [0:4] { if (c[0]) break; }":                    "for_loop 5 {if_else b0 {break_loop}}",
		"for int i in [0:1] { x q[i]; continue; }":                   "for_loop 1 {x [0]; continue_loop}; for_loop 1 {x [1]; continue_loop}",
		"def half(float t) -> float { return t/2; } rx(half(1)) $0;": "rx[0.5] [0]",

		"int switch_dummy; switch_dummy = c[0]; switch (switch_dummy) { case 1 { x q[0]; } default { y q[0]; } }": "if_else b0 {x [0]} {y [0]}",

		// A user's own variable of that name is like any other.
		"bit switch_dummy; switch_dummy = c[0]; switch (switch_dummy) { case 1 { x q[0]; } }":                   "line 2: this device does not support classical variables",
		"uint[1] switch_dummy; switch_dummy = uint[2](c); switch (switch_dummy) { case 1 { x q[0]; } }":         "line 2: this device does not support classical variables",
		"int switch_dummy; switch_dummy = c; switch (switch_dummy) { case 1 { } } if (switch_dummy[0]) x q[0];": "line 2: this device",

		// A gate may name other qubits than those that it is given, and ignore its arguments.
		"gate x a { cx a, q[3]; cx a, q[4]; } x q[0];":   "cx [0 3]; cx [0 4]",
		"gate z a { s q[0]; s q[0]; } z q[1];":           "s [0]; s [0]",
		"gate prepare(t) a { h a; } prepare(0.8j) q[0];": "h [0]",
		"gate turn(t) a { rx(t) a; } turn(0.8j) q[0];":   "line 2: a gate's argument must be a finite",

		"def one(qubit a) -> bit { return 1; } if (c[0] == one(q[70])) x q[0];":                "if_else b0 {x [0]}",
		"def odd(qubit a, bit[2] s) -> bit { return s[0] ^ s[1]; } if (odd(q[70], c)) x q[7];": "line 2: this device does not support classical variables",
		"def f(qubit a, bit b) -> int { if (b) x a; return 0; } f(q[0], c[0]);":                "line 2: this device does not support classical variables",

		"c = 1;":                "line 2: this device does not support classical variables",
		"x q[0]; x $1;":         "line 2: this device does not support declared and physical qubits",
		"delay[2 * 5ns] q[0];":  "line 2: this device supports only delays of a plain length",
		"if (wide > 5) x q[0];": "line 2: this device supports a condition on more than 10 bits only",
		"rx(1e999) q[0];":       "line 2: ",

		"for int i in [0:1] { x q[i]; if (c[0]) break; continue; }":                           "line 2: this device does not support both break and continue",
		"def f(qubit a, bit b) -> int { if (b) { return 1; } x a; return 0; } f(q[0], c[0]);": "line 2: this device does not support classical variables",
	} {
		program, err := qasm.Parse(head + source)
		var listing *qasm.Listing
		if err == nil {
			listing, err = program.List(t.Context(), nil)
		}
		if err != nil && (!strings.HasPrefix(want, "line") || !strings.HasPrefix(err.Error(), want)) {
			t.Errorf("%s\n got %v\nwant %s", source, err, want)
		} else if err == nil && show(listing.Instructions) != want {
			t.Errorf("%s\n got %s\nwant %s", source, show(listing.Instructions), want)
		}
	}
}

func TestNestingOfAllKindsTogetherIsBounded(t *testing.T) {
	calls := "def f0() { }"
	for n := range 8 {
		calls += fmt.Sprintf("def f%d() { %s f%d(); }", n+1, strings.Repeat("if (true) ", 1500), n)
	}
	switches := strings.Repeat("switch (0) {"+strings.Repeat("case 1 {}", 1999)+"default {", 6) + strings.Repeat("}}", 6)
	for name, source := range map[string]string{"calls": calls + "f8();", "switches": switches} {
		program, err := qasm.Parse(source)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := program.List(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "together nest over the limit") {
			t.Errorf("nested %s gave %v", name, err)
		}
	}
}
