package grid

import (
	"container/heap"
	"math"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// hold enters a reservation in its part's and its device's lists. Most come last in both, which Load is quick at.
func (g *Grid) hold(r *reservation) {
	d := r.device
	r.part.held.Load(r.id, r)
	d.held.Load(r.Start, r)
	d.enlist(r)
	r.part.count(d, 1)
	if due := &g.expiries[d.slot]; r.End < due.at {
		due.at = r.End
		heap.Fix(&g.expiries, d.slot)
	}
}

func (r *reservation) unhold() {
	r.part.held.Delete(r.id)
	r.part.count(r.device, -1)
	r.device.held.Delete(r.Start)
	r.device.withdraw(r)
}

// holding is how many windows a part holds on a device.
type holding struct {
	device  *device
	windows int
}

func (p *part) count(d *device, change int) {
	i := slices.IndexFunc(p.devices, func(h holding) bool { return h.device == d })
	if i < 0 {
		i, _ = slices.BinarySearchFunc(p.devices, d.name, func(h holding, name string) int { return strings.Compare(h.device.name, name) })
		p.devices = slices.Insert(p.devices, i, holding{device: d})
	}
	if p.devices[i].windows += change; p.devices[i].windows == 0 {
		p.devices = slices.Delete(p.devices, i, i+1)
	}
}

// expireReservations needs no records: cells and agents know when a window ends.
func (g *Grid) expireReservations() {
	for len(g.expiries) > 0 && g.expiries[0].at <= g.now() && g.expiries[0].at != never {
		due := &g.expiries[0]
		due.at = due.device.expire(g.now())
		heap.Fix(&g.expiries, 0)
	}
}

const never = model.Time(math.MaxInt64)

// expire lets go of the windows that are over, and returns when the next will be. They never overlap, so they end in order.
func (d *device) expire(now model.Time) model.Time {
	for {
		_, r, found := d.held.Min()
		if !found {
			return never
		} else if r.End > now {
			return r.End
		}
		r.unhold()
	}
}

// expiry says that no window of a device ends before some time.
type expiry struct {
	at     model.Time
	device *device
}

// expiryHeap has an expiry for each device. Nothing depends on the order of ties. A heap of
// all reservations would be some hundred times as large, and miss the cache at each level.
type expiryHeap []expiry

func (h expiryHeap) Len() int           { return len(h) }
func (h expiryHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h expiryHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].device.slot, h[j].device.slot = i, j
}

func (h *expiryHeap) Push(x any) {
	d := x.(*device)
	d.slot = len(*h)
	*h = append(*h, expiry{never, d})
}

func (*expiryHeap) Pop() any { panic("grid: devices are never forgotten") }
