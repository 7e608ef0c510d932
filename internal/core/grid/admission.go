package grid

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// refusal says why a submission is not admitted.
type refusal struct {
	reason reprisev1.Reason
	text   string
}

func refuse(reason reprisev1.Reason, format string, args ...any) *refusal {
	return &refusal{reason, fmt.Sprintf(format, args...)}
}

// requestKey stands for an owner and a request id.
type requestKey [16]byte

func keyOf(owner, requestID string) requestKey {
	text := binary.AppendUvarint(make([]byte, 0, 128), uint64(len(owner)))
	sum := sha256.Sum256(append(append(text, owner...), requestID...))
	return requestKey(sum[:len(requestKey{})])
}

func timestamp(t model.Time) *timestamppb.Timestamp { return timestamppb.New(time.Unix(0, int64(t))) }

// admitWaiting takes submissions in order, while the epoch has room for their programs.
func (g *Grid) admitWaiting() {
	for len(g.admissions) > 0 {
		s := g.admissions[0]
		program := s.Program
		if stored, known := g.programs.Get(string(s.ProgramHash)); known && program == nil {
			program = stored.Program
		}
		// One that could never fit will be refused, which takes no room.
		if size := startSize(program, s) * partCount(s.Spec); size <= StartBudget {
			if g.out.startBytes+size > StartBudget {
				return
			}
			g.out.startBytes += size
		}
		g.admissions[0] = nil
		g.admissions = g.admissions[1:]
		g.submit(s)
	}
}

// startSize is at least the size of the decision that starts one part.
func startSize(program *journalpb.Program, s *journalpb.Submit) int {
	const overhead, perLink = 2 * maxName, 32 + maxName
	return overhead + proto.Size(program) + proto.Size(s.Spec) + proto.Size(s.Loan) + proto.Size(s.Author) + perLink*len(s.Spec.GetLinks())
}

func (g *Grid) submit(s *journalpb.Submit) {
	if g.isRetry(s) || g.mayBeForgotten(s) || g.lacksProgram(s) {
		return
	}
	if s.Spec == nil {
		s.Spec = &reprisev1.JobSpec{}
	}
	j := g.newJob(g.nextJob(partCount(s.Spec)), s)
	if s.Plan != nil {
		g.openPlan(j, s)
	} else {
		g.launch(j, s, false)
	}
	g.takers.add(j) // Only now, since a refusal may replace the spec.
}

func (g *Grid) newJob(id model.JobID, s *journalpb.Submit) *job {
	j := &job{id: id, made: g.Epoch(), info: &reprisev1.Job{
		Id: uint64(id), StartEpoch: uint64(g.Epoch()), SubmittedAt: timestamp(g.now()), Lanes: uint32(g.seal.Lanes),
		Owner: s.Owner, RequestId: s.RequestId, Spec: s.Spec, ProgramHash: s.ProgramHash, SubmittedBy: s.Author,
	}}
	g.jobs.Load(j.id, j)
	g.rememberRequest(j)
	return j
}

func (g *Grid) turnAway(j *job, r *refusal, admitted bool) {
	// What was refused for its size is not worth keeping.
	if r.reason == reprisev1.Reason_REASON_LIMIT && admitted {
		j.info.Spec.ArgsJson = ""
	} else if r.reason == reprisev1.Reason_REASON_LIMIT {
		j.info.Spec = &reprisev1.JobSpec{Name: shorten(j.info.Spec.Name, maxName)}
	}
	j.info.Reason, j.info.Error = r.reason, r.text
	countReason(&g.meters.RefusedJobs, r.reason)
	g.conclude(j, reprisev1.JobState_JOB_STATE_REFUSED)
}

// launch starts a job's parts, or refuses it. admitted says that its plan has been.
func (g *Grid) launch(j *job, s *journalpb.Submit, admitted bool) {
	start := &journalpb.Start{
		Owner: s.Owner, Spec: s.Spec, ProgramHash: s.ProgramHash, Lanes: j.info.Lanes, Semantics: g.seal.Semantics, Author: s.Author,
		Held: g.startsHeld(j),
	}
	if g.Rules().ListsDevices() {
		start.MostUsed = maxDeviceUses + 1
	}
	if g.Rules().BorrowsOutcomes() {
		start.Loan = s.Loan
	}
	_, seenBefore := g.programs.Get(string(s.ProgramHash))
	if r := g.admit(j, s, start, admitted); r != nil {
		g.turnAway(j, r, admitted)
		return
	}
	g.makeParts(j)
	g.choosePayer(j)
	for _, link := range start.Links {
		j.links = append(j.links, model.JobID(link.Job))
	}
	g.listServices(j)
	g.enrol(j, s.Spec.Serves != "")
	g.link(j)
	g.setState(j, reprisev1.JobState_JOB_STATE_RUNNING, 0)
	if g.widenScope(s.Loss, j, nil, false) {
		if j.loss = s.Loss; g.Rules().KeepsCalendars() {
			j.info.Setback = unbooked
		}
	}
	start.Heir = g.inherit(j)
	g.bequeath(j, s.Inherits...)
	g.drawFreed(j)
	g.start(j, start, g.sharedProgram(start, seenBefore))
	g.easeIn(j)
	if !start.Held {
		g.host(j)
	}
	if s.Spec.Hosting != nil && j.loss != 0 && g.Rules().EndsSetBackScripts() && !g.Rules().KeepsCalendars() {
		g.out.suspects = append(g.out.suspects, suspect{job: j})
	}
}

func (g *Grid) listServices(j *job) {
	if g.Rules().ListsServices() {
		for _, service := range j.links {
			j.info.Services = append(j.info.Services, uint64(service))
		}
	}
}

func (g *Grid) rememberRequest(j *job) {
	if j.info.RequestId != "" {
		g.requests[keyOf(j.info.Owner, j.info.RequestId)] = j.id
	}
}

// isRetry reports whether the submission has been answered. One that lacked its program may come again with it.
func (g *Grid) isRetry(s *journalpb.Submit) bool {
	id, seen := g.requests[keyOf(s.Owner, s.RequestId)]
	earlier := g.job(id)
	lackedProgram := earlier != nil && earlier.info.State == reprisev1.JobState_JOB_STATE_REFUSED &&
		earlier.info.Reason == reprisev1.Reason_REASON_UNKNOWN_PROGRAM
	return seen && (!lackedProgram || s.Program == nil)
}

// lacksProgram reports whether a submission names a program that the grid does not hold. Its gateway finds no job, and sends the program.
func (g *Grid) lacksProgram(s *journalpb.Submit) bool {
	_, known := g.programs.Get(string(s.ProgramHash))
	return s.Program == nil && !known && g.Rules().DropsBareSubmissions()
}

// mayBeForgotten reports whether the request id can have been used, and forgotten, since it was last known to be new.
func (g *Grid) mayBeForgotten(s *journalpb.Submit) bool {
	return s.NewSince != 0 && model.Time(s.NewSince) <= g.now()-retention
}

// admit checks a submission, and fills in the program and the links of its start.
func (g *Grid) admit(j *job, s *journalpb.Submit, start *journalpb.Start, admitted bool) (r *refusal) {
	if r = checkSpec(s); r != nil {
		return r
	}
	if start.Program, r = g.resolveProgram(s); r != nil {
		return r
	}
	size := startSize(start.Program, s)
	switch {
	case size > MaxSubmit:
		return refuse(reprisev1.Reason_REASON_LIMIT,
			"the program and its arguments take %d bytes, over the limit of %d; send large data as messages", size, MaxSubmit)
	case size*partCount(s.Spec) > StartBudget:
		return refuse(reprisev1.Reason_REASON_LIMIT,
			"%d parts of %d bytes each pass the limit of %d; use fewer parts, or send large data as messages",
			partCount(s.Spec), size, StartBudget)
	case g.jobs.Len()-len(g.ended) > maxLiveJobs:
		return refuse(reprisev1.Reason_REASON_LIMIT, "the grid is running its limit of %d jobs; submit again later", maxLiveJobs)
	case !admitted && !g.mayCharge(s.Owner, s.Spec.Project):
		return refuse(reprisev1.Reason_REASON_QUOTA,
			"%s is not a member of project %q; ask an operator, or leave the project out", s.Owner, s.Spec.Project)
	}
	if holder := g.services[s.Spec.Serves]; holder != nil && (holder.info.Owner != s.Owner || holder.info.Id != s.Spec.Replaces) {
		return refuse(reprisev1.Reason_REASON_NAME_TAKEN,
			"another job serves %q; choose another name, or if that job is yours, name it as the one that this replaces", s.Spec.Serves)
	}
	if r = g.checkRoom(j, priceOf(s.Spec)); r != nil {
		return r
	}
	start.Links, r = g.resolveLinks(s)
	return r
}

func checkSpec(s *journalpb.Submit) *refusal {
	spec := s.Spec
	switch {
	case !namesFit([]string{s.Owner, s.RequestId, spec.Name, spec.Group, spec.Project, spec.Serves}) ||
		!namesFit(spec.Allow) || !namesFit(spec.Links) || !namesFit(spec.SharedWith) || !namesFit(spec.ReadableBy):
		return refuse(reprisev1.Reason_REASON_LIMIT, "a name may have %d bytes, and a list %d names; shorten them", maxName, maxNames)
	case spec.Parts > model.MaxParts:
		return refuse(reprisev1.Reason_REASON_LIMIT, "a job may have %d parts, not %d", model.MaxParts, spec.Parts)
	case s.Owner == "":
		return refuse(reprisev1.Reason_REASON_MALFORMED, "the job has no owner; submit it as a researcher")
	case spec.OnFault < reprisev1.OnFault_ON_FAULT_RETRY || spec.OnFault > reprisev1.OnFault_ON_FAULT_ABORT_OWNER:
		return refuse(reprisev1.Reason_REASON_MALFORMED, "on_fault is %d; use retry, abort or abort_owner", spec.OnFault)
	}
	return nil
}

func namesFit(names []string) bool {
	return len(names) <= maxNames && !slices.ContainsFunc(names, func(name string) bool { return len(name) > maxName })
}

func (g *Grid) resolveLinks(s *journalpb.Submit) ([]*journalpb.Link, *refusal) {
	var links []*journalpb.Link
	for _, name := range s.Spec.Links {
		service := g.services[name]
		if service == nil {
			return nil, refuse(reprisev1.Reason_REASON_LINK_DOWN, "no job serves %q; start the service first", name)
		}
		allow := service.info.Spec.Allow
		if service.info.Owner != s.Owner && !slices.Contains(allow, s.Owner) && !slices.Contains(allow, "*") {
			return nil, refuse(reprisev1.Reason_REASON_LINK_NOT_ALLOWED,
				"service %q does not allow %s; ask its owner to allow you", name, s.Owner)
		}
		links = append(links, &journalpb.Link{
			Name: name, Job: service.info.Id, Parts: uint32(len(service.parts)), Lanes: service.info.Lanes,
		})
	}
	return links, nil
}
