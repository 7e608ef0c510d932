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

func (d *dataDuties) inquire(from actor.Addr, m *meshpb.GetProgress) {
	cell, all := model.CellID(m.Cell), &d.inquiries
	if from.Node.Role() != model.Journal || cell.Lane() != d.ID {
		return
	}
	// The term keeps an answer to an earlier leadership from matching.
	all.lastID = max(all.lastID, d.term<<32) + 1
	q := &inquiry{
		id: all.lastID, from: from, shard: cell.Shard(), expires: d.env.Uptime() + inquiryLife, silent: slices.Clone(d.placement.Workers[cell.Shard()]),
	}
	all.open = append(all.open, q)
	for _, node := range q.silent {
		d.env.Send(actor.Addr{Node: node, Port: actor.ShardPort(d.ID, q.shard)}, &meshpb.GetProgress{Id: q.id, Cell: m.Cell, After: m.After})
	}
}

func (d *dataDuties) progressed(from actor.Addr, m *meshpb.Progress) {
	at := slices.IndexFunc(d.inquiries.open, func(q *inquiry) bool { return q.id == m.Id && slices.Contains(q.silent, from.Node) })
	if at < 0 {
		return
	}
	q := d.inquiries.open[at]
	q.silent = slices.DeleteFunc(q.silent, func(node model.NodeID) bool { return node == from.Node })
	if digests, err := model.ReadDigests(m.Digests); err == nil && m.Strain != nil && !d.verifier.shards[q.shard].Lost(m.Session) {
		q.copies = append(q.copies, agreement.Stretch{After: model.Epoch(m.After), Through: model.Epoch(m.Through), Digests: digests})
		if m.Through >= q.furthest {
			q.strain, q.furthest = m.Strain, m.Through
		}
	}
	if len(q.silent) == 0 {
		d.conclude(q)
		d.inquiries.open = slices.Delete(d.inquiries.open, at, at+1)
	}
}

func (d *dataDuties) expireInquiries() {
	for all := &d.inquiries; len(all.open) > 0 && all.open[0].expires <= d.env.Uptime(); all.open = slices.Delete(all.open, 0, 1) {
		d.conclude(all.open[0])
	}
}

func (d *dataDuties) conclude(q *inquiry) {
	agreed := agreement.Match(q.copies)
	d.env.Send(q.from, &meshpb.Progress{
		After: uint64(agreed.After), Through: uint64(agreed.Through), Digests: model.AppendDigests(nil, agreed.Digests...), Strain: q.strain,
	})
}
