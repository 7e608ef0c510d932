package identity

import (
	"errors"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A worker or an agent that runs on through a recovery holds crossings, digests and results of entries that may have been
// given up, and sends them as soon as it has a link. A recovery ends every link, so the next is refused before any is read.

var errRecovered = errors.New("the journal nodes have recovered from a lost majority, and may have given up the history that this node ran")

// LastRecovery returns the number of the cluster's last recovery, or 0.
func LastRecovery(topology *journalpb.Topology) (number uint64) {
	for _, kept := range topology.Lanes[model.ControlLane].Recoveries {
		number = kept.Number
	}
	return number
}

// NoteRecoveries has a journal node's introductions name the last recovery in its topology.
func (r *Record) NoteRecoveries(topology *journalpb.Topology) {
	last := LastRecovery(topology)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.change(func(next *journalpb.Identity) { next.Recovery = &last })
}

// LatestRecovery returns the number of the last recovery that this node or a peer knows of, or 0.
func (r *Record) LatestRecovery() uint64 { return r.introduction.Load().GetRecovery() }

// hearOfRecovery returns an error if one of the two has run on through a recovery that the other knows of.
func (r *Record) hearOfRecovery(from model.NodeID, said *journalpb.Identity) error {
	switch own := r.known.Recovery; {
	case said.Recovery == nil:
	case from.Role() != model.Journal:
		if *said.Recovery < r.known.GetRecovery() {
			return errors.New(from.String() + " has run on through a recovery, and is starting afresh")
		}
	case own != nil && *said.Recovery <= *own:
	case own != nil && !r.isJournal():
		r.Stop(errRecovered)
		return errRecovered
	default:
		r.change(func(next *journalpb.Identity) { next.Recovery = said.Recovery })
	}
	return nil
}
