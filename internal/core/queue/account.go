package queue

import (
	"cmp"
	"math"
	"time"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/internal/core/detmath"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These values are part of the semantics.
const (
	// HalfLife is the time after which use counts half as much.
	HalfLife = model.Time(48 * time.Hour)
	// An account with less use than leastUse, and no request, is forgotten at the next half-life.
	leastUse = float64(millisecond)
	// Each turn makes up one part in habitTurns of its researcher's habit.
	habitTurns = 4
	// A request of up to expressLength is express while its researcher has used under expressUse, as that counted at the start of the half-life.
	expressLength = model.Time(time.Minute)
	expressUse    = float64(4 * time.Minute)
)

// Queue holds the shares and the recent use that order every line. The zero value has none.
type Queue struct {
	projects btree.Map[string, *Account]
	shares   btree.Map[string, float64]
	// Instead of shrinking all use as time passes, new use gets a growing weight. That starts again from 1 in each half-life.
	now    model.Time
	weight float64
	drawn  uint64
}

// Account is a project, or a researcher in one.
type Account struct {
	name      string
	project   *Account
	members   btree.Map[string, *Account]
	forgotten bool

	share, use float64
	// habit is the fraction of a turn that a researcher tends to use, or 0 before the first.
	habit float64
	seats btree.Map[uint64, *seat]
}

func (a *Account) rank() float64 { return a.use / a.share }

func (a *Account) fresh() bool { return a.use < expressUse }

// In reports whether a researcher's account, which may be nil, is still the one to use for a project.
func (a *Account) In(project string) bool {
	return a != nil && !a.forgotten && a.project.name == project
}

// Lines returns the number of those in which the account has requests.
func (a *Account) Lines() int { return a.seats.Len() }

// Against is negative if a request has a better right to some time than a researcher who wants it outside the queue, and positive
// if it has a worse one. What that researcher holds already counts as used, as a turn would.
func (q *Queue) Against(r *Request, other *Account, held model.Time) int {
	user, more := r.User(), float64(float64(held)*q.weight)
	switch {
	case user == other:
		return 0
	case r.Express() && !q.StaysFresh(other, held):
		return -1
	case user.project != other.project:
		user, other = user.project, other.project
	}
	return cmp.Compare(user.rank(), (other.use+more)/other.share)
}

// Outweighs returns how many times a request's share is that of another researcher, as Against compares them.
func (r *Request) Outweighs(other *Account) float64 {
	user := r.User()
	if user.project != other.project {
		user, other = user.project, other.project
	}
	return user.share / other.share
}

// Rivals returns how many times a researcher's share those have together who wait in a line, and have the better right as Against
// judges it by use. It counts other projects or colleagues, whichever weigh more, and up to maxWeighed of them.
func (q *Queue) Rivals(l *Line, user *Account, held model.Time) float64 {
	weigh := func(seats *tree[*seat], self *Account) float64 {
		level, shares, count := (self.use+float64(float64(held)*q.weight))/self.share, 0.0, 0
		seats.visit(sieve{length: forever}, func(s *seat) bool {
			if s.account != self && s.rank < level {
				shares, count = shares+s.account.share, count+1
			}
			return s.rank < level && count < maxWeighed
		})
		return shares / self.share
	}
	times := weigh(l.settle(), user.project)
	if own, seated := user.project.seats.Get(l.number); seated {
		times = max(times, weigh(own.members, user))
	}
	return times
}

// StaysFresh reports whether a researcher's short requests would still be express after some more use.
func (q *Queue) StaysFresh(user *Account, more model.Time) bool {
	return user.use+float64(float64(more)*q.weight) < expressUse
}

// Expected returns how much of a turn a researcher is likely to use.
func (a *Account) Expected(length model.Time) model.Time {
	return model.Time(float64(length) * cmp.Or(a.habit, 1))
}

// expected turns the summary of a researcher's requests into what those mean for others.
func (a *Account) expected(s summary) summary {
	if !a.fresh() {
		s.express = 0
	}
	s.workMs = max(int64(a.Expected(model.Time(s.workMs))), int64(s.count))
	return s
}

// User returns the account of a researcher in a project.
func (q *Queue) User(project, researcher string) *Account {
	p := q.account(&q.projects, nil, project)
	return q.account(&p.members, p, researcher)
}

func (q *Queue) account(among *btree.Map[string, *Account], project *Account, name string) *Account {
	a, known := among.Get(name)
	if !known {
		share, _ := q.shares.Get(name)
		a = &Account{name: name, project: project, share: cmp.Or(share, 1)}
		among.Set(name, a)
	}
	return a
}

// accounts yields each project, followed by its researchers, in order of name. They may be deleted meanwhile.
func (q *Queue) accounts(yield func(*Account) bool) {
	for _, project := range q.projects.Values() {
		for _, a := range append([]*Account{project}, project.members.Values()...) {
			if !yield(a) {
				return
			}
		}
	}
}

// SetShare sets that of the project and the researcher of some name. 0 stands for 1.
func (q *Queue) SetShare(name string, share float64) {
	if q.shares.Set(name, share); share == 0 {
		q.shares.Delete(name)
	}
	for a := range q.accounts {
		if a.name == name {
			a.share = cmp.Or(share, 1)
			a.reorder()
		}
	}
}

// reorder has the account's seats moved when their lines are next looked at. It may wait in a hundred, and be charged again before most have a free device.
func (a *Account) reorder() {
	a.seats.Scan(func(_ uint64, s *seat) bool {
		if !s.misplaced {
			s.misplaced, s.line.misplaced = true, append(s.line.misplaced, s)
		}
		return true
	})
}

// Advance sets the time, which must not go back. It comes before any other call.
func (q *Queue) Advance(now model.Time) {
	halvings := int(now/HalfLife - q.now/HalfLife)
	q.now = now
	if q.weight = q.weightAt(now); halvings == 0 {
		return
	}
	for a := range q.accounts {
		a.use = math.Ldexp(a.use, -halvings)
		if a.reorder(); a.project != nil && a.use < leastUse && a.seats.Len() == 0 {
			a.project.members.Delete(a.name)
			a.forgotten = true
		}
	}
	for _, project := range q.projects.Values() {
		// Its seats count express requests, which its members may just have gained.
		if project.reorder(); project.members.Len() == 0 {
			q.projects.Delete(project.name)
		}
	}
}

func (q *Queue) weightAt(t model.Time) float64 {
	return detmath.Exp(float64(t-(q.now-q.now%HalfLife)) / float64(HalfLife) * math.Ln2)
}

// Charge adds device time to the use of a researcher and their project, as of some time. A negative length takes such a charge back.
func (q *Queue) Charge(user *Account, length, at model.Time) {
	weight := q.weight
	if at != q.now {
		weight = q.weightAt(at)
	}
	for a := user; a != nil; a = a.project {
		a.use = max(a.use+float64(float64(length)*weight), 0)
		a.reorder()
	}
}

// EndTurn corrects the charge for a turn, which was its whole length as of its start.
func (q *Queue) EndTurn(user *Account, start, length, used model.Time) {
	if used > 0 {
		fraction := min(float64(used)/float64(length), 1)
		user.habit = cmp.Or(user.habit, fraction)
		user.habit += float64((fraction - user.habit) / habitTurns)
	}
	q.Charge(user, used-length, start)
}

// Ranks returns the recent use of a researcher's project, and their own, each divided by its share.
func (q *Queue) Ranks(user *Account) (project, researcher model.Time) {
	return q.present(user.project.rank()), q.present(user.rank())
}

func (q *Queue) present(use float64) model.Time {
	return model.Time(math.Round(min(use/q.weight, float64(forever/2))/float64(millisecond))) * millisecond
}

// Use is what an account has had lately. A project's has no Researcher.
type Use struct {
	Project, Researcher string
	Share               float64
	Recent              model.Time
	Waiting             int
}

func (a *Account) names() (project, researcher string) {
	if a.project == nil {
		return a.name, ""
	}
	return a.project.name, a.name
}

// Uses yields that of each project that has any use or requests, followed by those of its researchers.
func (q *Queue) Uses(yield func(Use) bool) {
	for a := range q.accounts {
		u := Use{Share: a.share, Recent: q.present(a.use)}
		u.Project, u.Researcher = a.names()
		for _, s := range a.seats.Values() {
			u.Waiting += s.node.own.count
		}
		if (a.use > 0 || u.Waiting > 0) && !yield(u) {
			return
		}
	}
}

// Save returns the uses. The caller keeps the time, the shares and the requests.
func (q *Queue) Save() (saved []*journalpb.GridUse) {
	for a := range q.accounts {
		if project, researcher := a.names(); a.use > 0 || a.habit > 0 {
			saved = append(saved, &journalpb.GridUse{Project: project, Researcher: researcher, Use: a.use, Habit: a.habit})
		}
	}
	return saved
}

// Load takes what Save returned, before any request is added. It reports whether that is sound.
func (q *Queue) Load(saved []*journalpb.GridUse) bool {
	for _, u := range saved {
		if sound := u.Use >= 0 && u.Habit >= 0 && u.Habit <= 1 && !math.IsInf(u.Use, 0); !sound {
			return false
		}
		a := q.account(&q.projects, nil, u.Project)
		if u.Researcher != "" {
			a = q.User(u.Project, u.Researcher)
		}
		a.use, a.habit = u.Use, u.Habit
	}
	return true
}
