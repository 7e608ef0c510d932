package lineages

import (
	"maps"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// recoverLoss has the cluster accept a loss, with any of the folders that it has ever had.
func (w *world) recoverLoss() {
	s, kind, lost := w.site, pick(w, []weather{sound, sound, unset}), nobody
	if w.oneIn(4) {
		lost = w.rand.IntN(w.journals())
	}
	before, archived := s.now.clone(), w.survey(s)
	held := w.gather(lost)
	w.log.Info("accepting a loss", "folders", held, "lost", lost+1)

	choices, named := slices.Clone(held), ""
	for _, l := range archived {
		if kind != unset && l.Epoch > 0 {
			choices = append(choices, l.ID)
		}
	}
	if len(choices) > 0 && w.oneIn(4) {
		named = pick(w, choices)
	}
	lineage, err := w.acceptLoss(kind, lost, named)
	if named == "" && err != nil && strings.Contains(err.Error(), "with --lineage") && len(choices) > 0 {
		named = pick(w, choices)
		w.note("lineages_asked_for", "named", named)
		lineage, err = w.acceptLoss(kind, lost, named)
	}
	if named == "" && len(held) == 1 {
		named = held[0]
	}
	if err != nil {
		// An archive that holds the history is enough, unless the logs are of another run.
		w.expect(kind == unset || s.archived[named] == 0 || w.truth.split[named], GoesOn, "lineage %s cannot be recovered: %v", named, err)
		w.note("recoveries_refused", "error", err)
		s.now = before
		return
	}
	w.expect(named != "" || len(held) == 0, Named, "a recovery has chosen among the folders of %s", held)
	w.note("recoveries", "from", named, "lineage", lineage)
	w.begin(lineage)
	w.serve(lost, func(saved, whole model.Hash) {
		if kind == unset {
			archived = nil
		}
		w.checkGoesOnFrom(named, saved, whole, archived)
	})
}

// checkGoesOnFrom wants a new lineage's history to be the named one, with all that is archived of that. If none is named, it must give up nothing that is archived.
func (w *world) checkGoesOnFrom(named string, saved, whole model.Hash, archived []archive.Lineage) {
	w.expect(named == "" || w.truth.hashes[named][saved], Named, "the cluster goes on from another history than %s", named)
	for _, l := range archived {
		due := named == "" || l.ID == named && !w.truth.split[named]
		w.expect(!due || w.truth.leadsTo(l.Hash, whole), Named, "with %q named, the cluster gives up some of %v", named, l)
	}
}

// gather gives each journal node an empty folder or an old one, from one run of each lineage. It returns the lineages that have logs there.
func (w *world) gather(lost int) []string {
	s, runs, held := w.site, map[string]*run{}, map[string]bool{}
	from, mixes := pick(w, []image{s.attic[len(s.attic)-1], pick(w, s.attic)}), w.oneIn(3)
	for i := range w.journals() {
		if mixes {
			from = pick(w, s.attic)
		}
		lineage := from.run.lineage
		if i == lost {
			continue
		} else if w.oneIn(3) || runs[lineage] != nil && runs[lineage] != from.run {
			s.now.disks[i] = disk.NewMem(w.seed)
			continue
		}
		s.now.disks[i], runs[lineage] = from.disks[i].Clone(), from.run
		if len(got(from.disks[i].List(wal.Dir))) > 0 {
			held[lineage] = true
		}
	}
	return slices.Sorted(maps.Keys(held))
}

// acceptLoss runs every journal node's recovery, in any order. It returns the lineage that they are in afterwards, or the first one's refusal.
func (w *world) acceptLoss(kind weather, lost int, named string) (lineage string, err error) {
	peers := map[string]historypbconnect.RecoveryServiceClient{}
	var waiting []*restore.Recovery
	for i, id := range w.ids[:w.journals()] {
		if peers[id.String()] = (historypbconnect.UnimplementedRecoveryServiceHandler{}); i == lost {
			continue
		}
		n := w.boot(i, kind.setting(), true)
		r := &restore.Recovery{
			Node: id, Cluster: n.record, Topology: n.topology, Lineage: named, FS: n.record.Disk, Rand: w.draws, Log: n.record.Log,
			Board: func(a *archive.Archive) *archive.Board { return a.Board(n.record, clusterID) },
			Peer:  func(address string) historypbconnect.RecoveryServiceClient { return peers[address] },
		}
		if kind != unset {
			r.Archive = w.site.store.Location()
		}
		if lost != nobody {
			r.Lost = w.ids[lost : lost+1]
		}
		must(r.Open())
		peers[id.String()], waiting = r.Service(), append(waiting, r)
	}
	w.during(kind, func() {
		for steps := 0; len(waiting) > 0 && err == nil; steps++ {
			at, done := w.rand.IntN(len(waiting)), false
			w.expect(steps < 1000, GoesOn, "a recovery does not end: %s", waiting[at].Waiting())
			if done, err = waiting[at].Step(w.ctx); done {
				lineage = waiting[at].Cluster.Lineage()
				w.truth.ended[lineage] = waiting[at].Cluster.Origin().GetLineage()
				waiting = slices.Delete(waiting, at, at+1)
			}
		}
	})
	w.expect(err == nil || lineage == "", Unstopped, "a node cannot carry out the plan that another has: %v", err)
	return lineage, err
}
