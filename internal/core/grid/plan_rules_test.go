package grid_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// elderCaller has job 2 call service 3.
func elderCaller(t *testing.T, semantics uint32) *planner {
	p := newPlanner(t)
	p.semantics = semantics
	service := &reprisev1.JobSpec{Serves: "db"}
	p.step(submit("ada", "", program, service), planned("ada", &reprisev1.JobSpec{After: []uint64{1}, Links: []string{"db"}}))
	p.step(returns(1, stateSucceeded, "1"), submit("ada", "", program, service))
	p.want("its services", p.jobs[2].Services, []int{3})
	return p
}

func (p *planner) tellsOfLinkDown(inputs ...model.Input) bool {
	p.apply(inputs...)
	return slices.ContainsFunc(p.seal(10*ms).Decisions, func(in model.Input) bool { return in.Cell.Job() == 2 && decisionsOf(p.t, in)[0].GetLinkDown() == 3 })
}

func TestALoadedServiceKnowsItsCallersOfLowerIDs(t *testing.T) {
	for _, semantics := range []uint32{4, model.Semantics} {
		p := elderCaller(t, semantics)
		p.want("the caller is told", p.tellsOfLinkDown(returns(3, stateSucceeded, "1")), true)
	}
}

func TestTheSwitchFreesACallerThatWasForgotten(t *testing.T) {
	p := elderCaller(t, 4)
	p.ForgetElders(p.Epoch())
	p.want("told before the switch", p.tellsOfLinkDown(returns(3, stateSucceeded, "1")), false)
	p.semantics = model.Semantics
	p.want("told at the switch", p.tellsOfLinkDown(), true)
}

func TestADependentThatIsTooLargeKeepsItsTagsSharingAndHold(t *testing.T) {
	p := newPlanner(t)
	spec := &reprisev1.JobSpec{After: []uint64{1}, Parts: 8, Tags: map[string]string{"a": "b"}, SharedWith: []string{"bob"}, Hold: true}
	array := proto.CloneOf(spec)
	array.Array = &reprisev1.Array{Size: 1}
	p.step(submit("ada", "", program, nil), planned("ada", spec), planned("ada", array))
	p.step(returns(1, stateSucceeded, `"`+strings.Repeat("x", 3_500_000)+`"`))
	p.step()
	for _, id := range []uint64{2, 4} {
		p.want("reason and spec", []any{p.jobs[id].Reason, proto.Equal(p.jobs[id].Spec, spec)}, []any{reprisev1.Reason_REASON_LIMIT, true})
	}
}

func TestAnArrayGoesOnAfterItsOwnerLeavesItsProject(t *testing.T) {
	p := newPlanner(t)
	members := func(names ...string) model.Input {
		return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{Project: "chem", Members: names, Allowance: 1}}})
	}
	p.step(members("ada"), planned("ada", &reprisev1.JobSpec{Project: "chem", Array: &reprisev1.Array{Size: 2, AtOnce: 1}}))
	p.step(members("bob"), returns(2, stateSucceeded, "1"))
	p.want("the next member", []any{p.jobs[3].State, p.jobs[3].Spec.Project}, []any{stateRunning, "ada"})
}

func TestNoScheduledTimeComesWhileTheClockIsInDoubt(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Schedule: new(reprisev1.Timetable)}))
	p.now += 1000 * ms
	doubted := p.Seal(model.Seal{Epoch: p.Epoch() + 1, Time: p.now, Lanes: lanes, Semantics: model.Semantics, Doubted: true})
	p.after(5000 * ms)
	p.want("starts in doubt, and misses", []any{len(doubted.Decisions), p.jobs[1].Members.Missed}, []int{0, 5})
}

func TestTimesThatTheClocksJumpMergesAreMissed(t *testing.T) {
	const hour = 3600
	var c journalpb.Control
	must(t, proto.Unmarshal(planned("ada", &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{Overlap: true}}).Body, &c))
	times := c.GetSubmit().Plan.Times
	times.Seconds, times.Minutes, times.Hours, times.Changes, times.Offsets = 1, 1|1<<30, 1<<2|1<<3, []int64{2 * hour}, []int32{0, hour}
	for late, want := range map[model.Time][]int{0: {1, 2}, 1800_000 * ms: {1, 3}} {
		p := newPlanner(t)
		p.step(control(journalSource, &c))
		p.after(2*hour*1000*ms + late)
		p.want("started and missed", []any{len(p.started()), p.jobs[1].Members.Missed}, want)
	}
}

func TestABookingInPlaceOfALostWindowMeetsItsNeeds(t *testing.T) {
	for want, needs := range map[string]*reprisev1.Needs{"p/0": nil, "q/0": {Providers: []string{"q"}}, "": {Qubits: 1000}} {
		p, cell := newPlanner(t), model.CellOf(1, 0, lanes)
		p.step(agentStart(agentSource(1, 0), "p", 1), agentStart(agentSource(2, 0), "q", 1), submit("ada", "", program, nil))
		p.step(requests(cell, book(1, "p/0", 10_000*ms)))
		again := book(2, "", 10_000*ms)
		b := again.GetBook()
		b.Domain, b.Needs, b.Resume = reprisev1.Domain_DOMAIN_QUANTUM, needs, &journalpb.Resume{Id: 1}
		p.apply(requests(cell, again))
		p.want("the device", decisionsOf(t, p.seal(10 * ms).Decisions[0])[0].GetGranted().GetDevice(), want)
	}
}

const stateTerminated = reprisev1.JobState_JOB_STATE_TERMINATED

// groupOfPlans has job 2 hold a window under abort_owner. Of its group, 3 and 4 wait, 6 is a schedule, and 7 an array whose member 8 runs.
func groupOfPlans(t *testing.T) *planner {
	p := newPlanner(t)
	p.step(agentStart(agentSource(1, 0), "p", 1),
		submit("ada", "", program, nil), submit("ada", "", program, &reprisev1.JobSpec{Group: "g", OnFault: reprisev1.OnFault_ON_FAULT_ABORT_OWNER}),
		planned("ada", &reprisev1.JobSpec{Group: "g", After: []uint64{1}}), planned("ada", &reprisev1.JobSpec{Group: "g", After: []uint64{3}, AfterAny: true}),
		planned("ada", &reprisev1.JobSpec{After: []uint64{1}}), planned("ada", &reprisev1.JobSpec{Group: "g", Schedule: new(reprisev1.Timetable)}),
		planned("ada", &reprisev1.JobSpec{Group: "g", Array: &reprisev1.Array{Size: 4, AtOnce: 1, Retries: 1}}))
	p.step(requests(model.CellOf(2, 0, lanes), book(1, "p/0", 10_000*ms)))
	return p
}

func (p *planner) wantAborted(ids ...uint64) {
	p.t.Helper()
	for _, id := range ids {
		p.want("a job of the group", []any{id, p.jobs[id].State, p.jobs[id].Reason, p.jobs[id].Faults}, []any{id, stateTerminated, p.jobs[2].Reason, p.jobs[2].Faults})
	}
}

func TestAFailureUnderAbortOwnerEndsTheGroupsArraysAndWaitingJobs(t *testing.T) {
	p := groupOfPlans(t)
	p.step(crashes(2))
	p.step(returns(8, stateTerminated, ""), returns(1, stateSucceeded, "1"))
	p.wantAborted(3, 4, 7, 8)
	p.want("started, and the schedule", []any{p.started(), p.jobs[6].State}, []any{[]int{1, 2, 5, 8}, stateRunning})
}

// Member 9 starts, and array 16 is submitted, before the cells' word comes back.
func TestADevicesFaultUnderAbortOwnerEndsThemToo(t *testing.T) {
	p := groupOfPlans(t)
	p.apply(devicesDown(agentSource(1, 0), "p/0"))
	answers := abortsOf(p.seal(10 * ms))
	p.step(returns(8, stateSucceeded, "1"), planned("ada", &reprisev1.JobSpec{Group: "g", Array: &reprisev1.Array{Size: 1}}))
	p.step(append(answers, returns(2, stateTerminated, ""))...)
	p.step(returns(9, stateTerminated, ""))
	p.wantAborted(3, 4, 7, 9)
	p.want("the later array", []any{p.jobs[16].State, p.jobs[17].State}, []any{stateRunning, stateRunning})
}

func TestCancelledDependentsLeaveRoomForOthers(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 1}}))
	for id := uint64(3); id <= 67; id++ { // Half of them wait through the one before.
		p.apply(planned("ada", &reprisev1.JobSpec{After: []uint64{[]uint64{id - 1, 1}[id%2]}}))
	}
	p.step(cancels(3), planned("ada", &reprisev1.JobSpec{After: []uint64{1}}), planned("ada", &reprisev1.JobSpec{After: []uint64{68}}),
		planned("ada", &reprisev1.JobSpec{After: []uint64{69}}))
	p.want("states", []any{p.jobs[67].State, p.jobs[68].State, p.jobs[69].State, p.jobs[70].State}, []any{stateRefused, stateRunning, stateRunning, stateRefused})
}

func TestASubmissionInheritsTheFaultsOfSourcesThatAreForgotten(t *testing.T) {
	p := newPlanner(t)
	p.step(submit("ada", "", program, nil))
	for _, in := range []model.Input{planned("ada", &reprisev1.JobSpec{After: []uint64{1}}), submit("ada", "", program, nil)} {
		var c journalpb.Control
		must(t, proto.Unmarshal(in.Body, &c))
		c.GetSubmit().Inherits = []uint64{1}
		p.apply(control(journalSource, &c))
		outcome := p.seal(10 * ms)
		p.want("its faults, and the heirs for the catalog", []any{outcome.Jobs[0].Faults, len(outcome.LateHeirs)}, []any{[]int{1}, 1})
	}
}

func TestACancelledScheduleCountsItsLastMember(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Schedule: new(reprisev1.Timetable)}), submit("ada", "", program, nil))
	p.after(1000 * ms)
	p.step(cancels(1), returns(2, stateSucceeded, "1"))
	p.after(3_600_000 * ms)
	known := func(id uint64) int { return len(p.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: id}}).Jobs) }
	p.want("the grid holds the schedule, and a later job", []int{known(1), known(2)}, []int{1, 0})
	p.step(returns(3, stateSucceeded, "1"))
	p.step()
	p.want("running, succeeded and held", []any{p.jobs[1].Members.Running, p.jobs[1].Members.Succeeded, known(1)}, []int{0, 1, 0})
}

func TestAfterAnOutageOfWorkersOnlyTheLatestTimeRuns(t *testing.T) {
	for overlap, stale := range map[bool][]uint64{false: {2}, true: {2, 3, 4, 5, 6}} {
		p := newPlanner(t)
		p.step(planned("ada", &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{Overlap: overlap}}))
		p.stalled = true
		for range 20 {
			p.after(1000 * ms)
		}
		p.want("started", p.started(), stale)
		for _, id := range stale {
			p.want("a stale member", p.jobs[id].State, reprisev1.JobState_JOB_STATE_CANCELLING)
			p.step(requests(model.CellOf(model.JobID(id), 0, lanes), settled))
			p.want("started before its end", p.started(), stale)
			p.step(returns(id, stateCancelled, ""))
		}
		p.want("started and missed", []any{p.started(), p.jobs[1].Members.Missed}, []any{append(stale, 21), 19 - len(stale)})
	}
}

var settled = &journalpb.Request{Kind: &journalpb.Request_Settled{Settled: 1}}

func TestAMemberThatAnswersOutlivesAnotherLanesOutage(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{GraceSeconds: 1}}))
	p.stalled = true
	told := decisionsOf(t, p.seal(1000 * ms).Decisions[0])
	p.want("it is asked for a word", told[len(told)-1].GetSettle() != 0, true)
	p.after(3000 * ms)
	p.step(requests(model.CellOf(2, 0, lanes), settled))
	p.after(60_000 * ms)
	p.want("the member", p.job(2).State, stateRunning)
}

func TestARetryWaitsAWhileForItsService(t *testing.T) {
	service := submit("ada", "", program, &reprisev1.JobSpec{Serves: "db"})
	for _, comesBack := range []bool{true, false} {
		p := newPlanner(t)
		p.step(service, planned("ada", &reprisev1.JobSpec{Links: []string{"db"}, Array: &reprisev1.Array{Size: 2, AtOnce: 1, Retries: 1}}))
		p.step(returns(1, stateSucceeded, "1"), returns(3, stateSucceeded, "1"))
		p.after(50_000 * ms)
		p.want("the second item, and the array", []any{p.jobs[4].State, p.jobs[2].State}, []any{stateRefused, stateRunning})
		if comesBack {
			p.step(service)
			p.want("its retry", p.jobs[6].GetState(), stateRunning)
		} else {
			p.after(10_000 * ms)
			p.want("the array", p.jobs[2].State, stateFailed)
		}
	}
}

func TestARetryWaitsForAServiceThatIsFinishing(t *testing.T) {
	p, service := newPlanner(t), submit("ada", "", program, &reprisev1.JobSpec{Serves: "db"})
	p.step(service, planned("ada", &reprisev1.JobSpec{Links: []string{"db"}, Array: &reprisev1.Array{Size: 1, Retries: 1}}))
	p.step(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Finish{Finish: 1}}), returns(3, stateFailed, ""))
	p.after(3000 * ms)
	p.want("a retry while it drains", p.jobs[4] != nil, false)
	p.step(returns(1, stateSucceeded, "1"))
	p.step(service)
	p.want("the retry", p.jobs[4].GetState(), stateRunning)
}

func TestATimeWaitsToLearnWhetherTheLastMemberHasBegun(t *testing.T) {
	for _, begins := range []bool{true, false} {
		p := newPlanner(t)
		p.step(planned("ada", &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{}}))
		p.stalled = true
		p.after(1000 * ms)
		p.after(1000 * ms)
		p.want("started and missed while it is silent", []any{p.started(), p.jobs[1].Members.Missed}, []any{[]int{2}, 0})
		if begins {
			p.step(requests(model.CellOf(2, 0, lanes), settled))
			p.step()
			p.want("started and missed", []any{p.started(), p.jobs[1].Members.Missed}, []any{[]int{2}, 1})
		} else {
			p.step(returns(2, stateCancelled, ""))
			p.want("started and missed", []any{p.started(), p.jobs[1].Members.Missed}, []any{[]int{2, 3}, 0})
		}
	}
}
