package grid

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A plan is a job without parts, from which the grid starts jobs later: an array, a schedule, or a job that waits for others.
//
// Plans are blind, but for their faults. They take their jobs' ids at submission or by the clock, never when
// another job ends, so no fault changes the id of an outsider.
type plan struct {
	*journalpb.GridPlan
	job *job
	// program is apart from the rest, which a save copies.
	program *journalpb.Program
	items   []string
	// arrays, if traced, is what arraysBefore has found. It is not saved.
	arrays []*plan
	traced bool
}

// plans indexes all of them.
type plans struct {
	all btree.Map[model.JobID, *plan]
	// ready has at least those that want to start a job.
	ready btree.Map[model.JobID, *plan]
	// dependents has, in order of id, those that wait for each job.
	dependents map[model.JobID][]*plan
	owned      map[string]int
	// started has, for each owner and in order, the epochs in which plans started the jobs that are live.
	started map[string][]uint64
	// orphans are the members that have not begun, of schedules that have ended.
	orphans []*journalpb.GridUnheard
	// wake is no later than the next time of any schedule, nor than the present while a member has not begun.
	wake int64
	// prescribed is nil, but in a trial.
	prescribed map[model.Epoch][]PlannedStart
}

// These are part of the semantics.
const (
	maxPlans = 1024
	// Each byte of a plan is charged planCopies times, and an item counts as itemBytes besides its text.
	planCopies, itemBytes = 3, 48
)

func (p *plan) spec() *reprisev1.JobSpec { return p.job.info.Spec }

func (p *plan) price() int64 {
	fixed := len(p.ArgsJson) + proto.Size(p.program) + proto.Size(p.Plan.Times) + len(p.Plan.Items) + itemBytes*(len(p.items)+len(p.Plan.Given))
	return planCopies * (int64(fixed) + p.GivenBytes + p.KeptBytes)
}

func newPlan(j *job, state *journalpb.GridPlan) *plan {
	p := &plan{GridPlan: state, job: j, program: state.Program}
	if state.Program = nil; j.info.Spec.Array != nil {
		p.items = strings.SplitN(state.Plan.GetItems(), "\n", study.MaxItems+1)
	}
	return p
}

// sound reports whether a plan fits its job's spec.
func (p *plan) sound() bool {
	spec, kept := p.spec(), p.Plan.GetKept()
	switch {
	case p.Plan == nil || len(p.Plan.Given) != len(spec.After) || len(spec.After) > study.MaxAfter:
		return false
	case spec.Schedule != nil:
		return spec.Array == nil && len(spec.After) == 0 && study.Sound(p.Plan.Times)
	case spec.Array != nil:
		size := len(p.items)
		return size == int(spec.Array.Size) && size <= study.MaxItems && spec.Array.Retries <= study.MaxRetries &&
			len(kept.GetSources()) == size && (len(kept.Results) == size || len(kept.Results) == 0)
	}
	return true
}

// openPlan admits the submission of a job that has just been numbered, or refuses it.
func (g *Grid) openPlan(j *job, s *journalpb.Submit) {
	p := newPlan(j, &journalpb.GridPlan{Job: uint64(j.id), ArgsJson: s.Spec.ArgsJson, Plan: s.Plan})
	if s.Spec.Array != nil && s.Plan.Kept == nil {
		s.Plan.Kept = &journalpb.Gathered{Sources: make([]uint64, len(p.items)), Results: make([]string, len(p.items))}
	}
	j.info.Unstarted, j.info.FilesOf = true, s.Plan.FilesOf
	if r := g.admitPlan(p, s); r != nil {
		g.turnAway(j, r, false)
		return
	}
	g.enterPlan(p)
	g.setState(j, reprisev1.JobState_JOB_STATE_RUNNING, 0)
	g.drawFreed(j)
	if s.Spec.Schedule != nil {
		g.setNext(p, study.Next(p.Plan.Times, g.second()))
	}
	for _, id := range s.Spec.After {
		if earlier := g.job(model.JobID(id)); earlier != nil {
			g.bequeath(j, earlier.info.Faults...)
		}
	}
	g.bequeath(j, s.Inherits...)
	g.review(p)
}

func (g *Grid) admitPlan(p *plan, s *journalpb.Submit) *refusal {
	if !p.sound() {
		return refuse(reprisev1.Reason_REASON_MALFORMED, "the plan does not fit the spec; submit it again")
	}
	g.lastJob += model.JobID(len(p.items)) * model.JobID(1+s.Spec.Array.GetRetries())
	start := new(journalpb.Start)
	if r := g.admit(p.job, s, start, false); r != nil {
		return r
	}
	if r := g.resolveAfter(p); r != nil {
		return r
	}
	p.program = start.Program
	for _, result := range p.Plan.Kept.GetResults() {
		p.KeptBytes += int64(len(result))
	}
	if g.plans.owned[s.Owner] >= maxPlans {
		g.out.crowded = append(g.out.crowded, p.job.id)
		return refuse(reprisev1.Reason_REASON_LIMIT, "%s has %d arrays, schedules and waiting jobs, which is the limit; submit again when some have ended", s.Owner, maxPlans)
	} else if r := g.checkRoom(p.job, priceOf(s.Spec)+p.price()); r != nil {
		return r
	}
	return g.follow(p)
}

// enterPlan enters a new or loaded plan in the indexes, and charges for it.
func (g *Grid) enterPlan(p *plan) {
	j, ps := p.job, &g.plans
	j.plan, j.account = p, g.accounts.of(j.info.Owner)
	j.account.add(priceOf(p.spec()) + p.price())
	if ps.owned == nil {
		ps.owned, ps.dependents = map[string]int{}, map[model.JobID][]*plan{}
	}
	ps.all.Set(j.id, p)
	ps.ready.Set(j.id, p)
	ps.owned[j.info.Owner]++
	for _, id := range p.awaited() {
		ps.dependents[id] = append(ps.dependents[id], p)
	}
}

// dropPlan undoes enterPlan.
func (g *Grid) dropPlan(p *plan) {
	j, ps := p.job, &g.plans
	g.preserveJob(j)
	j.plan = nil
	j.account.add(-priceOf(p.spec()) - p.price())
	ps.all.Delete(j.id)
	ps.ready.Delete(j.id)
	if p.spec().Array != nil || len(p.arrays) > 0 {
		ps.untrace(p)
	}
	if ps.owned[j.info.Owner]--; ps.owned[j.info.Owner] == 0 {
		delete(ps.owned, j.info.Owner)
	}
	for _, id := range p.awaited() {
		if ps.dependents[id] = slices.DeleteFunc(ps.dependents[id], func(other *plan) bool { return other == p }); len(ps.dependents[id]) == 0 {
			delete(ps.dependents, id)
		}
	}
}

// review follows any change to a plan. It ends one that has nothing left to do.
func (g *Grid) review(p *plan) {
	if r := p.hopeless(); r != nil {
		g.endPlan(p, reprisev1.JobState_JOB_STATE_REFUSED, r)
		return
	}
	isArray := p.spec().Array != nil
	if isArray && p.job.info.Members == nil && !p.waits() {
		p.Faults = slices.Clone(p.job.info.Faults)
		p.skipKept(g.tally(p))
	}
	switch {
	case isArray && len(p.Running) == 0 && (p.Closed || !p.hasItemsLeft()):
		g.endArray(p)
	case !isArray && p.Closed:
		g.endClosed(p)
	default:
		g.plans.ready.Set(p.job.id, p)
	}
}

func (g *Grid) endPlan(p *plan, state reprisev1.JobState, why *refusal) {
	g.dropPlan(p)
	info := p.job.info
	if info.Reason, info.Error = why.reason, why.text; p.spec().Array != nil {
		info.Result = study.ArrayResult(p.Plan.Kept)
	} else if p.spec().Schedule != nil {
		if g.tally(p).Next = nil; g.Rules().HoldsScheduledMembers() {
			g.plans.orphans = append(g.plans.orphans, p.Unheard...)
		}
	}
	g.conclude(p.job, state)
}

// closePlan has a plan start no more. An array ends once its members have, which it cancels if asked to.
func (g *Grid) closePlan(p *plan, author *reprisev1.Author, cancelsMembers bool) {
	if !p.Closed {
		g.preserveJob(p.job)
		p.Closed, p.job.info.CancelledBy = true, author
		g.setState(p.job, reprisev1.JobState_JOB_STATE_CANCELLING, 0)
	}
	if cancelsMembers && p.spec().Array != nil {
		for _, id := range p.Running {
			g.cancel(model.JobID(id), author)
		}
	}
	g.review(p)
}

// releasePlan takes word that a plan has its script's files.
func (g *Grid) releasePlan(id model.JobID) {
	if p, open := g.plans.all.Get(id); open {
		p.Plan.AwaitsFiles = false
		g.touchJob(p.job)
		g.review(p)
	}
}

// tally returns the counts that a plan's job shows, for a change.
func (g *Grid) tally(p *plan) *reprisev1.Tally {
	g.preserveJob(p.job)
	g.touchJob(p.job)
	// Earlier outcomes and answers share the old message.
	old := cmp.Or(p.job.info.Members, new(reprisev1.Tally))
	p.job.info.Members = &reprisev1.Tally{
		Running: uint64(len(p.Running)), Succeeded: old.Succeeded, Failed: old.Failed, Decisive: old.Decisive, Next: old.Next, Missed: old.Missed, Misses: old.Misses,
	}
	return p.job.info.Members
}

// losePlans follows a loss of the control lane. The lost stretch may have started any plan's next jobs, and their commands must not run twice.
func (g *Grid) losePlans() {
	spared := g.sparedPlans()
	for _, p := range slices.Backward(g.plans.all.Values()) { // Dependents come first, so that each gives this reason.
		if p.Recovered = g.second(); p.spec().Schedule == nil && !spared[p.job.id] {
			p.Closed = true
			g.review(p)
		}
	}
}

// sparedPlans returns those that wait, also through others, for a job that keeps its calendar. That can hardly have ended in the lost stretch.
func (g *Grid) sparedPlans() map[model.JobID]bool {
	if !g.Rules().KeepsCalendars() {
		return nil
	}
	spared, lasts := map[model.JobID]bool{}, map[model.JobID]bool{}
	lasting := func(id model.JobID) bool {
		if _, known := lasts[id]; !known {
			lasts[id] = g.keepsCalendar(g.job(id))
		}
		return lasts[id]
	}
	for id, p := range g.plans.all.Scan {
		spared[id] = slices.ContainsFunc(p.awaited(), lasting)
		lasts[id] = spared[id] || slices.ContainsFunc(p.Running, func(member uint64) bool { return lasting(model.JobID(member)) })
	}
	return spared
}

func (g *Grid) endClosed(p *plan) {
	const text = "a recovery or restore gave up the end of the journal, in which it may have started jobs that no log shows; " +
		"if their work may be repeated, submit it again, or for an array, use `reprise retry`"
	switch info := p.job.info; {
	case p.job.stopped:
		g.endPlan(p, reprisev1.JobState_JOB_STATE_TERMINATED, &refusal{info.Reason, info.Error})
	case info.State == reprisev1.JobState_JOB_STATE_CANCELLING:
		g.endPlan(p, reprisev1.JobState_JOB_STATE_CANCELLED, &refusal{reason: reprisev1.Reason_REASON_CANCELLED})
	default:
		g.endPlan(p, reprisev1.JobState_JOB_STATE_TERMINATED, &refusal{reprisev1.Reason_REASON_OUTCOME_UNKNOWN, text})
	}
}

// savePlans returns copies, which share only what never changes.
func (g *Grid) savePlans() (saved []*journalpb.GridPlan) {
	for _, p := range g.plans.all.Scan {
		state := proto.CloneOf(p.GridPlan)
		state.Program, saved = p.program, append(saved, state)
	}
	return saved
}

// loadPlans comes after the jobs.
func (g *Grid) loadPlans(saved []*journalpb.GridPlan) error {
	for _, state := range saved {
		j := g.job(model.JobID(state.Job))
		if j == nil || j.open() {
			return errors.New("a plan has no job")
		}
		p := newPlan(j, state)
		if !p.sound() {
			return errors.New("a plan does not fit its job")
		}
		g.enterPlan(p)
		g.rememberRequest(j)
	}
	return nil
}
