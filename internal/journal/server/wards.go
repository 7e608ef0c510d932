package server

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// ward is a shard whose replies a relay still holds. The relay says when they are delivered, as their copies may be gone by then.
type ward struct {
	leader model.NodeID
	// pending are the epochs through which the relay has had every undelivered reply, and since when.
	pending []delivery
}

// undertake takes a copy's probe, once all that it asks about has come.
func (r *relay) undertake(probe *meshpb.Batch) {
	port := actor.Port(probe.Port)
	r.wards[port] = ward{model.NodeID(probe.Leader), append(r.wards[port].pending, delivery{probe.Covers, r.now})}
}

// speakForCopies tells the relay beside each ward's leader how far its replies are delivered, and that more may follow.
func (r *relay) speakForCopies(env actor.Env) {
	now := env.Uptime()
	cleared := r.cleared(now)
	for _, port := range slices.Sorted(maps.Keys(r.wards)) {
		w, word := r.wards[port], &meshpb.Delivered{Port: uint32(port)}
		w.pending = slices.DeleteFunc(w.pending, func(d delivery) bool {
			if d.at < cleared {
				word.Epoch = max(word.Epoch, d.epoch)
			}
			return d.at < cleared || now-d.at > listenLease
		})
		if r.wards[port] = w; len(w.pending) == 0 {
			delete(r.wards, port)
		}
		env.Send(actor.Addr{Node: w.leader, Port: actor.PortMain}, word)
	}
}
