package grid

import (
	"container/heap"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

type device struct {
	name   string
	domain reprisev1.Domain
	size   uint32
	// gates are sorted.
	gates []string
	agent *agent
	// retired says that its agent no longer offers it. It keeps its free time, in case it returns.
	retired bool
	// index is the device's place in the state being saved.
	index int
	// slot is its place in the expiry heap.
	slot int

	freeTime
	maintenance []*journalpb.Maintenance
	// held has its windows, which never overlap. Those that may not pass others are hidden.
	held spans.Tree[*reservation]
	// offered is the one whose cell has yet to answer an offer. The queue waits for that answer until offerStands.
	offered     *reservation
	offerStands model.Time
	// lookAt is the soonest that a window can be due to move, and left the latest gap that was left idle.
	lookAt model.Time
	left   spans.Span
	doubt  doubt
	// abandonedUntil is the end of the windows that were given up while its agent may have been at work in them, until that confirms.
	abandonedUntil model.Time
	// By toldBy its agent has told every command to stop whose return it has not reported. It is never while one is reported to go on.
	toldBy model.Time
	// Its agent may use windows that have left their places until vacatedUntil, and an earlier incarnation any until closedUntil.
	vacatedUntil, closedUntil model.Time
	// past has the windows that ended last, in order.
	past []pastWindow

	// lines are those of the queue that want it, in order of key.
	lines    []*line
	openings openings
	earmark  *earmark
	dodge    dodge
	spacing  spacing
	debt     debt

	handedBack handedBack

	// The rest is overlay.
	// down lists the faults that keep the device down.
	down []uint64
	// withheld are the reservations that wait for its return, by start.
	withheld btree.Map[model.Time, *reservation]
	// outages are those of down, and earlier ones that have windows left to deal with.
	outages []*outage
	// offerWithheld says that the offer waits for its return too.
	offerWithheld bool
	// exposedTo is the last fault that found the device among its exposed ones, which saves looking again.
	exposedTo *fault
}

func newDevice(name string) *device {
	d := &device{name: name}
	d.deriveFreeTime(0)
	return d
}

func (g *Grid) addDevice(d *device) {
	g.devices.Set(d.name, d)
	g.deviceByName[d.name] = d
	heap.Push(&g.expiries, d)
}

// device returns a device that is on offer, or nil.
func (g *Grid) device(name string) *device {
	if d := g.deviceByName[name]; d != nil && !d.retired {
		return d
	}
	return nil
}

// devicesOf returns a device by its name, or all those of a provider.
func (g *Grid) devicesOf(target string) []*device {
	if d := g.device(target); d != nil {
		return []*device{d}
	}
	return slices.DeleteFunc(g.knownDevices(target), func(d *device) bool { return d.retired })
}

// knownDevices returns all those of a provider. Faults decide which retired ones are still among them.
func (g *Grid) knownDevices(provider string) (devices []*device) {
	g.devices.Ascend(provider+"/", func(name string, d *device) bool {
		within := providerOf(name) == provider
		if within {
			devices = append(devices, d)
		}
		return within
	})
	return devices
}

// providerOf takes the name of a device or a provider.
func providerOf(target string) string {
	provider, _, _ := strings.Cut(target, "/")
	return provider
}

// allDevices returns them in order of name. The caller must not change the list.
func (g *Grid) allDevices() []*device {
	if len(g.deviceList) != g.devices.Len() {
		g.deviceList = g.devices.Values()
	}
	return g.deviceList
}

// firstHeld returns the device's first window, or nil.
func (d *device) firstHeld() *reservation {
	first, _ := d.held.First()
	return first.Value
}

// allHeld returns the device's windows in order.
func (d *device) allHeld() []*reservation { return d.appendStarting(nil, 0, never) }

// devicesDown raises the fault of devices that failed together. With no agent
// as its author, a journal node says that their agent has gone silent.
func (g *Grid) devicesDown(id uint64, author *agent, down *journalpb.DevicesDown) reprisev1.Reason {
	devices, reason := g.ownDevices(author, down.Devices)
	if len(devices) == 0 || id == g.omitted {
		return reason
	}
	cause := down.Reason
	if author == nil && !slices.ContainsFunc(devices, func(d *device) bool { return !d.handedOver() }) {
		cause = reprisev1.Reason_REASON_PROVIDER_OUTAGE // No command can have begun.
	} else if author == nil {
		cause = reprisev1.Reason_REASON_AGENT_SILENT
	} else if cause == accepted {
		cause = reprisev1.Reason_REASON_DEVICE_CRASH
	}
	f := g.newFault(id, cause, down.Detail)
	if end := g.statedEnd(down); end > g.now() && end != never && g.Rules().DatesOutages() {
		f.info.ExpectedEnd = timestamp(end)
	}
	var lost []*reservation
	for _, d := range devices {
		f.info.Devices = append(f.info.Devices, d.name)
		lost = append(lost, g.beginOutage(d, &outage{fault: id, until: g.statedEnd(down)})...)
		d.down = append(d.down, id)
		g.touchAgent(d.agent)
		g.recordDevice(d, id)
	}
	g.revoke(f, lost, g.failedAt(author, down))
	return reason
}

// ownDevices returns the named devices that an author may speak for, in order
// of name, and why any were left out.
func (g *Grid) ownDevices(author *agent, names []string) (devices []*device, reason reprisev1.Reason) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		switch d := g.device(name); {
		case d == nil:
			reason = reprisev1.Reason_REASON_NO_SUCH_DEVICE
		case author != nil && d.agent != author:
			reason = reprisev1.Reason_REASON_DOMAIN_BREACH
		default:
			devices = append(devices, d)
		}
	}
	return devices, reason
}

func (g *Grid) recordDevice(d *device, fault uint64) {
	g.record(&reprisev1.Record{Kind: &reprisev1.Record_Device{Device: &reprisev1.DeviceEvent{
		Device: d.name, Down: len(d.down) > 0, Fault: fault,
	}}})
}
