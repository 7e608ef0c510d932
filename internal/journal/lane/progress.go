package lane

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/agreement"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// inquiryLife is how long the leader waits for a silent copy.
const inquiryLife = 100 * time.Millisecond

// inquiries are the questions about single cells that wait for their copies' answers.
type inquiries struct {
	env     actor.Env
	lane    model.LaneID
	workers *placed
	shards  []*agreement.Shard

	open   []*inquiry
	lastID uint64
}

type inquiry struct {
	id      uint64
	from    actor.Addr
	shard   int
	expires time.Duration
	silent  []model.NodeID
	copies  []agreement.Stretch
	// strain is that of the copy that has come furthest.
	strain   *meshpb.Strain
	furthest uint64
}

func (all *inquiries) inquire(from actor.Addr, m *meshpb.GetProgress) {
	cell := model.CellID(m.Cell)
	if from.Node.Role() != model.Journal || cell.Lane() != all.lane {
		return
	}
	all.lastID++
	q := &inquiry{
		id: all.lastID, from: from, shard: cell.Shard(), expires: all.env.Uptime() + inquiryLife, silent: slices.Clone(all.workers[cell.Shard()]),
	}
	all.open = append(all.open, q)
	for _, node := range q.silent {
		all.env.Send(actor.Addr{Node: node, Port: actor.ShardPort(all.lane, q.shard)}, &meshpb.GetProgress{Id: q.id, Cell: m.Cell, After: m.After})
	}
}

func (all *inquiries) progressed(from actor.Addr, m *meshpb.Progress) {
	at := slices.IndexFunc(all.open, func(q *inquiry) bool { return q.id == m.Id && slices.Contains(q.silent, from.Node) })
	if at < 0 {
		return
	}
	q := all.open[at]
	q.silent = slices.DeleteFunc(q.silent, func(node model.NodeID) bool { return node == from.Node })
	if digests, err := model.ReadDigests(m.Digests); err == nil && m.Strain != nil && !all.shards[q.shard].Lost(m.Session) {
		q.copies = append(q.copies, agreement.Stretch{After: model.Epoch(m.After), Through: model.Epoch(m.Through), Digests: digests})
		if m.Through >= q.furthest {
			q.strain, q.furthest = m.Strain, m.Through
		}
	}
	if len(q.silent) == 0 {
		all.conclude(q)
		all.open = slices.Delete(all.open, at, at+1)
	}
}

func (all *inquiries) expire() {
	for ; len(all.open) > 0 && all.open[0].expires <= all.env.Uptime(); all.open = slices.Delete(all.open, 0, 1) {
		all.conclude(all.open[0])
	}
}

func (all *inquiries) conclude(q *inquiry) {
	agreed := agreement.Match(q.copies)
	all.env.Send(q.from, &meshpb.Progress{
		After: uint64(agreed.After), Through: uint64(agreed.Through), Digests: model.AppendDigests(nil, agreed.Digests...), Strain: q.strain,
	})
}
