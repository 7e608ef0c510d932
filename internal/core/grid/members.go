package grid

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These are part of the semantics.
const (
	defaultAtOnce = 256
	// A start takes partPace of its plan's time for each part, or bytePace for each byte if that is more. A plan saves up paceBurst at most.
	partPace, bytePace, paceBurst = model.Time(time.Millisecond), 64, model.Time(10 * time.Millisecond)
	// All plans together start no more in an epoch once they have reached either of these.
	plannedParts, plannedBytes = 32, 1 << 20
	// serviceWait is how long after an item's last try its next waits for a service.
	serviceWait = model.Time(time.Minute)
)

// Members are numbered from their array's id: first each item's first try, then each one's second, and so on.

func (p *plan) itemOf(member model.JobID) int { return int(member-p.job.id-1) % len(p.items) }

func (p *plan) hasItemsLeft() bool { return int(p.NextItem) < len(p.items) || len(p.Again) > 0 }

// next returns the id of the job that a plan would start now, or 0.
func (p *plan) next() model.JobID {
	switch array := p.spec().Array; {
	case p.Closed || p.waits():
		return 0
	case p.spec().Schedule != nil:
		return model.JobID(p.DueJob)
	case array == nil:
		return p.job.id
	case !p.hasItemsLeft() || len(p.Running) >= int(min(cmp.Or(array.AtOnce, defaultAtOnce), study.MaxAtOnce)):
		return 0
	case int(p.NextItem) < len(p.items):
		return p.job.id + 1 + model.JobID(p.NextItem)
	}
	return model.JobID(p.Again[0])
}

// Starters returns the owners of the plans that are starting jobs, or that may at any moment.
func (g *Grid) Starters() (owners []string) {
	const soon = 2
	for _, p := range g.plans.all.Scan {
		if p.spec().Schedule == nil || p.DueJob != 0 || p.Next <= g.second()+soon {
			owners = append(owners, p.job.info.Owner)
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// startPlanned comes after an epoch's submissions. Owners take turns, and each one's oldest plan goes first.
func (g *Grid) startPlanned() {
	if g.plans.prescribed != nil {
		g.startPrescribed()
		return
	} else if g.plans.ready.Len() == 0 {
		return
	}
	var owners [][]*plan
	places := map[string]int{}
	for _, p := range g.plans.ready.Values() {
		owner := p.job.info.Owner
		if at, listed := places[owner]; p.next() == 0 {
			g.plans.ready.Delete(p.job.id)
		} else if listed {
			owners[at] = append(owners[at], p)
		} else if g.pressure.full.inForce(owner, g.now()) == nil {
			places[owner], owners = len(owners), append(owners, []*plan{p})
		}
	}
	for turn, parts, bytes := uint64(g.Epoch()), 0, 0; len(owners) > 0 && parts < plannedParts && bytes < plannedBytes; {
		at := int(turn % uint64(len(owners)))
		p := owners[at][0]
		if size := g.startNext(p); size > 0 {
			turn, parts, bytes = turn+1, parts+partCount(p.spec()), bytes+size
		} else if owners[at] = owners[at][1:]; len(owners[at]) == 0 {
			owners = slices.Delete(owners, at, at+1)
		}
	}
}

// startNext returns the bytes of the start that it has made, or 0 if the plan must wait.
func (g *Grid) startNext(p *plan) int {
	if p.job.plan == nil || p.next() == 0 || model.Time(p.Paced) >= g.now() || g.holdsTime(p) || g.awaitsService(p) {
		return 0
	}
	id := p.next()
	if g.outrunsWorkers(p.job.info.Owner) {
		g.out.crowded = append(g.out.crowded, p.job.id)
		return 0
	}
	if id != p.job.id && !g.findRoom(p.job.id, p.job.account, priceOf(p.spec())) {
		return 0
	}
	s := g.submissionOf(p, id)
	parts := partCount(s.Spec)
	size := min(startSize(p.program, s)*parts, StartBudget)
	if g.out.startBytes+size > StartBudget {
		return 0
	}
	g.out.startBytes += size
	p.Paced = int64(max(model.Time(p.Paced), g.now()-paceBurst) + max(model.Time(parts)*partPace, model.Time(size)*bytePace))
	g.startFrom(p, id, s)
	return size
}

func (g *Grid) startFrom(p *plan, id model.JobID, s *journalpb.Submit) {
	if j := p.job; id == j.id {
		g.dropPlan(p)
		j.made = g.Epoch() // A save that is under way has it as it was, without parts.
		j.info.Spec, j.info.ArgsOmitted, j.info.Unstarted, j.info.StartEpoch = s.Spec, false, false, uint64(g.Epoch())
		g.launch(j, s, g.Rules().TrustsPlans())
		g.exposeHeir(j)
	} else {
		g.startMember(p, id, s)
	}
}

// submissionOf has the tags and the sharing that the plan has now.
func (g *Grid) submissionOf(p *plan, id model.JobID) *journalpb.Submit {
	info, spec, item := p.job.info, proto.CloneOf(p.spec()), ""
	if spec.Array != nil {
		index := p.itemOf(id)
		if item = p.items[index]; spec.Seed == model.ZeroSeed && index > 0 && g.Rules().CountsSeedsFromZero() {
			spec.Seed = uint64(index)
		} else if spec.Seed != 0 {
			spec.Seed += uint64(index)
		}
	}
	spec.SharedWith, spec.ReadableBy = p.spec().SharedWith, p.spec().ReadableBy // All members share the lists.
	spec.Array, spec.Schedule, spec.ArgsJson = nil, nil, study.Merge(p.ArgsJson, item, study.Object(p.Plan.Given...))
	s := &journalpb.Submit{Owner: info.Owner, Spec: spec, ProgramHash: info.ProgramHash, Author: info.SubmittedBy, Loss: p.job.loss}
	if stored, known := g.programs.Get(string(info.ProgramHash)); !known || stored.Program.GetFilename() != p.program.GetFilename() {
		s.Program = p.program
	}
	return s
}

func (g *Grid) startMember(p *plan, id model.JobID, s *journalpb.Submit) {
	j := g.newJob(id, s)
	if g.Rules().CoversMembers() {
		j.info.ParentRevision, j.info.Faults = p.job.info.Revision, slices.Clip(p.Faults)
	}
	if j.info.Parent = p.Job; s.Spec.Hosting != nil {
		j.info.FilesOf = cmp.Or(p.Plan.FilesOf, p.Job)
	}
	at, _ := slices.BinarySearch(p.Running, uint64(id))
	p.Running = slices.Insert(p.Running, at, uint64(id))
	switch tally := g.tally(p); {
	case p.spec().Schedule != nil:
		j.info.Index, p.DueJob = tally.Succeeded+tally.Failed+tally.Running-1, 0
	case int(p.NextItem) < len(p.items):
		j.info.Index = uint64(p.NextItem)
		p.NextItem++
		p.skipKept(tally)
	default:
		j.info.Index, p.Again = uint64(p.itemOf(id)), p.Again[1:]
	}
	g.launch(j, s, g.Rules().TrustsPlans())
	g.listenFor(p, j)
	if g.Rules().CoversMembers() {
		g.exposeMember(j)
	} else {
		g.bequeath(j, p.Faults...)
	}
	// The control lane's leader does not see this burst, so it cannot ask for a slow beginning.
	if len(p.Running) > 1 && g.pressure.slowed.inForce(s.Owner, g.now()) == nil {
		g.slow(0, newcomerMillicores, j.parts...)
	}
}

// skipKept passes over the items that succeeded in the array of which this one is a retry.
func (p *plan) skipKept(tally *reprisev1.Tally) {
	for ; int(p.NextItem) < len(p.items) && p.Plan.Kept.Sources[p.NextItem] != 0; p.NextItem++ {
		tally.Succeeded++
	}
}

func (g *Grid) endMember(p *plan, j *job) {
	at, running := slices.BinarySearch(p.Running, uint64(j.id))
	if !running {
		return
	}
	p.Running = slices.Delete(p.Running, at, at+1)
	tally, array := g.tally(p), p.spec().Array
	if tally.Failed == 0 {
		tally.Decisive = uint64(j.id)
	}
	switch size := model.JobID(len(p.items)); {
	case j.verdict == reprisev1.JobState_JOB_STATE_SUCCEEDED:
		if tally.Succeeded++; array != nil {
			g.gather(p, j)
		}
	case g.mayRetry(j) && j.id <= p.job.id+size*model.JobID(array.GetRetries()) && (!p.Closed || !g.Rules().AbortsPlans()):
		p.Again = append(p.Again, uint64(j.id+size))
	default:
		tally.Failed++
	}
	g.review(p)
}

func (g *Grid) mayRetry(j *job) bool {
	return endsByFault(j.verdict) || j.info.State == reprisev1.JobState_JOB_STATE_REFUSED && g.Rules().RetriesRefusedMembers()
}

// awaitsService reports whether an array's next start is a retry that a service's absence would use up.
func (g *Grid) awaitsService(p *plan) bool {
	if len(p.Again) == 0 || p.next() != model.JobID(p.Again[0]) || !g.Rules().RetriesRefusedMembers() {
		return false
	}
	last := g.job(p.next() - model.JobID(len(p.items)))
	return last != nil && g.now() < model.Time(last.info.EndedAt.AsTime().UnixNano())+serviceWait &&
		slices.ContainsFunc(p.spec().Links, func(name string) bool {
			service := g.services[name]
			return service == nil || service.finishing || service.stopped && !g.Rules().RetriesBlindly()
		})
}

// countsMembers reports whether an ended job is a schedule whose last members have yet to end.
func (g *Grid) countsMembers(j *job) bool {
	return j != nil && j.info.Members.GetRunning() > 0 && g.Rules().CountsLateMembers()
}

func (g *Grid) endLateMember(j *job) {
	schedule := g.job(model.JobID(j.info.Parent))
	if !g.countsMembers(schedule) {
		return
	}
	g.preserveJob(schedule)
	g.touchJob(schedule)
	tally := proto.CloneOf(schedule.info.Members)
	if tally.Running--; j.verdict == reprisev1.JobState_JOB_STATE_SUCCEEDED {
		tally.Succeeded++
	} else {
		tally.Failed++
	}
	schedule.info.Members = tally
}

func (g *Grid) gather(p *plan, j *job) {
	kept, item, result := p.Plan.Kept, p.itemOf(j.id), study.Text(j.info.Result)
	if kept.Sources[item] = uint64(j.id); len(kept.Results) > 0 && g.grow(p, &p.KeptBytes, int64(len(result))) {
		kept.Results[item] = result
		return
	}
	p.job.account.add(-planCopies * p.KeptBytes)
	kept.Results, p.KeptBytes = nil, 0
}

func (g *Grid) endArray(p *plan) {
	switch tally := p.job.info.Members; {
	case tally.GetSucceeded() == uint64(len(p.items)):
		g.endPlan(p, reprisev1.JobState_JOB_STATE_SUCCEEDED, new(refusal))
	case p.Closed:
		g.endClosed(p)
	default:
		g.endPlan(p, reprisev1.JobState_JOB_STATE_FAILED, refuse(reprisev1.Reason_REASON_DEPENDENCY,
			"%d of its %d items did not succeed, first job %d; `reprise retry %d` runs those again", tally.GetFailed(), len(p.items), tally.GetDecisive(), p.Job))
	}
}

// planWaitsFor says what holds a plan up, if anything does.
func (g *Grid) planWaitsFor(p *plan) string {
	switch awaited := p.awaited(); {
	case p.Plan.AwaitsFiles:
		return "its files; if its submission was cut off, cancel it"
	case len(awaited) == 1:
		return fmt.Sprintf("job %d to end", awaited[0])
	case len(awaited) > 1:
		return fmt.Sprintf("job %d and %d more to end", awaited[0], len(awaited)-1)
	case p.withdrawn() > 0:
		return "the cluster to run its last member; `reprise cluster` says what is down"
	case g.awaitsService(p):
		return "a service that it links to, before it tries an item again"
	case p.next() != 0 && g.pressure.full.inForce(p.job.info.Owner, g.now()) != nil:
		return "room for more of its owner's jobs; `reprise cluster` says what is short"
	case p.next() != 0 && g.accounts.slack(p.job.account, priceOf(p.spec())) < 0:
		return "room, as its owner's jobs and windows fill their share of the grid's memory"
	case p.next() != 0 && g.outrunsWorkers(p.job.info.Owner) && g.now()-model.Time(p.Paced) > pressureLife:
		return "its owner's latest starts to be verified; `reprise cluster` says what is behind"
	case len(p.Running) > 0:
		return g.pool.WaitingFor(p.Running[0], hosted{g})
	}
	return ""
}
