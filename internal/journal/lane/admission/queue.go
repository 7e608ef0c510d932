package admission

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// queue holds offers in lines. Each line keeps its order, and the one of lowest rank goes next. No step walks the offers.
type queue struct {
	lines map[lineName]*line
	ranks byRank
	// arrivals are oldest first, and include some that have left.
	arrivals []*offer
	// work is that of all lines, and tickets counts the ranks given, to settle ties.
	work    int
	tickets uint64
}

// A lineName has what a line's offers share.
type lineName struct {
	owner  string
	sender actor.Addr
	// alone, if set, is the id of the line's only offer.
	alone uint64
	// cancels do not wait behind their owner's other changes.
	cancels bool
}

type line struct {
	name        lineName
	offers      []*offer
	work, bytes int
	// served says that one of its offers has been admitted.
	served bool

	rank, ticket uint64
	index        int
}

// push puts an offer at the end of a line. A new line gets that rank.
func (q *queue) push(name lineName, o *offer, rank uint64) {
	l := q.lines[name]
	if l == nil {
		if q.lines == nil {
			q.lines = map[lineName]*line{}
		}
		q.tickets++
		l = &line{name: name, rank: rank, ticket: q.tickets}
		q.lines[name] = l
		heap.Push(&q.ranks, l)
	}
	l.offers, o.line, q.arrivals = append(l.offers, o), l, append(q.arrivals, o)
	q.count(l, o, 1)
}

func (q *queue) count(l *line, o *offer, sign int) {
	q.work, l.work, l.bytes = q.work+sign*o.work, l.work+sign*o.work, l.bytes+sign*o.bytes
}

// first returns the line that goes next, or nil.
func (q *queue) first() *line {
	if len(q.ranks) == 0 {
		return nil
	}
	return q.ranks[0]
}

// pop takes a line's first offer.
func (q *queue) pop(l *line) *offer {
	o := l.offers[0]
	l.offers[0], o.line = nil, nil
	if q.count(l, o, -1); len(l.offers) > 1 {
		l.offers = l.offers[1:]
	} else {
		l.offers = nil
		delete(q.lines, l.name)
		heap.Remove(&q.ranks, l.index)
	}
	return o
}

// rerank moves a line behind all others of that rank.
func (q *queue) rerank(l *line, rank uint64) {
	q.tickets++
	l.rank, l.ticket = rank, q.tickets
	heap.Fix(&q.ranks, l.index)
}

// overdue returns a line whose first offer has waited too long, or nil. The oldest of all is the first of its line.
func (q *queue) overdue(now time.Duration) *line {
	if q.waited(now) <= holdFor {
		return nil
	}
	return q.arrivals[0].line
}

// waited returns how long the oldest offer has, or 0.
func (q *queue) waited(now time.Duration) time.Duration {
	for ; len(q.arrivals) > 0; q.arrivals = q.arrivals[1:] {
		if o := q.arrivals[0]; o.line != nil && q.lines[o.line.name] == o.line {
			return now - o.heldAt
		}
		q.arrivals[0] = nil
	}
	return 0
}

// byRank implements heap.Interface.
type byRank []*line

func (h byRank) Len() int { return len(h) }

func (h byRank) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].rank, h[j].rank), cmp.Compare(h[i].ticket, h[j].ticket)) < 0
}

func (h byRank) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byRank) Push(x any) {
	l := x.(*line)
	l.index, *h = len(*h), append(*h, l)
}

func (h *byRank) Pop() any {
	last := len(*h) - 1
	l := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return l
}
