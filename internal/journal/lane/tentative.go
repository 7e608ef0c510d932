package lane

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// tentatives are what copies have made of entries that are not yet committed here. Whatever is
// dropped from them is sent again, or comes from the twin.
type tentatives struct {
	waiting []tentative
	bytes   int
}

type tentative struct {
	*meshpb.Tentative
	from    actor.Addr
	bytes   int
	expires time.Duration
}

func (l *Lane) takeTentative(from actor.Addr, m *meshpb.Tentative) {
	t := &l.tentatives
	switch {
	case from.Node.Role() != model.Worker:
	case m.Offer != nil && model.LaneID(m.Lane) == l.ID && l.leader != nil && l.leader.term == m.Term:
		// Its stamps will follow their source in this very log, so they cannot commit without it.
		l.leader.offered(from, m.Offer)
	case t.bytes < maxHeldBytes:
		size := proto.Size(m)
		t.waiting, t.bytes = append(t.waiting, tentative{m, from, size, l.env.Uptime() + holdFor}), t.bytes+size
	}
}

// releaseTentatives passes on, in order, those whose entries have committed.
func (l *Lane) releaseTentatives() {
	t := &l.tentatives
	if len(t.waiting) == 0 {
		return
	}
	now := l.env.Uptime()
	t.waiting = slices.DeleteFunc(t.waiting, func(w tentative) bool {
		if w.Index > l.ledger.Index && now < w.expires {
			return false
		}
		if t.bytes -= w.bytes; w.Index == 0 || w.Term != 0 && l.committedTerm(w.Index) == w.Term {
			l.release(w)
		}
		return true
	})
}

func (l *Lane) release(w tentative) {
	if w.Outputs != nil {
		l.env.Send(l.local(actor.PortMain), w.Outputs)
	}
	if node := model.NodeID(w.Node); w.Offer != nil && node.Role() == model.Journal && w.Lane <= model.MaxLanes {
		l.env.Send(actor.Addr{Node: node, Port: actor.LanePort(model.LaneID(w.Lane))}, &meshpb.Forwarded{Worker: uint32(w.from.Node), Offer: w.Offer})
	}
}

// unwrap presents a forwarded offer as the worker's own.
func unwrap(from actor.Addr, msg any) (actor.Addr, any) {
	m, ok := msg.(*meshpb.Forwarded)
	if worker := model.NodeID(m.GetWorker()); ok && m.Offer != nil && from.Node.Role() == model.Journal && worker.Role() == model.Worker {
		return actor.Addr{Node: worker, Port: actor.PortMain}, m.Offer
	}
	return from, msg
}

// committedTerm returns the term of an entry, or 0 unless this replica has applied it and still has it.
func (l *Lane) committedTerm(index uint64) uint64 {
	if index > l.ledger.Index {
		return 0
	}
	term, _ := l.Log.Term(l.ID, index)
	return term
}
