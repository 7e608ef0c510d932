// Package runner is the part of a driver that runs each command on a goroutine of its own. The simulated
// devices and the provider kit are both built on it, so they keep windows and refuse long commands alike.
package runner

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

// PollInterval is how often running commands are checked for answers.
const PollInterval = time.Millisecond

// Driver is all of an agent.Driver but Start, which its owner writes with [Driver.Launch].
type Driver struct {
	provider string
	devices  []*device
	// news holds failures and recoveries, in order, until the next poll.
	news    []func(agent.Reporter)
	late    []*late
	workers sync.WaitGroup
	wake    func()
	closing chan struct{}
}

type device struct {
	description *reprisev1.Device
	task        *Task // the running command, if any
	// busy is held by a command's goroutine. An abandoned one may take a while to stop, and the next waits for it.
	busy sync.Mutex
	user atomic.Pointer[Task]
	// launched counts the goroutines that hold it or wait for it.
	launched atomic.Int32
	// announced are the settings that the open window has been told.
	announced []byte
	// spent is the latest window that has ended early for its commands.
	spent *agent.Window

	down bool
	// backAt is when a device that is down recovers by itself, or 0.
	backAt model.Time
}

// New returns a driver whose devices are all up.
func New(provider string, devices []*reprisev1.Device) *Driver {
	d := &Driver{provider: provider, wake: func() {}, closing: make(chan struct{})}
	for _, description := range devices {
		d.devices = append(d.devices, &device{description: description})
	}
	return d
}

// WakeWith implements agent.Waker.
func (d *Driver) WakeWith(wake func()) { d.wake = wake }

// Close stops every running command and waits for it. Call it once the agent has stopped.
func (d *Driver) Close() {
	close(d.closing)
	for _, dev := range d.devices {
		dev.abandon()
	}
	for _, l := range d.late {
		l.task.cancel()
	}
	d.workers.Wait()
}

// Closing takes a context that stems from a command's. The channel is closed once the agent has stopped, and only waits for commands to return.
func Closing(ctx context.Context) <-chan struct{} { return taskOf(ctx).closing }

// Describe implements agent.Driver.
func (d *Driver) Describe() (provider string, devices []*reprisev1.Device) {
	for _, dev := range d.devices {
		devices = append(devices, dev.description)
	}
	return d.provider, devices
}

// Acquire implements agent.Driver.
func (d *Driver) Acquire(_ model.Time, window *agent.Window) {
	d.devices[window.Device].announced = nil
}

// Release implements agent.Driver.
func (d *Driver) Release(now model.Time, window *agent.Window) {
	dev := d.devices[window.Device]
	if t := dev.task; t != nil && t.Delivers() {
		d.hearOut(now, dev)
	} else if t != nil {
		t.failIfOverlong(now)
		d.keepAnswers(dev, t)
	}
	dev.abandon()
}

// keepAnswers is for a command that is about to be abandoned. What it has finished still counts.
func (d *Driver) keepAnswers(dev *device, t *Task) {
	announced := dev.announced
	d.news = append(d.news, func(report agent.Reporter) { dev.report(t, report, &announced) })
}

// Stop implements agent.Stopper, by ending [Task.Work]. A simulator does not watch that, since no successor can reach it.
func (d *Driver) Stop(command *agent.Command) {
	if t := d.devices[command.Window.Device].task; t != nil {
		t.stop()
	}
}

func (dev *device) report(t *Task, to agent.Reporter, announced *[]byte) (finished bool) {
	return t.report(to, announced, func(a *answer) {
		if a.Flags&model.FlagLast != 0 && a.command.MayEndEarly && model.EndsWindow(a.Flags, a.Payload) {
			dev.spent = t.window
		}
	})
}

func (dev *device) abandon() {
	if dev.task != nil {
		dev.task.cancel()
		dev.task = nil
	}
}

// Launch calls run on another goroutine, once the device is free, unless the command has been abandoned by then or is passed over.
// It calls that again for each command that the task has joined.
func (d *Driver) Launch(now model.Time, command *agent.Command, run func(*Task)) {
	dev := d.devices[command.Window.Device]
	if dev.down {
		return // the next poll says so
	}
	t := newTask(now, command, dev.description)
	t.closing = d.closing
	if dev.task = t; command.Withdrawn {
		t.Fail(errWithdrawn)
		return
	} else if dev.spent == command.Window || command.Window.Spent {
		t.Fail(errSpent)
		return
	}
	dev.launched.Add(1)
	d.workers.Go(func() {
		defer d.wake()
		defer dev.launched.Add(-1)
		dev.busy.Lock()
		defer dev.busy.Unlock()
		dev.user.Store(t)
		defer dev.user.Store(nil)
		if isPassedOver(command) {
			t.Fail(errPassedOver)
			return
		}
		t.AwaitNews(t.ctx)
		for goesOn := t.ctx.Err() == nil && t.Left() > 0; goesOn; goesOn = t.advance() {
			t.carryOut(run)
		}
	})
}

// Occupied implements agent.Occupier.
func (d *Driver) Occupied(device int) bool { return d.devices[device].launched.Load() > 0 }

// Outstays implements agent.Occupier.
func (d *Driver) Outstays(device int) *agent.Window {
	dev := d.devices[device]
	if user := dev.user.Load(); user != nil && user != dev.task {
		return user.window
	}
	return nil
}

// Poll implements agent.Driver.
func (d *Driver) Poll(now model.Time, report agent.Reporter) agent.Progress {
	var recovered []int
	for i, dev := range d.devices {
		if dev.backAt != 0 && now >= dev.backAt {
			recovered = append(recovered, i)
		}
	}
	d.Restore(recovered)
	for _, tell := range d.news {
		tell(report)
	}
	d.news = nil
	progress := agent.Progress{Through: now}
	d.reportLate(now, report, &progress)
	for _, dev := range d.devices {
		isRunning := dev.launched.Load() > 0 // A task may end without an outcome.
		if dev.task != nil && dev.report(dev.task, report, &dev.announced) {
			dev.abandon()
		}
		if dev.task != nil {
			dev.task.polledAt = now
			dev.task.agentPulse.beat()
			dev.task.runErrand(report)
			progress.Delivering = progress.Delivering || isRunning && dev.task.Delivers()
			progress.WakeBy(now + model.Time(PollInterval))
		}
		progress.WakeBy(dev.backAt)
	}
	return progress
}

// IsDown reports whether a device has failed, and not been restored.
func (d *Driver) IsDown(device int) bool { return d.devices[device].down }

// Fail takes devices down until a time, or with 0, until they are restored.
func (d *Driver) Fail(outage agent.Outage, until model.Time) {
	for _, i := range outage.Devices {
		dev := d.devices[i]
		if t := dev.task; t != nil && t.Delivers() {
			d.hearOut(outage.At, dev)
		} else if t != nil {
			d.keepAnswers(dev, t)
		}
		dev.abandon()
		dev.down, dev.backAt = true, until
	}
	d.news = append(d.news, func(report agent.Reporter) { report.Outage(outage) })
}

// Restore brings devices back.
func (d *Driver) Restore(devices []int) {
	if len(devices) == 0 {
		return
	}
	for _, i := range devices {
		d.devices[i].down, d.devices[i].backAt = false, 0
	}
	d.news = append(d.news, func(report agent.Reporter) { report.Up(devices) })
}

// Named returns the device of that name, or all if it is the provider's.
func (d *Driver) Named(name string) (devices []int, err error) {
	for i, dev := range d.devices {
		if name == d.provider || name == dev.description.GetName() {
			devices = append(devices, i)
		}
	}
	if len(devices) == 0 {
		return nil, fmt.Errorf("provider %s has no device %q", d.provider, name)
	}
	return devices, nil
}

// Control implements agent.Driver, for the actions fail and restore.
func (d *Driver) Control(now model.Time, request *reprisev1.ControlDeviceRequest) error {
	targets, err := d.Named(request.GetTarget())
	if err != nil {
		return err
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
		d.Fail(outage, outage.Until)
	case "restore":
		d.Restore(targets)
	default:
		return fmt.Errorf("there is no action %q; use fail, restore or, on a simulated device, set", request.GetAction())
	}
	return nil
}
