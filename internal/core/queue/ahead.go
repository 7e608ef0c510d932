package queue

import "github.com/reprise-grid/reprise/internal/core/model"

// maxWeighed is how many accounts one estimate looks at. All the requests of any further ones that are ahead count. It is part of the semantics.
const maxWeighed = 32

// Ahead counts the requests that are expected to start before one, by the rule that puts them first.
type Ahead struct {
	OtherProjects, SameProject, Own int
	// Work is the device time that they and the Express ones are likely to take.
	Work model.Time
	// Express counts those of heavier projects that pass it all the same. They are not in the rest.
	Express int
}

// Ahead estimates what comes before a request in some lines, of which its own is one. It supposes that no more arrive.
//
// The researcher's earlier requests raise their use to some level. Every colleague is served until they reach that
// level too, which raises the project's use, and every other project is served until it reaches the project's level.
func (q *Queue) Ahead(r *Request, lines []*Line) Ahead {
	user, e := r.User(), estimate{Queue: q, request: r}
	var own, colleagues, others summary
	for _, l := range lines {
		l.settle()
		if s, seated := user.seats.Get(l.number); seated {
			own = own.plus(user.expected(s.requests.front(func(o *Request) bool { return o.compare(r) < 0 })))
		}
	}
	e.express = r.Express() && own.count == 0
	for _, l := range lines {
		if s, seated := user.project.seats.Get(l.number); seated {
			colleagues = colleagues.plus(e.passing(l, s.members, user, own.workMs))
		}
	}
	e.overtaking = summary{}
	for _, l := range lines {
		others = others.plus(e.passing(l, l.projects, user.project, own.workMs+colleagues.workMs))
	}
	workMs := min(model.Time(own.workMs+colleagues.workMs+others.workMs+e.overtaking.workMs), forever/2/millisecond)
	return Ahead{others.count, colleagues.count, own.count, workMs * millisecond, e.overtaking.count}
}

type estimate struct {
	*Queue
	request *Request
	express bool
	weighed int
	// overtaking has the count and the work of the express requests of accounts that are not below the level.
	overtaking summary
}

func (e *estimate) weigh(workMs int64) float64 {
	return float64(float64(workMs) * float64(millisecond) * e.weight)
}

// expressWorkMs takes each of so many express requests among these to be of their mean length, as far as it may be.
func (s summary) expressWorkMs(count int) int64 {
	return int64(count) * min(s.workMs/int64(max(s.count, 1)), int64(expressLength/millisecond))
}

// passing returns the count and the work of the requests that others among some seats get in, while an account does some work.
func (e *estimate) passing(l *Line, seats *tree[*seat], self *Account, workMs int64) summary {
	level := (self.use + e.weigh(workMs)) / self.share
	below := func(s *seat) bool {
		return s.rank < level || s.rank == level && s.node.own.oldest.compare(e.request.age()) < 0
	}
	sum := seats.front(below)
	overtaking := seats.sum().express - sum.express
	heavier := summary{count: seats.sum().count - sum.count, workMs: seats.sum().workMs - sum.workMs}
	leaveOut := func(s *seat, count int) {
		sum.count, sum.workMs = sum.count-count, sum.workMs-s.node.own.workMs/int64(s.node.own.count)*int64(count)
	}
	if s, seated := self.seats.Get(l.number); seated && below(s) {
		leaveOut(s, s.node.own.count)
		sum.express -= s.node.own.express
	} else if seated {
		overtaking -= s.node.own.express
		heavier.count, heavier.workMs = heavier.count-s.node.own.count, heavier.workMs-s.node.own.workMs
	}
	if e.express {
		return summary{count: sum.express, workMs: sum.expressWorkMs(sum.express)}
	}
	e.overtaking.count += overtaking
	e.overtaking.workMs += heavier.expressWorkMs(overtaking)
	seats.visit(sieve{length: forever}, func(s *seat) bool {
		if !below(s) || e.weighed == maxWeighed {
			return false
		}
		e.weighed++
		all := s.node.own
		if turns := (level - s.rank) * s.account.share / e.weigh(all.workMs/int64(all.count)); s.account != self && turns < float64(all.count) {
			leaveOut(s, all.count-1-int(turns))
		}
		return true
	})
	return sum
}
