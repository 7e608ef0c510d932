package commands

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/device/quantum"
)

type circuitOptions struct {
	inputs []string
	exact  bool
	shots  int
	seed   uint64
	noise  quantum.Noise
	json   bool
}

// circuitReport is the command's JSON. When sampling, the probabilities are
// the observed shares.
type circuitReport struct {
	Probabilities map[string]float64 `json:"probabilities"`
	Counts        map[string]int     `json:"counts,omitempty"`
	Qubits        int                `json:"qubits"`
}

func newCircuitCommand() *cobra.Command {
	var options circuitOptions
	command := &cobra.Command{
		Use:   "circuit FILE.qasm",
		Short: "Simulate an OpenQASM 2 or 3 circuit locally, without a cluster",
		Long: "Simulate an OpenQASM 2 or 3 circuit locally, without a cluster.\n\n" +
			"Outcomes are in Qiskit's order: the last register first, and bit 0 of each rightmost.",
		Example: "  reprise circuit bell.qasm --exact\n" +
			"  reprise circuit ansatz.qasm --input theta=-0.22 --shots 4096 --readout-error 0.01 --json",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if !command.Flags().Changed("seed") {
				options.seed = rand.Uint64()
			}
			return options.run(command, args[0])
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.inputs, "input", nil, "a value for one of the circuit's inputs, as `NAME=VALUE`")
	// Removes noise and sampling error. Off, as a device has both, and branches can grow exponentially: set it to check a small circuit.
	// Gain not measured (journal/circuits.md).
	flags.BoolVar(&options.exact, "exact", false, "compute noiseless probabilities instead of sampling")
	flags.IntVar(&options.shots, "shots", 1024, "how many samples to draw")
	flags.Uint64Var(&options.seed, "seed", 0, "repeat the samples of this seed (default: a new one each time)")
	flags.Float64Var(&options.noise.OneQubit, "gate-error", 0, "the probability that a one-qubit gate fails")
	flags.Float64Var(&options.noise.TwoQubit, "two-qubit-error", 0, "the probability that a controlled gate fails")
	flags.Float64Var(&options.noise.Readout, "readout-error", 0, "the probability that a measurement is misread")
	// For scripts, and off for people. Gain not measured (journal/cli.md).
	flags.BoolVar(&options.json, "json", false, "print one JSON object")
	for _, sampling := range []string{"shots", "seed", "gate-error", "two-qubit-error", "readout-error"} {
		command.MarkFlagsMutuallyExclusive("exact", sampling)
	}
	return command
}

func (o *circuitOptions) run(command *cobra.Command, path string) error {
	circuit, err := loadCircuit(command, path, o.inputs)
	if err != nil {
		return err
	}
	report := circuitReport{Probabilities: map[string]float64{}, Counts: map[string]int{}, Qubits: circuit.Qubits}
	if o.exact {
		report.Probabilities, err = quantum.Exact(command.Context(), circuit)
	} else {
		err = quantum.Sample(command.Context(), circuit, o.shots, o.noise, rand.New(rand.NewPCG(o.seed, 0)), func(outcome string) error {
			report.Counts[outcome]++
			report.Probabilities[outcome] = float64(report.Counts[outcome]) / float64(o.shots)
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if len(circuit.Registers) == 0 {
		command.PrintErrln("note: the circuit declares no bits, so its one outcome is empty; add measurements")
	}
	if o.json {
		return json.NewEncoder(command.OutOrStdout()).Encode(report)
	}
	var table strings.Builder
	for _, outcome := range slices.Sorted(maps.Keys(report.Probabilities)) {
		fmt.Fprintf(&table, "%s  %.9f", outcome, report.Probabilities[outcome])
		if !o.exact {
			fmt.Fprintf(&table, "  %d", report.Counts[outcome])
		}
		table.WriteByte('\n')
	}
	_, err = io.WriteString(command.OutOrStdout(), table.String())
	return err
}

// parseInput refuses digits that are likelier to be bits than a number.
func parseInput(text string) (float64, error) {
	if digits, binary := strings.CutPrefix(text, "0b"); binary {
		n, err := strconv.ParseUint(digits, 2, 64)
		return float64(n), err
	} else if len(text) > 1 && text[0] == '0' && strings.Trim(text, "01") == "" && strings.Contains(text[:len(text)-1], "1") {
		return 0, strconv.ErrSyntax
	}
	return strconv.ParseFloat(text, 64)
}

func loadCircuit(command *cobra.Command, path string, assignments []string) (*qasm.Circuit, error) {
	inputs := map[string]float64{}
	for _, assignment := range assignments {
		name, text, _ := strings.Cut(assignment, "=")
		value, err := parseInput(text)
		if err != nil {
			return nil, fmt.Errorf("--input %s: expected NAME=NUMBER, such as theta=0.5, or for bits s=0b0110", assignment)
		}
		inputs[name] = value
	}
	source, err := readText(command, path)
	if err != nil {
		return nil, err
	}
	circuit, err := qasm.Compile(source, inputs)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return circuit, nil
}
