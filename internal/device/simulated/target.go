package simulated

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/qasm"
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

var nativeInstructions = func() (natives []*reprisev1.NativeInstruction) {
	timed := func(name string, seconds float64) {
		natives = append(natives, &reprisev1.NativeInstruction{Name: name, Seconds: &seconds})
	}
	for name, qubits := range qasm.StandardGates {
		timed(name, max(oneQubitSeconds, float64(qubits-1)*perControlSeconds))
	}
	timed("measure", measureSeconds)
	timed("reset", measureSeconds)
	for _, name := range []string{"delay", "if_else", "while_loop", "for_loop", "switch_case", "box", "break_loop", "continue_loop"} {
		natives = append(natives, &reprisev1.NativeInstruction{Name: name})
	}
	return natives
}()

// Target implements agent.Describer. A quantum device has every standard gate, between any qubits.
func (d *Driver) Target(device int) *reprisev1.DeviceTarget {
	dev := d.devices[device]
	if dev.domain != reprisev1.Domain_DOMAIN_QUANTUM {
		return &reprisev1.DeviceTarget{ShotSeconds: dev.settings.shotSeconds}
	}
	return &reprisev1.DeviceTarget{ShotSeconds: dev.settings.shotSeconds, Dt: timeStep, Instructions: nativeInstructions}
}
