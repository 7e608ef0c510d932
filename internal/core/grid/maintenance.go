package grid

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Each device lists its maintenance. That of a whole provider is also kept as a closure, for the devices that come on offer later.
// A retired device is given nothing until it returns, so it is then the same whether or not it was forgotten, which depends on faults.

func spanOf(m *journalpb.Maintenance) spans.Span {
	return spans.Span{Start: model.Time(m.Start), End: model.Time(m.End)}
}

// setMaintenance closes a span to new reservations. Windows that were granted stay. An empty span removes the entry with that request id.
func (g *Grid) setMaintenance(m *journalpb.Maintenance, seen uint64) reprisev1.Reason {
	devices, whole := g.devicesOf(m.Device), g.Rules().ClosesProviders() && g.agentOfProvider(m.Device) != nil
	if whole {
		devices = g.knownDevices(m.Device)
	} else if len(devices) == 0 {
		return reprisev1.Reason_REASON_NO_SUCH_DEVICE
	}
	if m.Start < 0 || m.End < 0 || len(m.RequestId) > maxName {
		return reprisev1.Reason_REASON_MALFORMED
	}
	change := g.changeOf(m.Device, m.RequestId, seen, m)
	if g.overtaken(change, m.Device) || g.overtaken(change, providerOf(m.Device)) {
		return reprisev1.Reason_REASON_LATE
	}
	devices = slices.DeleteFunc(devices, func(d *device) bool { return g.overtaken(change, d.name) })
	if whole {
		g.setClosure(m, change)
	} else if i := g.closureIndex(m); i >= 0 {
		except(g.closures[i], m.Device)
	}
	g.noteChange(change)
	for _, d := range devices {
		if g.dropMaintenance(d, m.RequestId); !d.retired && spanOf(m).Length() > 0 {
			d.maintenance = append(d.maintenance, m)
		}
	}
	return accepted
}

// agentOfProvider returns nil if no agent has started for it.
func (g *Grid) agentOfProvider(provider string) *agent {
	for _, a := range g.agents.Values() {
		if provider != "" && a.provider == provider {
			return a
		}
	}
	return nil
}

// dropMaintenance also drops all that is over.
func (g *Grid) dropMaintenance(d *device, name string) {
	d.maintenance = slices.DeleteFunc(d.maintenance, func(old *journalpb.Maintenance) bool {
		return old.RequestId == name || model.Time(old.End) <= g.now()
	})
	d.lookAt = 0
}

// closureIndex finds the closure with the same name and provider, or returns -1.
func (g *Grid) closureIndex(m *journalpb.Maintenance) int {
	return slices.IndexFunc(g.closures, func(c *journalpb.GridClosure) bool {
		return c.Maintenance.RequestId == m.RequestId && c.Maintenance.Device == providerOf(m.Device)
	})
}

func (g *Grid) setClosure(m *journalpb.Maintenance, change *journalpb.GridChange) {
	if i := g.closureIndex(m); i >= 0 {
		g.closures = slices.Delete(g.closures, i, i+1)
	}
	g.closures = slices.DeleteFunc(g.closures, func(c *journalpb.GridClosure) bool { return model.Time(c.Maintenance.End) <= g.now() })
	if spanOf(m).Length() == 0 {
		return
	}
	c := &journalpb.GridClosure{Maintenance: m}
	for _, other := range g.changes.Values() {
		if providerOf(other.Target) == m.Device && other.Name == m.RequestId && g.overtaken(change, other.Target) {
			except(c, other.Target)
		}
	}
	g.closures = append(g.closures, c)
}

func except(c *journalpb.GridClosure, device string) {
	if i, listed := slices.BinarySearch(c.Excepted, device); !listed {
		c.Excepted = slices.Insert(c.Excepted, i, device)
	}
}

// applyClosures gives its provider's maintenance to a device that an agent offers, in case it is new or has returned.
func (g *Grid) applyClosures(d *device) {
	for _, c := range g.closures {
		if m := c.Maintenance; m.Device == providerOf(d.name) && model.Time(m.End) > g.now() && !slices.Contains(c.Excepted, d.name) {
			g.dropMaintenance(d, m.RequestId)
			d.maintenance = append(d.maintenance, m)
		}
	}
}

// beginClosures finds the providers' maintenance that earlier rules left only with the devices. A retired one may have missed its removal.
func (g *Grid) beginClosures() {
	for _, d := range g.allDevices() {
		for _, m := range d.maintenance {
			if !d.retired && m.Device != d.name && g.closureIndex(m) < 0 {
				g.closures = append(g.closures, &journalpb.GridClosure{Maintenance: m})
			}
		}
	}
	for _, c := range g.closures {
		for _, d := range g.knownDevices(c.Maintenance.Device) {
			if d.departsFrom(c.Maintenance) {
				except(c, d.name)
			}
		}
	}
}

// departsFrom reports whether a device lacks its provider's entry. Earlier rules kept no trace of a removal, so that counts as one.
// A retired device may have missed a change to the entry, so any of its provider's with that name will do.
func (d *device) departsFrom(m *journalpb.Maintenance) bool {
	return !slices.ContainsFunc(d.maintenance, func(has *journalpb.Maintenance) bool {
		return proto.Equal(has, m) || d.retired && has.RequestId == m.RequestId && has.Device == m.Device
	})
}
