package grid

import (
	"github.com/reprise-grid/reprise/internal/core/model"
)

// A large grid mostly waits for memory, one pointer after another. The functions here read what is
// about to be needed in short loops, one for each step along the pointers, so that the waits for
// different jobs overlap. They change nothing but g.warmth, which only keeps the reads from being dropped.

// warmBatch is how many jobs are warmed at a time. What they touch fits the nearest caches.
const warmBatch = 32

func (g *Grid) warmParts(parts []*part) {
	var sum int
	for _, p := range parts {
		sum += int(p.cell) + len(p.held.list) + len(p.decisions) + p.withheld.Len() + p.fewDevices[0].windows +
			int(p.fewHeld[0].id+p.fewHeld[len(p.fewHeld)-1].id)
	}
	for _, p := range parts {
		sum += len(p.job.parts) + int(p.job.prepaid) + len(p.job.project) + len(p.job.terminatedBy)
	}
	g.warmth += sum
}

// warmJobs is for those whose state is about to change.
func (g *Grid) warmJobs(jobs []*job) {
	var sum int
	for _, j := range jobs {
		sum += int(j.info.Id) + len(j.info.Faults) + len(j.info.Error) + int(j.info.EndEpoch)
	}
	g.warmth += sum
}

func (g *Grid) warmInputs(inputs []input) {
	parts, devices := make([]*part, 0, warmBatch), make([]*device, 0, warmBatch)
	for i := range inputs {
		if p := g.parts[model.CellID(inputs[i].source)]; p != nil {
			parts = append(parts, p)
		}
	}
	g.warmParts(parts)
	var sum model.Time
	ending := make([]*job, 0, warmBatch)
	for i := range inputs {
		requests := inputs[i].requests.GetRequests()
		if len(requests) == 0 {
			continue
		}
		if d := g.deviceByName[requests[0].GetBook().GetDevice()]; d != nil {
			devices = append(devices, d)
		} else if p := g.parts[model.CellID(inputs[i].source)]; p != nil {
			ending = append(ending, p.job)
			for _, l := range p.held.list {
				sum += l.Start + model.Time(l.fault)
			}
		}
	}
	g.warmJobs(ending)
	for _, d := range devices {
		sum += d.lookAt + d.open.End() + d.calendar.End() + d.spare.End() + d.held.End() + model.Time(len(d.outages)+len(d.name))
	}
	for _, d := range devices {
		sum += d.open.Next(0) + d.calendar.Next(0) + model.Time(d.name[0])
	}
	for _, d := range devices {
		sum += d.held.LastStart()
	}
	g.warmth += int(sum)
}

func (g *Grid) warmExpiries(devices []*device) {
	windows, parts := make([]*reservation, 0, warmBatch), make([]*part, 0, warmBatch)
	for _, d := range devices {
		if r := d.firstHeld(); r != nil {
			windows = append(windows, r)
		}
	}
	for _, r := range windows {
		parts = append(parts, r.part)
	}
	g.warmParts(parts)
	for _, p := range parts {
		if user := p.job.user; user != nil {
			g.warmth += user.Lines()
		}
	}
	for _, p := range parts {
		if p.job.user.In(p.job.project) {
			g.warmth++
		}
	}
}

func (g *Grid) warmHits(hits []*hit) {
	jobs, parts := make([]*job, 0, warmBatch), make([]*part, 0, warmBatch)
	var sum uint64
	for _, h := range hits {
		if jobs = append(jobs, h.job); len(h.job.parts) > 0 {
			parts = append(parts, h.job.parts[0])
		}
		for _, r := range h.lost[:min(len(h.lost), len(h.few))] {
			sum += r.id + r.fault
		}
	}
	g.warmParts(parts)
	g.warmJobs(jobs)
	g.warmth += int(sum)
}
