package commands

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func runCircuit(t *testing.T, file string, flags ...string) (string, error) {
	t.Helper()
	var output bytes.Buffer
	command := newCircuitCommand()
	command.SetArgs(append([]string{"../../../testdata/qasm/" + file}, flags...))
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestCircuitPrintsExactProbabilities(t *testing.T) {
	output, err := runCircuit(t, "h2_ansatz.v3.qasm", "--input", "theta=1.3", "--input", "basis=0", "--exact", "--json")
	if err != nil {
		t.Fatal(err)
	}
	var report struct{ Probabilities map[string]float64 }
	if err := json.Unmarshal([]byte(output), &report); err != nil {
		t.Fatal(err)
	}
	if want := math.Pow(math.Sin(0.65), 2); len(report.Probabilities) != 2 || math.Abs(report.Probabilities["10"]-want) > 1e-12 {
		t.Errorf("got %s, want two outcomes, and 10 with probability %v", output, want)
	}
}

func TestCircuitRepeatsSamplesOnlyForASeed(t *testing.T) {
	sample := func(flags ...string) string {
		output, err := runCircuit(t, "custom_gates.v2.qasm", flags...)
		if err != nil {
			t.Fatal(err)
		}
		return output
	}
	if first, second := sample("--seed", "7"), sample("--seed", "7"); first != second {
		t.Errorf("one seed gave\n%s\nand\n%s", first, second)
	}
	if first, second := sample(), sample(); first == second {
		t.Errorf("two runs both gave\n%s", first)
	}
}

func TestCircuitSweepsAFileAsASpreadsheetSavesIt(t *testing.T) {
	table := filepath.Join(t.TempDir(), "größe 1.csv")
	sweep := func(content string) (string, error) {
		if err := os.WriteFile(table, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return runCircuit(t, "h2_ansatz.v3.qasm", "--sweep", table, "--input", "basis=0,0", "--exact", "--json")
	}
	output, err := sweep("\ufeff\"theta\"\r\n0.4\r\n 1.3 \r\n\r\n")
	var report struct{ Rows []circuitReport }
	if err != nil || json.Unmarshal([]byte(output), &report) != nil || len(report.Rows) != 2 {
		t.Fatalf("got %s and %v", output, err)
	}
	for i, theta := range []float64{0.4, 1.3} {
		if row := report.Rows[i]; row.Inputs["theta"] != theta || math.Abs(row.Probabilities["10"]-math.Pow(math.Sin(theta/2), 2)) > 1e-12 {
			t.Errorf("row %d is %v", i, row)
		}
	}
	for content, want := range map[string]string{
		"theta\n1\nNaN": `row 1 of input "theta" is "NaN"`, "theta\n1\n2,3": "line 3: wrong number of fields", "theta": "names the inputs",
		"theta\n1\n2\n3": `"basis" has 2 values, and "theta" has 3`, "theta,basis\n1,0\n2,0": `"basis" is given twice`,
	} {
		if _, err := sweep(content); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %s", content, err, want)
		}
	}
}

func TestCircuitExplainsMistakes(t *testing.T) {
	for want, flags := range map[string][]string{
		`h2_ansatz.v3.qasm: line 3: input "basis" has no value`: {"--input", "theta=1"},
		`no input "phi"; its inputs are [basis theta]`:          {"--input", "phi=1"},
		"expected NAME=NUMBER":                                  {"--input", "theta"},
		"shots is 0":                                            {"--input", "theta=1", "--input", "basis=0", "--shots", "0"},
	} {
		if _, err := runCircuit(t, "h2_ansatz.v3.qasm", flags...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want an error with %q", flags, err, want)
		}
	}
}

func TestCircuitReadsStandardInputAndBits(t *testing.T) {
	run := func(secret string) (string, error) {
		var output bytes.Buffer
		command := newCircuitCommand()
		command.SetArgs([]string{"-", "--exact", "--input", "s=" + secret})
		command.SetIn(strings.NewReader("input bit[4] s; qubit[4] q; bit[4] c; for int i in [0:3] if (s[i]) x q[i]; c = measure q;"))
		command.SetOut(&output)
		command.SetErr(io.Discard)
		err := command.ExecuteContext(t.Context())
		return output.String(), err
	}
	for _, secret := range []string{"0b0011", "3"} {
		if output, err := run(secret); err != nil || !strings.HasPrefix(output, "0011 ") {
			t.Errorf("s=%s gives %q, %v", secret, output, err)
		}
	}
	for _, secret := range []string{"0011", "1010"} {
		if output, err := run(secret); err == nil || !strings.Contains(err.Error(), "0b0110") {
			t.Errorf("s=%s gives %q, %v", secret, output, err)
		}
	}
}
