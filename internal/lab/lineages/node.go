package lineages

import (
	"cmp"
	"context"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	archiveSetting = "archive"
	// nobody stands for no node's place in a list.
	nobody = -1
)

// node is a running one. A journal node's implements history.Journal.
type node struct {
	record   *identity.Record
	topology *journalpb.Topology
	// log is nil for a worker.
	log *wal.Log
	// stopped is why its identity has stopped it.
	stopped error
}

func (w *world) identityOf(i int, setting string) identity.Config {
	return identity.Config{Self: w.ids[i], Disk: w.site.now.disks[i], ID: clusterID, Founding: w.founding, Archive: setting, Log: w.log.With("node", w.ids[i])}
}

// boot does what a node does before it opens its log.
func (w *world) boot(i int, setting string, acceptLoss bool) *node {
	n, config := new(node), w.identityOf(i, setting)
	config.AcceptLoss, config.Stop = acceptLoss, func(cause error) { n.stopped = cause }
	record, err := identity.Open(config)
	if err == nil && i < w.journals() {
		err = restore.Finish(config.Disk, record)
	}
	w.expect(err == nil, Unstopped, "%s does not start: %v", config.Self, err)
	n.record, n.topology = record, cmp.Or(got(server.LoadTopology(config.Disk)), w.founding)
	return n
}

func (w *world) start(i int, setting string) *node {
	n := w.boot(i, setting, false)
	if i < w.journals() {
		n.log = got(wal.Open(n.record.Disk, wal.Options{ReserveBytes: 1}))
		err := n.record.Confirm(n.log)
		w.expect(err == nil, Unstopped, "%s refuses its log: %v", w.ids[i], err)
		n.record.NoteTopology(n.topology)
	}
	return n
}

// introduce has the nodes meet in any order, until none has to start again. It returns those that are then of the site's lineage.
func (w *world) introduce(nodes []*node) []*node {
	for round, quiet := 0, 0; quiet < 2; round++ {
		w.expect(round < 8, Unstopped, "nodes keep starting again")
		quiet++
		for _, pair := range w.rand.Perm(len(nodes) * len(nodes)) {
			i, from := pair/len(nodes), nodes[pair%len(nodes)]
			n := nodes[i]
			if n != from && !n.hears(from) && n.stopped != nil {
				w.expect(got(n.record.Rejoin(n.stopped)), Unstopped, "%s is stopped: %v", w.ids[i], n.stopped)
				w.note("nodes_that_followed", "node", w.ids[i])
				n.stop()
				nodes[i], quiet = w.start(i, n.record.Archive), 0
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.record.Lineage() != w.site.now.run.lineage })
}

func (n *node) hears(from *node) bool {
	return n.record.Meet(from.record.Self, from.record.Introduction()) == nil && n.stopped == nil
}

func (n *node) stop() {
	if n.log != nil {
		must(n.log.Close())
	}
}

func (n *node) Lanes() (lanes []model.LaneID) {
	for lane, config := range n.topology.Lanes {
		if slices.Contains(config.Replicas, uint32(n.record.Self)) {
			lanes = append(lanes, model.LaneID(lane))
		}
	}
	return lanes
}

func (n *node) Await(_ context.Context, lane model.LaneID, index uint64) (uint64, error) {
	if last := n.log.Last(lane); index <= last {
		return last, nil
	}
	return 0, wal.ErrUnavailable
}

func (n *node) Entries(lane model.LaneID, lo, hi uint64, maxBytes int) (inputs [][]byte, _ error) {
	entries, err := n.log.Entries(lane, lo, hi, maxBytes)
	for _, entry := range entries {
		inputs = append(inputs, entry.Data)
	}
	return inputs, err
}

func (n *node) First(lane model.LaneID) uint64      { return n.log.First(lane) }
func (n *node) Topology() *journalpb.Topology       { return n.topology }
func (*node) Copies(model.LaneID, int) []actor.Addr { return nil }

// term is 0 for an entry that the node lacks.
func (n *node) term(lane model.LaneID, index uint64) uint64 {
	term, _ := n.log.Term(lane, index)
	return term
}

// chained returns the last epoch that a lane's own log shows to be hashed.
func (n *node) chained(lane model.LaneID) model.Epoch {
	return got(packs.Named(n.log, lane, n.log.Last(lane), nil)).Seal.Chained
}
