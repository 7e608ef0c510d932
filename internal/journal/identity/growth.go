package identity

import (
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A copy of a founder's machine from before the cluster grew has nothing that shows its age. So journal nodes hand out
// word of their growth, which every other node and every client keeps, and shows to whichever journal node it meets.

var errOutgrown = errors.New("the cluster has had more journal nodes than this node's lanes know of, so its disk is an old copy, and has gone on " +
	"without the others; keep a copy of its folder, and start it, and any workers from that copy, with empty ones and the present configuration. If the others are gone for good, use --accept-loss")

// Later reports whether one word of growth comes after another of the same lineage. Either may be nil.
func Later(a, b *journalpb.Growth) bool { return a.GetJournals() > b.GetJournals() }

// JournalsEver counts the journal nodes that a cluster has had, which only an accepted loss can lower.
func JournalsEver(topology *journalpb.Topology) uint32 {
	removed := slices.DeleteFunc(slices.Clone(topology.GetRemoved()), func(id uint32) bool { return model.NodeID(id).Role() != model.Journal })
	return uint32(len(topology.GetNodes()) + len(removed))
}

// Founders counts the journal nodes that the cluster began with.
func (r *Record) Founders() uint32 { return JournalsEver(r.Founding) }

// Tell has a journal node's introductions carry word of growth.
func (r *Record) Tell(growth *journalpb.Growth) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.change(func(next *journalpb.Identity) { next.Growth = growth })
}

// Growth returns the word that a journal node tells, or nil.
func (r *Record) Growth() *journalpb.Growth { return r.introduction.Load().Growth }

// HearFromArchive takes the word that a journal node has found there, which may be nil.
func (r *Record) HearFromArchive(growth *journalpb.Growth) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hearOfGrowth(r.Self, growth)
}

// Listen has a journal node pass on the word that its peers have brought, and will. Any of it may be forged.
func (r *Record) Listen(heard func(*journalpb.Growth)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listener = heard
	for _, growth := range r.brought {
		heard(growth)
	}
}

func (r *Record) hearOfGrowth(from model.NodeID, growth *journalpb.Growth) {
	switch {
	case growth == nil:
	case r.listener != nil:
		r.listener(growth)
	case r.isJournal():
		r.brought[from] = growth
	case from.Role() == model.Journal && Later(growth, r.known.Growth):
		r.change(func(next *journalpb.Identity) { next.Growth = growth })
	}
}

// Outgrown stops, for good, a journal node whose control lane lacks a growth that has happened.
func (r *Record) Outgrown(growth *journalpb.Growth) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.change(func(next *journalpb.Identity) { next.Outgrown = growth })
	r.Stop(errOutgrown)
	return errOutgrown
}
