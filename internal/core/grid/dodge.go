package grid

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The queue cannot see that a device is down. Such a device is always free, so it would draw every request in turn.
// The first cell to meet it says so in a request, and on that word the queue passes the device over.

// longestDodge bounds what a cell that stalls can cost a device. It is part of the semantics.
const longestDodge = model.Time(time.Minute)

// dodge is a cell's word that a device is down. It is blind state.
type dodge struct {
	by    model.CellID
	until model.Time
}

// dodger returns the part on whose word a device is passed over, or nil. One that has ended could not take it back.
func (g *Grid) dodger(d *device) *part {
	if d.dodge.until <= g.now() {
		return nil
	}
	if p := g.parts[d.dodge.by]; p != nil && !p.ended {
		return p
	}
	return nil
}

func (g *Grid) dodged(d *device) bool { return g.dodger(d) != nil }

// dodge takes back a turn as if it had never been granted.
func (g *Grid) dodge(p *part, request *journalpb.Dodge) {
	for _, id := range request.Ids {
		if r, held := p.held.Get(id); held && r.kind == turn && !r.kept {
			g.refund(p.job, r.payment, r.Length())
			g.order.EndTurn(g.payingUser(r), r.Start, r.Length(), 0)
			r.charged, r.kept = 0, true
		}
	}
	g.giveUp(p, request.Ids, g.release)
	event := &reprisev1.QueueEvent{Kind: reprisev1.QueueEvent_KIND_DODGED, End: int64(g.now() + longestDodge)}
	devices, _ := g.ownDevices(nil, request.Devices)
	for _, d := range devices {
		d.dodge, d.lookAt, event.Devices = dodge{p.cell, g.now() + longestDodge}, 0, append(event.Devices, d.name)
		if g.joinFaults(p.job, d); len(d.down) == 0 {
			g.tellBack(d)
		}
	}
	g.recordQueue(p, event)
}

// tellBack tells the cell that dodges a device that it is up, or is about to be.
func (g *Grid) tellBack(d *device) {
	if p := g.dodger(d); p != nil {
		g.joinFaults(p.job, d)
		g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Back{Back: d.name}}, p)
	}
}

func (g *Grid) endDodge(p *part, device string) {
	if d := g.device(device); d != nil && g.dodger(d) == p {
		d.dodge = dodge{}
		g.recordQueue(p, &reprisev1.QueueEvent{Kind: reprisev1.QueueEvent_KIND_REOPENED, Devices: []string{device}})
	}
}

// Dodged yields each device that the queue passes over, and the job on whose word it does.
func (g *Grid) Dodged(yield func(string, model.JobID) bool) {
	for _, d := range g.allDevices() {
		if g.dodged(d) && !yield(d.name, d.dodge.by.Job()) {
			return
		}
	}
}
