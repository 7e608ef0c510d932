package load

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

const (
	// maxStride bounds how much of a backlog one poll works off, so that the agent can push back.
	maxStride = 50 * time.Millisecond
	// startPoll is how often a provider looks whether the clock has started.
	startPoll = 20 * time.Millisecond
)

// provider is the agent.Driver of one provider's free-running devices.
type provider struct {
	skew skew
	*books
	number  int
	devices []*device
	holds   []workload.Event
	// changes are those that the results have yet to reach, and unreported those that the agent
	// has yet to hear of. They differ during a hold, which keeps back results alone.
	changes, unreported []change
	// through is the time of the run up to which results have been drawn.
	through time.Duration
	// next is when the next result comes, or the run ends.
	next          time.Duration
	downs         [][]int
	results, idle uint64
	turns         []Turn
	// result and its payload are reused, as the agent copies them.
	result agent.Result
}

type device struct {
	*arrivals
	number int
	// failures counts the crashes and outages that keep it down at its next result, and reported those that do now.
	failures, reported int
	// window is the latest that held the device, and totals those of its job.
	window *agent.Window
	totals *traffic.Totals
	// turn is the one that has not ended.
	turn Turn
}

// change is the start (+1) or end (-1) of a failure of some of a provider's devices.
type change struct {
	at      time.Duration
	step    int
	devices []int
	reason  reprisev1.Reason
}

func newProvider(s *shared, number int) *provider {
	p := &provider{books: newBooks(s), number: number}
	w := s.plan.Workload
	fail := func(from, to time.Duration, devices []int, reason reprisev1.Reason) {
		p.changes = append(p.changes, change{from, 1, devices, reason}, change{to, -1, devices, reason})
	}
	var all []int
	for n := number; n < len(s.plan.Devices); n += w.Providers {
		pool, index := s.plan.Devices[n].Pool, len(p.devices)
		all = append(all, index)
		p.devices = append(p.devices, &device{arrivals: newArrivals(w, n, pool.ResultsPerS), number: n})
		random := draws(w, drawCrashes, n)
		for at := 0.0; pool.CrashesPerHour > 0; {
			if at += random.ExpFloat64() * 3600 / pool.CrashesPerHour; at >= w.DurationS {
				break
			}
			fail(workload.Seconds(at), workload.Seconds(at)+workload.CrashLength, []int{index}, reprisev1.Reason_REASON_DEVICE_CRASH)
		}
	}
	for _, e := range w.Events {
		if e.Kind == workload.Outage && int(e.Arg) == number {
			fail(e.Start(), e.End(), all, reprisev1.Reason_REASON_PROVIDER_OUTAGE)
		}
		if e.Kind == workload.Hold && int(e.Arg) == number {
			p.holds = append(p.holds, e)
		}
	}
	slices.SortStableFunc(p.changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	p.unreported = p.changes
	slices.SortFunc(p.holds, func(a, b workload.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	return p
}

func (p *provider) Describe() (string, []*reprisev1.Device) {
	var devices []*reprisev1.Device
	for _, d := range p.devices {
		domain := reprisev1.Domain_DOMAIN_QUANTUM
		if p.plan.Devices[d.number].Pool.Domain == "analog" {
			domain = reprisev1.Domain_DOMAIN_ANALOG
		}
		devices = append(devices, &reprisev1.Device{Name: p.plan.DeviceName(d.number), Domain: domain, Size: 1})
	}
	return p.plan.ProviderName(p.number), devices
}

// Acquire only notes a turn: the devices run whether or not a window holds them.
func (p *provider) Acquire(now model.Time, w *agent.Window) {
	p.Lock()
	defer p.Unlock()
	p.endTurn(p.devices[w.Device], Turn{Cell: w.Cell, Reservation: w.Reservation, Start: int64(now)})
}

func (p *provider) Release(now model.Time, w *agent.Window) {
	p.Lock()
	defer p.Unlock()
	p.endTurn(p.devices[w.Device], Turn{Start: int64(min(now, w.End))})
}

func (p *provider) endTurn(d *device, next Turn) {
	p.turns, d.turn = append(p.turns, d.turnUntil(next.Start)), next
}

func (d *device) turnUntil(end int64) Turn {
	turn := d.turn
	turn.Device, turn.End = d.number, end
	return turn
}

// Start is never called, as the handler gives the devices no commands.
func (p *provider) Start(model.Time, *agent.Command) {}

func (p *provider) Control(model.Time, *reprisev1.ControlDeviceRequest) error {
	return errors.New("these devices follow a workload file; edit its events instead")
}

func (p *provider) Poll(wallNow model.Time, report agent.Reporter) agent.Progress {
	if !p.clock.running() {
		return agent.Progress{Through: wallNow, Next: wallNow + model.Time(startPoll)}
	}
	p.Lock()
	defer p.Unlock()
	now, end := p.clock.since(wallNow), p.plan.Duration()
	p.skew.note(now, p.clock.now())
	target := min(now, p.next+maxStride, end)
	for _, hold := range slices.Backward(p.holds) {
		if hold.Start() < target && p.released(hold.Start()) > now {
			target = max(p.through, hold.Start())
		}
	}
	for ; len(p.changes) > 0 && p.changes[0].at < target; p.changes = p.changes[1:] {
		p.produce(p.changes[0].at, report)
		for _, index := range p.changes[0].devices {
			p.devices[index].failures += p.changes[0].step
		}
	}
	p.produce(target, report)
	for ; len(p.unreported) > 0 && p.unreported[0].at < min(now, end); p.unreported = p.unreported[1:] {
		p.announce(p.unreported[0], report)
	}
	if p.through >= end {
		return agent.Progress{Through: wallNow}
	}
	due := p.released(p.next)
	if len(p.unreported) > 0 && p.unreported[0].at < end {
		due = min(due, p.unreported[0].at)
	}
	return agent.Progress{Through: min(p.clock.wall(p.through), wallNow), Next: p.clock.wall(nextTick(now, due))}
}

// released returns when a result that was produced at that time is due.
func (p *provider) released(at time.Duration) time.Duration {
	for i := range p.holds {
		if hold := &p.holds[i]; hold.Start() <= at && at < hold.End() {
			at = hold.End()
		}
	}
	return at
}

// produce reports the results that come before a time.
func (p *provider) produce(before time.Duration, report agent.Reporter) {
	warmUp := p.plan.WarmUp()
	p.next = p.plan.Duration()
	for index, d := range p.devices {
		for ; d.next < before; d.advance() {
			if d.failures > 0 {
				continue
			}
			in, payload := p.plan.Make(d.number, d.ordinal, p.result.Payload[:0])
			p.result = agent.Result{At: p.clock.wall(d.next), Flags: p.flags(in), Key: p.plan.ResultKey(in), Tag: in.Tag, Payload: payload}
			window := report.Result(index, &p.result)
			if d.next >= warmUp {
				if p.results++; window == nil {
					p.idle++
				}
			}
			if window == nil {
				continue
			}
			job := uint64(window.Cell.Job())
			if window != d.window {
				d.window, d.totals = window, p.totals(job)
			}
			p.offer(job, d.totals, in, p.released(d.next))
		}
		p.next = min(p.next, d.next)
	}
	p.through = max(p.through, before)
}

func (p *provider) flags(in traffic.Input) (flags model.Flags) {
	if in.Timeout {
		flags |= model.FlagTimeout
	}
	if in.Noisy {
		flags |= model.FlagNoisy
	}
	if p.plan.WantsReply(in) {
		flags |= model.FlagWantReply
	}
	return flags
}

func (p *provider) announce(c change, report agent.Reporter) {
	var indexes, numbers []int
	for _, index := range c.devices {
		d := p.devices[index]
		wasDown := d.reported > 0
		if d.reported += c.step; wasDown != (d.reported > 0) {
			indexes, numbers = append(indexes, index), append(numbers, d.number)
		}
	}
	switch {
	case len(indexes) == 0:
	case c.step < 0:
		report.Up(indexes)
	default:
		p.downs = append(p.downs, numbers)
		// The workload format says that a device's reservations are revoked for good.
		report.Outage(agent.Outage{At: p.clock.wall(c.at), Devices: indexes, Reason: c.reason, Detail: "injected by the workload", ForGood: true})
	}
}

func (p *provider) Saved(_ model.Time, _ *agent.Window, results int) {
	p.Lock()
	defer p.Unlock()
	p.saved += uint64(results)
}

func (p *provider) RepliesLost(model.Time) {
	p.Lock()
	defer p.Unlock()
	for _, in := range p.open {
		in.Told = true
	}
}

func (p *provider) Reply(_ model.Time, reply agent.Reply) {
	p.Lock()
	defer p.Unlock()
	if p.clock.running() {
		p.reply(reply.Tag, p.clock.now()+p.skew.ahead)
	}
}

func (p *provider) progress() Progress {
	p.Lock()
	defer p.Unlock()
	return p.progressIf(p.through >= p.plan.Duration())
}

func (p *provider) account() Account {
	a := p.close()
	p.Lock()
	defer p.Unlock()
	a.Downs, a.Results, a.Idle, a.Turns = p.downs, p.results, p.idle, slices.Clone(p.turns)
	for _, d := range p.devices {
		a.Turns = append(a.Turns, d.turnUntil(math.MaxInt64))
	}
	return a
}
