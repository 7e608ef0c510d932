// Package simulated is the device driver for the quantum and analog simulators.
// It adds what real devices have besides physics: shots that take time,
// distrusted results, timeouts, crashes and outages, all under an operator's control.
package simulated

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/analog"
	"github.com/reprise-grid/reprise/internal/device/qasm"
)

const (
	// DefaultQubits keeps one device's state vector to 16 MiB.
	DefaultQubits = 20
	// MaxDevices bounds the devices of each domain in one driver.
	MaxDevices = 4096

	// pollInterval is how often running commands are checked for answers.
	pollInterval = model.Time(time.Millisecond)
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
	provider string
	devices  []*device
	// news holds failures and recoveries, in order, until the next poll.
	news    []func(agent.Reporter)
	random  *rand.Rand
	workers sync.WaitGroup
}

type device struct {
	description *reprisev1.Device
	settings    settings
	announced   settings // those of the latest command
	task        *task    // the running command, if any
	// busy is held by a command's goroutine. An abandoned one may take a moment
	// to stop, and two state vectors at once would double the memory.
	busy sync.Mutex

	down bool
	// changeAt is when the device next crashes or, if it is down, recovers. It
	// is 0 for never.
	changeAt model.Time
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
	d := &Driver{provider: config.Provider, random: newRandom()}
	add := func(count int, prefix string, domain reprisev1.Domain, size int) {
		for i := range count {
			d.devices = append(d.devices, &device{settings: initial, description: &reprisev1.Device{
				Name: fmt.Sprintf("%s/%s%d", d.provider, prefix, i), Provider: d.provider, Domain: domain, Size: uint32(size),
			}})
		}
	}
	add(config.Quantum, "q", reprisev1.Domain_DOMAIN_QUANTUM, config.Qubits)
	add(config.Analog, "a", reprisev1.Domain_DOMAIN_ANALOG, analog.MaxOscillators)
	return d, nil
}

// newRandom is never seeded alike twice: device noise is the one thing that
// only the journal can repeat.
func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// Close stops every running command and waits for it. Call it once the agent has stopped.
func (d *Driver) Close() {
	for _, dev := range d.devices {
		dev.abandon()
	}
	d.workers.Wait()
}

// Describe implements agent.Driver.
func (d *Driver) Describe() (provider string, devices []*reprisev1.Device) {
	for _, dev := range d.devices {
		devices = append(devices, dev.description)
	}
	return d.provider, devices
}

// Acquire implements agent.Driver. A simulator carries nothing over from one
// command to the next, and only its own agent can reach it, so there is nothing
// to reset or fence.
func (d *Driver) Acquire(model.Time, *agent.Window) {}

// Release implements agent.Driver.
func (d *Driver) Release(now model.Time, window *agent.Window) {
	dev := d.devices[window.Device]
	if t := dev.task; t != nil {
		t.failIfOverlong(now)
		// What it finished before the window ended still counts.
		d.news = append(d.news, func(report agent.Reporter) { t.report(report) })
	}
	dev.abandon()
}

func (dev *device) abandon() {
	if dev.task != nil {
		dev.task.cancel()
		dev.task = nil
	}
}

// Start implements agent.Driver.
func (d *Driver) Start(now model.Time, command *agent.Command) {
	dev := d.devices[command.Window.Device]
	if dev.down {
		return // the next poll says so
	}
	t := newTask(now, command, dev)
	t.announces = command.Number == 1 || dev.announced != dev.settings
	dev.task, dev.announced = t, dev.settings
	d.workers.Go(func() {
		dev.busy.Lock()
		defer dev.busy.Unlock()
		t.run()
	})
}

// Poll implements agent.Driver.
func (d *Driver) Poll(now model.Time, report agent.Reporter) agent.Progress {
	d.crashAndRecover(now)
	for _, tell := range d.news {
		tell(report)
	}
	d.news = nil
	progress := agent.Progress{Through: now}
	wake := func(at model.Time) {
		if at != 0 && (progress.Next == 0 || at < progress.Next) {
			progress.Next = at
		}
	}
	for _, dev := range d.devices {
		if dev.task != nil && dev.task.report(report) {
			dev.abandon()
		}
		if dev.task != nil {
			wake(now + pollInterval)
		}
		wake(dev.changeAt)
	}
	return progress
}

func (d *Driver) crashAndRecover(now model.Time) {
	var recovered []int
	for i, dev := range d.devices {
		switch {
		case dev.changeAt == 0 || now < dev.changeAt:
		case dev.down:
			recovered = append(recovered, i)
		default:
			crash := agent.Outage{At: now, Devices: []int{i}, Reason: reprisev1.Reason_REASON_DEVICE_CRASH, Detail: "injected crash"}
			d.fail(crash, now+model.Time(seconds(dev.settings.downSeconds)))
		}
	}
	d.restore(recovered)
	for _, dev := range d.devices {
		if rate := dev.settings.crashesPerHour; !dev.down && dev.changeAt == 0 && rate > 0 {
			const longestHours = 1e5 // keeps a tiny rate from overflowing the clock
			dev.changeAt = now + model.Time(min(d.random.ExpFloat64()/rate, longestHours)*float64(time.Hour))
		}
	}
}

// fail takes devices down until a time, or with 0, until they are restored.
func (d *Driver) fail(outage agent.Outage, until model.Time) {
	for _, i := range outage.Devices {
		dev := d.devices[i]
		dev.abandon()
		dev.down, dev.changeAt = true, until
	}
	d.news = append(d.news, func(report agent.Reporter) { report.Outage(outage) })
}

func (d *Driver) restore(devices []int) {
	if len(devices) == 0 {
		return
	}
	for _, i := range devices {
		d.devices[i].down, d.devices[i].changeAt = false, 0
	}
	d.news = append(d.news, func(report agent.Reporter) { report.Up(devices) })
}

// Control implements agent.Driver.
func (d *Driver) Control(now model.Time, request *reprisev1.ControlDeviceRequest) error {
	var targets []int
	for i, dev := range d.devices {
		if request.GetTarget() == d.provider || request.GetTarget() == dev.description.GetName() {
			targets = append(targets, i)
		}
	}
	if len(targets) == 0 {
		return fmt.Errorf("provider %s has no device %q", d.provider, request.GetTarget())
	}
	switch request.GetAction() {
	case "fail":
		outage := agent.Outage{
			At: now, Devices: targets, Reason: reprisev1.Reason_REASON_DEVICE_CRASH, Detail: "injected by an operator", ForGood: request.GetForGood(),
		}
		if request.GetTarget() == d.provider {
			outage.Reason = reprisev1.Reason_REASON_PROVIDER_OUTAGE
		}
		if ms := request.GetForMs(); ms > 0 {
			outage.Until = now + model.Time(ms)*model.Time(time.Millisecond)
		}
		d.fail(outage, outage.Until)
	case "restore":
		d.restore(targets)
	case "set":
		return d.set(targets, request.GetSettings())
	default:
		return fmt.Errorf("there is no action %q; use fail, restore or set", request.GetAction())
	}
	return nil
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
		dev.settings = changed
		if !dev.down {
			dev.changeAt = 0 // drawn again, at the new rate
		}
	}
	return nil
}
