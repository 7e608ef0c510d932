package simulated

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/device/quantum"
)

// The simulator has no notion of time within a shot. It states durations typical
// of superconducting devices, so that a compiler can schedule circuits for it.
const (
	timeStep        = 1e-9
	oneQubitSeconds = 32e-9
	// perControlSeconds is for each qubit of a gate after its first.
	perControlSeconds = 64e-9
	measureSeconds    = 1e-6
)

// A gate's stated error is its average infidelity, as in Qiskit: d/(d+1) of the chance of a Pauli error, in d dimensions.
// For one that is simulated as a sequence, it neglects that two errors may cancel.
func nativeInstructions(noise quantum.Noise) (natives []*reprisev1.NativeInstruction) {
	timed := func(name string, seconds float64, rate *float64) {
		natives = append(natives, &reprisev1.NativeInstruction{Name: name, Seconds: &seconds, Error: rate})
	}
	for name, qubits := range qasm.StandardGates {
		dimensions := float64(int(1) << qubits)
		rate := new(noise.InAny(qasm.StandardSteps()[name]) * dimensions / (dimensions + 1))
		timed(name, max(oneQubitSeconds, float64(qubits-1)*perControlSeconds), rate)
	}
	timed("measure", measureSeconds, &noise.Readout)
	timed("reset", measureSeconds, nil)
	for _, name := range []string{"delay", "if_else", "while_loop", "for_loop", "switch_case", "box", "break_loop", "continue_loop"} {
		natives = append(natives, &reprisev1.NativeInstruction{Name: name})
	}
	return natives
}

// Target implements agent.Describer. A quantum device has every standard gate, between any qubits.
func (d *Driver) Target(device int) *reprisev1.DeviceTarget {
	dev := d.devices[device]
	if dev.domain != reprisev1.Domain_DOMAIN_QUANTUM {
		return &reprisev1.DeviceTarget{ShotSeconds: dev.settings.shotSeconds}
	}
	return &reprisev1.DeviceTarget{ShotSeconds: dev.settings.shotSeconds, Dt: timeStep, Instructions: nativeInstructions(dev.settings.noise)}
}
