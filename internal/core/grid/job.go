package grid

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/queue"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

type job struct {
	id model.JobID
	// info is what clients see. Its state, reason, error and faults are overlay.
	info *reprisev1.Job
	// encodedInfo is kept from the last Save until the job changes.
	encodedInfo []byte
	changed     bool
	// preserved is the job as the save that is under way needs it.
	preserved *preservedJob
	// made is the epoch in which this grid made it or its parts, or 0 if it was loaded.
	made model.Epoch
	// plan is set while it has no parts yet, or starts other jobs.
	plan *plan

	// parts is nil once all of them have ended.
	parts []*part
	// policy and project repeat the spec, which is two cache misses away.
	policy  reprisev1.OnFault
	project string
	// payers has the project that it asked for, and then each other that has been its payer. It is empty while there is no other.
	payers  []string
	account *account
	// user only spares userOf a lookup.
	user *queue.Account
	// apart says that it takes no freed time.
	apart bool
	// hit is set while a fault is finding its scope.
	hit     *hit
	links   []model.JobID
	callers btree.Map[model.JobID, *job]
	// serving says that new links to its service name lead to this job.
	serving bool
	// verdict is the state in which part 0 ended.
	verdict reprisev1.JobState
	// prepaid is time that it forfeited before faults were refunded, and for which its project has been charged.
	prepaid model.Time
	// refusal is why the job's latest booking failed, if it did.
	refusal reprisev1.Reason
	// weight is what an ended job counts toward maxEndedBytes.
	weight int64
	// hadWindow says that one of its windows has passed, so an agent may yet report time that it lost.
	hadWindow bool

	// The rest is overlay.
	finishing, drained bool
	// stopped says that every part has been told to end.
	stopped bool
	// failed says that the job's own fault was the first to terminate it.
	failed       bool
	terminatedBy []uint64
	// loss is the fault of the first recovery that set it back, or 0.
	loss     uint64
	sleepers sleepers
}

// part is the grid's view of one cell.
type part struct {
	job   *job
	cell  model.CellID
	ended bool
	idle  *journalpb.Idle
	// borrows says that its movable windows may move into spare time.
	borrows bool
	// plans says that it has booked a stated time.
	plans bool
	// clearing is set while it gives up its windows in steps.
	clearing *clearing
	// devices counts what it holds on each, in order of name.
	devices []holding
	// held is what the calendar holds for the part, by id, whatever faults did to it.
	held byID
	// withheld is overlay: the reservations that wait for their device, even past their end.
	withheld byID
	// waiters are its requests in the queue, under each of their ids.
	waiters btree.Map[uint64, *waiter]
	// bills are those of its paid windows that are over, by id.
	bills btree.Map[uint64, *bill]
	// latePauses are the pauses that it told late and has yet to end, each up to when the grid heard of it.
	latePauses []*journalpb.Paused

	// decisions are this epoch's, as they are hashed. If start is set, it is sent in place of their first bareBytes.
	decisions   []byte
	start       []byte
	bareBytes   int
	answerBytes int
	deferred    [][]byte
	introduced  []model.NodeID

	// Room for devices and held, which saves most parts two cache misses.
	fewDevices [2]holding
	fewHeld    [8]listed
}

type groupKey struct{ owner, group string }

// spentRequest is the request id of an ended job, which a retry may still name.
type spentRequest struct {
	key     requestKey
	job     model.JobID
	expires model.Time
}

func partCount(spec *reprisev1.JobSpec) int { return int(max(spec.GetParts(), 1)) }

func (j *job) live() bool { return j.parts != nil }

// open reports whether a job has yet to end.
func (j *job) open() bool { return j.live() || j.plan != nil }

func (j *job) groupKey() groupKey { return groupKey{j.info.Owner, j.info.Spec.Group} }

func (g *Grid) makeParts(j *job) {
	j.policy, j.project = j.info.Spec.OnFault, cmp.Or(j.info.Spec.Project, j.info.Owner)
	j.apart = j.info.Spec.NoFreedTime
	j.account = g.accounts.of(j.info.Owner)
	j.account.add(priceOf(j.info.Spec))
	g.countStart(j, true)
	j.parts = make([]*part, partCount(j.info.Spec))
	for i := range j.parts {
		p := &part{job: j, cell: model.CellOf(j.id, i, int(j.info.Lanes))}
		p.devices, p.held.list = p.fewDevices[:0], p.fewHeld[:0]
		j.parts[i], g.parts[p.cell] = p, p
	}
}

func (g *Grid) job(id model.JobID) *job {
	j, _ := g.jobs.Get(id)
	return j
}

// enrol enters a live job in the indexes of services and groups.
func (g *Grid) enrol(j *job, serving bool) {
	if j.serving = serving; serving {
		if replaced := g.services[j.info.Spec.Serves]; replaced != nil {
			g.preserveJob(replaced)
			replaced.serving = false
		}
		g.services[j.info.Spec.Serves] = j
	}
	// A fault never escalates into a service, so a service is in no group.
	if j.info.Spec.Serves == "" {
		group := g.groups[j.groupKey()]
		if group == nil {
			group = new(btree.Map[model.JobID, *job])
			g.groups[j.groupKey()] = group
		}
		group.Load(j.id, j)
	}
}

// link enters a live job among the callers of its services.
func (g *Grid) link(j *job) {
	for _, id := range j.links {
		if service := g.job(id); service != nil && service.live() {
			service.callers.Load(j.id, j)
		}
	}
}

// withdraw undoes enrol and link, and tells a service's callers that it is gone.
func (g *Grid) withdraw(j *job) {
	if j.serving {
		j.serving = false
		delete(g.services, j.info.Spec.Serves)
	}
	for _, caller := range j.callers.Values() {
		g.tell(&journalpb.Decision{Kind: &journalpb.Decision_LinkDown{LinkDown: uint64(j.id)}}, caller.parts...)
	}
	j.callers.Clear()
	for _, id := range j.links {
		if service := g.job(id); service != nil {
			service.callers.Delete(j.id)
		}
	}
	if group := g.groups[j.groupKey()]; group != nil {
		if group.Delete(j.id); group.Len() == 0 {
			delete(g.groups, j.groupKey())
		}
	}
}

// snapshot returns the job as it is now. It shares the spec, the result and the times, which are replaced and never changed.
func (j *job) snapshot() *reprisev1.Job {
	i := j.info
	return &reprisev1.Job{
		Id: i.Id, Owner: i.Owner, Spec: i.Spec, State: i.State, Result: i.Result, Reason: i.Reason, Error: i.Error,
		ProgramHash: i.ProgramHash, StartEpoch: i.StartEpoch, EndEpoch: i.EndEpoch, SubmittedAt: i.SubmittedAt, EndedAt: i.EndedAt,
		Lanes: i.Lanes, RequestId: i.RequestId, Faults: slices.Clip(i.Faults), ArgsOmitted: i.ArgsOmitted, Mismatch: i.Mismatch,
		AskedProject: i.AskedProject, Services: i.Services, SubmittedBy: i.SubmittedBy, CancelledBy: i.CancelledBy, UnusedOutcomes: i.UnusedOutcomes,
		Revision: i.Revision, AskedHash: i.AskedHash, CoverHash: i.CoverHash, Devices: slices.Clip(i.Devices), DevicesOmitted: i.DevicesOmitted,
		Unstarted: i.Unstarted, Parent: i.Parent, Index: i.Index, ReleasedBy: i.ReleasedBy, FilesOf: i.FilesOf, Members: i.Members,
		ParentRevision: i.ParentRevision, Setback: i.Setback,
	}
}

func (g *Grid) touchJob(j *job) {
	if !j.changed {
		j.changed = true
		g.out.jobs = append(g.out.jobs, j)
	}
}

func (g *Grid) setState(j *job, state reprisev1.JobState, fault uint64) {
	j.info.State = state
	g.touchJob(j)
	g.record(&reprisev1.Record{Kind: &reprisev1.Record_Job{Job: &reprisev1.JobEvent{
		Job: uint64(j.id), State: state, Reason: j.info.Reason, Result: j.info.Result, Fault: fault,
	}}})
}

func (g *Grid) cancel(id model.JobID, author *reprisev1.Author) reprisev1.Reason {
	j := g.job(id)
	if j == nil || !j.open() {
		return reprisev1.Reason_REASON_JOB_ENDED
	}
	if j.plan != nil {
		g.closePlan(j.plan, author, true)
	} else if !j.stopped {
		g.preserveJob(j)
		j.info.Reason, j.info.CancelledBy = reprisev1.Reason_REASON_CANCELLED, author
		g.setState(j, reprisev1.JobState_JOB_STATE_CANCELLING, 0)
		g.stop(j, reprisev1.JobState_JOB_STATE_CANCELLED)
	}
	return accepted
}

func (g *Grid) stop(j *job, state reprisev1.JobState) {
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: state}, Author: j.info.CancelledBy}, j.parts...)
	j.stopped = true
}

func (g *Grid) finish(id model.JobID, author *reprisev1.Author) reprisev1.Reason {
	j := g.job(id)
	if j == nil || !j.open() {
		return reprisev1.Reason_REASON_JOB_ENDED
	}
	if j.plan != nil {
		g.closePlan(j.plan, author, false)
	} else if !j.stopped && !j.finishing {
		g.preserveJob(j)
		j.finishing = true
		g.setState(j, reprisev1.JobState_JOB_STATE_FINISHING, 0)
		g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Finish{Finish: true}, Author: author}, j.parts...)
	} else if g.Rules().RetriesBlindly() {
		g.preserveJob(j)
		j.finishing = true
	}
	return accepted
}

func (g *Grid) idle(p *part, idle *journalpb.Idle) {
	if j := p.job; j.finishing && !j.drained && len(j.parts) > 1 {
		p.idle = idle
		if !slices.Contains(g.out.draining, j) {
			g.out.draining = append(g.out.draining, j)
		}
	}
}

func (g *Grid) announceDrained() {
	for _, j := range g.out.draining {
		if j.live() && !j.stopped && j.quiet() {
			j.drained = true
			g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Drained{Drained: true}}, j.parts...)
		}
	}
}

// quiet reports whether every part is idle with no message on its way. The
// reports are of different moments, yet they suffice: the first message to wake
// a part after its report would be counted by its sender and not by that part.
func (j *job) quiet() bool {
	if slices.ContainsFunc(j.parts, func(p *part) bool { return p.idle == nil }) {
		return false
	}
	count := func(counts []uint64, part int) uint64 {
		if part < len(counts) {
			return counts[part]
		}
		return 0
	}
	for from, sender := range j.parts {
		for to, receiver := range j.parts {
			if from != to && count(sender.idle.Sent, to) != count(receiver.idle.Received, from) {
				return false
			}
		}
	}
	return true
}

func (g *Grid) endPart(p *part, ended *journalpb.Ended) {
	j, state := p.job, ended.State
	if state < reprisev1.JobState_JOB_STATE_SUCCEEDED || state > reprisev1.JobState_JOB_STATE_TERMINATED {
		state = reprisev1.JobState_JOB_STATE_FAILED
	}
	if !g.giveUpSet(p, &journalpb.ReservationSet{All: true}, endsByFault(state)) {
		p.clearing.ended = ended
		return
	}
	if freed := p.settle(never); freed > 0 && endsByFault(state) {
		g.noteFreed(j, j.firstTerminator(), freed, g.now()+retention)
	}
	p.ended, p.deferred = true, nil
	if ended.UnusedOutcomes > 0 {
		j.info.UnusedOutcomes += ended.UnusedOutcomes
		g.touchJob(j)
	}
	if p.cell.Part() == 0 {
		j.verdict, j.info.Result = state, ended.Result
		g.touchJob(j)
	}
	switch {
	case !slices.ContainsFunc(j.parts, func(p *part) bool { return !p.ended }):
		g.withdraw(j)
		g.closeAccount(j)
		g.countStart(j, false)
		g.conclude(j, j.finalState())
	case p.cell.Part() == 0 && !j.stopped:
		if !j.finishing {
			g.setState(j, reprisev1.JobState_JOB_STATE_FINISHING, 0)
		}
		g.stop(j, state)
	}
}

func endsByFault(state reprisev1.JobState) bool {
	return state == reprisev1.JobState_JOB_STATE_FAILED || state == reprisev1.JobState_JOB_STATE_TERMINATED
}

// finalState trusts part 0, which may have returned before an order to stop reached it.
func (j *job) finalState() reprisev1.JobState {
	if j.failed && j.verdict != reprisev1.JobState_JOB_STATE_SUCCEEDED {
		return reprisev1.JobState_JOB_STATE_FAILED
	}
	return j.verdict
}

// conclude gives a job its final state, and queues it to be forgotten.
func (g *Grid) conclude(j *job, state reprisev1.JobState) {
	if state == reprisev1.JobState_JOB_STATE_SUCCEEDED {
		j.info.Reason, j.info.Error = accepted, ""
	}
	for _, p := range j.parts {
		delete(g.parts, p.cell)
	}
	j.parts, j.links = nil, nil
	j.info.EndEpoch, j.info.EndedAt = uint64(g.Epoch()), timestamp(g.now())
	g.setState(j, state, j.firstTerminator())
	// The weight leaves out what faults wrote, or they would change when others are forgotten.
	const overhead = 256
	j.weight = int64(overhead+proto.Size(j.info.Spec)+proto.Size(j.info.Result)) + g.closeFailure(j)
	g.ended = append(g.ended, j)
	g.endedBytes += j.weight
	if j.info.RequestId != "" {
		g.spentRequests = append(g.spentRequests, spentRequest{keyOf(j.info.Owner, j.info.RequestId), j.id, g.now() + retention})
	}
	g.passOn(j)
}

func (j *job) firstTerminator() uint64 {
	if len(j.terminatedBy) == 0 {
		return 0
	}
	return j.terminatedBy[0]
}

// forgetJob leaves it to the caller to take the job out of the ended.
func (g *Grid) forgetJob(j *job) {
	g.jobs.Delete(j.id)
	g.takers.remove(j)
	g.forgetFailures(j)
	g.endedBytes -= j.weight
}

func (g *Grid) forgetJobs() {
	for kept := 0; kept < len(g.ended); {
		j := g.ended[kept]
		age := g.now() - model.Time(j.info.EndedAt.AsTime().UnixNano())
		burst := g.endedBytes > burstEndedBytes && g.Rules().CountsBytes()
		if young := age < minRetention || j.hadWindow && age < g.pastRetention(); young && !burst || age < retention && g.endedBytes <= maxEndedBytes {
			break
		} else if g.countsMembers(j) {
			kept++
			continue
		}
		g.forgetJob(j)
		copy(g.ended[1:], g.ended[:kept])
		g.ended[0] = nil
		g.ended = g.ended[1:]
	}
	for len(g.spentRequests) > 0 && g.spentRequests[0].expires <= g.now() {
		if spent := g.spentRequests[0]; g.requests[spent.key] == spent.job {
			delete(g.requests, spent.key)
		}
		g.spentRequests = g.spentRequests[1:]
	}
}
