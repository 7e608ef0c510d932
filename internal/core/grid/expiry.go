package grid

import (
	"container/heap"
	"math"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// hold enters a reservation in its part's and its device's lists.
func (g *Grid) hold(r *reservation) {
	d := r.device
	r.part.held.Set(r.id, r)
	d.held.Insert(r.item())
	r.part.count(d, 1)
	r.tally(1)
	if due := &g.expiries[d.slot]; r.End < due.at {
		due.at = r.End
		heap.Fix(&g.expiries, d.slot)
	}
}

func (r *reservation) unhold() {
	r.part.held.Delete(r.id)
	r.part.count(r.device, -1)
	r.tally(-1)
	r.device.held.Delete(r.Start)
	r.device.endOffer(r)
}

// holding is how many windows a part holds on a device.
type holding struct {
	device  *device
	windows int
}

func (p *part) count(d *device, change int) {
	p.job.account.add(int64(change) * windowBytes)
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
	var due []*device
	for len(g.expiries) > 0 && g.expiries[0].at <= g.now() && g.expiries[0].at != never {
		due, g.expiries[0].at = append(due, g.expiries[0].device), never
		heap.Fix(&g.expiries, 0)
	}
	// A cell hears of a window that was missed, and the heap's order does not survive a checkpoint.
	slices.SortFunc(due, func(a, b *device) int { return strings.Compare(a.name, b.name) })
	for devices := range slices.Chunk(due, warmBatch) {
		g.warmExpiries(devices)
		for _, d := range devices {
			g.expiries[d.slot].at = g.expire(d)
			heap.Fix(&g.expiries, d.slot)
		}
	}
}

// FirstWindow returns the earliest start of any window that is held, or the end of time.
func (g *Grid) FirstWindow() model.Time {
	start := never
	for _, d := range g.allDevices() {
		if first, found := d.held.First(); found {
			start = min(start, first.Start)
		}
	}
	return start
}

const never = model.Time(math.MaxInt64)

// expire lets go of the windows that are over, and returns when the next will be. They never overlap, so they end in order.
func (g *Grid) expire(d *device) model.Time {
	for {
		first, found := d.held.First()
		if !found {
			return never
		} else if first.End > g.now() {
			return first.End
		}
		g.preserve(first.Value.part)
		g.countUse(first.Value)
		first.Value.unhold()
		g.remember(first.Value)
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

func (*expiryHeap) Pop() any { panic("grid: devices are forgotten only together") }
