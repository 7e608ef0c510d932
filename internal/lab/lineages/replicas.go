package lineages

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// replicas stands in for a lane's Raft group. Like Raft, it trusts that equal terms and indexes mean equal entries.
type replicas struct {
	lane  model.LaneID
	nodes []*node
	term  uint64
	tally *tally
}

// elect gives all of a lane's replicas among some nodes the best of their logs, and begins a term.
func elect(lane model.LaneID, among []*node) *replicas {
	r := &replicas{lane: lane, nodes: slices.DeleteFunc(slices.Clone(among), func(n *node) bool { return !slices.Contains(n.Lanes(), lane) })}
	leader := slices.MaxFunc(r.nodes, func(a, b *node) int {
		lastA, lastB := a.log.Last(lane), b.log.Last(lane)
		return cmp.Or(cmp.Compare(a.term(lane, lastA), b.term(lane, lastB)), cmp.Compare(lastA, lastB))
	})
	snapshot := leader.log.Snapshot(lane)
	r.tally = newTally(lane, snapshot.Data)
	var entries []wal.Entry
	for entry, err := range leader.log.Range(lane, snapshot.Index+1, leader.log.Last(lane)+1) {
		must(cmp.Or(err, r.tally.add(entry.Data)))
		entries = append(entries, entry)
	}
	for _, n := range r.nodes {
		r.term = max(r.term, n.log.State(lane).Term+1)
		write := &wal.Write{Lane: lane}
		if snapshot.Index >= n.First(lane) && n.term(lane, snapshot.Index) != snapshot.Term {
			write.Snapshot = &snapshot
		}
		if at := slices.IndexFunc(entries, func(e wal.Entry) bool { return e.Index >= n.First(lane) && n.term(lane, e.Index) != e.Term }); at >= 0 {
			write.Entries = entries[at:]
		}
		must(n.log.Seed(write))
	}
	r.commit()
	return r
}

// commit adds one entry.
func (r *replicas) commit(inputs ...model.Input) {
	var data []byte
	for _, in := range inputs {
		data = in.Append(data)
	}
	must(r.tally.add(data))
	index := r.tally.books.Index
	for _, n := range r.nodes {
		must(n.log.Seed(&wal.Write{Lane: r.lane, Entries: []wal.Entry{{Index: index, Term: r.term, Data: data}}, State: &wal.State{Term: r.term, Commit: index}}))
	}
}
