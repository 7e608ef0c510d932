package shortcut

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// tally works out another lane's commits from its voters' words; see replica.SavedLog.
type tally struct {
	words []word
	// The log of that term's leader is committed through that index.
	term, index uint64
}

type word struct {
	voter model.NodeID
	*meshpb.SavedLog
}

// count replaces a voter's earlier word, and reports whether more is now committed.
func (t *tally) count(voter model.NodeID, m *meshpb.SavedLog) (more bool) {
	t.words = append(slices.DeleteFunc(t.words, func(w word) bool { return w.voter == voter }), word{voter, m})
	for _, least := range t.words {
		if least.Term < t.term || least.Term == t.term && least.Index <= t.index {
			continue
		}
		holders := uint32(0)
		for _, w := range t.words {
			if w.Term == least.Term && w.Roll == least.Roll && w.Index >= least.Index {
				holders++
			}
		}
		if holders >= least.Quorum {
			t.term, t.index, more = least.Term, least.Index, true
		}
	}
	return more
}

// covers reports whether all that a copy had run is committed. An earlier term's entries may not be in a later leader's log.
func (t *tally) covers(m *meshpb.Vouch) bool {
	return m.AheadIndex == 0 || m.AheadTerm == t.term && m.AheadIndex <= t.index
}
