package queue_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/queue"
)

// office is a queue, with what its caller keeps.
type office struct {
	queue.Queue
	lines   [3]queue.Line
	waiting []*queue.Request
}

func (o *office) add(r queue.Request) {
	who := r.Value.(names)
	o.waiting = append(o.waiting, &r)
	o.Add(&o.lines[r.ID%3], o.User(who.project, who.researcher), &r)
}

// ask puts one question, which a seed chooses.
func (o *office) ask(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	some, all := func() *queue.Request { return o.waiting[random.IntN(len(o.waiting))] }, func(*queue.Request) bool { return true }
	r := some()
	line := &o.lines[r.ID%3]
	questions := []func() any{
		func() any { return line.First(r.Least, unlimited, all).ID },
		func() any { return line.Work() },
		func() any { return line.Len() },
		func() any { return r.Before(some()) },
		func() any { return r.Elder().ID },
		func() any { return r.Leader(r.Least, all).ID },
		func() any { return o.Ahead(r, []*queue.Line{&o.lines[0], &o.lines[1], &o.lines[2]}) },
		func() any { return slices.Collect(o.Uses) },
	}
	return fmt.Sprint(questions[random.IntN(len(questions))]())
}

// Lines are put in order only when they are looked at, so here many changes come between two looks.
func TestAQueueAnswersAsOneThatHasJustBeenLoaded(t *testing.T) {
	random, live, shares, now := rand.New(rand.NewPCG(3, 4)), new(office), map[string]float64{}, model.Time(0)
	for step := range uint64(6000) {
		now += queue.HalfLife / 100
		live.Advance(now)
		who, length := names{fmt.Sprint("p", random.IntN(3)), fmt.Sprint("r", random.IntN(3))}, model.Time(1+random.IntN(8))*15*second
		switch user, n := live.User(who.project, who.researcher), random.IntN(10); {
		case n == 0:
			name := []string{who.project, who.researcher}[random.IntN(2)]
			shares[name] = float64(random.IntN(3))
			live.SetShare(name, shares[name])
		case n < 5:
			live.Charge(user, length, now)
		case n < 7:
			live.EndTurn(user, now-length, length, length/model.Time(1+random.IntN(4)))
		case random.IntN(60) < len(live.waiting):
			i := random.IntN(len(live.waiting))
			live.Remove(live.waiting[i])
			live.waiting = slices.Delete(live.waiting, i, i+1)
		default:
			live.add(queue.Request{Length: length, Least: length, Since: now, ID: step, Value: who})
		}
		if len(live.waiting) == 0 || random.IntN(3) > 0 {
			continue
		}
		loaded := new(office)
		loaded.Advance(now)
		for name, share := range shares {
			loaded.SetShare(name, share)
		}
		loaded.Load(live.Save())
		for _, r := range live.waiting {
			loaded.add(*r)
		}
		if got, want := live.ask(step), loaded.ask(step); got != want {
			t.Fatalf("step %d: it says %s, and after a load %s", step, got, want)
		}
	}
}
