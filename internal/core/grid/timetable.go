package grid

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/study"
)

// These are part of the semantics.
const (
	defaultGraceSeconds = 600
	maxMisses           = 64
	// After an outage, schedules go through passedPerEpoch of their past times in an epoch.
	passedPerEpoch = 4096
)

// Why a time is missed.
const (
	missedDown    = "the cluster was down"
	missedLost    = "a recovery or restore gave up that part of the journal"
	missedRunning = "its last job was still running"
	missedRefused = "the identity provider had refused its owner, who must log in again"
	missedAway    = "its owner had not used a login for 30 days, and must log in again"
	missedWaiting = "it was waiting for room, or for its files"
	missedSkipped = "the clocks went forward, so it fell on another of its times"
)

func (g *Grid) second() int64 { return int64(g.now()) / int64(time.Second) }

// clockInDoubt says that the true time may be far later than the seal's.
func (g *Grid) clockInDoubt() bool { return g.seal.Doubted && g.Rules().SchedulesByTrueTime() }

func (p *plan) grace() int64 {
	return int64(cmp.Or(p.spec().Schedule.GraceSeconds, defaultGraceSeconds))
}

func (g *Grid) setNext(p *plan, next int64) {
	tally := g.tally(p)
	p.Next, tally.Next, g.plans.wake = next, nil, min(g.plans.wake, next)
	if next != study.Never {
		tally.Next = &timestamppb.Timestamp{Seconds: next}
	}
}

// keepSchedules gives each schedule whose time has come a job to start, or logs that it has missed that time.
func (g *Grid) keepSchedules() {
	now := g.second()
	if now < g.plans.wake || g.clockInDoubt() {
		return
	}
	g.plans.wake = study.Never
	if g.plans.orphans = g.judge(g.plans.orphans); len(g.plans.orphans) > 0 {
		g.plans.wake = now
	}
	budget := passedPerEpoch
	for _, p := range g.plans.all.Scan {
		if p.spec().Schedule == nil {
			continue
		}
		p.Unheard = g.judge(p.Unheard)
		if p.DueJob != 0 && (p.Next <= now || p.Due+p.grace() < now || p.Due <= p.Recovered) {
			why := missedWaiting
			if p.DueJob = 0; p.awaitsMember() {
				why = missedDown
			}
			g.miss(p, p.Due, p.Due, 1, why)
		} else if p.DueJob != 0 && p.busy() && g.Rules().WithdrawsStaleMembers() {
			p.DueJob = 0
			g.miss(p, p.Due, p.Due, 1, missedRunning)
		}
		if p.Next <= now {
			g.comeDue(p, &budget)
		}
		if g.plans.wake = min(g.plans.wake, p.Next); p.DueJob != 0 || len(p.Unheard) > 0 {
			g.plans.wake = now
		}
	}
}

// busy reports whether a member that has begun makes its schedule miss a time.
func (p *plan) busy() bool { return len(p.Running) > len(p.Unheard) && !p.spec().Schedule.Overlap }

// awaitsMember reports whether a due time must wait for an earlier member to begin, or to end after its withdrawal.
func (p *plan) awaitsMember() bool {
	return p.withdrawn() > 0 || len(p.Unheard) > 0 && !p.spec().Schedule.Overlap
}

// holdsTime reports whether a plan is a schedule that may start nothing now.
func (g *Grid) holdsTime(p *plan) bool {
	return p.spec().Schedule != nil && (g.clockInDoubt() || g.Rules().WithdrawsStaleMembers() && (p.awaitsMember() || p.busy()))
}

// comeDue starts only the latest of the times that have passed.
func (g *Grid) comeDue(p *plan, budget *int) {
	now, due, last, passed := g.second(), p.Next, int64(0), uint64(0)
	next := study.Next(p.Plan.Times, due)
	for ; next <= now && *budget > 0; *budget-- {
		last, due, next, passed = due, next, study.Next(p.Plan.Times, next), passed+1+g.merged(p, due)
	}
	outage := missedDown
	if p.Next <= p.Recovered {
		outage = missedLost
	}
	if passed > 0 {
		g.miss(p, p.Next, last, passed, outage)
		g.setNext(p, due)
	}
	if next <= now {
		return
	}
	// The id is taken whether or not it is used, since a fault can decide that.
	id := g.nextJob(partCount(p.spec()))
	switch owner, _ := g.tokens.People.Get(p.job.info.Owner); {
	case owner.GetRefused():
		g.miss(p, due, due, 1, missedRefused)
	case g.hasLostItsOwner(p):
		g.miss(p, due, due, 1, missedAway)
	case due+p.grace() < now || due <= p.Recovered:
		g.miss(p, due, due, 1, outage)
	case p.busy():
		g.miss(p, due, due, 1, missedRunning)
	default:
		p.Due, p.DueJob = due, uint64(id)
		g.plans.ready.Set(p.job.id, p)
	}
	if merged := g.merged(p, due); merged > 0 {
		g.miss(p, due, due, merged, missedSkipped)
	}
	g.setNext(p, next)
}

// hasLostItsOwner reports whether nothing vouches for a schedule's owner any more. The identity provider cannot be asked without them.
func (g *Grid) hasLostItsOwner(p *plan) bool {
	job, now := p.job.info, int64(g.now())
	return g.Rules().PausesSchedulesOfLeavers() && !g.tokens.IsValidAndPlain(job.SubmittedBy.GetTokenId(), now) && g.tokens.HasLeft(job.Owner, now)
}

// merged returns how many further local times of a schedule fall on one of its seconds.
func (g *Grid) merged(p *plan, due int64) uint64 {
	if !g.Rules().SchedulesByTrueTime() {
		return 0
	}
	return study.Merged(p.Plan.Times, due)
}

func (g *Grid) miss(p *plan, first, last int64, count uint64, why string) {
	subject := fmt.Sprintf("job %d, %d of its times from second %d to %d, as %s", p.Job, count, first, last, why)
	g.record(&reprisev1.Record{Kind: &reprisev1.Record_Act{Act: &reprisev1.Act{Kind: "miss", Subject: subject}}})
	tally := g.tally(p)
	miss := &reprisev1.Miss{First: &timestamppb.Timestamp{Seconds: first}, Last: &timestamppb.Timestamp{Seconds: last}, Count: count, Why: why}
	earlier := tally.Misses
	if n := len(earlier); n > 0 && p.AfterMiss == first && earlier[n-1].Why == why {
		miss.First, miss.Count, earlier = earlier[n-1].First, earlier[n-1].Count+count, earlier[:n-1]
	}
	tally.Missed, tally.Misses = tally.Missed+count, append(slices.Clip(earlier[max(len(earlier)+1-maxMisses, 0):]), miss)
	p.AfterMiss = study.Next(p.Plan.Times, last)
}
