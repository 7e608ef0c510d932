package quantum_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"testing"
)

var exportsFile = flag.String("exports", "testdata/qiskit.jsonl", "the output of testdata/generate.py")

func TestQiskitExports(t *testing.T) {
	checked := 0
	for line := range bytes.Lines(readFile(t, *exportsFile)) {
		var c struct {
			Name    string
			Sources map[string]struct {
				Text   string
				Inputs map[string]float64
			}
			Probabilities distribution
		}
		if err := json.Unmarshal(line, &c); err != nil {
			t.Fatal(err)
		}
		for style, source := range c.Sources {
			checked++
			t.Run(c.Name+"/"+style, func(t *testing.T) {
				checkExact(t, compile(t, source.Text, source.Inputs), c.Probabilities)
			})
		}
	}
	t.Logf("%d exports", checked)
	if checked == 0 {
		t.Error("the file holds no exports")
	}
}
