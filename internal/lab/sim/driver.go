package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	devicesPerProvider = 2
	pollEvery          = model.Time(15 * time.Millisecond)
	// A provider fails about once in outageOdds polls.
	outageOdds = 150
	// In some seeds, results come in bursts that are large enough to wait in line at their agents.
	burstEvery, burstResults, burstBytes = 400, 8, 1 << 20
	// firstDeviceTag keeps results' tags apart from those of commands, which count from 1.
	firstDeviceTag = 1 << 20
)

func deviceName(provider, device int) string { return fmt.Sprintf("p%d/q%d", provider, device) }

// deviceLog is what the devices really did, across the agents' restarts.
type deviceLog struct {
	lastTag int64
	// acknowledged are the tags of results that an agent was told are saved.
	acknowledged []int64
	started      map[commandID]bool
	// opened lists windows, each as its command 0.
	opened []commandID
	// fences has the incarnation that opened each.
	fences map[commandID]uint64
	// taken has the window that each device was first given by its latest incarnation.
	taken map[string]takenWindow
	runs  []run
	// incarnations counts each provider's.
	incarnations map[int]int
	// namedAt has, by fence, the time of the first schedule that put an incarnation in charge.
	namedAt map[uint64]int64
}

type commandID struct {
	cell                model.CellID
	reservation, number uint64
}

// driver is a provider whose devices produce results freely, answer commands, and fail.
type driver struct {
	world    *world
	provider int
	rand     *rand.Rand
	heard    *heardReplies

	// incarnation counts among its provider's. open has each device's window, and suspended the one that it has just lost for want of news.
	incarnation     int
	open, suspended map[int]*agent.Window
	outOfNews       func() bool

	// machine is set if the agent has several. deaf stands for a bug that keeps devices after their release.
	machine *machine
	deaf    bool
	// endsAt has the long commands that are running.
	endsAt map[*agent.Command]model.Time

	nextPoll model.Time
	commands []*agent.Command
	unsaved  map[*agent.Window][]int64
	down     []int
	upAt     model.Time
}

func (w *world) newAgent(env actor.Env, provider int) *agent.Agent {
	before := w.heard[provider]
	d := newDriver(w, provider, env.Rand())
	if d.heard.sole = before == nil; before != nil {
		before.excused = true
	}
	a := agent.New(env, w.topology, d)
	d.outOfNews = a.OutOfNews
	return a
}

func newDriver(w *world, provider int, r *rand.Rand) *driver {
	if w.devices.incarnations == nil {
		w.devices.incarnations, w.devices.namedAt = map[int]int{}, map[uint64]int64{}
		w.tamper = append(w.tamper, w.devices.noteIncarnation, w.devices.noteHandover)
	}
	w.devices.incarnations[provider]++
	heard := &heardReplies{provider: provider, replies: map[outputID]bool{}, ownTags: map[int64]bool{}}
	w.heard[provider], w.everHeard = heard, append(w.everHeard, heard)
	return &driver{
		world: w, provider: provider, rand: r, heard: heard, unsaved: map[*agent.Window][]int64{},
		incarnation: w.devices.incarnations[provider], open: map[int]*agent.Window{}, suspended: map[int]*agent.Window{},
		endsAt: map[*agent.Command]model.Time{},
	}
}

func (d *driver) Describe() (provider string, devices []*reprisev1.Device) {
	for i := range d.world.devicesEach() {
		devices = append(devices, &reprisev1.Device{Name: deviceName(d.provider, i), Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1})
	}
	return fmt.Sprintf("p%d", d.provider), devices
}

func (d *driver) Acquire(now model.Time, window *agent.Window) {
	d.world.checkPunctual(now)
	d.checkUnrivalled(window.Device)
	if resumed := d.suspended[window.Device] == window && now < window.End; !resumed {
		d.world.noteOpened(window)
	}
	delete(d.suspended, window.Device)
	d.open[window.Device] = window
	d.noteTaken(window)
}

func (d *driver) Release(_ model.Time, window *agent.Window) {
	if !d.deaf {
		delete(d.open, window.Device)
	}
	if d.outOfNews() {
		d.suspended[window.Device] = window
	}
}

func (d *driver) Reply(_ model.Time, reply agent.Reply) {
	d.heard.replies[outputID{cell: uint64(reply.Cell), number: reply.Number}] = true
}

func (d *driver) RepliesLost(model.Time) { d.heard.excused = true }

func (*driver) Control(model.Time, *reprisev1.ControlDeviceRequest) error {
	return errors.New("these devices follow the seed alone")
}

func (d *driver) Start(now model.Time, command *agent.Command) {
	d.world.noteStarted(now, command)
	d.checkUnrivalled(command.Window.Device)
	d.commands = append(d.commands, command)
	if strings.Contains(command.Payload.GetJson(), longCommand) {
		d.endsAt[command] = now + longCommandFor
	} else if d.machine != nil && !d.world.calm && d.rand.IntN(8) == 0 {
		d.endsAt[command] = now + model.Time(d.rand.Int64N(int64(time.Second)))
	}
}

func (d *driver) Poll(now model.Time, report agent.Reporter) agent.Progress {
	d.world.checkAgentTime(now)
	d.checkAlone(now)
	if now < d.nextPoll && now >= d.nextPoll-pollEvery {
		return agent.Progress{Through: now, Next: d.nextPoll}
	}
	d.nextPoll = now + pollEvery
	commands := d.commands
	d.commands = nil
	for _, command := range commands {
		if now < d.endsAt[command] {
			d.commands = append(d.commands, command)
			continue
		}
		delete(d.endsAt, command)
		report.Answer(command, &agent.Result{At: now, Flags: model.FlagLast, Payload: []byte("outcome!")})
	}
	if len(d.down) > 0 && (now >= d.upAt || d.world.healed) {
		report.Up(d.down)
		d.down = nil
	}
	if d.world.healed && len(d.commands) > 0 {
		return agent.Progress{Through: now, Next: d.nextPoll}
	} else if d.world.healed {
		return agent.Progress{Through: now}
	}
	if len(d.down) == 0 {
		d.produce(now, report)
		if d.rand.IntN(outageOdds) == 0 {
			d.down, d.upAt = pick(d.rand, []int{0}, []int{1}, []int{0, 1}), now+pollEvery*model.Time(1+d.rand.IntN(60))
			if d.world.plans() && slices.Contains(d.down, 1) {
				d.down = append(d.down, longDevice)
			}
			report.Outage(d.outage(now))
		}
	}
	return agent.Progress{Through: now, Next: d.nextPoll}
}

// outage describes a failure: with no word of its end, with an end that may be far too late, or as one for good.
func (d *driver) outage(now model.Time) agent.Outage {
	o := agent.Outage{At: now, Devices: d.down, Reason: reprisev1.Reason_REASON_PROVIDER_OUTAGE, Detail: "by the seed"}
	if !d.world.plans() {
		return o
	}
	switch d.rand.IntN(4) {
	case 0:
		o.Until = now + (d.upAt-now)*pick[model.Time](d.rand, 1, 20)
		o.Detail = fmt.Sprintf(statedDetail, o.Until)
	case 1:
		o.ForGood, o.Detail = true, forGoodDetail
	}
	return o
}

// produce runs each provider's first device freely. The others only answer commands.
func (d *driver) produce(now model.Time, report agent.Reporter) {
	log := &d.world.devices
	for range d.rand.IntN(4) {
		log.lastTag++
		result := agent.Result{
			At: now, Key: d.rand.Uint64N(8), Tag: firstDeviceTag + log.lastTag, Flags: pick(d.rand, 0, model.FlagWantReply, model.FlagNoisy),
			Payload: binary.LittleEndian.AppendUint64(nil, d.rand.Uint64()),
		}
		if d.world.seed%8 == 5 && log.lastTag%burstEvery < burstResults {
			result.Payload = append(result.Payload, make([]byte, burstBytes)...)
		}
		if window := report.Result(0, &result); window != nil {
			d.unsaved[window], d.heard.ownTags[result.Tag] = append(d.unsaved[window], result.Tag), true
		}
	}
}

func (d *driver) Saved(_ model.Time, window *agent.Window, results int) {
	tags := d.unsaved[window]
	n := min(results, len(tags))
	d.world.devices.acknowledged, d.unsaved[window] = append(d.world.devices.acknowledged, tags[:n]...), tags[n:]
}
