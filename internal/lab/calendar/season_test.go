package calendar_test

import (
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

var (
	days      = flag.Int("days", 5, "how long the season lasts")
	devices   = flag.Int("devices", 12, "how many devices it has, a multiple of 6")
	demand    = flag.Float64("demand", 1, "the device time that is asked for, as a share of all there is")
	seed      = flag.Uint64("seed", 1, "seeds its jobs and faults")
	stretches = flag.Int("stretches", 2, "in how many stretches of it faults are deleted")

	//go:embed season.star
	seasonProgram string
)

const (
	second = model.Time(time.Second)
	hour   = model.Time(time.Hour)
	day    = 24 * hour

	researchers, labs, providers = 2000, 200, 6
	longestWindow                = 8 * hour
	// An idle cluster seals an epoch this often. Those in which nothing can happen are left out.
	idleEpoch = second / 2
	// A fault is deleted, and the jobs compared, for the rest of a stretch.
	stretchLength = 6 * hour
)

// TestSeason runs the same jobs and faults under the present rules and the first. The first must fail
// both limits, which shows that the measures can.
func TestSeason(t *testing.T) {
	for name, set := range map[string]rules.Set{"present": rules.Latest(), "first": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSeason(t, set)
			s.every(s.intervalFor(*demand, second, longestWindow), s.submit)
			s.run()
			t.Log(s.report())
			met := []bool{s.own.share() < 0.01, s.lostBeyondReach == 0}
			if slices.Contains(met, name == "first") || s.windowsHit == 0 || s.deleted == 0 {
				t.Errorf("idle under 1%%, and no booking lost beyond a fault's reach: %v", met)
			}
		})
	}
}

type season struct {
	*journaltest.Journal
	*books
	t *testing.T
	// random draws the jobs and faults, which are the same under any rules.
	random *rand.Rand
	end    model.Time
	agenda btree.Map[model.Time, func()]

	// stretchFrom is the checkpoint from which faults are being kept for deletion, or 0.
	stretchFrom       model.Epoch
	deleted, compared int
}

func newSeason(t *testing.T, set rules.Set) *season {
	s := &season{Journal: journaltest.New(*seed, 1), t: t, random: rand.New(rand.NewPCG(*seed, 7))}
	s.books = newBooks(t, s.Journal, func(at model.Time) { s.at(at, func() {}) })
	s.Rules, s.Observe, s.end = set, s.observe, s.Now()+model.Time(*days)*day
	for lab := range labs {
		quota := &journalpb.Quota{Project: fmt.Sprint("lab", lab), Allowance: int64(*devices) * int64(day) * 7 / 50, Period: int64(7 * day)}
		for member := lab; member < researchers; member += labs {
			quota.Members = append(quota.Members, fmt.Sprint("user", member))
		}
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Quota{Quota: quota}})
	}
	for i := range providers {
		name, domain, each := fmt.Sprint("p", i), reprisev1.Domain_DOMAIN_QUANTUM, *devices/providers
		if i >= providers*2/3 {
			domain = reprisev1.Domain_DOMAIN_ANALOG
		}
		s.StartAgent(name, domain, each)
		var all []*device
		for n := range each {
			d := s.addDevice(fmt.Sprintf("%s/%d", name, n), domain)
			s.every(5*day, func() { s.fail(d) })
			all = append(all, d)
		}
		s.every(15*day, func() { s.fail(all...) })
		s.every(10*day, func() {
			if !slices.ContainsFunc(all, func(d *device) bool { return d.down }) {
				s.noteOutage(s.Now(), all...)
				s.StartAgent(name, domain, each)
			}
		})
	}
	for i := range model.Time(*stretches) {
		from := s.Now() + (s.end-s.Now()-stretchLength)*(i+1)/model.Time(*stretches+1)
		s.at(from, s.beginStretch)
		s.at(from+stretchLength, s.deleteFaults)
	}
	return s
}

func (s *season) at(t model.Time, do func()) {
	for _, taken := s.agenda.Get(t); taken; _, taken = s.agenda.Get(t) {
		t++
	}
	s.agenda.Set(t, do)
}

// every repeats an action at random times, with a mean interval.
func (s *season) every(interval model.Time, do func()) {
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	var plan func(after model.Time)
	plan = func(after model.Time) {
		next := after + model.Time(random.ExpFloat64()*float64(interval))
		s.at(next, func() {
			s.random = rand.New(rand.NewPCG(random.Uint64(), 0))
			do()
			plan(next)
		})
	}
	plan(s.Now() + second)
}

// between draws a length whose logarithm is uniform.
func (s *season) between(low, high model.Time) model.Time {
	return model.Time(float64(low) * math.Pow(float64(high)/float64(low), s.random.Float64()))
}

// intervalFor returns how often lengths that are drawn so must be asked for, to make up a share of all device time.
func (*season) intervalFor(share float64, low, high model.Time) model.Time {
	return model.Time(float64(high-low+second) / math.Log(float64(high/low)) / float64(*devices) / share)
}

func (s *season) submit() {
	d, seconds := s.devices[s.random.IntN(len(s.devices))], time.Duration(s.between(second, longestWindow)).Seconds()
	args := map[string]any{"device": d.name, "domain": domainNames[d.domain], "seconds": seconds, "bug": "", "work": seconds * (0.6 + 0.39*s.random.Float64())}
	var w wish
	switch n := s.random.IntN(10); {
	case n < 4:
		w.stated = true
		args["at"] = time.Duration(s.Now() + 60*second + model.Time(s.random.Int64N(int64(min(30*day, model.Time(*days)*day/3))))).Seconds()
	case n < 7:
		w.anyDevice, args["device"] = true, args["domain"]
	}
	switch s.random.IntN(20) {
	case 0:
		args["bug"] = "at once"
	case 1:
		args["bug"], args["work"] = "later", seconds*s.random.Float64()
	}
	owner := s.random.IntN(researchers)
	spec := &reprisev1.JobSpec{Project: fmt.Sprint("lab", owner%labs)}
	if s.random.IntN(10) < 3 {
		spec.OnFault = reprisev1.OnFault_ON_FAULT_ABORT
	}
	s.start(fmt.Sprint("user", owner), seasonProgram, args, spec, w)
}

func (s *season) start(owner, program string, args map[string]any, spec *reprisev1.JobSpec, w wish) model.JobID {
	encoded, err := json.Marshal(args)
	must(s.t, err)
	spec.ArgsJson = string(encoded)
	id, err := s.Submit(owner, program, spec)
	must(s.t, err)
	s.wishes[uint64(id)] = w
	return id
}

// fail takes devices down. A third of the outages are stated, for up to twice as long as they last.
func (s *season) fail(all ...*device) {
	all = slices.DeleteFunc(slices.Clone(all), func(d *device) bool { return d.down })
	if len(all) == 0 {
		return
	}
	length, down := s.between(second, day), new(journalpb.DevicesDown)
	if s.random.IntN(3) == 0 {
		down.Until = int64(s.Now() + length + model.Time(s.random.Int64N(int64(length))))
	}
	for _, d := range all {
		d.down, down.Devices = true, append(down.Devices, d.name)
	}
	s.noteOutage(max(s.Now()+length, model.Time(down.Until)), all...)
	s.Report(down)
	s.at(s.Now()+length, func() {
		for _, d := range all {
			d.down = false
		}
		s.Restore(down.Devices...)
	})
}

func (s *season) run() {
	for s.Now() < s.end {
		next := s.Now() + journaltest.EpochLength
		if due, _, _ := s.agenda.Min(); !s.Busy() {
			next = max(next, (min(due, s.Wake())+idleEpoch-1)/idleEpoch*idleEpoch)
		}
		s.sampleUntil(next)
		s.Step(next, false)
		for due, do, _ := s.agenda.Min(); due <= s.Now(); due, do, _ = s.agenda.Min() {
			s.agenda.Delete(due)
			do()
		}
		if s.stretchFrom == 0 && s.Epoch()%1024 == 0 {
			s.Forget()
		}
	}
}

func (s *season) beginStretch() {
	s.Step(s.Now()+journaltest.EpochLength, true)
	s.stretchFrom = s.Epoch()
}

// deleteFaults runs both containment tests on the stretch's first fault of each kind that hit a job.
func (s *season) deleteFaults() {
	first := map[reprisev1.Reason]uint64{}
	for id, f := range s.Faults {
		if known := first[f.Reason]; f.Epoch > uint64(s.stretchFrom) && len(f.Affected) > 0 && (known == 0 || id < known) {
			first[f.Reason] = id
		}
	}
	for _, id := range first {
		s.deleted++
		for _, test := range []replay.Test{replay.KeepCrossings, replay.DeriveCrossings} {
			c, err := replay.WhatIf(s.t.Context(), s.Journal, id, replay.WhatIfOptions{Test: test, From: s.stretchFrom, Parallel: 1})
			must(s.t, err)
			if s.compared += c.Compared; !c.Contained() {
				s.t.Errorf("test %d without %v: %d compared, breaches %v", test, s.Faults[id], c.Compared, c.Breaches())
			}
		}
	}
	s.stretchFrom = 0
}

func (s *season) report() string {
	return fmt.Sprintf("%d jobs, %d faults, %d epochs\n%s\n%d faults deleted, %d jobs compared",
		len(s.Jobs), len(s.Faults), s.Epoch(), s.books.report(), s.deleted, s.compared)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
