package quantum_test

import (
	"math"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

// Each text sets both qubits, and uses NAME in one way. The library's gpi and the definitions before NAME need the constants.
func TestANameChangesNoCircuit(t *testing.T) {
	const before = "qubit[2] all; gate turn a_ { rx(tau / 4 + π / 2) a_; } def again(qubit a_) { rx(τ * ln(euler) * ln(ℇ) / 2) a_; }\n"
	const after = "\ngpi(0) all[0]; turn all[0]; again(all[0]); if (false) x all[0]; bit[2] out = measure all;"
	uses := []string{
		"input float NAME; rx(NAME * 2) all[1];",
		"const float NAME = 0.5; rx(NAME * 2 * pi) all[1];",
		"for int NAME in [1:2] rx(NAME * pi / 3) all[1];",
		"gate own(NAME) a_ { rx(NAME * pi) a_; } own(3) all[1];",
		"gate own NAME { rx(pi) NAME; } own all[1];",
		"def own(int NAME) { rx(NAME * pi) all[1]; } own(3);",
		"qubit NAME; rx(pi) NAME; cx NAME, all[1];",
		"let NAME = all[1]; rx(pi) NAME;",
		"bool NAME; NAME = true; if (NAME) x all[1];",
	}
	for _, name := range strings.Fields("plain pi true false π tau τ euler ℇ phi t a sin ln x gpi im dt j θ 角度 угол زاوية") {
		for _, use := range uses {
			t.Run(name+" in "+use, func(t *testing.T) {
				source, inputs := before+strings.ReplaceAll(use, "NAME", name)+after, map[string]float64{}
				if strings.HasPrefix(use, "input") {
					inputs[name] = math.Pi / 2
				}
				if name != "pi" && name != "true" && name != "false" {
					checkExact(t, compile(t, source, inputs), distribution{"11": 1})
				} else if _, err := qasm.Compile(source, inputs); err == nil || !strings.Contains(err.Error(), `2: "`+name+`" is a constant`) {
					t.Errorf("got %v", err)
				}
			})
		}
	}
}
