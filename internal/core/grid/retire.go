package grid

import (
	"container/heap"
	"slices"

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

func (g *Grid) forgettable(d *device) bool {
	toCome := func(m *journalpb.Maintenance) bool { return spanOf(m).End > g.now() }
	return d.retired && d.firstHeld() == nil && d.withheld.Len()+len(d.outages) == 0 &&
		d.voided.Next(g.now()) == never && !slices.ContainsFunc(d.maintenance, toCome)
}
