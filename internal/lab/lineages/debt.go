package lineages

import (
	"errors"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/history/archive"
)

// oweCopy leaves the copy of its history to a site that has just been restored, in every second seed.
func (w *world) oweCopy(lineage string) {
	if w.seed%2 == 0 {
		heir := got(archive.OpenLineage(w.site.store.Location(), lineage))
		must(errors.Join(heir.OweCopy(w.ctx), heir.Close()))
	}
}

// payDebt has the site's present lineage make a copy that it or an ancestor owes, though its archive fails during the first try.
// Afterwards it must be whole without any other archive.
func (w *world) payDebt() {
	kept := got(archive.OpenLineage(w.site.store.Location(), w.site.now.run.lineage))
	defer kept.Close()
	debt, _ := kept.Debt(w.ctx) // A lineage that has never reached its archive cannot tell.
	if debt == nil {
		return
	}
	var requests atomic.Int64
	failing := w.rand.Int64N(100)
	w.site.store.SetFault(func(string, bool) (bool, error) {
		if requests.Add(1) > failing {
			return false, errStore
		}
		return false, nil
	})
	_ = debt.Pay(w.ctx, "") // Only the next try must succeed.
	w.site.store.SetFault(nil)
	err := debt.Pay(w.ctx, "")
	debt, unread := kept.Debt(w.ctx)
	w.expect(err == nil && unread == nil && debt == nil, GoesOn, "the copy of the history is not made: %v", errors.Join(err, unread))
	w.note("copies_made_later")
	for _, other := range w.sites {
		if other != w.site {
			other.store.SetFault(func(string, bool) (bool, error) { return false, errors.New("the old archive is gone") })
		}
	}
}
