package provider

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/device/quantum"
	"github.com/reprise-grid/reprise/internal/device/runner"
	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

type (
	// Circuit is an OpenQASM program as a list of standard gates, measurements, delays and control flow.
	Circuit = qasm.Listing
	// Instruction is one step of a Circuit.
	Instruction = qasm.Instruction
	// Condition is a function of a Circuit's bits.
	Condition = qasm.Condition
)

// Command is what a researcher's program asks of a device.
type Command struct {
	// ID is JOB.PART.COMMAND, as `reprise commands` numbers them. Each row of a sweep is a Command of its own,
	// whose ID has .ROW after that. No command is ever run twice, even across restarts.
	ID string
	// Program is JSON: a string of OpenQASM for a quantum device, and an object for an analog one.
	Program json.RawMessage
	Shots   int
	Inputs  map[string]float64
	// Stream asks for each shot, through [Command.Shot] or [Command.Sampled].
	Stream bool
	// Deadline is when the window ends, unless it is cut short.
	Deadline time.Time
	// Fence is new each time that an agent starts. Equipment that several can reach should refuse one that it has seen replaced.
	Fence uint64
	// Seed is 63 random bits, new for each command. A simulator that draws its shots from them never repeats any, however it is restarted.
	Seed uint64

	device  *device
	task    *runner.Task
	circuit func() (*Circuit, error)
	// together is how many shots must fit in the window for any to be kept.
	together int
	streamed int
	// row is set in a sweep, and began or went on under those settings.
	row      *runner.Row
	settings []byte
	// packing, if set, takes the shots instead of the journal.
	packing *runner.Row
	// laterRows are those of its sweep, if any.
	laterRows iter.Seq[*Command]
	// needsLaterRows says that its result is lost unless they finish too.
	needsLaterRows bool
	// lostShot says why a shot could not be reported. It is the command's outcome, whatever Run returns.
	lostShot error
}

// Circuit reads the program, in any dialect that the simulated devices read, and binds its inputs.
func (c *Command) Circuit() (*Circuit, error) { return c.circuit() }

// Fits returns an error for Run to return if shots of that length would outlast the window. Sessions then split the command.
// The kit has already asked this for the durations in the device's target.
func (c *Command) Fits(shotSeconds float64) error { return c.task.CheckLength(c.together, shotSeconds) }

// LongestShot is the most seconds that [Command.Fits] accepts.
func (c *Command) LongestShot() float64 { return c.task.LongestShot(c.together) }

// Shot reports the next shot, if the command is streamed. A quantum device's has the key "bits", and an analog one's "phases".
// It waits while the journal is behind, and returns an error once the command is to stop. It is not safe for concurrent use.
// A shot that no program could read, such as one with a whole number from 2⁶³, fails the command.
func (c *Command) Shot(values map[string]any) error {
	if c.device.Streams { // Others' shots were not taken just now.
		c.renewSettings()
	}
	return cmp.Or(c.report(values), c.task.Work().Err())
}

// renewSettings gives the device's latest to what the command reports from here on.
func (c *Command) renewSettings() {
	switch latest := c.device.status.Load().settings; {
	case c.row != nil:
		if !bytes.Equal(latest, c.settings) {
			c.row.NoteSettings(latest)
		}
		c.settings = latest
	case c.Stream:
		c.task.SetSettings(latest)
	}
}

func (c *Command) report(values map[string]any) error {
	if c.lostShot != nil {
		return c.lostShot
	}
	if c.packing != nil {
		if c.lostShot = c.pack(values["bits"]); c.lostShot != nil {
			return c.lostShot
		}
	} else if c.Stream {
		shot := map[string]any{"shot": c.streamed}
		maps.Copy(shot, values)
		payload, err := readable(c.streamed, shot)
		if c.lostShot = err; err != nil {
			return err
		}
		c.task.Answer(model.FlagJSON, c.streamed, payload)
	}
	c.streamed++
	c.task.Shots.Store(int64(c.streamed))
	return nil
}

// pack takes bits of any type that JSON writes as a string.
func (c *Command) pack(value any) error {
	bits, isString := value.(string)
	if !isString {
		if text, err := json.Marshal(value); value == nil || err != nil || json.Unmarshal(text, &bits) != nil {
			return fmt.Errorf("shot %d has no bits, so it cannot be packed", c.streamed)
		}
	}
	return c.packing.Pack(bits)
}

// readable encodes a shot. A cell would drop one that it cannot read, and the rest would pass for a fair sample.
func readable(number int, shot map[string]any) ([]byte, error) {
	what := "shot " + strconv.Itoa(number)
	payload, err := encode(shot)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", what, err)
	}
	if tooDeep(payload) {
		return nil, fmt.Errorf("%s is nested more than %d deep", what, vm.MaxValueDepth)
	}
	return payload, usertext.CheckInts(what, string(payload))
}

func tooDeep(text []byte) bool {
	if bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) <= vm.MaxValueDepth {
		return false
	}
	tokens, depth := json.NewDecoder(bytes.NewReader(text)), 0
	for token, err := tokens.Token(); err == nil && depth <= vm.MaxValueDepth; token, err = tokens.Token() {
		switch token {
		case json.Delim('['), json.Delim('{'):
			depth++
		case json.Delim(']'), json.Delim('}'):
			depth--
		}
	}
	return depth > vm.MaxValueDepth
}

// Sampled takes all of a circuit's shots, reports those that Shot has not, and returns the outcome for Run to return. In a shot,
// the last register comes first, a space separates registers, and bit 0 of each is rightmost.
func (c *Command) Sampled(shots []string) (any, error) {
	if len(shots) != c.Shots {
		return nil, fmt.Errorf("the device took %d of %d shots", len(shots), c.Shots)
	}
	runner.Returned(c.task.Context())
	var seen runner.Tally
	for i, bits := range shots {
		if !seen.Add(bits) && !c.Stream {
			return nil, runner.TooLarge(seen.Fit(bits))
		}
		if i < c.streamed {
			continue
		}
		if err := cmp.Or(c.report(map[string]any{"bits": bits}), c.task.Context().Err()); err != nil {
			return nil, err
		}
	}
	return map[string]any{"counts": seen.Counts}, nil
}

func (dev *device) execute(t *runner.Task) (outcome []byte, err error) {
	defer dev.watchOverrun(t.Context())()
	r, err := t.Request()
	if err != nil {
		return nil, err
	}
	if r.IsSweep() {
		return dev.sweep(t, r)
	}
	t.Whole.Store(!r.Stream)
	if outcome, err = dev.carryOut(templateOf(r.Program).fill(dev.command(t, r))); len(outcome) > model.MaxOutcome && !r.Stream {
		return nil, runner.TooLarge(r.Shots * runner.ResultRoom / len(outcome))
	}
	return outcome, err
}

func idOf(t *runner.Task) string {
	cell := t.Command.Window.Cell
	return fmt.Sprintf("%d.%d.%d", cell.Job(), cell.Part(), t.Command.Tag)
}

func (dev *device) command(t *runner.Task, r runner.Request) *Command {
	window := t.Command.Window
	c := &Command{
		ID: idOf(t), Program: r.Program, Shots: r.Shots, Inputs: r.Inputs.Fixed, Stream: r.Stream,
		Deadline: time.Now().Add(t.Left()), Fence: window.Fence, Seed: rand.Uint64() >> 1,
		device: dev, task: t, together: r.Shots, circuit: sync.OnceValues(func() (*Circuit, error) { return dev.read(t, r) }),
	}
	if r.Stream && dev.Streams {
		c.together = 1
	}
	return c
}

// begin calls Run, unless the command cannot fit or is to stop.
func (dev *device) begin(c *Command, under *status) (any, error) {
	if c.Shots < 1 || c.Shots > quantum.MaxShots {
		return nil, fmt.Errorf("shots is %d; it must be from 1 to %d", c.Shots, quantum.MaxShots)
	}
	if err := c.Fits(c.leastShotSeconds(under.target)); err != nil {
		return nil, err
	}
	return dev.runFirst(c, under)
}

// carryOut returns a command's value as JSON.
func (dev *device) carryOut(c *Command) ([]byte, error) {
	t, under := c.task, dev.status.Load()
	run := dev.begin
	if ran, has := dev.ahead[c.ID]; has {
		delete(dev.ahead, c.ID)
		under, run = ran.status, func(c *Command, _ *status) (any, error) { return ran.outcome(c) }
	}
	t.Shots.Store(-1)
	t.SetSettings(under.settings)
	c.settings = under.settings
	value, err := run(c, under)
	if err = cmp.Or(c.lostShot, err); err != nil {
		return nil, err
	}
	// Unless each shot came with its settings, any of them may have been taken just now.
	if c.row == nil && (!c.Stream || c.streamed == 0) {
		if latest := dev.status.Load(); !bytes.Equal(latest.settings, c.settings) {
			t.SetLaterSettings(latest.settings)
		} else if latest.changes != under.changes { // They have changed back.
			t.SetLaterSettings(latest.previous)
		}
	} else if !dev.Streams || c.streamed == 0 {
		c.renewSettings()
	}
	return encode(value)
}

func (dev *device) read(t *runner.Task, r runner.Request) (*Circuit, error) {
	program, err := r.Circuit()
	if err != nil {
		return nil, err
	}
	var own []qasm.OwnGate
	for _, native := range dev.status.Load().target.GetInstructions() {
		if gate := (qasm.OwnGate{Name: native.Name, Qubits: int(native.Width), Params: int(native.Params)}); gate.Qubits > 0 && !slices.Contains(own, gate) {
			own = append(own, gate)
		}
	}
	circuit, err := program.List(t.Context(), r.Inputs.Fixed, own...)
	if err == nil && circuit.Qubits > dev.Size {
		return nil, fmt.Errorf("the circuit needs %d qubits, and %s has %d", circuit.Qubits, t.Device.GetName(), dev.Size)
	}
	return circuit, err
}

// leastShotSeconds leaves out what the device does not describe, and control flow. A program
// that the kit cannot read may still suit the device, so that is no error here.
func (c *Command) leastShotSeconds(target *reprisev1.DeviceTarget) float64 {
	if len(target.GetInstructions()) == 0 {
		return target.GetShotSeconds()
	}
	circuit, err := c.Circuit()
	if err != nil {
		return target.GetShotSeconds()
	}
	return target.GetShotSeconds() + longestPath(circuit, target)
}

func longestPath(circuit *Circuit, target *reprisev1.DeviceTarget) (longest float64) {
	seconds := map[string]float64{}
	for _, native := range target.GetInstructions() {
		seconds[fmt.Sprint(native.GetName(), native.GetQubits())] = native.GetSeconds()
	}
	units := map[string]float64{"dt": target.GetDt(), "ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1}
	free := make([]float64, circuit.Qubits)
	for _, instruction := range circuit.Instructions {
		length, described := seconds[fmt.Sprint(instruction.Name, instruction.Qubits)]
		switch {
		case instruction.Name == "delay":
			length = instruction.Params[0] * units[instruction.Unit]
		case !described:
			length = seconds[fmt.Sprint(instruction.Name, []int{})]
		}
		start := 0.0
		for _, qubit := range instruction.Qubits {
			start = max(start, free[qubit])
		}
		for _, qubit := range instruction.Qubits {
			free[qubit] = start + length
		}
		longest = max(longest, start+length)
	}
	return longest
}
