package identity

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func founding(lanes, replicas int) *journalpb.Topology {
	var nodes []*journalpb.JournalNode
	for i := range 3 {
		nodes = append(nodes, &journalpb.JournalNode{Id: uint32(model.NodeOf(model.Journal, i+1))})
	}
	return lane.FirstTopology(nodes, lanes, replicas, rules.Latest())
}

// node is a folder, and the configuration that it is started with.
type node struct {
	*Record
	t       *testing.T
	cfg     Config
	stopped error
}

func newNode(t *testing.T, role model.Role, number int) *node {
	n := &node{t: t}
	n.cfg = Config{
		Self: model.NodeOf(role, number), Disk: disk.NewMem(1), ID: "ours", Founding: founding(2, 3), Archive: "archive",
		Stop: func(err error) { n.stopped = err }, Log: slog.New(slog.DiscardHandler),
	}
	return n
}

func (n *node) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) open() (err error) {
	n.stopped = nil
	n.Record, err = Open(n.cfg)
	return err
}

func (n *node) start() *node {
	n.t.Helper()
	n.must(n.open())
	return n
}

// work leaves what a node has after a while.
func (n *node) work() *node {
	n.must(disk.WriteFile(n.cfg.Disk, "witness", []byte("seen")))
	if n.cfg.Self.Role() == model.Journal {
		n.must(disk.WriteFile(n.cfg.Disk, wal.Dir+"/segment", nil))
	}
	if n.Record != nil {
		n.Settle()
	}
	return n
}

// meet has two nodes link, and reports whether they may talk.
func meet(a, b *node) bool {
	a.t.Helper()
	fromA, fromB := a.Introduction(), b.Introduction()
	atA, atB := a.Meet(b.Self, fromB), b.Meet(a.Self, fromA)
	if (atA == nil) != (atB == nil) {
		a.t.Fatalf("only one side refuses: %v; %v", atA, atB)
	}
	return atA == nil
}

// journals returns three that have worked together.
func journals(t *testing.T, lineage string) (all []*node) {
	for i := range 3 {
		n := newNode(t, model.Journal, i+1)
		n.must(n.start().Found(lineage))
		if all = append(all, n.work()); i > 0 {
			meet(n, all[0])
		}
	}
	return all
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one with %q", err, text)
	}
}

func TestAFolderRefusesAnEditedConfiguration(t *testing.T) {
	for want, edit := range map[string]func(*Config){
		"replicas = 1":        func(c *Config) { c.Founding = founding(2, 1) },
		"lanes = 1":           func(c *Config) { c.Founding = founding(1, 3) },
		"semantics = 1":       func(c *Config) { c.Founding.Semantics = 1 },
		"journal-9":           func(c *Config) { c.Founding.Nodes[2].Id = uint32(model.NodeOf(model.Journal, 9)) },
		`says "theirs"`:       func(c *Config) { c.ID = "theirs" },
		`says ""`:             func(c *Config) { c.ID = "" },
		"a folder of its own": func(c *Config) { c.Self = model.NodeOf(model.Worker, 1) },
	} {
		n := journals(t, "")[1]
		right := n.cfg
		n.cfg.Founding = founding(2, 3)
		edit(&n.cfg)
		wantError(t, n.open(), want)
		n.cfg = right
		if n.start(); !witness.Remembers(n.Disk) {
			t.Errorf("the start with %s harmed the folder", want)
		}
	}
}

func TestAnEarlierReleasesFolderIsOfAClusterWithoutAnID(t *testing.T) {
	journal, worker := newNode(t, model.Journal, 1).work(), newNode(t, model.Worker, 1).work()
	wantError(t, journal.open(), "another cluster")
	journal.cfg.ID, worker.cfg.ID = "", ""
	if !meet(journal.start(), worker.start()) || !witness.Remembers(worker.Disk) || journal.Blank() {
		t.Error("its own cluster does not take it")
	}
	worker = newNode(t, model.Worker, 1).work()
	worker.must(server.SaveTopology(worker.cfg.Disk, &journalpb.Topology{Version: 7}))
	if saved, _ := server.LoadTopology(worker.start().Disk); saved != nil || witness.Remembers(worker.Disk) {
		t.Error("a worker brings its memories into a new cluster")
	}
}

func TestAnEmptyNodeWithAnotherShapeIsKeptOut(t *testing.T) {
	all, wrong := journals(t, ""), newNode(t, model.Journal, 2)
	wrong.cfg.Founding = founding(2, 1)
	if meet(wrong.start(), all[0]) || wrong.stopped != nil {
		t.Fatalf("it talks to one node, or stops for one: %v", wrong.stopped)
	}
	meet(wrong, all[2])
	wantError(t, wrong.stopped, "says lanes = 2, replicas = 1")

	// Nor do two of them stop a node that has a history.
	second := newNode(t, model.Journal, 3)
	second.cfg.Founding = wrong.cfg.Founding
	if meet(second.start(), all[0]); all[0].stopped != nil {
		t.Error(all[0].stopped)
	}
	wrong.cfg.Founding = founding(2, 3)
	if !meet(wrong.start(), all[0]) || !meet(wrong, all[2]) {
		t.Error("the right file does not mend it")
	}
}

func TestAWorkerWithAnotherShapeSaysSo(t *testing.T) {
	all, worker := journals(t, ""), newNode(t, model.Worker, 1)
	worker.cfg.Founding = founding(1, 3)
	meet(worker.start(), all[0])
	meet(worker, all[1])
	wantError(t, worker.stopped, "says lanes = 1")
}

func TestAnEmptyOrDamagedFolderLearnsItsCluster(t *testing.T) {
	all := journals(t, "first")
	all[0].NoteArchive()
	empty, damaged, alone := newNode(t, model.Journal, 2), all[2], all[1]
	for _, n := range []*node{damaged, alone} {
		n.must(disk.WriteFile(n.Disk, FileName, []byte("no longer a record")))
	}
	if alone.start().Owns(&journalpb.ClusterName{Id: "theirs", Lineage: "second"}) || !alone.Owns(all[0].Name()) {
		t.Error("it takes another's archive, or not its own")
	}
	if empty.start().Owns(&journalpb.ClusterName{Id: "theirs"}) || !empty.Owns(all[0].Name()) {
		t.Error("an empty node takes another's archive, or not its own")
	}
	for _, n := range []*node{empty, damaged, alone} {
		if !meet(n.start(), all[0]) || n.work().start().Name().Lineage != "first" || !meet(n, all[0]) {
			t.Errorf("%s is of %v", n.Self, n.Name())
		}
	}
}

func TestAnEmptyNodeLearnsThatTheArchiveIsNotNew(t *testing.T) {
	first, empty := journals(t, "")[0], newNode(t, model.Journal, 2).start()
	if meet(first, empty); empty.HasArchive() {
		t.Fatal("nobody has seen it yet")
	}
	first.NoteArchive()
	if meet(first, empty); !empty.work().start().HasArchive() {
		t.Error("it does not remember")
	}
	if empty.cfg.Archive = "elsewhere"; empty.start().HasArchive() {
		t.Error("another location may be new")
	}
}

func TestAFolderKnowsItsLineageAlthoughItsFilesAreDamaged(t *testing.T) {
	survivor := journals(t, "first")[0]
	for _, name := range []string{FileName, originFile} {
		survivor.must(disk.WriteFile(survivor.Disk, name, []byte("no longer a record")))
	}
	for range 2 {
		if survivor.start(); survivor.Blank() || survivor.Name().Lineage != "first" {
			t.Fatalf("it says %v", survivor.Introduction())
		}
	}
	if meet(survivor, journals(t, "second")[1]) {
		t.Error("it joins a later restore")
	}
}
