package grid_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// addQueueInputs has cells queue and dodge, and operators change shares. It draws from r, so the rest of the lane is as without it.
func (g *generator) addQueueInputs(r *generator, inputs []model.Input) []model.Input {
	for range r.IntN(3) {
		cell := model.CellOf(model.JobID(max(g.jobs-r.IntN(14), 1)), 0, lanes)
		device, length, request := r.device(r.IntN(providerCount)), pick[model.Time](r, 20, 150, 1000)*ms*g.stretch, new(journalpb.Request)
		book := func(device string) *journalpb.Book {
			g.lastID[cell]++
			b := queued(g.lastID[cell], device, length, g.now)
			b.Queued.Priority, b.Needs = r.Int32N(2), pick(r, nil, nil, &reprisev1.Needs{Providers: []string{providerName(0)}})
			return b
		}
		switch n := r.IntN(100); {
		case n < 4:
			inputs = append(inputs, allot(&journalpb.Allotment{Name: pick(r, "ada", "bob", "x"), Share: pick(r, 0, 0.5, 3), Stated: int64(pick(r, 0, length))}))
			continue
		case n < 12:
			request.Kind = &journalpb.Request_Dodge{Dodge: &journalpb.Dodge{Ids: []uint64{g.lastID[cell]}, Devices: []string{device}}}
		case n < 50:
			request.Kind = &journalpb.Request_Reopen{Reopen: device}
		case n < 65:
			request.Kind = &journalpb.Request_Together{Together: &journalpb.Together{Books: []*journalpb.Book{book(""), book(device)}}}
		default:
			b := book(pick(r, device, device, ""))
			b.AtLeast, request.Kind = pick(r, 0, b.Duration/4), &journalpb.Request_Book{Book: b}
		}
		inputs = slices.Insert(inputs, r.IntN(len(inputs)+1), requests(cell, request))
	}
	return inputs
}

func queued(id uint64, device string, length, since model.Time) *journalpb.Book {
	return &journalpb.Book{
		Id: id, Device: device, Domain: reprisev1.Domain_DOMAIN_QUANTUM, Duration: int64(length), Queued: &journalpb.Queued{Since: int64(since), FirstId: id},
	}
}

// throng keeps a number of jobs in the queue. Each uses a part of its turn, and then joins again.
type throng struct {
	*driver
	t      testing.TB
	random *rand.Rand
	// wish makes a job's next request, and uses says for how long it keeps a turn.
	wish     func(job model.JobID, id uint64) *journalpb.Book
	uses     func(job model.JobID) model.Time
	releases map[model.Epoch][]model.Input
	used     map[model.JobID]model.Time
	// stranger gets the windows of any job that came after the throng's own.
	jobs     int
	stranger func(*journalpb.Granted)
}

func newThrong(t testing.TB, devices int) *throng {
	c := &throng{driver: newDriver(), t: t, random: rand.New(rand.NewPCG(1, 1)), releases: map[model.Epoch][]model.Input{}, used: map[model.JobID]model.Time{}}
	c.apply(agentStart(agentSource(1, 0), "p", devices))
	return c
}

func (c *throng) ask(job model.JobID, id uint64) *journalpb.Request {
	return &journalpb.Request{Kind: &journalpb.Request_Book{Book: c.wish(job, id)}}
}

func (c *throng) admit(jobs int, step model.Time, owner func(model.JobID) string) {
	c.jobs = jobs
	for job := model.JobID(1); int(job) <= jobs; job++ {
		c.apply(submit(owner(job), "", program, &reprisev1.JobSpec{}), requests(model.CellOf(job, 0, lanes), c.ask(job, 1)))
		if job%4096 == 0 {
			c.epoch(step)
		}
	}
}

// epoch returns how long the grid took, and how many turns it granted.
func (c *throng) epoch(step model.Time) (took time.Duration, turns int) {
	began := time.Now()
	c.apply(c.releases[c.Epoch()]...)
	delete(c.releases, c.Epoch())
	outcome := c.seal(step)
	took = time.Since(began)
	for _, in := range outcome.Decisions {
		for _, decision := range decisionsOf(c.t, in) {
			if turn, job := decision.GetGranted(), in.Cell.Job(); turn != nil && int(job) > c.jobs {
				c.stranger(turn)
			} else if turn != nil {
				use := min(c.uses(job), model.Time(turn.End-turn.Start))
				due := c.Epoch() + model.Epoch((model.Time(turn.Start)+use-c.now)/step) - 1
				c.releases[due] = append(c.releases[due], requests(in.Cell, released(turn.Id), c.ask(job, turn.Id+1)))
				c.used[job], turns = c.used[job]+use, turns+1
			}
		}
	}
	return took, turns
}

// The one with the smallest share has most of the requests, and the longest turns.
func TestBusyResearchersGetTheirShares(t *testing.T) {
	const devices, step, epochs = 6, 10 * second, 60_000
	shares := map[string]float64{"ada": 1, "bob": 2, "cy": 5}
	owner := func(job model.JobID) string { return []string{"cy", "bob", "ada"}[min(job/10, 2)] }
	c := newThrong(t, devices)
	c.wish = func(_ model.JobID, id uint64) *journalpb.Book { return queued(id, "", 3600*second, c.now) }
	c.uses = func(job model.JobID) model.Time {
		return step * model.Time(1+c.random.IntN(int(360/shares[owner(job)])))
	}
	c.apply(allot(&journalpb.Allotment{Name: "bob", Share: 2}), allot(&journalpb.Allotment{Name: "cy", Share: 5}))
	c.admit(1000, step, owner)
	for range epochs {
		c.epoch(step)
	}
	got := map[string]float64{}
	for job, used := range c.used {
		got[owner(job)] += 8 * float64(used) / float64(devices*epochs*step)
	}
	for name, share := range shares {
		if math.Abs(got[name]/share-1) > 0.05 {
			t.Errorf("%s has a share of %v in 8, and got %.3f of all the time", name, share, got[name])
		}
	}
}

// BenchmarkLongQueue has 100,000 requests wait for 90 devices. A third name a device, and lengths differ.
func BenchmarkLongQueue(b *testing.B) {
	for _, researchers := range []int{1, 2000, 100_000} {
		b.Run(fmt.Sprint(researchers, " researchers"), func(b *testing.B) {
			c, names := newThrong(b, 90), append(deviceNames("p", 90), make([]string, 180)...)
			c.wish = func(job model.JobID, id uint64) *journalpb.Book {
				return queued(id, names[int(job)%len(names)], model.Time(1+c.random.IntN(3600))*second, c.now)
			}
			c.uses = func(model.JobID) model.Time { return model.Time(20+c.random.IntN(100)) * ms }
			c.admit(100_000, 10*ms, func(model.JobID) string {
				return fmt.Sprint("r", int(math.Pow(float64(researchers), c.random.Float64())))
			})
			var times []time.Duration
			turns := 0
			for b.Loop() {
				took, more := c.epoch(10 * ms)
				times, turns = append(times, took), turns+more
			}
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds()*1e3, "median-ms")
			b.ReportMetric(times[len(times)*99/100].Seconds()*1e3, "p99-ms")
			b.ReportMetric(float64(turns)/float64(len(times)), "turns/op")
		})
	}
}
