package grid

import (
	"container/heap"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// forgetDevices forgets those that are no longer offered, and would be as new if they were offered again.
func (g *Grid) forgetDevices() {
	if !g.Rules().ForgetsDevices() {
		return
	}
	before := len(g.expiries)
	g.expiries = slices.DeleteFunc(g.expiries, func(e expiry) bool {
		d, gone := e.device, g.forgettable(e.device)
		if gone {
			g.devices.Delete(d.name)
			delete(g.deviceByName, d.name)
		}
		return gone
	})
	if len(g.expiries) == before {
		return
	}
	for slot, e := range g.expiries {
		e.device.slot = slot
	}
	heap.Init(&g.expiries)
	g.deviceList = nil
}

// offerAgain makes the devices that were retired as new. Whether they have been forgotten depends on faults, and a later lapse must not.
func (g *Grid) offerAgain(offered []*reprisev1.Device) {
	for _, o := range offered {
		if d, known := g.devices.Get(o.Name); known && d.retired {
			d.past, d.dodge = nil, dodge{}
		}
	}
}

func (g *Grid) forgettable(d *device) bool {
	toCome := func(m *journalpb.Maintenance) bool { return spanOf(m).End > g.now() }
	return d.retired && d.firstHeld() == nil && d.withheld.Len()+len(d.outages) == 0 && max(d.doubt.End, d.closedUntil) <= g.now() &&
		d.voided.Next(g.now()) == never && !slices.ContainsFunc(d.maintenance, toCome)
}
