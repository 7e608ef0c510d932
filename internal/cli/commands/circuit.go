package commands

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/device/quantum"
)

type circuitOptions struct {
	inputs []string
	sweep  string
	exact  bool
	shots  int
	seed   uint64
	noise  quantum.Noise
	json   bool
}

// circuitReport is the command's JSON, or that of each of a sweep's "rows". When sampling, the probabilities are
// the observed shares.
type circuitReport struct {
	Inputs        map[string]float64 `json:"inputs,omitempty"`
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
			"  reprise circuit ansatz.qasm --input theta=-0.22 --shots 4096 --readout-error 0.01 --json\n" +
			"  reprise circuit ansatz.qasm --input theta=0,0.1,0.2 --exact\n" +
			"  reprise circuit ansatz.qasm --sweep angles.csv --json",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if !command.Flags().Changed("seed") {
				options.seed = rand.Uint64()
			}
			return options.run(command, args[0])
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.inputs, "input", nil, "a value for one of the circuit's inputs, as `NAME=VALUE`, or with commas, one for each row of a sweep")
	flags.StringVar(&options.sweep, "sweep", "", "run the circuit for each row of this CSV `FILE`, whose first line names inputs")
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
	inputs, err := o.readInputs(command)
	if err != nil {
		return err
	}
	source, err := readText(command, path)
	if err != nil {
		return err
	}
	rows, err := o.simulate(command, source, inputs)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", path, err)
	case o.json && len(inputs.Swept) > 0:
		return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"rows": rows})
	case o.json:
		return json.NewEncoder(command.OutOrStdout()).Encode(rows[0])
	}
	var table strings.Builder
	for number, row := range rows {
		row.print(&table, number)
	}
	_, err = io.WriteString(command.OutOrStdout(), table.String())
	return err
}

func (o *circuitOptions) simulate(command *cobra.Command, source string, inputs qasm.Inputs) ([]circuitReport, error) {
	count, err := inputs.Rows()
	if err != nil {
		return nil, err
	}
	program, err := qasm.Parse(source)
	if err != nil {
		return nil, err
	}
	rows, random := make([]circuitReport, count), rand.New(rand.NewPCG(o.seed, 0))
	for number := range rows {
		circuit, err := program.BindContext(command.Context(), inputs.Row(number))
		if err == nil {
			rows[number], err = o.report(command.Context(), circuit, random)
		}
		if err != nil && len(inputs.Swept) > 0 {
			return nil, fmt.Errorf("row %d: %w", number, err)
		} else if err != nil {
			return nil, err
		}
		if number == 0 && len(circuit.Registers) == 0 {
			command.PrintErrln("note: the circuit declares no bits, so its one outcome is empty; add measurements")
		}
		rows[number].Inputs = qasm.Inputs{Swept: inputs.Swept}.Row(number)
	}
	return rows, nil
}

func (o *circuitOptions) report(ctx context.Context, circuit *qasm.Circuit, random *rand.Rand) (report circuitReport, err error) {
	report = circuitReport{Probabilities: map[string]float64{}, Counts: map[string]int{}, Qubits: circuit.Qubits}
	if o.exact {
		report.Probabilities, err = quantum.Exact(ctx, circuit)
		return report, err
	}
	return report, quantum.Sample(ctx, circuit, o.shots, o.noise, random, func(outcome string) error {
		report.Counts[outcome]++
		report.Probabilities[outcome] = float64(report.Counts[outcome]) / float64(o.shots)
		return nil
	})
}

func (r circuitReport) print(table *strings.Builder, number int) {
	if len(r.Inputs) > 0 {
		fmt.Fprintf(table, "row %d:", number)
		for _, name := range slices.Sorted(maps.Keys(r.Inputs)) {
			fmt.Fprintf(table, " %s=%v", name, r.Inputs[name])
		}
		table.WriteByte('\n')
	}
	for _, outcome := range slices.Sorted(maps.Keys(r.Probabilities)) {
		fmt.Fprintf(table, "%s  %.9f", outcome, r.Probabilities[outcome])
		if len(r.Counts) > 0 {
			fmt.Fprintf(table, "  %d", r.Counts[outcome])
		}
		table.WriteByte('\n')
	}
}
