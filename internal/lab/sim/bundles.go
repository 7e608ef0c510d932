package sim

import (
	"iter"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// passes applies the tampers to a message. They see each part of an account, or of the answers to one,
// as if it travelled alone between the lane and its copy, so that a fault can strike one copy or one kind of part.
func (w *world) passes(from, to actor.Addr, msg any) bool {
	switch m := msg.(type) {
	case *meshpb.Account:
		m.Vouches, m.Reports = passing(w, from, to, m.Vouches), passing(w, from, to, m.Reports)
	case *meshpb.ShortcutVouches:
		m.Vouches = passing(w, from, actor.Addr{Node: to.Node, Port: actor.LanePort(model.LaneID(m.Lane))}, m.Vouches)
	case *meshpb.Answers:
		m.Passed, m.Acks = passing(w, from, to, m.Passed), passing(w, from, to, m.Acks)
	}
	return !slices.ContainsFunc(w.tamper, func(tamper func(from, to actor.Addr, msg any) bool) bool { return !tamper(from, to, msg) })
}

func passing[Part interface{ GetShard() uint32 }](w *world, from, to actor.Addr, parts []Part) []Part {
	worker, leader := &from, &to
	if to.Node.Role() == model.Worker {
		worker, leader = leader, worker
	}
	lane, _ := leader.Port.Lane()
	return slices.DeleteFunc(parts, func(part Part) bool {
		worker.Port = actor.ShardPort(lane, int(part.GetShard()))
		return !w.passes(from, to, part)
	})
}

// inputsOf yields the inputs of a feed, whose bodies may then be changed. The entries are copied first, since they are the log's own.
func inputsOf(feed *meshpb.Feed) iter.Seq[*model.Input] {
	return func(yield func(*model.Input) bool) {
		for i, entry := range feed.GetEntries() {
			feed.Entries[i] = slices.Clone(entry)
			for in := range model.Inputs(feed.Entries[i]) {
				if !yield(in) {
					return
				}
			}
		}
	}
}
