package grid

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// outage is a fault's way through one device's calendar: it revokes windows as it reaches them, and
// gives them back once it is over. It is overlay. Its pace follows from blind state and from its own
// fault alone, so that no other fault changes when it meets a window.
type outage struct {
	fault uint64
	// until is when its provider expects it to end, or 0. With never, it revokes every window for good.
	until model.Time
	// Windows that start before reached have been revoked, and those before restored given back.
	reached, restored model.Time
	// extent is later than the start of every window that it has stopped.
	extent model.Time
	over   bool
	// gentle says that it revokes no window, and only makes new ones wait.
	gentle bool
}

func (o *outage) forGood() bool { return o.until == never }

func (o *outage) reaching() bool { return !o.gentle && (!o.over || o.forGood() && o.reached != never) }

// reach is the time before which no window can open.
func (o *outage) reach(now model.Time) model.Time { return max(o.until, now+Near) }

// spares reports whether a window was booked during the outage, and so has waited from the start.
func (o *outage) spares(r *reservation) bool {
	return r.asked >= o.fault && (!r.stated || r.Start < o.until)
}

func (d *device) outageOf(fault uint64) *outage {
	if i := slices.IndexFunc(d.outages, func(o *outage) bool { return o.fault == fault }); i >= 0 {
		return d.outages[i]
	}
	return nil
}

// batch returns an epoch's share of the windows that start from one time up to another, and where the next share begins.
func (d *device) batch(from, before, now model.Time) (windows []*reservation, next model.Time) {
	share := windowsPerEpoch
	if from == 0 {
		share = windowsAtOnce
	}
	next, share = max(from, before), max(share/max(len(d.agent.devices), 1), 1)
	for item := range d.held.From(from) {
		if item.Start >= before || len(windows) >= share && item.Start >= now+unpaced {
			return windows, max(from, min(item.Start, before))
		}
		windows = append(windows, item.Value)
	}
	return windows, next
}

// advance returns the windows that the outage reaches in this epoch.
func (o *outage) advance(d *device, now model.Time) (lost []*reservation) {
	lost, o.reached = d.batch(o.reached, o.reach(now), now)
	return slices.DeleteFunc(lost, o.spares)
}

// beginOutage returns the windows that a new fault revokes at once.
func (g *Grid) beginOutage(d *device, o *outage) []*reservation {
	if !g.Rules().FollowsOutages() {
		return d.allHeld()
	}
	g.addOutage(d, o)
	return o.advance(d, g.now())
}

func (g *Grid) addOutage(d *device, o *outage) {
	d.outages = append(d.outages, o)
	g.troubled.Set(d.name, d)
}

// statedEnd returns an outage's until.
func (g *Grid) statedEnd(down *journalpb.DevicesDown) model.Time {
	if down.ForGood {
		return never
	}
	return min(max(model.Time(down.Until), 0), g.now()+Horizon+MaxWindow)
}

// advanceOutages revokes the windows that lasting outages have come to.
func (g *Grid) advanceOutages() {
	var lost btree.Map[uint64, []*reservation]
	g.troubled.Scan(func(_ string, d *device) bool {
		for _, o := range d.outages {
			if !o.reaching() {
				continue
			}
			if more := o.advance(d, g.now()); len(more) > 0 {
				others, _ := lost.Get(o.fault)
				lost.Set(o.fault, append(others, more...))
			}
		}
		return true
	})
	lost.Scan(func(id uint64, windows []*reservation) bool {
		g.revokeMore(id, windows)
		return true
	})
}

// meetOutages reports whether a new window must wait for its device. If so, its job joins the faults that stop it.
// Only a window at a stated time can lie beyond a fault's reach.
func (g *Grid) meetOutages(r *reservation) (stopped bool) {
	d := r.device
	if len(d.outages) > 0 {
		r.asked = g.lastInput
	}
	for _, id := range d.down {
		o := d.outageOf(id)
		if o != nil && r.stated && r.Start >= o.reach(g.now()) {
			continue
		}
		if o != nil {
			o.extent = max(o.extent, r.Start+1)
		}
		if o != nil || !stopped {
			r.fault = id
		}
		stopped = true
		g.widenScope(id, r.part.job, d, false)
	}
	return stopped
}

// withhold makes a new window wait for its device.
func (g *Grid) withhold(r *reservation, book *journalpb.Book, holdTogether bool) {
	g.keepFault(r.fault, r.End)
	r.withhold()
	g.recordReservation(reprisev1.ReservationEvent_KIND_WAITING, r, accepted)
	waiting := &journalpb.Waiting{Id: r.id, Device: r.device.name, Fault: r.fault, HoldTogether: holdTogether}
	if g.Rules().FollowsOutages() {
		waiting.Paid = r.charged > 0
		bytes := 0
		for _, d := range r.device.agent.devices {
			if bytes >= noticeBytes && g.Rules().ShortensNotices() {
				break
			}
			if book.Device == "" && d != r.device && d.domain == r.device.domain && slices.Contains(d.down, r.fault) && len(waiting.AlsoDown) < maxNames {
				waiting.AlsoDown, bytes = append(waiting.AlsoDown, d.name), bytes+len(d.name)
			}
		}
	}
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Waiting{Waiting: waiting}}, r.part)
}

// noteEnd dates a fault that keeps no device down any more.
func (g *Grid) noteEnd(id uint64) {
	f, known := g.faults.Get(id)
	if !known || !g.Rules().DatesOutages() {
		return
	}
	for _, name := range slices.Backward(f.info.Devices) { // They come up in order.
		if d, known := g.devices.Get(name); known && slices.Contains(d.down, id) {
			return
		}
	}
	f.info.EndedAt = timestamp(g.now())
	g.touchFault(f)
}

// bringUp ends a device's faults.
func (g *Grid) bringUp(d *device) {
	if len(d.down) == 0 {
		return
	}
	g.tellBack(d)
	faults := d.down
	d.down = nil
	for _, id := range faults {
		g.keepFault(id, g.now())
		g.noteEnd(id)
	}
	g.touchAgent(d.agent)
	g.recordDevice(d, faults[0])
	if !g.Rules().FollowsOutages() {
		for _, r := range d.withheld.Values() {
			g.preserve(r.part)
			r.delayed = true
			g.restore(r)
		}
		return
	}
	for _, o := range d.outages {
		o.over = true
	}
	if d.offerWithheld {
		g.tellOffer(d)
	}
}

// restoreWindows goes on giving back the windows of outages that are over, and forgets the outages that are done.
func (g *Grid) restoreWindows() {
	for _, d := range g.troubled.Values() {
		d.outages = slices.DeleteFunc(d.outages, func(o *outage) bool {
			if !o.over {
				return false
			}
			var due []*reservation
			due, o.restored = d.batch(o.restored, o.extent, g.now())
			for _, r := range append(d.lapsed(g.now()), due...) {
				// A window of a device that is no longer offered is about to be revoked.
				if r.fault == o.fault && (!d.retired || r.End <= g.now()) {
					g.restore(r)
				}
			}
			return o.restored >= o.extent && !o.reaching()
		})
		if len(d.outages) == 0 {
			g.troubled.Delete(d.name)
		}
	}
}

// lapsed returns the withheld windows that are over.
func (d *device) lapsed(now model.Time) (windows []*reservation) {
	d.withheld.Scan(func(_ model.Time, r *reservation) bool {
		if r.End <= now {
			windows = append(windows, r)
		}
		return r.End <= now
	})
	return windows
}

// restore tells the holder of a window that has waited for its device what has become of it.
// One that has only waited, and is whole, loses its label. That must not follow from its status, which other faults may have changed.
func (g *Grid) restore(r *reservation) {
	g.preserve(r.part)
	was, whole := r.status, r.Start >= g.soonest(r, r.device)
	if r.delayed && whole && !r.kept {
		if r.fault = 0; g.Rules().StopsSuspectsBlindly() && (was == voided || r.part.job.info.Setback == notSetBack) {
			r.fault = r.part.job.loss // That would have named it, had it not waited.
		}
	}
	r.delayed = false
	if was != withheld && was != suspended {
		return
	}
	r.void()
	switch {
	case was == suspended || whole && r.kept:
		g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Returned{Returned: r.id}}, r.part)
	case whole:
		g.grant(r)
	default:
		g.recordReservation(reprisev1.ReservationEvent_KIND_REFUSED, r, reprisev1.Reason_REASON_WINDOW_MISSED)
		g.tellRefused(r.part, r.id, reprisev1.Reason_REASON_WINDOW_MISSED)
	}
}

// catchUp does to a window that has moved earlier what the device's outages did to its new neighbours.
func (g *Grid) catchUp(r *reservation, from model.Time) {
	for _, o := range r.device.outages {
		if o.reaching() && r.Start < o.reached && o.reached <= from && !o.spares(r) {
			g.revokeMore(o.fault, []*reservation{r})
		}
		if o.over && r.Start < o.restored && r.fault == o.fault {
			g.restore(r)
		}
	}
}
