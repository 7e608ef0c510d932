package grid

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/queue"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/versions"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Grid is the control lane's state machine. It is not safe for concurrent use.
type Grid struct {
	seal      model.Seal
	lastInput uint64
	lastJob   model.JobID

	jobs          btree.Map[model.JobID, *job]
	ended         []*job
	endedBytes    int64
	requests      map[requestKey]model.JobID
	spentRequests []spentRequest
	services      map[string]*job
	groups        map[groupKey]*btree.Map[model.JobID, *job]
	programs      btree.Map[string, *journalpb.GridProgram]
	programBytes  int
	admissions    []*journalpb.Submit
	pressure      pressure
	failures      btree.Map[model.JobID, *journalpb.GridFailure]
	accounts      accounts

	agents  btree.Map[model.NodeID, *agent]
	devices btree.Map[string, *device]
	// troubled are the devices that have outages.
	troubled btree.Map[string, *device] // overlay
	expiries expiryHeap
	// announced is the time before which agents know of every window.
	announced model.Time
	projects  btree.Map[string, *journalpb.GridProject]
	// memberships names the projects of each member, in order. It is nil until it is needed.
	memberships map[string][]string
	versions    versions.Table
	// changes serves only the rules that had no versions.
	changes btree.Map[string, *journalpb.GridChange]
	// closures are the maintenance of whole providers, in the order in which it was set.
	closures []*journalpb.GridClosure

	// order ranks the requests in the lines, which are by their keys.
	order      queue.Queue
	lines      btree.Map[string, *line]
	allotments btree.Map[string, *journalpb.Allotment]

	// pool has the runners, and the scripts that were submitted for them.
	pool hosting.Pool
	// horizon is nil until it is first set.
	horizon *journalpb.GridHorizon

	plans  plans
	takers takers

	tokens bearer.Table

	faults  btree.Map[uint64, *fault] // overlay
	omitted uint64

	// These maps only shorten lookups. Whatever is listed or saved comes from the trees.
	parts        map[model.CellID]*part
	deviceByName map[string]*device
	deviceList   []*device

	inputs []input
	out    output
	warmth int
	meters meters
	// saving is the save that is under way, if one is.
	saving *Saving
	// backlogged are the parts with deferred decisions.
	backlogged []*part
	// clearing are the parts that are giving up their windows in steps.
	clearing btree.Map[model.CellID, *part]
}

// New returns the grid of epoch 0.
func New() *Grid {
	return &Grid{
		announced:    never,
		requests:     map[requestKey]model.JobID{},
		takers:       takers{},
		services:     map[string]*job{},
		parts:        map[model.CellID]*part{},
		deviceByName: map[string]*device{},
		groups:       map[groupKey]*btree.Map[model.JobID, *job]{},
	}
}

// Epoch returns the epoch of the latest seal.
func (g *Grid) Epoch() model.Epoch { return g.seal.Epoch }

func (g *Grid) now() model.Time { return g.seal.Time }

// Rules returns those of the latest seal.
func (g *Grid) Rules() rules.Set { return rules.Of(g.seal) }

// Apply buffers a control input or a crossing until the next seal. It ignores
// other kinds, and keeps no reference to the input.
func (g *Grid) Apply(in *model.Input) {
	if in.Kind == model.KindControl || in.Kind == model.KindCrossing {
		g.inputs = append(g.inputs, g.receive(in))
	}
}

// Omit makes the grid go on as if a fault had never happened. Its input keeps
// its place and its other effects. This serves what-if replays, and is not saved.
func (g *Grid) Omit(fault uint64) { g.omitted = fault }

// ApplyUnstamped is Apply for a crossing that only a what-if replay has. It
// takes no place in the numbering, so later faults keep their ids.
func (g *Grid) ApplyUnstamped(in *model.Input) {
	decoded := g.receive(in)
	decoded.unstamped = true
	g.inputs = append(g.inputs, decoded)
}

// Seal is Decide and Report in one.
func (g *Grid) Seal(seal model.Seal) *Outcome {
	g.Decide(seal)
	return g.Report()
}

// Decide ends an epoch: the buffered inputs take effect in order, at the seal's time. It returns
// Outcome.Decisions, which every lane waits for, and leaves all else to Report. That must be called next.
func (g *Grid) Decide(seal model.Seal) []model.Input {
	before, rulesBefore := g.now(), g.Rules()
	seal.Time = max(seal.Time, before)
	g.seal = seal
	g.order.Advance(g.now())

	g.meterOutages(before)
	g.noteStop(rulesBefore)
	if seal.Leapt && rulesBefore.OutwaitsLeaps() {
		g.prolongWaits(before)
	}
	g.expireReservations()
	g.refundGaps(before)
	g.forgetJobs()
	sweeps := before/sweepInterval != g.now()/sweepInterval
	if sweeps || g.faultRetention() == minRetention && before/minRetention != g.now()/minRetention {
		g.forgetFaults()
	}
	if sweeps {
		g.forgetPrograms()
		g.forgetChanges()
		g.tokens.Sweep(int64(g.now()))
		g.accounts.sweep(g.now())
	}
	g.resumeDeferred()
	g.adopt(rulesBefore)
	g.advanceOutages()
	g.leap()
	g.admitWaiting()
	for inputs := range slices.Chunk(g.inputs, warmBatch) {
		for i := range inputs {
			inputs[i].decodeKept(g.Rules())
		}
		g.warmInputs(inputs)
		for i := range inputs {
			g.execute(&inputs[i])
		}
	}
	retires := slices.ContainsFunc(g.inputs, func(in input) bool { return in.control.GetAgentStart() != nil })
	clear(g.inputs)
	g.inputs = g.inputs[:0]
	g.stopSuspects()
	g.clearParts()
	g.restoreWindows()
	g.closeGaps()
	g.serveQueue()
	g.keepSchedules()
	g.startPlanned()
	g.pool.EndEpoch(before, g.now(), hosted{g})
	g.announceDue()
	if g.Rules().KeepsCalendars() {
		g.stopSuspects()
	}
	g.announceDrained()
	if sweeps || retires {
		g.forgetDevices()
	}
	if seal.Checkpoint {
		g.recallPrograms()
	}
	return g.collectDecisions()
}

func (g *Grid) execute(in *input) {
	if in.unstamped {
		in.ordinal = 1<<63 | in.source
	} else {
		g.lastInput++
		in.ordinal = g.lastInput
	}
	switch {
	case in.control != nil:
		g.executeControl(in)
	case in.requests != nil:
		g.executeRequests(in)
	default:
		g.reject(in, reprisev1.Reason_REASON_MALFORMED)
	}
}

func (g *Grid) executeControl(in *input) {
	if in.control.Kind == nil {
		return
	}
	reason := reprisev1.Reason_REASON_DOMAIN_BREACH
	switch model.SourceNode(in.source).Role() {
	case model.Agent:
		reason = g.fromAgent(in)
	case model.Journal:
		reason = g.fromJournal(in)
	case model.Worker:
		if shed := in.control.GetShed(); shed != nil {
			reason = g.shed(in.ordinal, model.SourceNode(in.source), shed)
		} else if overload := in.control.GetOverload(); overload != nil {
			reason = accepted
			g.overload(model.SourceNode(in.source), overload)
		}
	}
	if reason != accepted {
		g.reject(in, reason)
	}
}

// accepted is the reason that steps return when they refuse nothing.
const accepted = reprisev1.Reason_REASON_UNSPECIFIED

// fromJournal executes what a journal node says, for itself or for a client that it has checked.
func (g *Grid) fromJournal(in *input) reprisev1.Reason {
	g.recordAct(in)
	switch kind := in.control.Kind.(type) {
	case *journalpb.Control_Submit:
		kind.Submit.Author = in.control.Author
		g.admissions = append(g.admissions, kind.Submit)
		g.admitWaiting()
	case *journalpb.Control_Cancel:
		return g.cancel(model.JobID(kind.Cancel), in.control.Author)
	case *journalpb.Control_Finish:
		return g.finish(model.JobID(kind.Finish), in.control.Author)
	case *journalpb.Control_Release:
		g.releasePlan(model.JobID(kind.Release))
	case *journalpb.Control_Share:
		return g.share(kind.Share)
	case *journalpb.Control_Amendment:
		return g.amend(kind.Amendment)
	case *journalpb.Control_DevicesDown:
		return g.silenced(in.ordinal, kind.DevicesDown)
	case *journalpb.Control_AgentQuiet:
		g.noteQuiet(kind.AgentQuiet)
	case *journalpb.Control_AgentDrain:
		g.drainAgent(kind.AgentDrain)
	case *journalpb.Control_Divergence:
		g.divergence(in.ordinal, kind.Divergence)
	case *journalpb.Control_GrantToken:
		return g.grantToken(kind.GrantToken)
	case *journalpb.Control_RevokeToken:
		g.revokeToken(kind.RevokeToken)
	case *journalpb.Control_Login:
		return g.stepLogin(kind.Login)
	case *journalpb.Control_ForgetUser:
		g.forgetUser(kind.ForgetUser, in.control.Author)
	case *journalpb.Control_FreeName:
		g.freeName(kind.FreeName)
	case *journalpb.Control_RemovedAgents:
		return g.removeAgents(kind.RemovedAgents)
	case *journalpb.Control_Overload:
		if !g.Rules().PacesCells() {
			return reprisev1.Reason_REASON_DOMAIN_BREACH
		}
		g.overload(model.SourceNode(in.source), kind.Overload)
	case *journalpb.Control_Steer:
		return g.steer(kind.Steer)
	case *journalpb.Control_Quota:
		return replace(g, in.control, "", kind.Quota.Project, kind.Quota, g.setQuota)
	case *journalpb.Control_Maintenance:
		return replace(g, in.control, kind.Maintenance.Device, kind.Maintenance.RequestId, kind.Maintenance, g.setMaintenance)
	case *journalpb.Control_Allotment:
		return replace(g, in.control, "", AllotmentName(kind.Allotment.Name), kind.Allotment, g.setAllotment)
	case *journalpb.Control_Horizon:
		return g.moveHorizon(kind.Horizon)
	case *journalpb.Control_Retention:
		return replace(g, in.control, "", RetentionName, kind.Retention, g.setRetention)
	case *journalpb.Control_Collected:
		g.noteCollected(kind.Collected)
	case *journalpb.Control_Runner:
		g.pool.Hear(kind.Runner, hosted{g})
	case *journalpb.Control_Room:
		return g.setRoom(kind.Room)
	case *journalpb.Control_Loss:
		g.lose(in.ordinal, kind.Loss)
	case *journalpb.Control_Confirmation:
		return g.confirm(model.JobID(kind.Confirmation.Job), kind.Confirmation.AllowRepeats)
	case *journalpb.Control_ChangeTopology, *journalpb.Control_ControlDevice: // Others carry these out.
	default:
		return reprisev1.Reason_REASON_DOMAIN_BREACH
	}
	return accepted
}

func (g *Grid) executeRequests(in *input) {
	p := g.parts[model.CellID(in.source)]
	if p != nil && p.job.loss != 0 {
		g.out.suspects = append(g.out.suspects, suspect{job: p.job})
	}
	if p != nil && g.plans.all.Len()+len(g.plans.orphans) > 0 {
		g.hear(p)
	}
	for _, request := range in.requests.Requests {
		if p == nil || p.ended || p.clearing != nil && p.clearing.ended != nil {
			g.reject(in, reprisev1.Reason_REASON_JOB_ENDED)
			return
		}
		if g.preserve(p); g.postpones(p, request) {
			continue
		}
		switch kind := request.Kind.(type) {
		case *journalpb.Request_Book:
			g.reserve(in, p, kind.Book, false)
		case *journalpb.Request_Claim:
			p.borrow()
			g.reserve(in, p, kind.Claim, true)
		case *journalpb.Request_Borrow:
			p.borrow()
		case *journalpb.Request_Release:
			g.giveUpSet(p, kind.Release, false)
		case *journalpb.Request_Forfeit:
			g.giveUpSet(p, kind.Forfeit, true)
		case *journalpb.Request_Escalate:
			g.escalate(in.ordinal, p, kind.Escalate)
		case *journalpb.Request_Abort:
			g.abortPlans(p.job, kind.Abort.Fault, model.JobID(kind.Abort.LastJob))
		case *journalpb.Request_Waits:
			p.noteWaits(kind.Waits)
		case *journalpb.Request_Slept:
			g.slept(p.job, model.Time(kind.Slept))
		case *journalpb.Request_Idle:
			g.idle(p, kind.Idle)
		case *journalpb.Request_Used:
			g.listDevice(p.job, kind.Used)
		case *journalpb.Request_Ended:
			g.endPart(p, kind.Ended)
		default:
			g.executeCalendarRequest(in, p, request)
		}
	}
}

// executeCalendarRequest executes the requests that not all rules know.
func (g *Grid) executeCalendarRequest(in *input, p *part, request *journalpb.Request) {
	switch set := g.Rules(); {
	case request.GetKeep() != nil && set.FollowsOutages():
		g.keep(p, request.GetKeep().Ids)
	case request.GetUnanswered() != 0 && set.LeasesWindows():
		g.unanswered(p, request.GetUnanswered())
	case request.GetStarved() != nil && set.LeasesWindows() && len(in.requests.Requests) == 1:
		g.starved(in.ordinal, p, request.GetStarved())
	case request.GetPaused() != nil && len(in.requests.Requests) == 1:
		g.paused(p, request.GetPaused())
	case request.GetPauseEnded() != nil && len(in.requests.Requests) == 1:
		g.pauseEnded(in.ordinal, p, request.GetPauseEnded())
	case request.GetLost() != nil && set.RefundsFromTheFault():
		g.redeem(p, request.GetLost())
	case request.GetSettled() != 0 && set.RefundsFromTheFault():
		p.settle(model.Time(request.GetSettled()))
	case request.GetAwait() != 0 && set.SharesFreedTime():
		g.await(p, request.GetAwait())
	case request.GetAdvance() != 0 && set.SharesFreedTime():
		g.advance(p, request.GetAdvance())
	case request.GetDodge() != nil:
		g.dodge(p, request.GetDodge())
	case request.GetReopen() != "":
		g.endDodge(p, request.GetReopen())
	case request.GetTogether() != nil && set.BooksTogether():
		g.reserveTogether(in, p, request.GetTogether().Books)
	default:
		g.reject(in, reprisev1.Reason_REASON_MALFORMED)
	}
}
