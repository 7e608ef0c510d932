package queue

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	millisecond = model.Time(time.Millisecond)
	forever     = model.Time(math.MaxInt64)
)

// Request asks for one turn. None of its fields may change while it waits.
type Request struct {
	// It wants Length, and can do with Least.
	Length, Least model.Time
	// A higher Priority comes first, and then an earlier Deadline, of which 0 is none.
	Priority int32
	Deadline model.Time
	// Since is when it was first made. Cell, FirstID and ID break ties, and must tell it from every other.
	Since       model.Time
	Cell        model.CellID
	FirstID, ID uint64
	// Value is the caller's.
	Value any

	seat *seat
	node tree[*Request]
}

func (r *Request) age() age { return age{r.Since, r.Cell} }

// compare orders one researcher's requests.
func (r *Request) compare(o *Request) int {
	switch {
	case r.Priority != o.Priority:
		return cmp.Compare(o.Priority, r.Priority)
	case r.Deadline != o.Deadline:
		return cmp.Compare(uint64(r.Deadline-1), uint64(o.Deadline-1)) // none wraps around to the last
	}
	return cmp.Or(r.age().compare(o.age()), cmp.Compare(r.FirstID, o.FirstID), cmp.Compare(r.ID, o.ID))
}

// User returns the one for whom the request waits.
func (r *Request) User() *Account { return r.seat.account }

// Express reports whether the request goes ahead of every share.
func (r *Request) Express() bool { return r.node.own.express > 0 && r.User().fresh() }

// Before reports whether a request is served before another, which may be in any line.
func (r *Request) Before(o *Request) bool {
	r.seat.line.settle()
	o.seat.line.settle()
	switch a, b := r.seat, o.seat; {
	case r.Express() != o.Express():
		return r.Express()
	case a.project.account != b.project.account:
		return a.project.compare(b.project) < 0
	case a.account != b.account:
		return a.compare(b) < 0
	}
	return r.compare(o) < 0
}

// Elder returns the request that an equal one must not pass: the first of its researcher and line that fits the same time, if that asks for the same. Otherwise it returns r.
func (r *Request) Elder() (elder *Request) {
	r.seat.requests.visit(sieve{length: r.Least}, func(first *Request) bool {
		elder = first
		return false
	})
	if elder.Least != r.Least || elder.Length != r.Length {
		return r
	}
	return elder
}

// Line holds requests that the same devices would serve. The zero value is empty.
type Line struct {
	number   uint64
	projects *tree[*seat]
	// misplaced are the seats whose accounts have changed. Only counts of requests may be read before settle.
	misplaced []*seat
}

// settle moves the misplaced seats, and returns those of the projects. Researchers' go first, since a project's sums them up.
func (l *Line) settle() *tree[*seat] {
	for _, researchers := range [...]bool{true, false} {
		for _, s := range l.misplaced {
			if s.node.item != nil && researchers == (s.project != nil) {
				s.misplaced = false
				s.place()
			}
		}
	}
	clear(l.misplaced)
	l.misplaced = l.misplaced[:0]
	return l.projects
}

// Len returns the number of its requests.
func (l *Line) Len() int { return l.projects.sum().count }

// Work returns the time for which its requests are likely to hold each of their devices, in all.
func (l *Line) Work() model.Time {
	return min(model.Time(l.settle().sum().workMs), forever/2/millisecond) * millisecond
}

// First returns the first request that can do with some length, and with what is left to its project, and that the caller accepts; or nil.
func (l *Line) First(length model.Time, left func(project string) model.Time, accepts func(*Request) bool) *Request {
	if r := l.first(sieve{length, true}, left, accepts); r != nil {
		return r
	}
	return l.first(sieve{length: length}, left, func(r *Request) bool { return !r.Express() && accepts(r) })
}

func (l *Line) first(v sieve, left func(project string) model.Time, accepts func(*Request) bool) (first *Request) {
	l.settle().visit(v, func(project *seat) bool {
		first = project.first(sieve{min(v.length, left(project.account.name)), v.express}, accepts)
		return first == nil
	})
	return first
}

func (s *seat) first(v sieve, accepts func(*Request) bool) (first *Request) {
	s.members.visit(v, func(member *seat) bool {
		return member.requests.visit(v, func(r *Request) bool {
			if accepts(r) {
				first = r
			}
			return first == nil
		})
	})
	return first
}

// Leader looks, in each line, at the first request of r's project that can do with some length. It returns the oldest of those that the caller accepts, or nil.
func (r *Request) Leader(length model.Time, accepts func(*Request) bool) (leader *Request) {
	r.User().project.seats.Scan(func(_ uint64, s *seat) bool {
		s.line.settle()
		o := s.first(sieve{length: length}, func(*Request) bool { return true })
		if o != nil && accepts(o) && (leader == nil || cmp.Or(o.age().compare(leader.age()), cmp.Compare(o.ID, leader.ID)) < 0) {
			leader = o
		}
		return true
	})
	return leader
}

// seat is an account's place in one line. A project's has members, and a researcher's has a project and requests.
type seat struct {
	account  *Account
	line     *Line
	project  *seat
	members  *tree[*seat]
	requests *tree[*Request]
	// rank is the account's, as of when the seat was last placed.
	rank      float64
	misplaced bool
	node      tree[*seat]
}

func (s *seat) compare(o *seat) int {
	if s.rank != o.rank {
		return cmp.Compare(s.rank, o.rank)
	}
	return cmp.Or(s.node.own.oldest.compare(o.node.own.oldest), strings.Compare(s.account.name, o.account.name))
}

// Add puts a researcher's request into a line.
func (q *Queue) Add(l *Line, user *Account, r *Request) {
	if l.number == 0 {
		l.number = q.draw()
	}
	s := q.seatOf(user, l)
	r.seat, r.node = s, tree[*Request]{item: r, own: summary{1, r.Least, int64(r.Length/millisecond) + 1, r.age(), 0}, height: q.draw()}
	if r.Length <= expressLength {
		r.node.own.express = 1
	}
	s.requests = s.requests.with(&r.node)
	s.place()
	s.project.place()
}

// Remove takes a request out of its line.
func (q *Queue) Remove(r *Request) {
	s := r.seat
	s.requests, r.seat = s.requests.without(r), nil
	s.place()
	s.project.place()
}

func (q *Queue) seatOf(a *Account, l *Line) *seat {
	s, seated := a.seats.Get(l.number)
	if !seated {
		if s = (&seat{account: a, line: l, node: tree[*seat]{height: q.draw()}}); a.project != nil {
			s.project = q.seatOf(a.project, l)
		}
		a.seats.Set(l.number, s)
	}
	return s
}

// place moves a seat to where it now belongs, or removes one that is empty.
func (s *seat) place() {
	among, below := &s.line.projects, s.members.sum()
	if s.project != nil {
		among, below = &s.project.members, s.account.expected(s.requests.sum())
	}
	if s.node.item != nil {
		*among = (*among).without(s)
	}
	if below.count == 0 {
		s.account.seats.Delete(s.line.number)
		s.node.item = nil
		return
	}
	s.rank, s.node = s.account.rank(), tree[*seat]{item: s, own: below, height: s.node.height}
	*among = (*among).with(&s.node)
}

// draw returns a new number, scattered so that trees stay shallow. No answer depends on it.
func (q *Queue) draw() uint64 {
	const odd = 0x9e3779b97f4a7c15
	q.drawn++
	n := q.drawn * odd
	return (n ^ n>>32) * odd
}
