package load

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// A provider's devices: one takes commands, some stream results, and some are only held.
const (
	commanded        = 0
	firstStreaming   = 1
	streamingDevices = 2
	firstHeld        = firstStreaming + streamingDevices
	heldDevices      = 4
	deviceCount      = firstHeld + heldDevices

	pollEvery = 10 * time.Millisecond
)

// StartAgent connects the n-th provider's driver to the cluster, and returns how to stop its agent.
type StartAgent func(n int, provider string, driver agent.Driver) (stop func(), err error)

// Provider is a device provider whose agent runs in this process.
type Provider struct {
	// Name is the provider's, and the Sender of its results.
	Name string

	load   *Load
	number int
	quiet  atomic.Bool
	// paused is locked to stop the agent's thread at its next poll.
	paused sync.Mutex
	// failed has a bit for each device that should be down.
	failed atomic.Uint32
	driver *driver
	stop   func()
}

func (l *Load) startProviders(ctx context.Context) error {
	for n, suffix := range []string{"-a", "-b"} {
		p := &Provider{Name: l.name + suffix, load: l, number: n}
		l.Providers = append(l.Providers, p)
		if err := p.Start(); err != nil {
			return err
		}
	}
	return Await(ctx, func() error { return l.DevicesUp(ctx) })
}

// DevicesUp says what is wrong unless the grid lists every device of the load's providers as working.
func (l *Load) DevicesUp(ctx context.Context) error {
	listed, err := client.Call(ctx, l.API, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
	missing := len(l.Providers) * deviceCount
	for _, device := range listed.GetDevices() {
		if ours := strings.HasPrefix(device.Name, l.name); ours && !device.Down {
			missing--
		} else if device.Down && device.Name == l.Simulated {
			missing++
		}
	}
	if err == nil && missing > 0 {
		return fmt.Errorf("%d devices are not up", missing)
	}
	return err
}

func (p *Provider) device(index int) string { return fmt.Sprintf("%s/d%d", p.Name, index) }

// Start starts a new incarnation of the agent.
func (p *Provider) Start() (err error) {
	p.driver = &driver{Provider: p, unsaved: map[*agent.Window][]*trace.Input{}}
	p.stop, err = p.load.StartAgent(p.number, p.Name, p.driver)
	return err
}

// Kill stops the agent, which forgets the results that it has not seen saved.
func (p *Provider) Kill() {
	if p.stop == nil {
		return
	}
	p.stop()
	p.stop = nil
	p.warn()
	p.load.Recorder.Edit(func(*trace.Trace) {
		for _, inputs := range p.driver.unsaved {
			for _, in := range inputs {
				in.Excused = true
			}
		}
	})
}

// Pause stops the agent's thread until the returned function is called. Its results then come late.
func (p *Provider) Pause() (resume func()) {
	p.paused.Lock()
	return p.paused.Unlock
}

// AllDevices and TwoDevices are arguments of Fail. One of the two is booked far ahead.
const (
	AllDevices = 1<<deviceCount - 1
	TwoDevices = 1<<firstStreaming | 1<<firstHeld
)

// Fail sets which devices are down. Those that were up fail as one fault.
func (p *Provider) Fail(devices uint32) { p.failed.Store(devices) }

// driver is one incarnation's view of the devices.
type driver struct {
	*Provider
	down    uint32
	next    model.Time
	started []*agent.Command
	unsaved map[*agent.Window][]*trace.Input
}

func (d *driver) Describe() (provider string, devices []*reprisev1.Device) {
	for index := range deviceCount {
		devices = append(devices, &reprisev1.Device{Name: d.device(index), Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1})
	}
	return d.Name, devices
}

// The devices need no preparation for a window.
func (d *driver) Acquire(model.Time, *agent.Window) {}
func (d *driver) Release(model.Time, *agent.Window) {}

func (d *driver) Start(now model.Time, c *agent.Command) {
	d.started = append(d.started, c)
	seen := trace.Command{Job: uint64(c.Window.Cell.Job()), Part: uint32(c.Window.Cell.Part()), Reservation: c.Window.Reservation, Number: c.Number}
	seen.At = int64(now)
	_, comment, _ := strings.Cut(c.Payload.GetJson(), " // ")
	_, _ = fmt.Sscanf(comment, "%d %v %d", &seen.Count, &seen.Chain, &seen.Micros) // It is empty until the job has taken a message.
	d.load.Recorder.Edit(func(t *trace.Trace) { t.Commands = append(t.Commands, seen) })
}

func (d *driver) Control(model.Time, *reprisev1.ControlDeviceRequest) error {
	return errors.New("these devices belong to a running audit")
}

func (d *driver) Poll(now model.Time, report agent.Reporter) agent.Progress {
	d.paused.Lock()
	defer d.paused.Unlock()
	if d.next == 0 || d.quiet.Load() {
		d.next = now
	}
	for ; d.next < now; d.next += model.Time(time.Second) / model.Time(d.load.Results) {
		for index := range streamingDevices {
			d.produce(firstStreaming+index, report)
		}
	}
	for _, command := range d.started {
		report.Answer(command, &agent.Result{At: now, Flags: model.FlagLast | model.FlagJSON, Payload: []byte("{}")})
	}
	d.started = nil
	d.reportChanges(now, report)
	return agent.Progress{Through: now, Next: now + model.Time(pollEvery)}
}

func (d *driver) produce(device int, report agent.Reporter) {
	tag := d.load.newTag(trace.Plain)
	payload, _ := trace.Payload(tag)
	if w := report.Result(device, &agent.Result{At: d.next, Flags: model.FlagWantReply, Key: trace.Key(tag), Tag: tag, Payload: payload}); w != nil {
		in := &trace.Input{Tag: tag, Job: uint64(w.Cell.Job()), Part: uint32(w.Cell.Part()), Sender: d.Name, Reservation: w.Reservation}
		d.unsaved[w] = append(d.unsaved[w], d.load.offer(in))
	}
}

func (d *driver) reportChanges(now model.Time, report agent.Reporter) {
	var failed, restored []int
	var names []string
	want := d.failed.Load()
	for index := range deviceCount {
		if bit := uint32(1) << index; want&^d.down&bit != 0 {
			failed, names = append(failed, index), append(names, d.device(index))
		} else if d.down&^want&bit != 0 {
			restored = append(restored, index)
		}
	}
	if d.down = want; len(failed) > 0 {
		// Devices that all fail at once lose all their windows. Otherwise holders get back what is left.
		outage := agent.Outage{At: now, Devices: failed, Reason: reprisev1.Reason_REASON_PROVIDER_OUTAGE, Detail: "injected by the audit"}
		if len(failed) == deviceCount {
			outage.Detail, outage.ForGood = trace.ForGood, true
		}
		report.Outage(outage)
		d.load.Recorder.Edit(func(t *trace.Trace) { t.Outages = append(t.Outages, names) })
	}
	report.Up(restored)
}

func (d *driver) Saved(_ model.Time, w *agent.Window, results int) {
	if w.Device == commanded {
		return
	}
	d.load.acknowledge(d.unsaved[w][:results]...)
	if d.unsaved[w] = d.unsaved[w][results:]; len(d.unsaved[w]) == 0 {
		delete(d.unsaved, w)
	}
}

func (d *driver) RepliesLost(model.Time) { d.warn() }

func (p *Provider) warn() {
	p.load.Recorder.Edit(func(t *trace.Trace) { t.Warned[p.Name] = append(t.Warned[p.Name], p.load.Recorder.Now()) })
}

func (d *driver) Reply(_ model.Time, reply agent.Reply) { d.load.noteReply(reply.Tag, reply.Payload) }
