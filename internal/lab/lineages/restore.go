package lineages

import (
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
)

// restore begins another site from the archive, as a drill or for good. The worker keeps its folder, and so may a journal node that is left out.
func (w *world) restore() {
	old, archived := w.site, w.survey(w.site)
	options := restore.Options{From: old.store.Location(), Setting: archiveSetting, Topology: w.founding, Cluster: clusterID, Rand: w.draws, Log: w.log}
	if w.oneIn(2) {
		options.Lineage = pick(w, archived).ID
	}
	fresh, end, err := w.restoreAll(options)
	if errors.Is(err, archive.ErrSeveral) && options.Lineage == "" {
		options.Lineage = pick(w, archived).ID
		w.note("lineages_asked_for", "named", options.Lineage)
		fresh, end, err = w.restoreAll(options)
	}
	if errors.Is(err, archive.ErrPartial) {
		options.Partial = true
		fresh, end, err = w.restoreAll(options)
	}
	named := options.Lineage
	if err != nil {
		holds := func(l archive.Lineage) bool { return l.Epoch > 0 && (named == "" || l.ID == named) }
		w.expect(!slices.ContainsFunc(archived, holds), GoesOn, "lineage %q cannot be restored: %v", named, err)
		return
	}
	ends := func(l archive.Lineage) bool {
		return (l.Hash == end.Hash && l.Epoch == end.Epoch || w.leavesUnverified(end, l)) && (named == "" || l.ID == named)
	}
	w.expect(slices.ContainsFunc(archived, ends), Named, "a restore of %q ends at epoch %d, and the archive has %v", named, end.Epoch, archived)

	w.site = fresh
	w.begin(w.boot(0, archiveSetting, false).record.Lineage())
	w.note("restores", "from", named, "lineage", fresh.now.run.lineage)
	fresh.archived[fresh.now.run.lineage] = end.Epoch
	w.oweCopy(fresh.now.run.lineage)
	stray := nobody
	if fresh.now.disks[w.journals()] = old.now.disks[w.journals()].Clone(); w.oneIn(4) {
		stray = w.rand.IntN(w.journals())
		fresh.now.disks[stray] = old.now.disks[stray].Clone()
	}
	old.store.SetFault(func(key string, writes bool) (bool, error) {
		w.expect(!writes, Apart, "a restored cluster writes %s in the old archive", key)
		return false, nil
	})
	w.serve(stray, func(saved, whole model.Hash) {
		w.expect(saved == end.Hash || end.Unverified != nil && w.truth.leadsTo(end.Hash, saved), Named, "the restored log does not end as the restore said, at epoch %d", end.Epoch)
		derived := func(l archive.Lineage) bool { return ends(l) && w.truth.leadsTo(l.Hash, whole) }
		w.expect(slices.ContainsFunc(archived, derived), Named, "the restored inputs do not give the archive's last hash again, after epoch %d", end.Epoch)
		w.checkGoesOnFrom(named, saved, whole, archived)
	})
	left := old
	if w.oneIn(2) {
		left, w.site = fresh, old
	}
	for _, l := range w.survey(left) {
		w.audit(left, l)
	}
}

// leavesUnverified reports whether a restore is verified through an earlier epoch of a lineage, and says that it goes on from there. A hash may have been saved among entries that are cut.
func (w *world) leavesUnverified(end restore.End, l archive.Lineage) bool {
	return end.Unverified != nil && end.Epoch < l.Epoch && w.truth.leadsTo(end.Hash, l.Hash)
}

func (w *world) restoreAll(options restore.Options) (fresh *site, end restore.End, err error) {
	fresh = w.newSite()
	w.during(sound, func() {
		for done, i := range w.rand.Perm(w.journals()) {
			options.Archive, options.Node, options.FS = fresh.store.Location(), w.ids[i], fresh.now.disks[i]
			first := end
			end, err = restore.Node(w.ctx, options)
			w.expect(done == 0 || err == nil && end.Hash == first.Hash, Named, "%s is restored to epoch %d, and another node to %d: %v", w.ids[i], end.Epoch, first.Epoch, err)
			if err != nil {
				return
			}
		}
	})
	return fresh, end, err
}
