// Package agreement compares the digests that the copies of one shard report.
// An epoch is agreed once two runs on different nodes match through it. Any run
// that differs from what is agreed has lost. Runs that differ with no third to
// decide start again in turn.
package agreement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// lateEpochs is how far behind a run may fall and still be compared.
const lateEpochs = 6000

// Shard is the comparison for one shard.
type Shard struct {
	// Agreed is the epoch through which two runs match.
	Agreed model.Epoch
	// Disputed is the first digest on which two runs differ with no third to decide, or nil.
	Disputed *model.CellDigest

	history []model.CellDigest // agreed, for base < epoch <= Agreed
	base    model.Epoch
	runs    []*Run
	tie     tie
}

// Run is one copy's session.
type Run struct {
	Node    model.NodeID
	Session uint64
	// Have is the epoch through which it has reported.
	Have model.Epoch
	// Reported says that the run has reached Have itself, and not just been excused the epochs before.
	Reported bool
	// At is the epoch that it has reached itself, which is before Have while it catches up.
	At         model.Epoch
	Wake       model.Time
	Millicores int
	// Again says that the copy is to start again from its checkpoint. What this run has reported still counts.
	Again bool

	// The epochs through checked have been compared, or were verified before it came.
	checked model.Epoch
	pending []model.CellDigest // for checked < epoch <= Have
	lost    bool
	age     int
}

// Loss names a run that was outvoted, and the first block on which it differed.
type Loss struct {
	Node    model.NodeID
	Session uint64
	Epoch   model.Epoch
	Cell    model.CellID
}

// New starts after an epoch that is already verified.
func New(verified model.Epoch) *Shard { return &Shard{Agreed: verified, base: verified} }

// Find returns a node's run, or nil if it has none that is in good standing.
func (s *Shard) Find(node model.NodeID) *Run {
	for _, r := range slices.Backward(s.runs) {
		if r.Node == node && !r.lost {
			return r
		}
	}
	return nil
}

// Lost reports whether a session has been outvoted.
func (s *Shard) Lost(session uint64) bool {
	return slices.ContainsFunc(s.runs, func(r *Run) bool { return r.Session == session && r.lost })
}

// Run returns the run of that session, which replaces any other on its node.
// The run has no digests at or before oldest.
func (s *Shard) Run(node model.NodeID, session uint64, oldest model.Epoch) *Run {
	s.runs = slices.DeleteFunc(s.runs, func(r *Run) bool { return r.Node == node && r.Session != session && !r.lost && !r.Again })
	at := slices.IndexFunc(s.runs, func(r *Run) bool { return r.Node == node && r.Session == session })
	if at < 0 {
		at, s.runs = len(s.runs), append(s.runs, &Run{Node: node, Session: session})
	}
	r := s.runs[at]
	r.age = 0
	r.skipTo(s.base)
	if oldest > r.Have {
		r.skipTo(oldest)
	}
	return r
}

func (r *Run) skipTo(epoch model.Epoch) {
	if epoch > r.checked {
		r.pending = slices.Delete(r.pending, 0, model.DigestsThrough(r.pending, epoch))
		r.checked, r.Have = epoch, max(r.Have, epoch)
	}
}

// Add takes the digests of the epochs after..through, and reports whether they follow on from Have.
func (r *Run) Add(after, through model.Epoch, digests []model.CellDigest) bool {
	if r.At = max(r.At, through); after > r.Have {
		return false
	}
	r.Reported = r.Reported || through >= r.Have
	if through > r.Have && !r.lost {
		r.pending, r.Have = append(r.pending, within(digests, r.Have, through)...), through
	}
	return true
}

// within returns a copy's digests of the epochs after..through, in order. Every comparison searches by epoch,
// and a wrong copy's epochs may be any. What it has misplaced thus becomes a difference like another.
func within(digests []model.CellDigest, after, through model.Epoch) []model.CellDigest {
	if !slices.IsSortedFunc(digests, model.CompareDigests) {
		digests = slices.SortedFunc(slices.Values(digests), model.CompareDigests)
	}
	return digests[model.DigestsThrough(digests, after):model.DigestsThrough(digests, through)]
}

// Between returns the agreed digests of the epochs after..through.
func (s *Shard) Between(after, through model.Epoch) []model.CellDigest {
	return s.history[model.DigestsThrough(s.history, after):model.DigestsThrough(s.history, through)]
}

// Compare advances Agreed as far as quorum runs match, and returns the runs that have just lost.
func (s *Shard) Compare(quorum int) (losses []Loss) {
	for {
		losses = append(losses, s.checkAgainstHistory()...)
		if !s.extend(quorum) {
			return losses
		}
	}
}

func (s *Shard) checkAgainstHistory() (losses []Loss) {
	for _, r := range s.runs {
		through := min(r.Have, s.Agreed)
		if r.lost || through <= r.checked {
			continue
		}
		if d := firstDifference(r.through(through), s.Between(r.checked, through)); d != nil {
			losses = append(losses, Loss{r.Node, r.Session, d.Epoch, d.Cell})
			r.lost, r.pending = true, nil
		} else {
			r.skipTo(through)
		}
	}
	return losses
}

func (r *Run) through(epoch model.Epoch) []model.CellDigest {
	return r.pending[:model.DigestsThrough(r.pending, epoch)]
}

// extend moves Agreed by the first pair of runs that match beyond it.
func (s *Shard) extend(quorum int) bool {
	ahead := func(r *Run) bool { return !r.lost && r.checked == s.Agreed && r.Have > s.Agreed }
	s.Disputed = nil
	for i, a := range s.runs {
		if !ahead(a) {
			continue
		}
		// With a quorum of one, a run is paired with itself.
		for _, b := range s.runs[i+quorum-1:] {
			if !ahead(b) || a != b && a.Node == b.Node {
				continue
			}
			through := min(a.Have, b.Have)
			if d := firstDifference(a.through(through), b.through(through)); d != nil {
				through, s.Disputed = d.Epoch-1, d
			}
			if through > s.Agreed {
				s.history, s.Agreed = append(s.history, a.through(through)...), through
				return true
			}
		}
	}
	return false
}

// firstDifference returns the earliest digest that one list has and the other lacks, or nil.
func firstDifference(a, b []model.CellDigest) *model.CellDigest {
	i := 0
	for i < len(a) && i < len(b) && a[i] == b[i] {
		i++
	}
	switch {
	case i == len(a) && i == len(b):
		return nil
	case i == len(b) || i < len(a) && model.CompareDigests(a[i], b[i]) < 0:
		return new(a[i])
	default:
		return new(b[i])
	}
}

// Age is called on a steady tick. It forgets runs that have been silent for
// limit ticks, and history through journaled that no run still needs.
func (s *Shard) Age(limit int, journaled model.Epoch) {
	base := journaled
	s.runs = slices.DeleteFunc(s.runs, func(r *Run) bool {
		if r.age++; !r.lost {
			base = min(base, r.checked)
		}
		return r.age > limit
	})
	s.breakTie()
	if base+lateEpochs < journaled {
		base = journaled - lateEpochs
	}
	if base > s.base {
		s.history, s.base = slices.Delete(s.history, 0, model.DigestsThrough(s.history, base)), base
		for _, r := range s.runs {
			r.skipTo(base)
		}
	}
}
