package lineages

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	clusterID = "simulated"
	episodes  = 8
)

type world struct {
	ctx      context.Context
	seed     uint64
	rand     *rand.Rand
	log      *slog.Logger
	coverage map[string]int
	founding *journalpb.Topology
	// ids are those of the journal nodes, and last, a worker's.
	ids   []model.NodeID
	truth truth
	packs packPool
	// site is the one that the operator works on.
	site     *site
	sites    []*site
	releases []func()
	// writer is the lineage of whoever may be writing to an archive.
	writer string

	// hastyGrid saves the grid's checkpoints before their epochs are hashed, which no host does. Tests set it to keep the plays of older seeds.
	hastyGrid bool

	// Tests plant bugs in these.
	draws     io.Reader
	asCluster func(*identity.Record) archive.Cluster
}

// site is a cluster with one archive.
type site struct {
	store *store.Memory
	now   image
	// attic has the images that the operator has kept.
	attic []image
	// archived has the last epoch that each lineage was seen to have.
	archived map[string]model.Epoch
	// revoked has the ids of the tokens that the archive has been told of.
	revoked []string
}

// run is one line of history. A lineage has several only if old folders were started without a recovery.
type run struct {
	lineage string
	entries int
}

// image is every node's folder at one moment of a run.
type image struct {
	disks   []*disk.Mem
	run     *run
	entries int
}

func (i image) clone() image {
	disks := make([]*disk.Mem, len(i.disks))
	for n, d := range i.disks {
		disks[n] = d.Clone()
	}
	return image{disks, i.run, i.entries}
}

func newWorld(ctx context.Context, seed uint64, log *slog.Logger) *world {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	w := &world{
		ctx: ctx, seed: seed, rand: rand.New(rand.NewPCG(seed, 0)), log: cmp.Or(log, slog.New(slog.DiscardHandler)), coverage: map[string]int{},
		truth: newTruth(), packs: packPool{}, draws: rand.NewChaCha8(key), asCluster: func(r *identity.Record) archive.Cluster { return r },
	}
	var nodes []*journalpb.JournalNode
	for number := range 3 + w.rand.IntN(3) {
		id := model.NodeOf(model.Journal, number+1)
		nodes, w.ids = append(nodes, &journalpb.JournalNode{Id: uint32(id), ApiAddress: id.String()}), append(w.ids, id)
	}
	w.ids = append(w.ids, model.NodeOf(model.Worker, 1))
	w.founding = lane.FirstTopology(nodes, 1+w.rand.IntN(2), 3, rules.Latest())
	return w
}

func (w *world) release() {
	for _, release := range w.releases {
		release()
	}
}

func (w *world) note(event string, details ...any) {
	w.coverage[event]++
	w.log.Info(event, details...)
}

func (w *world) oneIn(n int) bool { return w.rand.IntN(n) == 0 }

func (w *world) journals() int { return len(w.founding.Nodes) }

func pick[T any](w *world, from []T) T { return from[w.rand.IntN(len(from))] }

func (w *world) newSite() *site {
	objects, release := store.NewMemory()
	s := &site{store: objects, archived: map[string]model.Epoch{}}
	for range w.ids {
		s.now.disks = append(s.now.disks, disk.NewMem(w.seed))
	}
	w.sites, w.releases = append(w.sites, s), append(w.releases, release)
	return s
}

func (w *world) play() {
	w.foundSite()
	w.serve(nobody, nil)
	for range episodes {
		w.survey(w.site)
		pick(w, []func(){w.restart, w.recoverLoss, w.recoverLoss, w.recoverLoss, w.restore, w.putBack, w.bringBack})()
	}
	w.foundAgain()
	w.payDebt()
	for _, l := range w.survey(w.site) {
		w.audit(w.site, l)
	}
}

func (w *world) newName() *journalpb.ClusterName {
	return &journalpb.ClusterName{Id: clusterID, Lineage: archive.NewLineage(w.draws)}
}

func (s *site) open() *archive.Archive { return got(archive.Open(s.store.Location())) }

func (w *world) foundSite() { w.foundAs(w.newName()) }

func (w *world) foundAs(name *journalpb.ClusterName) {
	w.note("foundings", "lineage", name.Lineage)
	w.site = w.newSite()
	must(w.site.open().Found(w.ctx, name))
	for i := range w.journals() {
		record := got(identity.Open(w.identityOf(i, archiveSetting)))
		must(record.Found(name.Lineage))
		record.NoteArchive()
	}
	w.begin(archive.LineageOf(name))
}

// begin notes that the site's folders are now of a new lineage.
func (w *world) begin(lineage string) {
	w.expect(w.truth.hashes[lineage] == nil, Apart, "the lineage %s has been drawn twice", lineage)
	w.truth.hashes[lineage] = map[model.Hash]bool{{}: true}
	w.site.now.run, w.site.now.entries = &run{lineage: lineage}, 0
}

func (w *world) foundAgain() {
	before := w.site.store.Objects()
	err := w.site.open().Found(w.ctx, w.newName())
	w.expect(err != nil && maps.EqualFunc(before, w.site.store.Objects(), bytes.Equal), Apart, "a cluster was founded over an archive's history")
}

func (w *world) restart() { w.serve(nobody, nil) }

// putBack starts old folders without a recovery. If their run has gone on since, its lineage now has two.
func (w *world) putBack() {
	old := pick(w, w.site.attic).clone()
	if old.entries < old.run.entries {
		old.run = &run{old.run.lineage, old.entries}
		w.truth.split[old.run.lineage] = true
	}
	w.note("folders_put_back", "lineage", old.run.lineage, "split", w.truth.split[old.run.lineage])
	w.site.now = old
	w.serve(nobody, nil)
}

// bringBack gives one journal node and the worker old folders, of this run or of another lineage.
func (w *world) bringBack() {
	old, now, node := pick(w, w.site.attic), w.site.now, w.rand.IntN(w.journals())
	if old.run != now.run && old.run.lineage == now.run.lineage {
		return
	}
	w.note("returning_nodes", "node", w.ids[node], "lineage", old.run.lineage)
	for _, i := range []int{node, w.journals()} {
		now.disks[i] = old.disks[i].Clone()
	}
	if old.run == now.run {
		node = nobody
	}
	w.serve(node, nil)
}
