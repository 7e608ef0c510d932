package qasm_test

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/device/qasm"
)

func TestAShortCircuitCannotMakeAHugeListing(t *testing.T) {
	for _, source := range []string{
		"qubit[65536] q; for int i in [1:200] { barrier q; }",
		"qubit[65536] q; for int i in [1:200] { delay[1ns] q; }",
		"qubit[65536] q; barrier q" + strings.Repeat(", q", 200) + ";",
		"qubit q; bit[16384] c; for int i in [1:100] { if (c == 0) x q; }",
		"qubit q; bit[10] c; for int i in [1:300] { if (c < 512) x q; }",
	} {
		program, err := qasm.Parse(source)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := program.List(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "over the limit") {
			t.Errorf("%.80s\ngave %v, want a limit", source, err)
		}
	}
}
