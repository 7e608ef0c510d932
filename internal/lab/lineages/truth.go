package lineages

import (
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// truth is what has really been written.
type truth struct {
	// before has the hash of the epoch before each.
	before map[model.Hash]model.Hash
	// hashes has those of each lineage, with the ones that it inherited.
	hashes map[string]map[model.Hash]bool
	// split has the lineages with several runs.
	split map[string]bool
	// ended has, by lineage, the one that its recovery went on from.
	ended map[string]string
}

func newTruth() truth {
	return truth{map[model.Hash]model.Hash{}, map[string]map[model.Hash]bool{}, map[string]bool{}, map[string]string{}}
}

func (t truth) inherit(lineage string, last model.Hash) {
	for ; last != (model.Hash{}); last = t.before[last] {
		t.hashes[lineage][last] = true
	}
}

// leadsTo reports whether the history that ends with one hash goes on to that which ends with another.
func (t truth) leadsTo(earlier, last model.Hash) bool {
	for last != earlier && last != (model.Hash{}) {
		last = t.before[last]
	}
	return last == earlier
}

// survey wants every lineage in an archive to end with a hash of its own, and no earlier than it did.
func (w *world) survey(s *site) []archive.Lineage {
	all := got(s.open().Lineages(w.ctx))
	for _, l := range all {
		w.expect(l.Problem == nil || errors.Is(l.Problem, archive.ErrEmpty), Apart, "%v", l)
		w.expect(w.truth.hashes[l.ID][l.Hash], Apart, "a lineage ends with another's hash: %v", l)
		w.expect(l.Epoch >= s.archived[l.ID], Apart, "a lineage that reached epoch %d has shrunk: %v", s.archived[l.ID], l)
		for ended, recovered := w.truth.ended[l.ID]; recovered; ended, recovered = w.truth.ended[ended] {
			w.expect(slices.Contains(l.Origin.GetEnded(), ended), Apart, "the archive does not show that %s has ended %s", l.ID, ended)
		}
		s.archived[l.ID] = l.Epoch
	}
	w.expect(len(all) == len(s.archived), Apart, "of %d lineages, only these are listed: %v", len(s.archived), all)
	return all
}

// audit reads all of a lineage, and derives its last hash from its inputs.
func (w *world) audit(s *site, l archive.Lineage) {
	if l.Epoch == 0 {
		return
	}
	kept, at, err := archive.OpenAt(w.ctx, s.store.Location(), &historypb.Origin{Lineage: l.ID})
	if err == nil {
		err = kept.Check(w.ctx, at.Extent)
	}
	w.expect(err == nil || isOnlyPartial(err), Apart, "lineage %s: %v", l.ID, err)
	var lanes []*tally
	for id, count := range at.Extent {
		lane := model.LaneID(id)
		t := newTally(lane, nil)
		for number := range count {
			for end := got(kept.Summary(w.ctx, lane, number)).End.Index; t.books.Index < end; {
				entries, err := kept.ReadEntries(w.ctx, lane, number, t.books.Index+1, end+1)
				for _, entry := range entries {
					err = errors.Join(err, t.add(entry))
				}
				w.expect(err == nil, Apart, "lineage %s: %v", l.ID, err)
			}
		}
		lanes, w.coverage["segments_read"] = append(lanes, t), w.coverage["segments_read"]+int(count)
	}
	var hash model.Hash
	for epoch := range l.Epoch {
		hash = epochHash(hash, epoch+1, lanes)
	}
	w.expect(hash == l.Hash, Apart, "the inputs of lineage %s do not give its hash at epoch %d", l.ID, l.Epoch)
}

// isOnlyPartial reports whether a check has found no more than a lane that ends long before another, as after an outage and a clock's jump.
func isOnlyPartial(err error) bool {
	joined, ok := err.(interface{ Unwrap() []error })
	return ok && len(joined.Unwrap()) == 1 && errors.Is(err, archive.ErrPartial)
}
