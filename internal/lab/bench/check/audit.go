package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/bench/oracle"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

const (
	// sampleSize is how many finished jobs of each class are audited, and how many terminated ones.
	sampleSize = 32
	// auditMessagesPerS is about how fast one job's log is read and its work done
	// again. It sets how much of a huge job can be audited in the time that the run took.
	auditMessagesPerS = 100_000
	auditRoundsPerS   = 200_000_000
)

// budget returns how many messages of a class's sample are audited.
func (c *checker) budget(class *workload.Class) int64 {
	return int64(max(c.Plan.DurationS, 10) * min(auditMessagesPerS, auditRoundsPerS/float64(class.Work)))
}

// sample picks the jobs to audit. It has no seed, so that nothing can know the choice before the run is over.
func (c *checker) sample() []*job {
	type stratum struct {
		class int
		state reprisev1.JobState
	}
	var chosen []*job
	jobs, messages := map[stratum]int{}, map[stratum]int64{}
	for _, i := range rand.Perm(len(c.jobs)) {
		j := c.jobs[i]
		s := stratum{j.Class, j.State}
		if j.tally.Count > 0 && jobs[s] < sampleSize && messages[s] < c.budget(c.Plan.Classes[j.Class]) {
			chosen = append(chosen, j)
			jobs[s]++
			messages[s] += j.tally.Count
		}
	}
	// A log is read in order, so the longest must not be the last to begin.
	slices.SortFunc(chosen, func(a, b *job) int { return cmp.Compare(b.tally.Count, a.tally.Count) })
	return chosen
}

// auditor walks one job's log.
type auditor struct {
	*checker
	job   *job
	class *workload.Class
	// logged follows the logged deliveries, and implied the whole routes of the inputs among them.
	logged, implied *oracle.Job
	inputs          traffic.Totals
	// open holds the routes that have begun, until all their messages have been seen.
	open map[int64]*route
	// owed holds each process's last message, until its telemetry has been seen.
	owed map[uint64]oracle.Step
	// parts are followed only in a terminated job.
	parts  map[uint32]part
	budget int64
}

type route struct {
	steps  []oracle.Step
	unseen int
}

var errBudgetSpent = errors.New("the budget is spent")

// audit checks a job's answers, and the order of its deliveries and telemetry.
// Of a job that is over the budget, only the beginning of the log is checked.
func (c *checker) audit(ctx context.Context, j *job, budget int64) {
	class := c.Plan.Classes[j.Class]
	a := &auditor{
		checker: c, job: j, class: class, logged: oracle.NewJob(class), implied: oracle.NewJob(class),
		open: map[int64]*route{}, owed: map[uint64]oracle.Step{}, parts: map[uint32]part{}, budget: budget,
	}
	req := &reprisev1.LogsRequest{Job: j.ID, Kinds: []string{"delivery", "telemetry", "rejection"}}
	err := c.read(ctx, req, a.visit)
	c.note(func(v *Verdict) { v.AuditedMessages += a.logged.Count() })
	switch {
	case errors.Is(err, errBudgetSpent):
	case err != nil:
		c.violation(Order, "job %d: %v", j.ID, err)
	default:
		a.conclude(ctx)
		c.note(func(v *Verdict) { v.AuditedJobs++ })
	}
}

func (a *auditor) visit(block *reprisev1.Block, record *reprisev1.Record) (err error) {
	switch r := record.Kind.(type) {
	case *reprisev1.Record_Delivery:
		err = a.delivery(block, r.Delivery)
	case *reprisev1.Record_Telemetry:
		err = a.telemetry(block, r.Telemetry)
	case *reprisev1.Record_Rejection:
		a.rejection(block, r.Rejection)
	}
	if err != nil {
		return fmt.Errorf("epoch %d, part %d: %w", block.Epoch, block.Part, err)
	}
	return nil
}

func (a *auditor) rejection(block *reprisev1.Block, r *reprisev1.Rejection) {
	in, position, ours := a.identify(r.Kind, r.Tag)
	if !ours {
		return
	}
	if position == oracle.Entry && !a.job.rejected[in.Tag] {
		a.violation(Delivery, "job %d both handled and rejected input %d", a.job.ID, in.Tag)
	}
	a.judgeRejection(a.job, block, r)
}

func (a *auditor) delivery(block *reprisev1.Block, d *reprisev1.Delivery) error {
	if at := a.job.terminatedAt; at != 0 && block.Epoch >= at {
		a.violation(Containment, "job %d was terminated in epoch %d, but had a delivery in epoch %d: %v", a.job.ID, at, block.Epoch, d)
	}
	process := a.Plan.Layouts[a.job.Class].Process(int(block.Part), int(uint32(d.Process)))
	switch {
	case process < 0 || d.Kind > reprisev1.MessageKind_MESSAGE_KIND_TIMEOUT:
		a.begin(block.Part, d.Process)
		return nil
	case d.Kind == reprisev1.MessageKind_MESSAGE_KIND_TIMEOUT:
		a.begin(block.Part, d.Process, traffic.Tally{Timeouts: 1})
		return nil
	case int64(a.logged.Count()) >= a.budget:
		return errBudgetSpent
	}
	before := a.inputs
	step, err := a.expected(d)
	if err != nil {
		return err
	}
	if step.Process != process {
		return fmt.Errorf("message %d went to process %d, not %d", d.Tag, process, step.Process)
	}
	if _, owes := a.owed[d.Process]; owes {
		return fmt.Errorf("the telemetry of process %d has a gap before message %d", process, d.Tag)
	}
	a.begin(block.Part, d.Process,
		traffic.Tally{Inputs: int64(a.inputs.Inputs - before.Inputs)}, traffic.Tally{Proof: int64(a.inputs.Proof - before.Proof)},
		traffic.Tally{Count: 1}, traffic.Tally{Chain: int64(a.logged.Handle(step))})
	if a.class.Telemetry > 0 {
		a.owed[d.Process] = step
	}
	return nil
}

// expected returns the step that a delivery should be.
func (a *auditor) expected(d *reprisev1.Delivery) (oracle.Step, error) {
	in, position, ours := a.identify(d.Kind, d.Tag)
	if ours && a.class.Shape == workload.Service && position == oracle.Call {
		return oracle.Opening(a.Plan.Classes[in.Class], a.class, in.Sum, in.Noisy)[oracle.Call], nil
	}
	if !ours || in.Class != a.job.Class || in.Timeout {
		return oracle.Step{}, fmt.Errorf("nobody sent it the delivery %v", d)
	}
	// Within an epoch the log goes part by part, so a hop can be listed before its entry.
	r := a.open[in.Tag]
	if r == nil {
		inside, _ := a.Plan.Messages(in)
		r = &route{oracle.Route(a.class, a.Plan.Service(), in.Sum, in.Noisy), int(inside)}
		a.open[in.Tag] = r
		a.implied.HandleRoute(r.steps)
	}
	if position >= len(r.steps) || position == oracle.Call || r.steps[position].Process < 0 {
		return oracle.Step{}, fmt.Errorf("message %d is a repeat, or no part of its route", d.Tag)
	}
	if position == oracle.Entry {
		a.Plan.Enter(&a.inputs, in)
	}
	step := r.steps[position]
	r.steps[position].Process = -1
	if r.unseen--; r.unseen == 0 {
		delete(a.open, in.Tag)
	}
	return step, nil
}

func (a *auditor) telemetry(block *reprisev1.Block, t *reprisev1.Telemetry) error {
	if t.Name != traffic.StepTelemetry {
		return nil
	}
	step, owes := a.owed[t.Process]
	delete(a.owed, t.Process)
	a.begin(block.Part, t.Process) // The handler has made all its updates.
	if !owes || len(t.Ints) != a.class.Telemetry {
		return fmt.Errorf("no delivery explains the telemetry %v", t)
	}
	for i, got := range t.Ints {
		if want := step.Telemetry(i); uint64(got) != want {
			return fmt.Errorf("telemetry record %d of process %d is %#x, not %#x", i, step.Process, uint64(got), want)
		}
	}
	return nil
}

func (a *auditor) conclude(ctx context.Context) {
	a.allowForCuts(ctx)
	j, reported := a.job, a.job.whole()
	if a.inputs.Inputs != uint64(reported.Inputs) || a.inputs.Proof != uint64(reported.Proof) {
		a.violation(Delivery, "job %d handled %d inputs, but its log shows %d, or other ones", j.ID, reported.Inputs, a.inputs.Inputs)
	}
	want := a.implied
	if j.terminated() || a.class.Shape == workload.Service {
		want = a.logged
	}
	if uint64(reported.Count) != want.Count() || uint64(reported.Digest) != want.Digest() && !j.terminated() {
		a.violation(Answers, "job %d reports count %d and digest %#x, not %d and %#x",
			j.ID, reported.Count, uint64(reported.Digest), want.Count(), want.Digest())
	}
	if uint64(reported.Chain) != a.logged.Chain() {
		a.violation(Order, "job %d reports chain %#x, but its logged deliveries give %#x", j.ID, uint64(reported.Chain), a.logged.Chain())
	}
	if len(a.owed) > 0 {
		a.violation(Order, "the last telemetry of %d processes of job %d is missing", len(a.owed), j.ID)
	}
}
