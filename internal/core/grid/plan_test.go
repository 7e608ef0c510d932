package grid_test

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	stateRunning, stateSucceeded, stateFailed = reprisev1.JobState_JOB_STATE_RUNNING, reprisev1.JobState_JOB_STATE_SUCCEEDED, reprisev1.JobState_JOB_STATE_FAILED
	stateCancelled, stateRefused              = reprisev1.JobState_JOB_STATE_CANCELLED, reprisev1.JobState_JOB_STATE_REFUSED
)

// planned returns a submission as a gateway makes it. An array's items are {"i":0} and so on, and a schedule's times are the whole seconds.
func planned(owner string, spec *reprisev1.JobSpec) model.Input {
	plan := new(journalpb.Plan)
	for i := range spec.Array.GetSize() {
		plan.Items += fmt.Sprintf("\n{\"i\":%d}", i)
	}
	for range spec.After {
		plan.Given = append(plan.Given, new(journalpb.Given))
	}
	if plan.Items = strings.TrimSpace(plan.Items); spec.Schedule != nil {
		const all = math.MaxUint64
		plan.Times = &journalpb.Times{Seconds: all, Minutes: all, Hours: all, Days: all, Months: all, Weekdays: all, Offsets: []int32{0}}
	}
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
		Owner: owner, Spec: spec, Program: program, ProgramHash: starts.ProgramHash(program), Plan: plan,
	}}})
}

func returns(job uint64, state reprisev1.JobState, result string) model.Input {
	return requests(model.CellOf(model.JobID(job), 0, lanes), &journalpb.Request{Kind: &journalpb.Request_Ended{Ended: &journalpb.Ended{
		State: state, Result: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: result}},
	}}})
}

func crashes(job uint64) model.Input {
	return requests(model.CellOf(model.JobID(job), 0, lanes), &journalpb.Request{Kind: &journalpb.Request_Escalate{Escalate: &journalpb.Escalate{}}})
}

func cancels(job uint64) model.Input {
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: job}})
}

// planner runs each epoch during a save, and loads the grid again after it.
type planner struct {
	*driver
	t    *testing.T
	jobs map[uint64]*reprisev1.Job
	// args are those with which each job's part was started.
	args map[uint64]string
	// stalled stops the workers: the hash chain stands, and no held part answers.
	stalled bool
	// silent are the held parts that have yet to answer.
	silent []model.CellID
	// released are the parts that were told to go.
	released []model.CellID
}

func newPlanner(t *testing.T) *planner {
	p := &planner{driver: newDriver(), t: t, jobs: map[uint64]*reprisev1.Job{}, args: map[uint64]string{}}
	p.overlap = t
	return p
}

func (p *planner) after(wait model.Time, inputs ...model.Input) {
	p.t.Helper()
	p.apply(inputs...)
	if !p.stalled {
		for _, cell := range p.silent {
			p.apply(requests(cell, settled))
		}
		p.chained, p.silent = p.Epoch(), nil
	}
	outcome := p.seal(wait)
	for _, job := range outcome.Jobs {
		p.jobs[job.Id] = job
	}
	for _, in := range outcome.Decisions {
		if slices.ContainsFunc(decisionsOf(p.t, in), (*journalpb.Decision).GetGo) {
			p.released = append(p.released, in.Cell)
		}
		if start := starts.Of(&in); start != nil {
			if start.Held {
				p.silent = append(p.silent, in.Cell)
			}
			p.args[uint64(in.Cell.Job())] = start.Spec.ArgsJson
			if from := start.ProgramFrom; from.GetEpoch() == uint64(p.Epoch()) && from.Cell > uint64(in.Cell) {
				p.t.Fatalf("%v is to take its program from a later start", in.Cell)
			}
		}
	}
	p.reload(p.t)
}

func (p *planner) step(inputs ...model.Input) { p.t.Helper(); p.after(10*ms, inputs...) }

func (p *planner) want(what string, got, want any) {
	p.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		p.t.Fatalf("%s: %v, not %v", what, got, want)
	}
}

func (p *planner) started() []uint64 { return slices.Sorted(maps.Keys(p.args)) }

func TestAnArrayRetriesAndHandsItsResultsOn(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{ArgsJson: `{"shots": 5}`, Array: &reprisev1.Array{Size: 3, AtOnce: 2, Retries: 1}}),
		planned("ada", &reprisev1.JobSpec{After: []uint64{1}}))
	p.want("started", p.started(), []int{2, 3})
	p.want("arguments", p.args[3], `{"shots": 5,"i":1}`)
	p.step(crashes(3), returns(3, stateFailed, ""), returns(2, stateSucceeded, "NaN"))
	p.want("started", p.started(), []int{2, 3, 4, 6})
	p.want("the dependent's faults", p.jobs[8].Faults, []int{3})
	p.step(returns(6, stateSucceeded, `"b"`), returns(4, stateSucceeded, `{"sources":[9]}`))
	const results = `{"results":[NaN,"b",{"sources":[9]}],"sources":[2,6,4]}`
	p.want("the array", []any{p.jobs[1].State, p.jobs[1].Result.GetJson()}, []any{stateSucceeded, results})
	p.want("the dependent", []any{p.args[8], p.jobs[8].StartEpoch, p.jobs[8].Unstarted}, []any{results, 3, false})
}

func TestAFailureRefusesDependentsUnlessTheyTakeAny(t *testing.T) {
	p := newPlanner(t)
	p.step(submit("ada", "", program, nil), submit("ada", "", program, nil),
		planned("ada", &reprisev1.JobSpec{After: []uint64{1, 2}}), planned("ada", &reprisev1.JobSpec{After: []uint64{3, 2}}),
		planned("ada", &reprisev1.JobSpec{After: []uint64{1, 2, 1}, AfterAny: true}))
	p.step(returns(2, stateFailed, ""))
	p.want("states", []any{p.jobs[3].State, p.jobs[4].State, p.jobs[5].State}, []any{stateRefused, stateRefused, stateRunning})
	p.after(3_600_000*ms, returns(1, stateSucceeded, "7"))
	p.want("arguments", p.args[5], `{"results":[7,null,7],"sources":[1,null,1]}`)
}

func TestAnHeirThatWaitedExposesItsShareAndServices(t *testing.T) {
	p := newPlanner(t)
	p.step(submit("ada", "", program, &reprisev1.JobSpec{ReadableBy: []string{"bob"}}), submit("bob", "", program, &reprisev1.JobSpec{Serves: "fitter"}),
		planned("bob", &reprisev1.JobSpec{After: []uint64{1}, AfterAny: true, Links: []string{"fitter"}}))
	p.step(crashes(1))
	p.step(returns(1, stateFailed, ""))
	fault := p.Query(&journalpb.Query{Kind: &journalpb.Query_Faults{Faults: new(reprisev1.ListFaultsRequest)}}).Faults[0]
	p.want("the exposure", []any{fault.ExposedShares, fault.ExposedJobs}, "[[ada bob] [2]]")
}

func TestADependentGetsOnlyWhatItsOwnerMayRead(t *testing.T) {
	p := newPlanner(t)
	p.step(submit("ada", "", program, &reprisev1.JobSpec{ReadableBy: []string{"bob", "cy"}}))
	for _, owner := range []string{"bob", "cy", "eve"} {
		p.step(planned(owner, &reprisev1.JobSpec{After: []uint64{1}, AfterAny: true}))
	}
	p.step(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: &journalpb.Amendment{Job: 1, Revision: 1, ReadableBy: []string{"bob"}}}}),
		returns(1, stateSucceeded, "7"))
	p.want("started", p.started(), []int{1, 2})
	p.want("states", []any{p.jobs[3].State, p.jobs[4].State}, []any{stateRefused, stateRefused})
}

func TestResultsThatAreTooLargeAreNotCutShort(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 3}}), planned("ada", &reprisev1.JobSpec{After: []uint64{1}, AfterAny: true}))
	large := strings.Repeat("1", 3<<20)
	p.step(returns(2, stateSucceeded, large), returns(3, stateSucceeded, large), returns(4, stateSucceeded, "1"))
	p.want("the array", []any{p.jobs[1].State, p.jobs[1].Result.GetJson()}, []any{stateSucceeded, `{"sources":[2,3,4]}`})
	p.want("the dependent", p.jobs[5].State, stateRefused)
}

func TestCancellingAnArrayCancelsItsMembers(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 4, AtOnce: 2}}))
	p.step(returns(2, stateSucceeded, "1"), cancels(1))
	p.want("the member", p.jobs[3].State, reprisev1.JobState_JOB_STATE_CANCELLING)
	p.step(returns(3, stateCancelled, ""))
	p.want("the array", []any{p.jobs[1].State, p.jobs[1].Result.GetJson()}, []any{stateCancelled, `{"results":[1,null,null,null],"sources":[2,null,null,null]}`})
	p.want("started", p.started(), []int{2, 3})
}

func TestArraysShareThePaceAndWaitForRoom(t *testing.T) {
	p := newPlanner(t)
	count := func(owner string) (n int) {
		for id := range p.args {
			if p.jobs[id].Owner == owner {
				n++
			}
		}
		return n
	}
	array := &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 200}}
	p.step(append(slices.Repeat([]model.Input{planned("ada", array)}, 20), planned("bob", array), submit("cy", "", program, nil))...)
	p.want("starts", []int{count("ada"), count("bob"), count("cy")}, []int{22, 10, 1})
	p.step(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Overload{Overload: &journalpb.Overload{Full: []string{"ada"}}}}))
	p.want("starts while one owner is full", []int{count("ada"), count("bob")}, []int{22, 20})
	p.after(5000*ms, control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Room{Room: 1000}}))
	p.want("jobs without room", len(p.jobs), 21+22+20+1)
	p.step(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Room{Room: 1 << 30}}))
	p.want("starts with room", []int{count("ada"), count("bob")}, []int{44, 30})
}

func TestPlansDoNotOutrunTheHashChain(t *testing.T) {
	p := newPlanner(t)
	array := &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 200}}
	p.stalled = true
	p.step(planned("ada", array), planned("ada", array), planned("bob", array))
	for range 10 {
		p.step()
	}
	p.want("starts", len(p.args), 2*32)
	p.step(returns(2, stateSucceeded, ""))
	p.want("starts after an end", len(p.args), 2*32+1)
	p.stalled = false
	p.step()
	p.want("starts once verified", len(p.args), 2*32+1+3*10)
}

func TestAScheduleLogsWhatItMisses(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{}}))
	for range 3 {
		p.after(1000 * ms)
	}
	p.step(returns(2, stateSucceeded, ""))
	p.after(10_000_000 * ms)
	p.step()
	p.step()
	p.want("started", p.started(), []int{2, 5})
	var misses []string
	for _, m := range p.jobs[1].Members.Misses {
		misses = append(misses, fmt.Sprintln(m.First.Seconds, m.Last.Seconds, m.Count, m.Why))
	}
	p.want("misses", misses, []string{"2 3 2 its last job was still running\n", "4 10002 9999 the cluster was down\n"})
	p.step(cancels(1))
	p.after(1000 * ms)
	p.want("after the end", []any{p.jobs[1].State, p.jobs[5].State, p.jobs[5].Index, len(p.args)}, []any{stateCancelled, stateRunning, 1, 2})
}

func TestAfterALossNoPlanStartsWhatMayHaveRun(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 2, AtOnce: 1}}),
		planned("ada", &reprisev1.JobSpec{After: []uint64{1}, AfterAny: true}), planned("ada", &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{}}))
	p.after(1000*ms, control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: []uint32{0}}}}))
	p.step(returns(2, stateSucceeded, "1"))
	p.want("started", p.started(), []int{2})
	p.want("ends", []any{p.jobs[1].Reason, p.jobs[4].Reason, p.jobs[5].Members.Missed}, "[REASON_OUTCOME_UNKNOWN REASON_OUTCOME_UNKNOWN 1]")
	p.after(1000 * ms)
	p.want("the schedule's later starts", p.jobs[5].Members.Running, 1)
}

// studyLane makes a control lane in which plans wait for each other, and their members book, crash and end at random.
func studyLane(seed uint64) []epoch {
	g, d := &generator{Rand: rand.New(rand.NewPCG(seed, 4)), lastID: map[model.CellID]uint64{}, stretch: 10}, newDriver()
	lane, jobs := make([]epoch, 120), []uint64{1}
	recent := func() uint64 { return jobs[max(len(jobs)-1-g.IntN(12), 0)] }
	for i := range providerCount {
		lane[0].inputs = append(lane[0].inputs, agentStart(agentSource(i+1, 0), providerName(i), devicesEach))
	}
	for i := range lane {
		for range g.IntN(6) {
			spec := &reprisev1.JobSpec{OnFault: reprisev1.OnFault(g.IntN(3)), Group: fmt.Sprint(g.IntN(4)), AfterAny: g.IntN(4) > 0, ReadableBy: []string{"ada", "bob"}}
			owner, job, provider := pick(g, "ada", "bob"), recent(), g.IntN(providerCount)
			cell, array := model.CellOf(model.JobID(job), 0, lanes), &reprisev1.Array{Size: 4, AtOnce: 2, Retries: g.Uint32N(2)}
			plain := submit(owner, "", program, spec)
			if g.IntN(8) == 0 {
				spec.Schedule = &reprisev1.Timetable{}
			} else if spec.Array = pick(g, nil, array); spec.Array == nil || g.IntN(2) == 0 {
				spec.After = []uint64{job, recent()}
			}
			booking, end := requests(cell, g.request(cell)), returns(job, pick(g, stateSucceeded, stateSucceeded, stateFailed), fmt.Sprint(job))
			trouble := pick(g, crashes(job), cancels(job), devicesDown(agentSource(provider+1, 0), g.device(provider)))
			lane[i].inputs = append(lane[i].inputs, pick(g, plain, planned(owner, spec), planned(owner, spec), booking, booking, end, end, end, end, trouble, crashes(job),
				devicesUp(agentSource(provider+1, 0), g.device(provider))))
		}
		if lane[i].after = pick[model.Time](g, 10, 10, 100) * ms; i == 80 {
			lane[i].after = 700_000 * ms
		}
		g.now += lane[i].after
		d.apply(lane[i].inputs...)
		for _, job := range d.seal(lane[i].after).Jobs {
			if jobs = slices.DeleteFunc(jobs, func(id uint64) bool { return id == job.Id }); job.EndEpoch == 0 || len(jobs) == 0 {
				jobs = append(jobs, job.Id)
			}
		}
	}
	return lane
}

func TestAFaultsScopeCoversThePlansThatItChanges(t *testing.T) {
	var compared, dependents int
	for seed := range uint64(*seeds) {
		lane := studyLane(*firstSeed + seed)
		with, latest := playLane(lane, func(*driver) {}), map[uint64]*reprisev1.Job{}
		for _, outcome := range with {
			for _, job := range outcome.Jobs {
				latest[job.Id] = job
			}
			for _, job := range outcome.Jobs {
				for _, earlier := range job.Spec.After {
					for _, fault := range latest[earlier].GetFaults() {
						if job.Unstarted {
							continue
						} else if dependents++; !slices.Contains(job.Faults, fault) {
							t.Fatalf("seed %d: job %d took the result of job %d, but is not in the scope of its fault %d", seed, job.Id, earlier, fault)
						}
					}
				}
			}
		}
		for id, f := range faultsOf(with) {
			without := playLane(lane, func(d *driver) { d.Omit(id) })
			n, leaked := leaks(t, id, with, without)
			if compared += n; len(leaked) > 0 {
				t.Fatalf("seed %d: %v changed %v", seed, f, leaked)
			}
		}
	}
	if min(compared, dependents) < 5**seeds {
		t.Errorf("the lanes are too tame: %d comparisons, and %d faults of dependents", compared, dependents)
	}
}

func TestASaveIsUnmovedByWhatPlansStartBetweenItsSteps(t *testing.T) {
	for seed := range uint64(*seeds / 2) {
		var saving *grid.Saving
		var want []byte
		playLane(studyLane(*firstSeed+seed), func(d *driver) {
			if d.Epoch()%20 != 0 {
				return
			} else if saving != nil && !bytes.Equal(finish(saving), want) {
				t.Fatalf("seed %d: the save of epoch %d has changed", seed, d.Epoch()-20)
			}
			want, saving = d.Save(), d.BeginSave()
		})
	}
}

func TestPlansGoOnAlikeFromEveryCheckpoint(t *testing.T) {
	for seed := range uint64(*seeds / 2) {
		lane := studyLane(*firstSeed + seed)
		var saves [][]byte
		straight := playLane(lane, func(d *driver) { d.overlap, saves = t, append(saves, d.Save()) })
		for i, outcome := range playLane(lane, func(d *driver) {
			askEverything(d.Grid)
			if d.reload(t); !bytes.Equal(d.Save(), saves[d.Epoch()]) {
				t.Fatalf("seed %d: the state of epoch %d differs", seed, d.Epoch())
			}
		}) {
			if !bytes.Equal(outcome.Records, straight[i].Records) || !maps.EqualFunc(views(t, outcome), views(t, straight[i]), bytes.Equal) {
				t.Fatalf("seed %d: epoch %d differs", seed, i+1)
			}
		}
	}
}
