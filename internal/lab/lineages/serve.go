package lineages

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// shift is the time from a start of all nodes to their stop.
type shift struct {
	*world
	author *author
	// members are the nodes of the site's lineage that still run.
	members []*node
	// archivers include a stray's.
	archivers []*archive.Archiver
}

// serve starts the site's folders, of which one may be a stray's, and runs them for a while. check, if set, is shown the last hash
// that the logs hold, and that of the last epoch whose inputs they hold.
func (w *world) serve(stray int, check func(saved, whole model.Hash)) {
	kind, now := pick(w, []weather{sound, sound, sound, flaky, flaky, down, unmounted, unset}), &w.site.now
	s, nodes := &shift{world: w}, make([]*node, len(w.ids))
	for i := range nodes {
		nodes[i] = w.start(i, kind.setting())
	}
	workers := nodes[w.journals()].record.Lineage()
	// A node of another lineage follows this one only once most of its replicas hold entries.
	s.author = w.newAuthor(w.introduce(nodes))
	s.members = w.introduce(nodes)
	w.expect(!w.hasEnded(workers, now.run.lineage) || !slices.Contains(s.members, nodes[w.journals()]), Apart, "the worker has gone back to the lineage that %s ended", workers)
	if s.checkLinks(nodes, stray); check != nil {
		saved := s.author.control().Hash
		w.truth.inherit(now.run.lineage, saved)
		for _, r := range s.author.lanes {
			s.author.verify(r)
		}
		s.author.chain()
		check(saved, s.author.control().Hash)
	}
	w.log.Info("serving", "lineage", now.run.lineage, "epoch", s.author.control().Seal.Epoch)
	for _, n := range nodes {
		if kind != unset {
			s.addArchivers(n)
		}
	}
	w.during(kind, func() { s.work(stray == nobody) })
	if kind != unset && !w.oneIn(3) {
		w.during(sound, s.settle)
	}
	for _, n := range nodes {
		n.stop()
	}
	if stray == nobody {
		s.keepImage()
	} else {
		now.disks[stray].Wipe()
		w.serve(nobody, nil)
	}
}

// checkLinks wants all but a stray to be members, and to talk only to each other. A worker may stay out of a lineage that has ended, if they all know of that.
func (s *shift) checkLinks(nodes []*node, stray int) {
	for i, n := range nodes {
		member := slices.Contains(s.members, n)
		objects := i == s.journals() && !slices.ContainsFunc(s.members, func(m *node) bool { return m.record.Ended() == nil })
		s.expect(n.record.Ended() == nil || slices.Contains(slices.Collect(maps.Values(s.truth.ended)), n.record.Lineage()), Unstopped, "no recovery went on from it, yet %v", n.record.Ended())
		s.expect(i == stray || objects || member && n.record.Outnumbered() == nil, Unstopped, "%s is left out, in lineage %q", n.record.Self, n.record.Lineage())
		for _, other := range nodes {
			if same := member == slices.Contains(s.members, other); other != n {
				s.expect(n.hears(other) == same, Apart, "%s is wrong about whether %s is of its lineage: %v", n.record.Self, other.record.Self, n.stopped)
			}
		}
	}
}

func (w *world) hasEnded(heir, lineage string) bool {
	parent, recovered := w.truth.ended[heir]
	return recovered && (parent == lineage || w.hasEnded(parent, lineage))
}

func (s *shift) addArchivers(n *node) {
	kept, cluster, member := s.site.open(), s.asCluster(n.record), slices.Contains(s.members, n)
	kept.ReadFor(cluster)
	keepLocal := pick(s.world, []time.Duration{0, 0, 50 * time.Millisecond, 24 * time.Hour})
	for _, lane := range n.Lanes() {
		s.archivers = append(s.archivers, &archive.Archiver{
			Archive: kept, Self: n.record.Self, Cluster: cluster, KeepLocal: keepLocal, Term: n.log.Term, Snapshot: n.log.Snapshot,
			Index: index.New(index.Config{
				Lane: lane, Journal: n, FS: disk.Sub(n.record.Disk, keeper.Folder), Log: n.record.Log, Packs: s.packs, Archive: kept, Snapshot: n.log.Snapshot,
			}),
			Await: func(_ context.Context, epoch model.Epoch) (history.Head, error) {
				if member && epoch > s.author.control().Chained || !member && epoch > n.chained(lane) {
					return history.Head{}, history.ErrBehind
				}
				return history.Head{}, nil
			},
			Compact: func(index uint64, state []byte) {
				s.coverage["compactions"]++
				must(n.log.Seed(&wal.Write{Lane: lane, Snapshot: &wal.Snapshot{Index: index, Term: n.term(lane, index), Members: n.log.Members(lane, index), Data: state}}))
			},
		})
	}
}

func (s *shift) keepImage() {
	now := &s.site.now
	now.entries = 0
	for _, t := range s.author.tallies {
		now.entries += int(t.books.Index)
	}
	now.run.entries, s.site.attic = now.entries, append(s.site.attic, now.clone())
}

// work writes and archives in any order. If the cluster is whole, one node may stop early, and the operator may copy the folders.
func (s *shift) work(whole bool) {
	mayStop := whole
	for range s.rand.IntN(10) {
		for _, step := range s.author.steps(s.oneIn(2)) {
			if !s.oneIn(4) {
				step()
			}
			if len(s.archivers) > 0 && s.oneIn(3) {
				_, _ = s.archive(pick(s.world, s.archivers)) // Only settle needs it to succeed.
			}
			if whole && s.oneIn(40) {
				s.keepImage()
			}
			if mayStop && s.oneIn(100) {
				mayStop = false
				s.drop(pick(s.world, s.members))
			}
		}
	}
}

func (s *shift) drop(gone *node) {
	isGone := func(n *node) bool { return n == gone }
	s.members = slices.DeleteFunc(s.members, isGone)
	s.archivers = slices.DeleteFunc(s.archivers, func(a *archive.Archiver) bool { return a.Self == gone.record.Self })
	for _, r := range s.author.lanes {
		r.nodes = slices.DeleteFunc(r.nodes, isGone)
	}
}

func (s *shift) archive(a *archive.Archiver) (busy bool, _ error) {
	n := a.Index.Journal.(*node)
	s.writer = n.record.Lineage()
	defer func() { s.writer = "" }()
	unindexed := a.Index.CatchUp(s.ctx, n.log.Last(a.Index.Lane))
	busy, err := a.Step(s.ctx)
	if errors.Is(err, history.ErrBehind) {
		return false, unindexed
	}
	return busy && err == nil, errors.Join(unindexed, err)
}

// settle wants all that has been written to reach a sound archive. A lineage with two runs may instead report a problem.
func (s *shift) settle() {
	wanted, lineage := s.author.control().Seal.Epoch+1, s.author.lineage
	for _, checkpoint := range []bool{false, false, true, false} {
		for _, step := range s.author.steps(checkpoint) {
			step()
		}
	}
	var problems error
	// One replica may wait for another to begin the lineage.
	for range 3 {
		problems = nil
		for _, a := range s.archivers {
			busy, err := true, error(nil)
			for busy {
				busy, err = s.archive(a)
			}
			if a.Index.Journal.(*node).record.Lineage() == lineage {
				problems = errors.Join(problems, err)
			}
		}
		if problems == nil {
			break
		}
	}
	s.survey(s.site)
	reached := s.site.archived[lineage]
	s.expect(reached >= wanted && problems == nil || s.truth.split[lineage] && problems != nil, GoesOn,
		"lineage %s is archived through epoch %d of %d: %v", lineage, reached, wanted, problems)
	s.revoke(pick(s.world, s.archivers).Cluster)
}

// revoke wants a node to find every token that any lineage has revoked, and has it revoke another.
func (s *shift) revoke(cluster archive.Cluster) {
	board := s.site.open().Board(cluster, clusterID)
	posted, err := board.Read(s.ctx)
	for _, id := range s.site.revoked {
		s.expect(slices.ContainsFunc(posted.Tokens, func(t *journalpb.Token) bool { return t.Id == id }), Revoked, "%v does not find token %s: %v", cluster.Name(), id, err)
	}
	id := fmt.Sprint(len(s.site.revoked))
	must(board.Post(s.ctx, archive.Notices{Tokens: []*journalpb.Token{{Id: id}}}))
	s.site.revoked = append(s.site.revoked, id)
}
