package grid

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// What operators watch is counted beside the decisions. It is not saved, so it starts again at each load, and no decision may read it.

// Cause is why reserved time was lost.
type Cause int

// The causes.
const (
	DeviceDown Cause = iota
	AgentDown
	AgentHandover
	// LateNews is time in which an agent lacked news, or a cell was held up.
	LateNews
	// Overrun is time that a command of an earlier window took.
	Overrun
	Causes
)

func (c Cause) String() string {
	return [Causes]string{"device_down", "agent_down", "agent_handover", "late_news", "overrun"}[c]
}

// WaitBounds are those of the buckets of Counts.Waits.
func WaitBounds() []time.Duration {
	return []time.Duration{time.Second, 10 * time.Second, time.Minute, 10 * time.Minute, time.Hour, 6 * time.Hour, 24 * time.Hour}
}

// Counts are of what has happened since the grid was loaded. The first three go by reason.
type Counts struct {
	Faults, RefusedJobs, RefusedBookings [reasons]uint64
	// Waits counts the turns that were served after at most each of WaitBounds, and then the rest. Waited is the sum of all.
	Waits  [8]uint64
	Waited time.Duration
}

// reasons is more than there are. An agent may name any number.
const reasons = 64

func countReason(counts *[reasons]uint64, reason reprisev1.Reason) {
	if reason >= 0 && reason < reasons {
		counts[reason]++
	}
}

type meters struct {
	Counts
	// lost goes by provider.
	lost btree.Map[string, *[Causes]model.Time]
}

func (m *meters) lose(d *device, cause Cause, lost model.Time) {
	provider := providerOf(d.name)
	byCause, known := m.lost.Get(provider)
	if !known {
		byCause = new([Causes]model.Time)
		m.lost.Set(provider, byCause)
	}
	byCause[cause] += max(lost, 0)
}

// loseIfUp is for time that is told of afterwards. That of a device which is down has been counted as it passed.
func (m *meters) loseIfUp(d *device, cause Cause, lost model.Time) {
	if d != nil && len(d.down) == 0 {
		m.lose(d, cause, lost)
	}
}

func (m *meters) waited(wait model.Time) {
	bucket, _ := slices.BinarySearch(WaitBounds(), time.Duration(wait))
	m.Waits[bucket]++
	m.Waited += time.Duration(wait)
}

// meterOutages counts the time since the last seal that a device was down while it was reserved, or had been until a fault freed it.
func (g *Grid) meterOutages(before model.Time) {
	passed := spans.Span{Start: before, End: g.now()}
	for _, d := range g.troubled.Scan {
		if len(d.down) > 0 {
			g.meters.lose(d, g.causeOf(d), d.reservedIn(passed))
		}
	}
}

func (d *device) reservedIn(s spans.Span) (reserved model.Time) {
	for _, r := range d.appendStarting(nil, 0, s.End) {
		reserved += r.Within(s).Length()
	}
	for freed := range d.spare.Overlapping(s) {
		reserved += freed.Within(s).Length()
	}
	return min(reserved, s.Length())
}

// causeOf takes a device that is down.
func (g *Grid) causeOf(d *device) Cause {
	if d.handedOver() {
		return AgentHandover
	} else if f, known := g.faults.Get(d.down[0]); known && f.info.Reason == reprisev1.Reason_REASON_AGENT_SILENT {
		return AgentDown
	}
	return DeviceDown
}

// Outlook is what a grid shows its operators.
type Outlook struct {
	Counts
	Providers []Provider
	// Queued counts the requests in the queue.
	Queued int
}

// Provider is part of an Outlook.
type Provider struct {
	Name    string
	Devices []DeviceState
	Lost    [Causes]time.Duration
	// Losing says that one of its devices is down in reserved time.
	Losing bool
	// Stranded counts the requests that one of its devices would suit, and that wait since too few devices are up.
	Stranded int
}

// DeviceState is part of a Provider.
type DeviceState struct {
	Name string
	// State is "maintenance", "down", "reserved" or "free": the first that holds.
	State string
	// DownFor is how long its oldest fault has lasted.
	DownFor time.Duration
}

// Outlook changes nothing.
func (g *Grid) Outlook() Outlook {
	o, instant := Outlook{Counts: g.meters.Counts}, spans.Span{Start: g.now(), End: g.now() + 1}
	stranded := map[string]int{}
	for _, l := range g.lines.Scan {
		if o.Queued += l.Len(); l.assign(func(d *device) bool { return len(d.down) == 0 }, nil) == nil {
			var providers []string
			for d := range l.devices {
				if name := providerOf(d.name); !slices.Contains(providers, name) {
					providers, stranded[name] = append(providers, name), stranded[name]+l.Len()
				}
			}
		}
	}
	for _, d := range g.offeredDevices() {
		name := providerOf(d.name)
		if len(o.Providers) == 0 || o.Providers[len(o.Providers)-1].Name != name {
			o.Providers = append(o.Providers, Provider{Name: name, Lost: g.lostBy(name), Stranded: stranded[name]})
		}
		p, state := &o.Providers[len(o.Providers)-1], g.stateOf(d, instant)
		p.Devices, p.Losing = append(p.Devices, state), p.Losing || len(d.down) > 0 && d.reservedIn(spans.Span{Start: g.now(), End: g.now() + model.Lease}) > 0
	}
	return o
}

func (g *Grid) lostBy(provider string) (lost [Causes]time.Duration) {
	if byCause, known := g.meters.lost.Get(provider); known {
		for cause, t := range byCause {
			lost[cause] = time.Duration(t)
		}
	}
	return lost
}

func (g *Grid) stateOf(d *device, instant spans.Span) DeviceState {
	state := DeviceState{Name: d.name, State: "free"}
	if r := d.firstHeld(); r != nil && r.Overlaps(instant) {
		state.State = "reserved"
	}
	if len(d.down) > 0 {
		state.State = "down"
		if f, known := g.faults.Get(d.down[0]); known {
			state.DownFor = time.Duration(int64(g.now()) - f.info.At.AsTime().UnixNano())
		}
	}
	for _, m := range d.maintenance {
		if spanOf(m).Overlaps(instant) {
			state.State = "maintenance"
		}
	}
	return state
}
