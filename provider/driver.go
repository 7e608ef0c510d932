package provider

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/runner"
	"github.com/reprise-grid/reprise/internal/node"
)

const (
	checkInterval = time.Second
	checkPatience = 30 * time.Second
	// maxChecks bounds the calls of one device's Check that are under way, so that those which hang do not pile up.
	maxChecks = 16
	// stopPatience is how long an abandoned command may keep its device before others' windows there are revoked.
	stopPatience = 5 * time.Second
)

var deviceName = regexp.MustCompile(`^[\pL\pN_.-]{1,64}$`)

// driver is the agent.Driver of a provider's devices.
type driver struct {
	*runner.Driver
	devices []*device
	stop    context.CancelFunc
	checks  sync.WaitGroup
	// waits are those that have ended since the last poll.
	waits []wait
}

// wait is a time for which a window's command was held up by an earlier window's.
type wait struct {
	window   *agent.Window
	from, to model.Time
}

type device struct {
	Device
	log *slog.Logger
	// checking has an element during a Check, so that an old answer cannot replace a newer one.
	checking chan struct{}
	// calls has an element for each Check that has not returned.
	calls  chan struct{}
	status atomic.Pointer[status]
	// unwell is why the latest check failed, if it did.
	unwell atomic.Pointer[error]
	// unwellAtStart is that as of the agent's start, until the first poll. Only the agent's thread uses it.
	unwellAtStart *error
	// kept says why the device is not free, while an abandoned command does not stop.
	kept atomic.Pointer[error]
	// downForHealth says that no operator took it down. Only the agent's thread uses it.
	downForHealth bool
	// user is the window whose command the device is at work on, if any.
	user atomic.Pointer[agent.Window]
	// queued is the window whose command has waited for another's since queuedAt, if any. Only the agent's thread uses them.
	queued   *agent.Window
	queuedAt model.Time
	// ahead has, by id, the circuits that the task aheadOf has run before their turns. Only the running command uses these.
	ahead   map[string]finished
	aheadOf *runner.Task
	paces   paces
}

type status struct {
	target   *reprisev1.DeviceTarget
	settings []byte
	// The settings have changed so many times, last from previous.
	changes  uint64
	previous []byte
}

func checkDevices(devices []Device) error {
	if len(devices) == 0 {
		return errors.New("an agent needs at least one device")
	}
	named := map[string]bool{}
	for _, dev := range devices {
		switch {
		case !deviceName.MatchString(dev.Name) || named[dev.Name]:
			return fmt.Errorf("device %q needs a name of its own, of up to 64 letters, digits, dots, dashes and underscores", dev.Name)
		case dev.Domain != reprisev1.Domain_DOMAIN_QUANTUM && dev.Domain != reprisev1.Domain_DOMAIN_ANALOG:
			return fmt.Errorf("device %s must be quantum or analog", dev.Name)
		case dev.Size < 1 || dev.Size > 1<<30 || dev.Run == nil || dev.Together > 1 && dev.RunTogether == nil:
			return fmt.Errorf("device %s needs a size of at least 1, and a function that runs commands", dev.Name)
		}
		named[dev.Name] = true
	}
	return nil
}

func describe(provider string, devices []Device) (descriptions []*reprisev1.Device) {
	for _, dev := range devices {
		descriptions = append(descriptions, &reprisev1.Device{Name: provider + "/" + dev.Name, Provider: provider, Domain: dev.Domain, Size: uint32(dev.Size)})
	}
	return descriptions
}

func newDriver(ctx context.Context, provider string, devices []Device, log *slog.Logger) (*driver, error) {
	if err := checkDevices(devices); err != nil {
		return nil, err
	}
	d := &driver{}
	for _, dev := range devices {
		d.devices = append(d.devices, &device{Device: dev, log: log.With("device", dev.Name), checking: make(chan struct{}, 1), calls: make(chan struct{}, maxChecks)})
	}
	d.Driver = runner.New(provider, describe(provider, devices))
	ctx, d.stop = context.WithCancel(ctx)
	// No command may come before the first description, which decides whether it fits. A device that gives none starts down.
	var first sync.WaitGroup
	for _, dev := range d.devices {
		dev.status.Store(&status{})
		first.Add(1)
		d.checks.Go(func() {
			dev.check(ctx)
			first.Done()
			dev.keepChecking(ctx)
		})
	}
	first.Wait()
	return d, nil
}

func (d *driver) Close() {
	d.stop()
	d.checks.Wait()
	d.Driver.Close()
}

func (d *driver) Target(device int) *reprisev1.DeviceTarget {
	return d.devices[device].status.Load().target
}

func (d *driver) StartsDown(device int) bool {
	dev := d.devices[device]
	dev.unwellAtStart = dev.unwell.Load()
	return dev.unwellAtStart != nil
}

func (d *driver) Start(now model.Time, command *agent.Command) {
	dev := d.devices[command.Window.Device]
	if user := dev.user.Load(); user != nil && user != command.Window {
		dev.queued, dev.queuedAt = command.Window, now
	}
	d.Launch(now, command, dev.run)
}

func (d *driver) Release(now model.Time, window *agent.Window) {
	d.endWait(now, d.devices[window.Device])
	d.AwaitLate(now, window)
	d.Driver.Release(now, window)
}

func (d *driver) endWait(now model.Time, dev *device) {
	if dev.queued != nil {
		d.waits, dev.queued = append(d.waits, wait{dev.queued, dev.queuedAt, now}), nil
	}
}

func (d *driver) Poll(now model.Time, report agent.Reporter) agent.Progress {
	for i, dev := range d.devices {
		switch cause := cmp.Or(dev.kept.Load(), dev.unwell.Load(), dev.unwellAtStart); {
		case cause != nil && !d.IsDown(i):
			d.Fail(agent.Outage{At: now, Devices: []int{i}, Reason: reprisev1.Reason_REASON_DEVICE_CRASH, Detail: fmt.Sprintf("%.200s", *cause)}, 0)
			dev.downForHealth = true
		case cause == nil && dev.downForHealth:
			d.Restore([]int{i})
			dev.downForHealth = false
		}
		dev.unwellAtStart = nil
		if user := dev.user.Load(); user == nil || user == dev.queued || d.IsDown(i) {
			d.endWait(now, dev)
		}
	}
	// These go before the news of an outage, after which the window's cell may give it up.
	for _, w := range d.waits {
		report.HeldUp(w.window, w.from, w.to)
	}
	d.waits = nil
	return d.Driver.Poll(now, report)
}

func (d *driver) Control(now model.Time, request *reprisev1.ControlDeviceRequest) error {
	if err := d.Driver.Control(now, request); err != nil {
		return err
	}
	named, err := d.Named(request.GetTarget())
	for _, i := range named {
		d.devices[i].downForHealth = false
	}
	return err
}

func (dev *device) keepChecking(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(checkInterval):
			dev.check(ctx)
		}
	}
}

// check reports whether the device works.
func (dev *device) check(ctx context.Context) bool {
	if dev.Check == nil {
		return true
	}
	select {
	case dev.checking <- struct{}{}:
		defer func() { <-dev.checking }()
	case <-ctx.Done():
		return false
	}
	said, err := dev.ask(ctx)
	latest := &status{target: said.Target}
	if err == nil && said.Settings != nil {
		latest.settings, err = encode(said.Settings)
	}
	switch {
	case ctx.Err() != nil:
	case err != nil:
		dev.fail(err)
	default:
		before := dev.status.Load()
		if latest.changes, latest.previous = before.changes, before.previous; !bytes.Equal(latest.settings, before.settings) {
			latest.changes, latest.previous = before.changes+1, before.settings
		}
		dev.status.Store(latest)
		dev.unwell.Store(nil)
	}
	return err == nil
}

// ask calls Check, and gives up on one that ignores its context.
func (dev *device) ask(ctx context.Context) (Status, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if runner.SleepAwake(checkPatience, ctx.Done()) {
			cancel(fmt.Errorf("it has not answered for %v", checkPatience))
		}
	}()
	select {
	case dev.calls <- struct{}{}:
	case <-ctx.Done():
		return Status{}, context.Cause(ctx)
	}
	var said Status
	answered := make(chan error, 1)
	go func() {
		var err error
		said, err = dev.Check(ctx)
		<-dev.calls
		answered <- err
	}()
	select {
	case err := <-answered:
		return said, err
	case <-ctx.Done():
		return Status{}, context.Cause(ctx)
	}
}

// watchOverrun takes the device down if a command goes on after it is abandoned, until the function returned is called.
// Later windows are then revoked by a fault and refunded, and do not pass unused.
func (dev *device) watchOverrun(abandoned context.Context) (returned func()) {
	over := make(chan struct{})
	var watch sync.WaitGroup
	watch.Go(func() {
		select {
		case <-over:
			return
		case <-abandoned.Done():
		}
		if runner.SleepAwake(stopPatience, over) {
			cause := fmt.Errorf("a command has not stopped %v after its window", stopPatience)
			dev.log.Warn("the device is down", "cause", cause)
			dev.kept.Store(&cause)
		}
	})
	return func() {
		close(over)
		watch.Wait()
		dev.kept.Store(nil)
	}
}

func (dev *device) fail(cause error) {
	if dev.unwell.Swap(&cause) == nil {
		dev.log.Warn("the device is down", "cause", cause)
	}
}

// run gives a command its outcome, unless the device goes down under it.
func (dev *device) run(t *runner.Task) {
	dev.user.Store(t.Command.Window)
	defer dev.user.Store(nil)
	if dev.aheadOf != t {
		dev.ahead, dev.aheadOf = nil, nil
	}
	outcome, err := dev.execute(t)
	if err == nil {
		t.Answer(model.FlagLast|model.FlagJSON, max(dev.Together, 0), outcome) // The key tells a session how many to send.
		return
	}
	if errors.Is(err, node.ErrDevicesLost) {
		return // It may have run.
	}
	ofJob, isOfJob := errors.AsType[jobError](err)
	isBesideResults := t.Delivers() && (isOfJob || t.GoesOn())
	if ofJob.stopped || t.Work().Err() != nil && !isBesideResults {
		t.Answer(model.FlagLast|model.FlagTimeout, 0, nil)
		return
	}
	if isOfJob || isBesideResults {
		t.Fail(err)
		return
	}
	// However slow the check, the error must come inside the window.
	patience, cancel := context.WithTimeout(t.Context(), t.Left()/2)
	defer cancel()
	if !dev.check(patience) && patience.Err() == nil {
		// The next poll abandons it. An outage that ends sooner leaves the error to stand.
		t.Sleep(min(checkInterval, t.Left()) / 2)
	}
	t.Fail(err)
}
