package sim

import (
	"cmp"
	_ "embed"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	actEvery = 20 * time.Millisecond
	// askActs is the gap between questions about the jobs.
	askActs = 5
	maxJobs = 12
	// firstClientTag keeps clients' tags apart from devices'.
	firstClientTag = 1 << 32
)

//go:embed job.star
var jobSource []byte

var jobProgram = compiled("job.star", jobSource)

func compiled(filename string, source []byte) func() *journalpb.Submit {
	return sync.OnceValue(func() *journalpb.Submit { return compileUnder(rules.Latest(), filename, source) })
}

func compileUnder(set rules.Set, filename string, source []byte) *journalpb.Submit {
	program, hash, err := cell.CompileUnder(set, filename, source)
	if err != nil {
		panic(err)
	}
	return &journalpb.Submit{Program: program, ProgramHash: hash}
}

// client is the researchers. It remembers what it sent and what it was told.
type client struct {
	world    *world
	env      actor.Env
	producer *producer.Producer

	acts      int
	finishing bool
	// patient has it repeat no submission, in a run that is longer than the grid remembers them.
	patient bool
	// membersRun says that the latest answer had a job of the study or the flood that had yet to end.
	membersRun bool
	// jobs are in the order submitted; the first is the service.
	jobs     []*clientJob
	messages []*sentInput
	// spared are the jobs that a test drives by itself.
	spared []*clientJob
	study  []*clientJob
	// failed are the inputs to send again, and unsaved counts those with the ones under way.
	failed  []*sentInput
	unsaved int
	lastTag int64
	// newestEpoch is that of the freshest answer received.
	newestEpoch uint64
	catalog     requestCatalog
}

type clientJob struct {
	submit *journalpb.Submit
	// The request id was made up at madeAt. submits are its tries, of which the last knew it to be new at sentSince.
	madeAt, sentSince model.Time
	submits           []*sentInput

	id     string
	job    *reprisev1.Job
	seqs   map[int]uint64
	ending bool
	// overloadedAt is when the simulator last had workers ask for a ration for its first part.
	overloadedAt time.Duration
}

type sentInput struct {
	model.Input
	tag          int64
	acknowledged bool
	// rationedAt is when its lane last refused it for its cell's backlog.
	rationedAt time.Duration
}

type act struct{}

func (c *client) start(env actor.Env) actor.Actor {
	c.env, c.producer, c.lastTag = env, producer.New(env, c.world.topology), firstClientTag
	c.submit(&reprisev1.JobSpec{Serves: "calibration", Allow: []string{"*"}, ArgsJson: `{"service": true}`})
	env.After(actEvery, act{})
	return c
}

func (c *client) Receive(from actor.Addr, msg any) {
	if c.producer.Receive(from, msg) {
		return
	}
	switch m := msg.(type) {
	case act:
		c.act()
		c.env.After(actEvery, act{})
	case *meshpb.GridAnswer:
		c.answered(m.Answer)
	}
}

func (c *client) Flush() { c.producer.Flush() }

func (c *client) send(in model.Input, tag int64) *sentInput {
	sent := &sentInput{Input: in, tag: tag}
	c.unsaved++
	c.offer(sent)
	return sent
}

// offer takes a gateway's path: a request of its own, which may fail although it is saved.
func (c *client) offer(in *sentInput) {
	c.producer.Offer(&producer.Request{
		Lane: in.Cell.Lane(), Inputs: in.Append(nil), Wanted: func() bool { return true },
		Done: func(_ model.Epoch, err error) {
			if _, noRoom := errors.AsType[producer.NoRoomError](err); noRoom {
				c.world.result.Coverage.Waited++
			}
			if _, rationed := errors.AsType[producer.BacklogError](err); rationed {
				in.rationedAt = c.world.net.Now()
			}
			if err != nil {
				c.failed = append(c.failed, in)
			} else {
				in.acknowledged = true
				c.unsaved--
			}
		},
	})
}

func (c *client) retryFailed() {
	slices.SortStableFunc(c.failed, func(a, b *sentInput) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, in := range c.failed {
		c.offer(in)
	}
	c.failed = nil
}

func (c *client) control(control *journalpb.Control) *sentInput {
	return c.send(model.Input{Kind: model.KindControl, Source: model.SourceOf(clientNode, 0), Body: model.Marshal(control)}, 0)
}

func (c *client) submit(spec *reprisev1.JobSpec) {
	c.submitProgram(c.world.program(jobProgram, "job.star", jobSource), spec)
}

func (c *client) submitProgram(program *journalpb.Submit, spec *reprisev1.JobSpec) {
	j := &clientJob{id: fmt.Sprint("request-", len(c.jobs)), madeAt: c.now(), seqs: map[int]uint64{}}
	j.submit = &journalpb.Submit{
		Owner: pick(c.env.Rand(), "owner-a", "owner-b"), RequestId: j.id, Spec: spec,
		Program: program.Program, ProgramHash: program.ProgramHash, Plan: program.Plan,
	}
	c.trySubmission(j)
	c.jobs = append(c.jobs, j)
}

func (c *client) submitRandom() {
	if c.world.plans() {
		c.submitPlanner()
	}
	r := c.env.Rand()
	provider, linked := r.IntN(providers), r.IntN(2) == 0
	args, _ := json.Marshal(map[string]any{
		"device": deviceName(provider, 0), "command_device": deviceName(provider, 1), "windows": r.IntN(3),
		"commands": r.IntN(3) == 0, "linked": linked, "supervised": r.IntN(2) == 0, "crash_after": pick(r, 0, 0, 0, 5, 20),
	})
	spec := &reprisev1.JobSpec{
		ArgsJson: string(args), Parts: pick[uint32](r, 1, 1, 2, 3), OnFault: reprisev1.OnFault(pick[int32](r, 0, 0, 1, 2)), Group: "group",
	}
	if linked {
		spec.Links = []string{"calibration"}
	}
	if earlier := pick(r, c.jobs...).job; earlier.GetState() == reprisev1.JobState_JOB_STATE_TERMINATED {
		spec.Replaces = earlier.Id
	}
	c.submit(spec)
}

func (c *client) act() {
	r := c.env.Rand()
	c.retryFailed()
	if c.acts++; c.acts%askActs == 0 {
		if c.world.reshapes() {
			c.producer.Refresh() // as a gateway does
		}
		replica := pick(r, c.producer.Replicas(model.ControlLane)...)
		c.env.Send(actor.Addr{Node: model.NodeID(replica), Port: actor.PortGrid}, &meshpb.GridQuery{Query: &journalpb.Query{
			Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{}},
		}})
	}
	if c.finishing {
		c.endJobs()
		return
	}
	if len(c.jobs) < maxJobs && c.jobs[0].job != nil && (len(c.jobs) < 5 || r.IntN(20) == 0) {
		c.submitRandom()
	}
	if c.world.studies() && c.jobs[0].job != nil {
		c.submitStudy()
	}
	j := pick(r, c.jobs...)
	switch {
	case j == c.jobs[0] || j.job == nil || slices.Contains(c.spared, j):
	case r.IntN(100) == 0:
		c.end(j)
	case r.IntN(30) == 0:
		// An acknowledgement was lost, and the researcher tries again.
		c.trySubmission(pick(r, c.jobs...))
		if len(c.messages) > 0 {
			c.send(pick(r, c.messages...).Input, 0)
		}
	default:
		c.message(j)
	}
}

func (c *client) message(j *clientJob) {
	if study.NeverRan(j.job) != "" {
		return // it has no cells, and a gateway passes nothing on
	}
	c.messagePart(j, c.env.Rand().IntN(max(1, int(j.job.Spec.GetParts()))), 0)
}

func (c *client) messagePart(j *clientJob, part int, flags model.Flags) {
	r := c.env.Rand()
	c.lastTag++
	j.seqs[part]++
	item := model.Item{Flags: flags, Key: r.Uint64N(8), Tag: c.lastTag, Payload: binary.LittleEndian.AppendUint64(nil, r.Uint64())}
	c.messages = append(c.messages, c.send(model.Input{
		Kind: model.KindClient, Cell: model.CellOf(model.JobID(j.job.Id), part, int(j.job.Lanes)),
		Source: model.SessionAddress(1), Seq: j.seqs[part], Epoch: model.Epoch(j.job.StartEpoch), Body: item.Append(nil),
	}, item.Tag))
}

func (c *client) end(j *clientJob) {
	j.ending = true
	if c.env.Rand().IntN(4) == 0 {
		c.control(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: j.job.Id}})
	} else {
		c.control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: j.job.Id}})
	}
}

func final(job *reprisev1.Job) bool { return job.GetState() >= reprisev1.JobState_JOB_STATE_SUCCEEDED }

// endJobs ends the service last.
func (c *client) endJobs() {
	callersLeft := slices.ContainsFunc(c.jobs[1:], func(j *clientJob) bool { return !final(j.job) })
	for i, j := range c.jobs {
		if j.job != nil && !j.ending && (i > 0 || !callersLeft) {
			c.end(j)
		}
	}
}

func (c *client) answered(answer *journalpb.Answer) {
	if answer.Epoch < c.newestEpoch {
		return
	}
	c.newestEpoch = answer.Epoch
	c.membersRun = slices.ContainsFunc(answer.Jobs, func(job *reprisev1.Job) bool { return (job.Parent != 0 || ofFlood(job)) && !final(job) })
	for _, job := range answer.Jobs {
		if job.Parent != 0 || ofFlood(job) {
			continue
		}
		c.noteJob(c.jobs[slices.IndexFunc(c.jobs, func(j *clientJob) bool { return j.id == job.RequestId })], job)
	}
	c.seekUnlisted(answer.Jobs)
}

func (c *client) noteJob(j *clientJob, job *reprisev1.Job) {
	switch {
	case j.job != nil && j.job.Id != job.Id:
		c.world.violated(Saved, "%s became both job %d and job %d", j.id, j.job.Id, job.Id)
	case final(j.job) && job.State != j.job.State:
		c.world.violated(Saved, "job %d went from %s to %s", job.Id, j.job.State, job.State)
	}
	j.job = job
}

func (c *client) finish() { c.finishing = true }

func (c *client) done() bool {
	return c.unsaved == 0 && !c.membersRun && !slices.ContainsFunc(c.jobs, func(j *clientJob) bool { return !final(j.job) })
}

func (c *client) describe() string {
	var states []string
	for _, j := range c.jobs {
		if !final(j.job) {
			states = append(states, fmt.Sprintf("job %d is %s", j.job.GetId(), j.job.GetState()))
		}
	}
	return fmt.Sprintf("%d inputs unsaved, %s", c.unsaved, strings.Join(states, ", "))
}
