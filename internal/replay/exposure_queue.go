package replay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// The queue adds two paths of exposure: to a job that is queued for a device that has been reached, and to one of the same share.

// queuedJob counts a job's requests in the queues of both runs, and lists what those want.
type queuedJob struct {
	requests int
	wants    []channel
}

func shareChannel(name string) channel { return channel{kind: "share", name: name} }

func (e *exposure) join(id model.JobID, wants []*reprisev1.QueueEvent_Want, runs int) {
	q := cmp.Or(e.queued[id], new(queuedJob))
	e.queued[id], q.requests = q, q.requests+runs
	for _, want := range wants {
		if c := wantedChannel(want.Device, want.Domain); !slices.Contains(q.wants, c) {
			q.wants = append(q.wants, c)
		}
	}
}

func (e *exposure) noteQueue(records []*reprisev1.Record) {
	for _, r := range records {
		event := r.GetQueue()
		switch id := model.JobID(event.GetJob()); event.GetKind() {
		case reprisev1.QueueEvent_KIND_JOINED:
			e.join(id, event.Wants, 1)
		case reprisev1.QueueEvent_KIND_SERVED, reprisev1.QueueEvent_KIND_LEFT:
			e.queued[id].requests--
		default:
		}
	}
}

func (e *exposure) dropServed() {
	maps.DeleteFunc(e.queued, func(_ model.JobID, q *queuedJob) bool { return q.requests == 0 })
}

// addQueueContacts adds those of one epoch.
func (e *exposure) addQueueContacts(reads, writes []contact, records []*reprisev1.Record, domains map[string]reprisev1.Domain) (_, _ []contact) {
	// A request for a domain is one for each of its devices, and a request for a device competes with those for its domain.
	kin, wanted := map[channel][]channel{}, map[channel]bool{}
	for name, domain := range domains {
		device, all := deviceChannel(name), domainChannel(domain)
		kin[device], kin[all] = []channel{all}, append(kin[all], device)
	}
	write := func(id model.JobID, c channel) {
		for _, c := range append([]channel{c}, kin[c]...) {
			if wanted[c] = true; !e.tainted[c] {
				writes = append(writes, contact{id, c})
			}
		}
	}
	for id, q := range e.queued {
		reads, writes = append(reads, contact{id, shareChannel(e.projects[id])}), append(writes, contact{id, shareChannel(e.owners[id])})
		for _, c := range q.wants {
			reads = append(reads, contact{id, c})
			write(id, c)
		}
	}
	for _, r := range records {
		event := r.GetReservation()
		if event == nil {
			continue
		}
		id := model.JobID(event.Job)
		for _, name := range append([]string{e.projects[id], e.owners[id]}, e.payers[id]...) {
			writes = append(writes, contact{id, shareChannel(name)})
		}
		// Use decides between a booking and a queued request, and a researcher's stated times and lines have one bound each.
		contested := wanted[deviceChannel(event.Device)] || event.Device == "" && len(wanted) > 0
		if contested {
			reads = append(reads, contact{id, shareChannel(e.projects[id])})
		}
		if event.Reason == reprisev1.Reason_REASON_LIMIT || contested && event.Reason == reprisev1.Reason_REASON_TIME_TAKEN {
			reads = append(reads, contact{id, shareChannel(e.owners[id])})
		}
	}
	// The queue passes over a device for as long as the job that dodges it lives.
	for device, id := range e.grid.Dodged {
		write(id, deviceChannel(device))
	}
	for _, r := range records {
		for _, device := range r.GetQueue().GetDevices() {
			write(model.JobID(r.GetQueue().Job), deviceChannel(device))
		}
	}
	return reads, writes
}
