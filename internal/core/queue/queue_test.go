package queue_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/queue"
)

const second = model.Time(time.Second)

func unlimited(string) model.Time { return math.MaxInt64 }

// inOrder returns the requests of a line that can do with some length.
func inOrder(l *queue.Line, length model.Time) (all []*queue.Request) {
	l.First(length, unlimited, func(r *queue.Request) bool {
		all = append(all, r)
		return false
	})
	return all
}

type names struct{ project, researcher string }

// plain is the order as the package's comment states it, without any tree.
type plain struct {
	waiting []*queue.Request
	used    map[names]float64
	shares  map[string]float64
}

func (p *plain) sorted(length model.Time) []*queue.Request {
	oldest := map[names]model.Time{}
	for _, r := range slices.Backward(p.waiting) {
		who := r.Value.(names)
		oldest[who], oldest[names{project: who.project}] = r.Since, r.Since
	}
	rank := func(n names) float64 { return p.used[n] / cmp.Or(p.shares[cmp.Or(n.researcher, n.project)], 1) }
	fairly := func(a, b names) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(oldest[a], oldest[b])) }
	class := func(r *queue.Request) string {
		if r.Length <= 60*second && p.used[r.Value.(names)] < float64(240*second) {
			return "express"
		}
		return "ordinary"
	}
	all := slices.SortedFunc(slices.Values(p.waiting), func(a, b *queue.Request) int {
		x, y := a.Value.(names), b.Value.(names)
		return cmp.Or(cmp.Compare(class(a), class(b)), fairly(names{project: x.project}, names{project: y.project}), fairly(x, y), cmp.Compare(b.Priority, a.Priority),
			cmp.Compare(cmp.Or(a.Deadline, math.MaxInt64), cmp.Or(b.Deadline, math.MaxInt64)), cmp.Compare(a.Since, b.Since))
	})
	return slices.DeleteFunc(all, func(r *queue.Request) bool { return r.Least > length })
}

func TestALineKeepsTheStatedOrder(t *testing.T) {
	var q queue.Queue
	var line queue.Line
	q.Advance(0)
	random, p := rand.New(rand.NewPCG(1, 2)), plain{used: map[names]float64{}, shares: map[string]float64{}}
	for step := range model.Time(2000) {
		who, length := names{fmt.Sprint("p", random.IntN(5)), fmt.Sprint("r", random.IntN(6))}, model.Time(1+random.IntN(8))*15*second
		switch user, n := q.User(who.project, who.researcher), random.IntN(20); {
		case n == 0:
			name, share := []string{who.project, who.researcher}[random.IntN(2)], float64(random.IntN(3))
			q.SetShare(name, share)
			p.shares[name] = share
		case n < 3:
			q.Charge(user, length, 0)
			p.used[who] += float64(length)
			p.used[names{project: who.project}] += float64(length)
		case n < 11 && len(p.waiting) > 0:
			i := random.IntN(len(p.waiting))
			q.Remove(p.waiting[i])
			p.waiting = slices.Delete(p.waiting, i, i+1)
		default:
			r := &queue.Request{Length: length, Least: length, Priority: random.Int32N(2), Deadline: model.Time(random.IntN(3)), Since: step, Value: who}
			q.Add(&line, user, r)
			p.waiting = append(p.waiting, r)
		}
		got := inOrder(&line, length)
		if !slices.Equal(got, p.sorted(length)) || line.Len() != len(p.waiting) {
			t.Fatalf("step %d: the line is out of order", step)
		}
		for i := 1; i < len(got); i++ {
			if !got[i-1].Before(got[i]) || got[i].Before(got[i-1]) {
				t.Fatalf("step %d: Before disagrees with the line at place %d", step, i)
			}
		}
	}
}

func TestUseHalvesAndIsThenForgotten(t *testing.T) {
	var q queue.Queue
	began := 5*queue.HalfLife + 1000*second
	q.Advance(began)
	ada := q.User("lab", "ada")
	q.Charge(ada, 100*second, began)
	q.Advance(began + queue.HalfLife)
	q.EndTurn(ada, began, 100*second, 80*second)
	q.Advance(began + 2*queue.HalfLife)
	if project, own := q.Ranks(ada); project != 20*second || own != 20*second {
		t.Errorf("two half-lives after 80 s, the project has %d ns and the researcher %d", project, own)
	}
	if q.Advance(began + 20*queue.HalfLife); ada.In("lab") || len(q.Save()) > 0 {
		t.Errorf("twenty half-lives later, the queue keeps %v", q.Save())
	}
}

func TestAheadForetellsTheTurns(t *testing.T) {
	var q queue.Queue
	var line queue.Line
	q.Advance(0)
	q.SetShare("big", 3)
	q.Charge(q.User("lab", "bob"), 1000*second, 0)
	var all []*queue.Request
	for i := range 300 {
		who := []names{{"lab", "ada"}, {"lab", "bob"}, {"big", "cy"}}[i%3]
		all = append(all, &queue.Request{Length: 100 * second, Least: 100 * second, Since: model.Time(i)})
		q.Add(&line, q.User(who.project, who.researcher), all[i])
	}
	for _, r := range all {
		r.Value = q.Ahead(r, []*queue.Line{&line})
	}
	for served := range all {
		r := inOrder(&line, 100*second)[0]
		a := r.Value.(queue.Ahead)
		if told := a.OtherProjects + a.SameProject + a.Own; max(told-served, served-told) > 4 || (a.Work+second)/(100*second) != model.Time(told) {
			t.Fatalf("the request that came after %d others was told %+v", served, a)
		}
		q.Charge(r.User(), r.Length, 0)
		q.Remove(r)
	}
}

func TestAheadCountsTheExpressRequestsOfAHeavierProject(t *testing.T) {
	var q queue.Queue
	var line queue.Line
	q.Advance(0)
	q.Charge(q.User("big", "bob"), 1000*second, 0)
	long, short := &queue.Request{Length: 100 * second, Least: 100 * second}, &queue.Request{Length: second, Least: second, Since: 1}
	q.Add(&line, q.User("lab", "ada"), long)
	q.Add(&line, q.User("big", "cy"), short)
	if a := q.Ahead(long, []*queue.Line{&line}); !short.Before(long) || a != (queue.Ahead{Express: 1, Work: a.Work}) || a.Work/second != 1 {
		t.Errorf("the long one is told %+v", a)
	}
	if a := q.Ahead(short, []*queue.Line{&line}); a != (queue.Ahead{}) {
		t.Errorf("the short one is told %+v", a)
	}
}
