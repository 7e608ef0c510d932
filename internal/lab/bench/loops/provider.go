package loops

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
)

const (
	devicesPerProvider = 250
	// startPoll is how often a provider looks whether the clock has started.
	startPoll = 10 * time.Millisecond
)

// Provider is the agent.Driver of some loops' devices.
type Provider struct {
	Name  string
	Loops []*Loop
	plan  *Plan

	mu sync.Mutex
	// zero is when the clock started. First commands wait for it.
	zero    time.Time
	running []task
	// answered holds the time of the run at which each device's latest answer was due.
	answered []time.Duration
	waits    waits.Timeline
	outcome  []byte
}

type task struct {
	command *agent.Command
	due     time.Duration
}

// NewProviders returns the providers of a plan's devices. The caller must run an agent for each.
func NewProviders(plan *Plan) []*Provider {
	providers := make([]*Provider, (plan.Jobs+devicesPerProvider-1)/devicesPerProvider)
	for i := range providers {
		p := &Provider{Name: fmt.Sprintf("%s-%d", plan.Run, i), plan: plan}
		for number := i; number < plan.Jobs; number += len(providers) {
			p.Loops = append(p.Loops, newLoop(plan, number, fmt.Sprintf("%s/q%d", p.Name, len(p.Loops))))
		}
		providers[i], p.answered = p, make([]time.Duration, len(p.Loops))
	}
	return providers
}

// Describe implements agent.Driver.
func (p *Provider) Describe() (name string, devices []*reprisev1.Device) {
	for _, l := range p.Loops {
		devices = append(devices, &reprisev1.Device{Name: l.device, Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 2})
	}
	return p.Name, devices
}

// Acquire implements agent.Driver.
func (*Provider) Acquire(model.Time, *agent.Window) {}

// Release implements agent.Driver.
func (p *Provider) Release(_ model.Time, window *agent.Window) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running = slices.DeleteFunc(p.running, func(t task) bool { return t.command.Window == window })
}

// Control implements agent.Driver.
func (*Provider) Control(model.Time, *reprisev1.ControlDeviceRequest) error {
	return errors.New("the benchmark's devices take no controls")
}

// Start implements agent.Driver. It ends the wait that the device's last answer began.
func (p *Provider) Start(_ model.Time, command *agent.Command) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l, now := p.Loops[command.Window.Device], time.Duration(0)
	if !p.zero.IsZero() {
		now = time.Since(p.zero)
	}
	if since := p.answered[command.Window.Device]; since >= p.plan.WarmUp() {
		p.waits.Add(since, now-since)
	}
	l.checkCommand(command.Payload.GetJson())
	p.running = append(p.running, task{command, now + time.Duration(2*l.random.Float64()*float64(p.plan.DeviceTime))})
}

// Poll implements agent.Driver.
func (p *Provider) Poll(agentNow model.Time, report agent.Reporter) agent.Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	progress := agent.Progress{Through: agentNow}
	if p.zero.IsZero() {
		progress.Next = agentNow + model.Time(startPoll)
		return progress
	}
	now := time.Since(p.zero)
	p.running = slices.DeleteFunc(p.running, func(t task) bool {
		if t.due <= now {
			report.Answer(t.command, &agent.Result{At: agentNow, Flags: model.FlagJSON | model.FlagLast, Payload: p.answer(t)})
		} else if next := agentNow + model.Time(t.due-now); progress.Next == 0 || next < progress.Next {
			progress.Next = next
		}
		return t.due <= now
	})
	return progress
}

func (p *Provider) answer(t task) []byte {
	if t.due >= p.plan.Duration {
		return []byte(`{"counts":{}}`)
	}
	device := t.command.Window.Device
	p.answered[device], p.outcome = t.due, p.Loops[device].measure(p.outcome[:0])
	return p.outcome
}

// Ready reports whether every device has its first command.
func (p *Provider) Ready() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.running) == len(p.Loops)
}

// Begin starts the clock.
func (p *Provider) Begin(zero time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.zero = zero
}

// Check returns what was wrong with a loop's commands, or with its job at the end.
func (p *Provider) Check(l *Loop, job *reprisev1.Job) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return l.checkEnd(job)
}

// AddWaits adds the time from each scored answer to its device's next command.
func (p *Provider) AddWaits(to *waits.Timeline) {
	p.mu.Lock()
	defer p.mu.Unlock()
	to.Merge(&p.waits)
}
