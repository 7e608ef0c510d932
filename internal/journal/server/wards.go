package server

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// wordLasts is how long a copy or a relay that has spoken is taken to be at work.
const wordLasts = time.Second

type delivery struct {
	epoch uint64
	at    time.Duration
}

// lately returns the epoch, or 0 if it was named too long ago.
func (d delivery) lately(now time.Duration) uint64 {
	if now-d.at >= wordLasts {
		return 0
	}
	return d.epoch
}

// word is what the relay beside a leader has heard of one shard's replies.
type word struct {
	// through is the latest epoch through which they are delivered. More may follow until ongoingUntil.
	through      uint64
	ongoingUntil time.Duration
	// held is the latest through which a relay has them, and eldest the earliest from which a new copy is about to answer for them.
	held, eldest delivery
}

func (r *relay) noteDelivered(env actor.Env, from actor.Addr, m *meshpb.Delivered) {
	port, forCopy, now := from.Port, from.Node.Role() == model.Journal, env.Uptime()
	if forCopy {
		port = actor.Port(m.Port)
	}
	w := r.delivered[port]
	if m.Held >= w.held.lately(now) {
		w.held = delivery{m.Held, now}
	}
	if eldest := w.eldest.lately(now); m.AnswersFrom != 0 && (eldest == 0 || m.AnswersFrom <= eldest) {
		w.eldest = delivery{m.AnswersFrom, now}
	}
	if m.Epoch == 0 && !forCopy {
		// Only the younger of two new copies waits for the other.
		env.Send(from, &meshpb.Delivered{Epoch: w.through, Held: w.held.lately(now), Ongoing: now < w.ongoingUntil || w.eldest.epoch < m.AnswersFrom})
	} else {
		w.through, w.ongoingUntil = max(w.through, m.Epoch), now+wordLasts
	}
	r.delivered[port] = w
}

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
		w, said := r.wards[port], &meshpb.Delivered{Port: uint32(port)}
		w.pending = slices.DeleteFunc(w.pending, func(d delivery) bool {
			if said.Held = max(said.Held, d.epoch); d.at < cleared {
				said.Epoch = max(said.Epoch, d.epoch)
			}
			return d.at < cleared || now-d.at > listenLease
		})
		if r.wards[port] = w; len(w.pending) == 0 {
			delete(r.wards, port)
		}
		env.Send(actor.Addr{Node: w.leader, Port: actor.PortMain}, said)
	}
}
