package sim

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// In the calm, work is run within runWithin of its acceptance. A new leader's window holds a second of messages, and one as large may pass it.
	// With no window, the last of the flood would wait for twice floodFor.
	runWithin = 2500 * time.Millisecond
	// leastFinished is half of what the cluster could finish during a flood.
	leastFinished = int(floodFor / hogCost / 2)
)

// openOffer is an offer in the hands of one life of a journal node.
type openOffer struct {
	node    *server.Node
	gateway actor.Addr
	id      uint64
}

func (f *flood) offerAt(node model.NodeID, gateway actor.Addr, id uint64) openOffer {
	return openOffer{f.world.journals[node.Number()-1].running, gateway, id}
}

// noteReceived sees each message just before its actor does.
func (f *flood) noteReceived(from, to actor.Addr, msg any) {
	if f == nil {
		return
	}
	switch m := msg.(type) {
	case *meshpb.Feed:
		if to.Port == actor.PortGrid {
			f.chargeGrid(m)
		}
	case *meshpb.Offer:
		if from.Node != clientNode {
			return
		}
		for in := range model.Inputs(m.Inputs) {
			if r, key := f.requestOf(in), f.offerAt(to.Node, from, m.Id); r != nil {
				// Amid faults, the first copy may wait for its commit for so long that the second is refused.
				r.doubtful = r.doubtful || f.open[key] != nil && f.calm == nil
				f.open[key] = r
			}
		}
	}
}

// noteSent sees each message as it leaves its node.
func (f *flood) noteSent(from, to actor.Addr, msg any) {
	m, ok := msg.(*meshpb.OfferReply)
	if f == nil || !ok || to.Node != clientNode {
		return
	}
	key := f.offerAt(from.Node, to, m.Id)
	if r := f.open[key]; r != nil {
		delete(f.open, key)
		if m.Status == meshpb.OfferReply_STATUS_BUSY {
			r.refused = true
		} else {
			r.doubtful = true
		}
	}
}

// check holds the journal against what the gateways were told.
func (f *flood) check(p *past) {
	if f == nil {
		return
	}
	w, inJournal, jobs := f.world, map[*request]bool{}, map[*request]*reprisev1.Job{}
	for _, inputs := range p.inputs {
		for _, in := range inputs {
			inJournal[f.requestOf(&in.Input)] = true
		}
	}
	for _, r := range f.open {
		r.doubtful = true
	}
	for _, job := range p.jobs {
		r := f.byName[job.GetRequestId()]
		if r != nil && jobs[r] != nil {
			w.violated(Saved, "%s became both job %d and job %d", r.name, jobs[r].Id, job.Id)
		}
		jobs[r] = job
	}
	finished := 0
	for _, r := range f.requests {
		// Of an older request, a gateway asks the catalog.
		if r.unknownIn != 0 && gateway.Recent(r.madeAt, p.times[min(int(r.unknownIn), len(p.times))-1]) {
			w.violated(Admission, "a repeat of %s, which had been accepted, was refused, and the grid has no such job", r.name)
		}
		job := jobs[r]
		switch turnedAway := r.refused && !r.doubtful; {
		case turnedAway && inJournal[r]:
			w.violated(Admission, "every try of %s was refused, and it is in the journal", r.name)
		case turnedAway:
			w.result.Coverage.Refused++
		case r.acceptedAt == 0:
		case !inJournal[r]:
			w.violated(Saved, "%s was acknowledged, and is not in the journal", r.name)
		case r.tag == 0 && job.GetState() != reprisev1.JobState_JOB_STATE_SUCCEEDED && gateway.Recent(r.madeAt, w.client.now()):
			w.violated(Saved, "%s was acknowledged, and its job is %s", r.name, job.GetState())
		}
		if r.owner != hog || !r.calm || r.acceptedAt == 0 {
			continue
		}
		if r.runAt-r.acceptedAt > runWithin {
			w.violated(Admission, "too much was admitted: %s was run %v after it was accepted", r.name, r.runAt-r.acceptedAt)
		}
		if f.ofMessages && r.runAt <= f.calm.began+floodFor || final(job) && model.Epoch(job.EndEpoch) <= f.calm.last {
			finished++
		}
	}
	if w.log.Info("flood", "messages", f.ofMessages, "finished", finished, "refused", w.result.Coverage.Refused); finished < leastFinished {
		w.violated(Admission, "only %d of the hog's requests were finished during its flood, of %d that could have been", finished, floodFor/hogCost)
	}
}
