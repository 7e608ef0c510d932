package grid_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestAFloodDelaysOnlyItsOwnAnswers(t *testing.T) {
	d, provider := newDriver(), strings.Repeat("p", 250)
	d.apply(agentStart(agentSource(1, 0), provider, 1), submit("ada", "", program, nil), submit("bob", "", program, nil))
	d.seal(ms)
	flooder, other := model.CellOf(1, 0, lanes), model.CellOf(2, 0, lanes)
	const asked = grid.MaxHeld + 10
	var flood []*journalpb.Request
	for id := range uint64(asked) {
		flood = append(flood, book(id+1, provider+"/0", 1000*ms))
	}
	d.apply(requests(flooder, flood...), requests(other, book(1, provider+"/0", ms)))

	var answered, refused uint64
	stopped := false
	for epoch := 0; answered < asked; epoch++ {
		if epoch == 1 {
			d.reload(t)
			d.apply(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: 1}}))
		}
		outcome := d.seal(ms)
		if len(outcome.Decisions) != max(2-epoch, 1) || len(outcome.Decisions[0].Body) >= model.MaxBody {
			t.Fatalf("epoch %d has %d decision inputs, or one that is too large", epoch, len(outcome.Decisions))
		}
		for _, decision := range decisionsOf(t, outcome.Decisions[0]) {
			if decision.GetStop() != 0 {
				stopped = epoch == 1
				continue
			}
			if decision.GetAgent() != 0 {
				continue
			}
			if answered++; max(decision.GetGranted().GetId(), decision.GetRefused().GetId()) != answered {
				t.Fatalf("answer %d is %v", answered, decision)
			}
			if decision.GetRefused().GetReason() == reprisev1.Reason_REASON_LIMIT {
				refused++
			}
		}
	}
	if !stopped || refused != asked-grid.MaxHeld {
		t.Errorf("stopped at once: %t; refused: %d", stopped, refused)
	}
}

func TestLargeSubmissionsStartInTurn(t *testing.T) {
	d := newDriver()
	large := &journalpb.Program{Bytecode: make([]byte, 5<<20)}
	for range 4 {
		d.apply(submit("ada", "", large, &reprisev1.JobSpec{Parts: 2}))
	}
	d.apply(
		submit("ada", "", large, &reprisev1.JobSpec{Parts: 5}),
		submit("ada", "", &journalpb.Program{Bytecode: make([]byte, grid.MaxSubmit)}, nil),
		submit("bob", "", program, nil),
	)
	var states []string
	for range 3 {
		outcome, size := d.seal(ms), 0
		for _, in := range outcome.Decisions {
			size += len(in.Body)
		}
		if size > 24<<20 {
			t.Errorf("epoch %d has %d bytes of decisions", d.Epoch(), size)
		}
		for _, job := range outcome.Jobs {
			states = append(states, fmt.Sprintf("%d:%s", job.StartEpoch, strings.TrimPrefix(job.State.String(), "JOB_STATE_")))
		}
		d.reload(t)
	}
	if got, want := strings.Join(states, " "), "1:RUNNING 1:RUNNING 2:RUNNING 2:RUNNING 2:REFUSED 3:REFUSED 3:RUNNING"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestStateStaysFlatUnderChurn(t *testing.T) {
	d := newDriver()
	agent := agentSource(1, 0)
	d.apply(agentStart(agent, "p", 1))
	var sizes []int
	for job := model.JobID(1); job <= 6000; job++ {
		cell := model.CellOf(job, 0, lanes)
		d.apply(
			submit("ada", fmt.Sprint(job), &journalpb.Program{Source: fmt.Sprint(job)}, nil), requests(cell, book(1, "p/0", 500*ms)),
			devicesDown(agent, "p/0"), devicesUp(agent, "p/0"), requests(cell, ended(reprisev1.JobState_JOB_STATE_TERMINATED, nil)),
		)
		if d.seal(1000 * ms); job%3000 == 0 {
			sizes = append(sizes, len(d.Save()))
		}
	}
	if sizes[1] > sizes[0]*21/20 {
		t.Errorf("the state grew from %d to %d bytes", sizes[0], sizes[1])
	}
}

func TestRequestIDOutlivesALargeJob(t *testing.T) {
	d := newDriver()
	for job := model.JobID(1); job <= 12; job++ {
		d.apply(submit("ada", fmt.Sprint(job), program, nil), requests(model.CellOf(job, 0, lanes), ended(reprisev1.JobState_JOB_STATE_SUCCEEDED, make([]byte, 4<<20))))
	}
	d.seal(ms)
	d.seal(11_000 * ms)
	d.reload(t)
	d.apply(submit("ada", "1", program, nil))
	if outcome := d.seal(ms); len(outcome.Jobs) != 0 {
		t.Errorf("a retry started %v", outcome.Jobs)
	}
	jobs := d.Query(&journalpb.Query{Viewer: "ada", Kind: &journalpb.Query_RequestId{RequestId: "1"}}).Jobs
	if len(jobs) != 1 || jobs[0].Id != 1 || jobs[0].Result != nil {
		t.Errorf("%d jobs, or one that was not forgotten", len(jobs))
	}
}

func TestLoadNamesANewerFormat(t *testing.T) {
	if _, err := grid.Load(model.Marshal(&journalpb.GridState{Format: 2})); err == nil || !strings.Contains(err.Error(), "newer release") {
		t.Error(err)
	}
}

var notInEveryOutcome = []string{"expired", "waiting_for", "queue", "behind", "shown_state", "args_omitted", "result_omitted", "parent_revision",
	"unconfirmed", "warnings", "faults_omitted"}

func TestLargeArgumentsAreReportedOnceAndNotKept(t *testing.T) {
	d, args := newDriver(), strings.Repeat("x", 100_000)
	d.apply(submit("ada", "r", program, &reprisev1.JobSpec{ArgsJson: args}))
	first := d.seal(ms)
	d.reload(t)
	d.apply(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Finish{Finish: 1}}))
	later := d.seal(ms).Jobs[0]
	if first.Jobs[0].Spec.ArgsJson != args || first.Jobs[0].ArgsOmitted || decisionsOf(t, first.Decisions[0])[0].GetStart().Spec.ArgsJson != args {
		t.Error("the catalog or the cell is not given the arguments")
	}
	if size := len(d.Save()); size > 1000 || !later.ArgsOmitted {
		t.Errorf("the grid keeps %d bytes, and then reports %v", size, later.ArgsOmitted)
	}
}

func TestOutcomeDescribesAllOfAJob(t *testing.T) {
	d, agent, cell := newDriver(), agentSource(1, 0), model.CellOf(2, 0, lanes)
	byAda := func(in model.Input) model.Input {
		in.Body = append(in.Body, model.Marshal(&journalpb.Control{Author: &reprisev1.Author{User: "ada"}})...)
		return in
	}
	d.apply(submit("ada", "", program, &reprisev1.JobSpec{Serves: "s"}), parseInput(t, `journal quota{project:"x" members:"ada"}`))
	d.apply(agentStart(agent, "p", 1), byAda(submit("ada", "r", program, &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT, Project: "x", Links: []string{"s"}})),
		parseInput(t, `journal quota{project:"x" members:"bob"}`),
		requests(cell, book(1, "p/0", ms)), byAda(parseInput(t, "journal cancel:1")),
		parseInput(t, "journal amendment{job:2 revision:1}"), parseInput(t, `cell 2 used{device:"p/0" omitted:true}`),
		devicesDown(agent, "p/0"), parseInput(t, "cell 2 ended{state:JOB_STATE_TERMINATED result{} unused_outcomes:1}"),
		control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Divergence{Divergence: &journalpb.Divergence{
			Sends: []*journalpb.WrongSend{{Cell: uint64(cell), Epoch: 1}},
		}}}))
	jobs := d.seal(ms).Jobs
	jobs[1].CancelledBy = jobs[0].CancelledBy // No job has both that and an error.
	p := newPlanner(t)
	p.step(submit("ada", "", program, nil), returns(1, stateSucceeded, "1"),
		planned("ada", &reprisev1.JobSpec{After: []uint64{1}, Array: &reprisev1.Array{Size: 2}, Hosting: new(reprisev1.Hosting)}))
	p.step(parseInput(t, `journal amendment{job:2 revision:1 cover{change{unshare:"bob"}}}`))
	p.step(loses(true))
	array, member := p.jobs[2], p.jobs[4]
	proto.Merge(jobs[1], &reprisev1.Job{
		Unstarted: array.Unstarted, ReleasedBy: array.ReleasedBy, Members: array.Members, Parent: member.Parent, Index: member.Index, FilesOf: member.FilesOf,
		CoverHash: array.CoverHash, Setback: member.Setback,
	})
	job := jobs[1].ProtoReflect()
	for i := range job.Descriptor().Fields().Len() {
		if field := job.Descriptor().Fields().Get(i); !job.Has(field) && !slices.Contains(notInEveryOutcome, string(field.Name())) {
			t.Errorf("it lacks %s", field.Name())
		}
	}
}

func TestASaveIsUnmovedByTheEpochsBetweenItsSteps(t *testing.T) {
	c := newCrowd(1)
	want, saving := c.Save(), c.BeginSave()
	c.inputs = append(c.inputs, devicesDown(agentSource(1, 0), deviceNames(providerName(0), crowdDevices/crowdProviders)...))
	var got []byte
	steps := 0
	for ; !saving.Done(); steps++ {
		got = append(got, saving.Step()...)
		c.replace(steps*97%crowdJobs, reprisev1.JobState_JOB_STATE_FAILED)
		c.ordinary()
		c.epoch()
	}
	if !bytes.Equal(got, want) || steps < 20 {
		t.Errorf("%d steps gave %d bytes, which are not the %d of a save at once", steps, len(got), len(want))
	}
	c.reload(t)
}

// The catalog and the gateway read an outcome on other goroutines, while the grid goes on.
func TestLaterEpochsLeaveOutcomesAlone(t *testing.T) {
	for seed := range uint64(5) {
		d, encoded := newDriver(), map[proto.Message][]byte{}
		for _, e := range randomLane(seed) {
			d.apply(e.inputs...)
			d.apply(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Share{Share: &journalpb.Share{Job: 1, With: []string{fmt.Sprint(d.Epoch())}}}}))
			outcome := d.seal(e.after)
			for _, job := range outcome.Jobs {
				encoded[job] = model.Marshal(job)
			}
			for _, fault := range outcome.Faults {
				encoded[fault] = model.Marshal(fault)
			}
		}
		for msg, was := range encoded {
			if !bytes.Equal(model.Marshal(msg), was) {
				t.Fatalf("seed %d: this has changed since it was reported: %.200v", seed, msg)
			}
		}
	}
}

// Nine cells use up an epoch's answers, so that a tenth has one deferred without having asked for anything.
func TestDeferredAnswersDoNotLeakIntoASave(t *testing.T) {
	d, provider := newDriver(), strings.Repeat("p", 250)
	d.apply(agentStart(agentSource(1, 0), provider, 1))
	for range 10 {
		d.apply(submit("ada", "", program, nil))
	}
	d.seal(ms)
	for job := range model.JobID(9) {
		var flood []*journalpb.Request
		for id := range uint64(7500) {
			flood = append(flood, book(id+1, provider+"/0", ms))
		}
		d.apply(requests(model.CellOf(1+job, 0, lanes), flood...))
	}
	d.apply(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Finish{Finish: 10}}))
	d.overlap = t
	told := func(outcome *grid.Outcome) bool {
		return slices.ContainsFunc(outcome.Decisions, func(in model.Input) bool { return in.Cell.Job() == 10 })
	}
	if told(d.seal(ms)) || !told(d.seal(ms)) {
		t.Error("the order to finish was not deferred by one epoch")
	}
}
