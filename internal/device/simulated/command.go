package simulated

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/analog"
	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/device/quantum"
	"github.com/reprise-grid/reprise/internal/device/runner"
)

type (
	quantumShot struct {
		Shot int    `json:"shot"`
		Bits string `json:"bits"`
	}
	quantumOutcome struct {
		// Counts is null if the shots were streamed, and it would be too large.
		Counts map[string]int `json:"counts"`
	}
	analogShot struct {
		Shot   int       `json:"shot"`
		Phases []float64 `json:"phases"`
	}
	analogOutcome struct {
		// Phases is the last shot. Samples is every shot, unless they were streamed.
		Phases  []float64   `json:"phases"`
		Samples [][]float64 `json:"samples"`
	}
)

// execute runs the command's shots, and returns the value of its outcome.
func (t *task) execute() (any, error) {
	r, err := t.Request()
	if err != nil {
		return nil, err
	}
	if t.wanted = r.Shots; r.IsSweep() {
		return t.Sweep(r, t.runRow, func(number int, row []byte) { t.answer(0, number, row) })
	}
	t.Whole.Store(!r.Stream)
	least := r.Shots
	if r.Stream {
		least = 1
	}
	if err := t.CheckLength(least, t.settings.shotSeconds); err != nil {
		return nil, err
	}
	if t.Device.GetDomain() == reprisev1.Domain_DOMAIN_QUANTUM {
		return t.runCircuit(r)
	}
	return t.runOscillators(r)
}

func (t *task) bind(r runner.Request) (*qasm.Circuit, error) {
	program, err := r.Circuit()
	if err != nil {
		return nil, err
	}
	circuit, err := program.BindContext(t.Context(), r.Inputs.Fixed)
	if err != nil {
		return nil, err
	}
	if circuit.Qubits > int(t.Device.GetSize()) {
		return nil, fmt.Errorf("the circuit's gates act on %d qubits, and %s has %d", circuit.Qubits, t.Device.GetName(), t.Device.GetSize())
	}
	return circuit, nil
}

func (t *task) runRow(_ int, r runner.Request) (*runner.Row, error) {
	if err := t.CheckLength(r.Shots, t.settings.shotSeconds); err != nil {
		return nil, err
	}
	circuit, err := t.bind(r)
	if err != nil {
		return nil, err
	}
	var sizes []int
	for _, register := range circuit.Registers {
		sizes = append(sizes, len(register.Cells))
	}
	if err := t.CheckRowSize(r, sizes); err != nil {
		return nil, err
	}
	if !r.Packed {
		outcome, err := t.count(circuit, r)
		return &runner.Row{Shots: r.Shots, Counts: outcome.Counts}, err
	}
	row := new(runner.Row)
	return row, quantum.Sample(t.Context(), circuit, r.Shots, t.settings.noise, t.random, func(bits string) error {
		return cmp.Or(row.Pack(bits), t.finishShot(nil))
	})
}

func (t *task) runCircuit(r runner.Request) (any, error) {
	circuit, err := t.bind(r)
	if err != nil {
		return nil, err
	}
	return t.count(circuit, r)
}

func (t *task) count(circuit *qasm.Circuit, r runner.Request) (quantumOutcome, error) {
	var seen runner.Tally
	err := quantum.Sample(t.Context(), circuit, r.Shots, t.settings.noise, t.random, func(bits string) error {
		fits := seen.Add(bits)
		if r.Stream {
			return t.finishShot(quantumShot{int(t.Shots.Load()), bits})
		}
		if !fits || seen.BoundToOverflow(r.Shots) {
			return runner.TooLarge(seen.Fit(bits))
		}
		return t.finishShot(nil)
	})
	return quantumOutcome{seen.Counts}, err
}

func (t *task) runOscillators(r runner.Request) (any, error) {
	if len(r.Inputs.Fixed) > 0 {
		return nil, errors.New("an analog program takes no inputs: put the numbers in the program")
	}
	problem, err := decodeProblem(r.Program)
	if err != nil {
		return nil, err
	}
	// Independent noises add in quadrature. A negative sigma stays, to be refused.
	problem.Sigma = math.Copysign(math.Hypot(problem.Sigma, t.settings.phaseNoise), problem.Sigma)
	const bytesPerPhase = 25 // at most
	if fit := runner.ResultRoom / (bytesPerPhase*len(problem.Omega) + len("[],")); !r.Stream && r.Shots > fit {
		return nil, runner.TooLarge(fit)
	}
	outcome := analogOutcome{Samples: [][]float64{}}
	err = analog.Run(t.Context(), problem, r.Shots, t.random, func(phases []float64) error {
		outcome.Phases = phases
		if r.Stream {
			return t.finishShot(analogShot{int(t.Shots.Load()), phases})
		}
		outcome.Samples = append(outcome.Samples, phases)
		return t.finishShot(nil)
	})
	return outcome, err
}

func decodeProblem(data []byte) (*analog.Problem, error) {
	var program struct {
		Omega     numbers   `json:"omega"`
		Couplings []numbers `json:"couplings"`
		K         schedule  `json:"k"`
		Ks        schedule  `json:"ks"`
		Sigma     float64   `json:"sigma"`
		Duration  float64   `json:"duration"`
		Initial   numbers   `json:"initial"`
	}
	program.K = schedule{{Value: 1}}
	if err := runner.DecodeStrictly(data, &program); err != nil {
		return nil, fmt.Errorf("an analog device's program is a dict with omega, couplings, k, ks, sigma, duration and initial: %w", err)
	}
	if err := checkKeysDiffer(data); err != nil {
		return nil, err
	}
	problem := &analog.Problem{
		Omega: program.Omega, K: analog.Schedule(program.K), Ks: analog.Schedule(program.Ks),
		Sigma: program.Sigma, Duration: program.Duration, Initial: program.Initial,
	}
	isIndex := func(x float64) bool { return x == math.Trunc(x) && math.Abs(x) <= math.MaxInt32 }
	for n, c := range program.Couplings {
		if len(c) != 3 || !isIndex(c[0]) || !isIndex(c[1]) {
			return nil, fmt.Errorf("coupling %d must be [i, j, strength], with whole numbers for i and j", n)
		}
		problem.Couplings = append(problem.Couplings, analog.Coupling{I: int(c[0]), J: int(c[1]), Strength: c[2]})
	}
	return problem, nil
}

// checkKeysDiffer refuses two spellings of one key. Decoding ignores case, so one value would hide the other.
func checkKeysDiffer(data []byte) error {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(data, &values); err != nil {
		return err
	}
	keys := slices.Sorted(maps.Keys(values))
	for i, key := range keys {
		for _, other := range keys[i+1:] {
			if strings.EqualFold(key, other) {
				return fmt.Errorf("%q and %q are one key of an analog program: give it once", key, other)
			}
		}
	}
	return nil
}

// numbers is a list in which None does not pass for 0.
type numbers []float64

func (n *numbers) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("[")) && bytes.Contains(data, []byte("null")) {
		return errors.New("a list of numbers holds None")
	}
	return json.Unmarshal(data, (*[]float64)(n))
}

// schedule is written as a constant, or as a list of [time, value] points.
type schedule analog.Schedule

var errBadSchedule = errors.New("k and ks are each a number, or a list of [time, value] points")

func (s *schedule) UnmarshalJSON(data []byte) error {
	var constant float64
	if string(data) == "null" { // It keeps its default.
		return nil
	} else if json.Unmarshal(data, &constant) == nil {
		*s = schedule{{Value: constant}}
		return nil
	}
	var points []numbers
	if json.Unmarshal(data, &points) != nil || len(points) == 0 {
		return errBadSchedule
	}
	*s = nil
	for _, point := range points {
		if len(point) != 2 {
			return errBadSchedule
		}
		*s = append(*s, analog.Point{Time: point[0], Value: point[1]})
	}
	return nil
}
