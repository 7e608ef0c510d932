package grid_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The shape of corvane.json. Jobs and devices are for each unit of scale.
const (
	crowdJobs      = 3300
	crowdDevices   = 90
	crowdProviders = 6
	crowdWindows   = 6
	crowdWindow    = 100 * ms
	// A job lives for this many epochs, on average.
	crowdLifetime = 6000
)

var crowdProgram = &journalpb.Program{Source: strings.Repeat("s", 9000), Bytecode: make([]byte, 6000)}

// crowd plays the jobs of a busy grid: each keeps some windows booked, and is replaced in time.
type crowd struct {
	*driver
	random *rand.Rand
	slots  []crowdSlot
	jobs   model.JobID
	inputs []model.Input
	turn   int
}

type crowdSlot struct {
	job    model.JobID
	device string
	booked uint64
}

func newCrowd(scale int) *crowd {
	c := &crowd{driver: newDriver(), random: rand.New(rand.NewPCG(1, 1)), slots: make([]crowdSlot, scale*crowdJobs)}
	each := scale * crowdDevices / crowdProviders
	for i := range crowdProviders {
		c.apply(agentStart(agentSource(i+1, 0), providerName(i), each))
	}
	for i := range c.slots {
		c.slots[i].device = fmt.Sprintf("%s/%d", providerName(c.random.IntN(crowdProviders)), c.random.IntN(each))
		if c.submit(i); i%256 == 0 {
			c.epoch()
		}
	}
	for range crowdWindows {
		for _, i := range c.random.Perm(len(c.slots)) {
			c.book(i, 1)
		}
		c.epoch()
	}
	return c
}

func (c *crowd) submit(i int) {
	s := &c.slots[i]
	policies := []reprisev1.OnFault{0, 0, 0, 0, 0, reprisev1.OnFault_ON_FAULT_ABORT, reprisev1.OnFault_ON_FAULT_ABORT_OWNER, reprisev1.OnFault_ON_FAULT_ABORT_OWNER}
	spec := &reprisev1.JobSpec{ArgsJson: strings.Repeat(" ", 400), OnFault: policies[i%8], Group: fmt.Sprint(i % 8), Replaces: uint64(s.job)}
	c.jobs++
	s.job, s.booked = c.jobs, 0
	submission := &journalpb.Submit{Owner: fmt.Sprint("user", i/8%2000), RequestId: fmt.Sprint(c.jobs), Spec: spec, ProgramHash: crowdHash}
	if c.jobs == 1 {
		submission.Program = crowdProgram
	}
	c.inputs = append(c.inputs, control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Submit{Submit: submission}}))
}

var crowdHash = starts.ProgramHash(crowdProgram)

func (c *crowd) book(i, windows int) {
	s := &c.slots[i]
	var list []*journalpb.Request
	for range windows {
		s.booked++
		request := book(s.booked, s.device, crowdWindow)
		request.GetBook().Movable = true
		list = append(list, request)
	}
	c.inputs = append(c.inputs, requests(model.CellOf(s.job, 0, lanes), list...))
}

func (c *crowd) replace(i int, state reprisev1.JobState) {
	c.inputs = append(c.inputs, requests(model.CellOf(c.slots[i].job, 0, lanes), ended(state, make([]byte, 100))))
	c.submit(i)
	c.book(i, crowdWindows)
}

// ordinary adds an epoch's bookings, as many as expire, and its share of replacements.
func (c *crowd) ordinary() {
	for range len(c.slots) * crowdDevices / crowdJobs / int(crowdWindow/(10*ms)) {
		c.turn = (c.turn + 7919) % len(c.slots)
		c.book(c.turn, 1)
	}
	for range (len(c.slots) + c.random.IntN(crowdLifetime)) / crowdLifetime {
		i := c.random.IntN(len(c.slots))
		c.inputs = append(c.inputs, control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Finish{Finish: uint64(c.slots[i].job)}}))
		c.replace(i, reprisev1.JobState_JOB_STATE_SUCCEEDED)
	}
}

// costs are the processor times that an epoch's steps took. Markers wait only for decide.
type costs struct{ apply, decide, report time.Duration }

func (c *crowd) epoch() (*grid.Outcome, costs) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	c.apply(c.inputs...)
	c.inputs = c.inputs[:0]
	applied := threadTime()
	c.now += 10 * ms
	c.Decide(model.Seal{Epoch: c.Epoch() + 1, Time: c.now, Lanes: lanes, Semantics: model.Semantics})
	decided := threadTime()
	outcome := c.Report()
	return outcome, costs{applied - began, decided - applied, threadTime() - decided}
}

// threadTime leaves out the time in which a busy machine runs something else.
func threadTime() time.Duration {
	var used unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used); err != nil {
		panic(err)
	}
	return time.Duration(used.Nano())
}

func reportMedians(b *testing.B, all []costs) {
	for name, of := range map[string]func(costs) time.Duration{
		"apply-ms": func(c costs) time.Duration { return c.apply }, "decide-ms": func(c costs) time.Duration { return c.decide },
		"report-ms": func(c costs) time.Duration { return c.report },
	} {
		slices.SortFunc(all, func(a, b costs) int { return int(of(a) - of(b)) })
		b.ReportMetric(of(all[len(all)/2]).Seconds()*1e3, name)
	}
	b.ReportMetric(0, "ns/op")
}

func atScales(b *testing.B, run func(b *testing.B, scale int)) {
	for _, scale := range []int{10, 20, 33} {
		b.Run(fmt.Sprint("x", scale), func(b *testing.B) { run(b, scale) })
	}
}

func BenchmarkEpoch(b *testing.B) {
	atScales(b, func(b *testing.B, scale int) {
		c := newCrowd(scale)
		var all []costs
		for b.Loop() {
			c.ordinary()
			_, took := c.epoch()
			all = append(all, took)
		}
		reportMedians(b, all)
	})
}

// One provider of six goes down.
func BenchmarkOutage(b *testing.B) {
	atScales(b, func(b *testing.B, scale int) {
		var all []costs
		for b.Loop() {
			c := newCrowd(scale)
			c.inputs = append(c.inputs, devicesDown(agentSource(1, 0), deviceNames(providerName(0), scale*crowdDevices/crowdProviders)...))
			outcome, took := c.epoch()
			all = append(all, took)
			b.ReportMetric(float64(outcome.Faults[0].Revoked), "revoked")
			b.ReportMetric(float64(len(outcome.Jobs)), "jobs")
		}
		reportMedians(b, all)
	})
}

// After an outage, each epoch ends and replaces as many jobs as the control lane admits.
func BenchmarkReplacements(b *testing.B) {
	atScales(b, func(b *testing.B, scale int) {
		var all []costs
		for b.Loop() {
			c := newCrowd(scale)
			c.inputs = append(c.inputs, devicesDown(agentSource(1, 0), deviceNames(providerName(0), scale*crowdDevices/crowdProviders)...))
			outcome, _ := c.epoch()
			jobs := slices.DeleteFunc(outcome.Jobs, func(j *reprisev1.Job) bool { return j.State != reprisev1.JobState_JOB_STATE_TERMINATING })
			for some := range slices.Chunk(jobs, 256) {
				for _, job := range some {
					c.replace(int(job.Id-1), reprisev1.JobState_JOB_STATE_TERMINATED)
				}
				_, took := c.epoch()
				all = append(all, took)
			}
		}
		reportMedians(b, all)
	})
}

func BenchmarkEmptyEpoch(b *testing.B) {
	c := newCrowd(15)
	for b.Loop() {
		c.seal(1)
	}
}

func BenchmarkSave(b *testing.B) {
	atScales(b, func(b *testing.B, scale int) {
		c := newCrowd(scale)
		for b.Loop() {
			reportSave(b, c.Grid)
		}
	})
}

// reportSave gives the whole time of a save, and the longest that a marker can wait for it.
func reportSave(b *testing.B, g *grid.Grid) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, size := threadTime(), 0
	saving := g.BeginSave()
	longest := threadTime() - began
	for !saving.Done() {
		before := threadTime()
		size += len(saving.Step())
		longest = max(longest, threadTime()-before)
	}
	b.ReportMetric((threadTime()-began).Seconds()*1e3, "save-ms")
	b.ReportMetric(longest.Seconds()*1e3, "longest-step-ms")
	b.ReportMetric(float64(size)/1e6, "MB")
}

func BenchmarkLoad(b *testing.B) {
	saved := newCrowd(15).Save()
	for b.Loop() {
		_, err := grid.Load(saved)
		must(b, err)
	}
}
