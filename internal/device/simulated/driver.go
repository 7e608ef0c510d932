// Package simulated is the device driver for the quantum and analog simulators.
// It adds what real devices have besides physics: shots that take time,
// distrusted results, timeouts, crashes and outages, all under an operator's control.
package simulated

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/analog"
	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/device/runner"
)

const (
	// DefaultQubits keeps one device's state vector to 16 MiB.
	DefaultQubits = 20
	// MaxDevices bounds the devices of each domain in one driver.
	MaxDevices = 4096
)

// Config describes one provider.
type Config struct {
	Provider string
	// Quantum and Analog count the devices. They are named like "provider/q0"
	// and "provider/a0".
	Quantum, Analog int
	// Qubits is the size of the quantum devices. 0 means DefaultQubits.
	Qubits int
	// Settings overrides defaults on every device, by the names that an operator uses.
	Settings map[string]float64
}

// Driver is an agent.Driver. Each command runs on a goroutine of its own.
type Driver struct {
	*runner.Driver
	devices []*device
	random  *rand.Rand
}

type device struct {
	domain   reprisev1.Domain
	settings settings
	// crashAt is when the device next crashes, or 0 if that has not been drawn.
	crashAt model.Time
}

// New returns a driver whose devices are all up.
func New(config Config) (*Driver, error) {
	if config.Qubits == 0 {
		config.Qubits = DefaultQubits
	}
	switch {
	case config.Provider == "" || strings.Contains(config.Provider, "/") || !utf8.ValidString(config.Provider):
		return nil, fmt.Errorf("provider %q needs a name without a slash", config.Provider)
	case min(config.Quantum, config.Analog) < 0 || max(config.Quantum, config.Analog) > MaxDevices || config.Quantum+config.Analog == 0:
		return nil, fmt.Errorf("provider %s needs at least one device, and at most %d of each kind", config.Provider, MaxDevices)
	case config.Qubits < 1 || config.Qubits > qasm.MaxActiveQubits:
		return nil, fmt.Errorf("a simulated device has from 1 to %d qubits, not %d", qasm.MaxActiveQubits, config.Qubits)
	}
	initial, err := defaults.with(config.Settings)
	if err != nil {
		return nil, err
	}
	d := &Driver{random: newRandom()}
	var descriptions []*reprisev1.Device
	add := func(count int, prefix string, domain reprisev1.Domain, size int) {
		for i := range count {
			d.devices = append(d.devices, &device{domain: domain, settings: initial})
			descriptions = append(descriptions, &reprisev1.Device{
				Name: fmt.Sprintf("%s/%s%d", config.Provider, prefix, i), Provider: config.Provider, Domain: domain, Size: uint32(size),
			})
		}
	}
	add(config.Quantum, "q", reprisev1.Domain_DOMAIN_QUANTUM, config.Qubits)
	add(config.Analog, "a", reprisev1.Domain_DOMAIN_ANALOG, analog.MaxOscillators)
	d.Driver = runner.New(config.Provider, descriptions)
	return d, nil
}

// newRandom is never seeded alike twice: device noise is the one thing that
// only the journal can repeat.
func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// Start implements agent.Driver. A simulator carries nothing over from one command to
// the next, and only its own agent can reach it, so there is nothing to reset or fence.
func (d *Driver) Start(now model.Time, command *agent.Command) {
	settings := d.devices[command.Window.Device].settings
	d.Launch(now, command, func(t *runner.Task) {
		(&task{Task: t, settings: settings, random: newRandom()}).run()
	})
}

// Poll implements agent.Driver.
func (d *Driver) Poll(now model.Time, report agent.Reporter) agent.Progress {
	for i, dev := range d.devices {
		if !d.IsDown(i) && dev.crashAt != 0 && now >= dev.crashAt {
			crash := agent.Outage{At: now, Devices: []int{i}, Reason: reprisev1.Reason_REASON_DEVICE_CRASH, Detail: "injected crash"}
			d.Fail(crash, now+max(1, model.Time(seconds(dev.settings.downSeconds))))
		}
		if d.IsDown(i) {
			dev.crashAt = 0
		}
	}
	progress := d.Driver.Poll(now, report)
	for i, dev := range d.devices {
		if rate := dev.settings.crashesPerHour; !d.IsDown(i) && dev.crashAt == 0 && rate > 0 {
			const longestHours = 1e5 // keeps a tiny rate from overflowing the clock
			dev.crashAt = now + model.Time(min(d.random.ExpFloat64()/rate, longestHours)*float64(time.Hour))
		}
		progress.WakeBy(dev.crashAt)
	}
	return progress
}

// Control implements agent.Driver.
func (d *Driver) Control(now model.Time, request *reprisev1.ControlDeviceRequest) error {
	if request.GetAction() != "set" {
		return d.Driver.Control(now, request)
	}
	targets, err := d.Named(request.GetTarget())
	if err != nil {
		return err
	}
	return d.set(targets, request.GetSettings())
}

// set changes all the devices or, since a change is valid for all or none, none.
func (d *Driver) set(devices []int, changes map[string]float64) error {
	if len(changes) == 0 {
		return errors.New("set needs at least one setting, such as readout_error=0.05")
	}
	for _, i := range devices {
		dev := d.devices[i]
		changed, err := dev.settings.with(changes)
		if err != nil {
			return err
		}
		dev.settings, dev.crashAt = changed, 0 // drawn again, at the new rate
	}
	return nil
}
