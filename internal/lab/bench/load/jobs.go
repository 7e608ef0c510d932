package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// slot is the place of one live job.
type slot struct {
	class, number int
	random        *rand.Rand
	// request is what all of its submissions have in common.
	request *reprisev1.SubmitRequest
	// current is the latest job that the cluster accepted.
	current atomic.Pointer[tracked]
	// drafted counts its jobs, and churn has the time from which the latest is to be replaced.
	drafted int
	churn   chan time.Duration
	// starts has every job that fell due. A lock for each would stall the generator in an overload, so they are counted afterwards.
	starts []*start
}

// tracked is a job that the generator follows.
type tracked struct {
	// mu guards the job's state, and is taken before the roster's.
	mu sync.Mutex
	Job
	// ordinal is its place among its slot's jobs.
	ordinal int
	// half says that it has been accepted, or that its time is up.
	half atomic.Bool
	// settled is closed once the job's submission has returned, and terminated once a fault is ending it.
	settled, terminated chan struct{}
}

// roster submits jobs, follows their states and replaces them.
type roster struct {
	*shared
	owners ranks
	slots  [][]*slot
	// These bound the open calls. Many more would starve the agents in this process.
	starting, finishing chan struct{}

	// jobs has each *tracked by the number in its request id, which a change can name before Submit returns.
	jobs      sync.Map
	submitted atomic.Int64

	// No start takes mu. In a surge, the watch of the jobs would wait behind thousands of them for seconds.
	mu        sync.Mutex
	rates     Rates
	succeeded []uint64
	ended     int
	epoch     uint64

	largestPartMiB uint32
}

func newRoster(s *shared) *roster {
	r := &roster{shared: s, owners: newRanks(s.plan.Researchers, s.plan.Skew)}
	r.starting, r.finishing = make(chan struct{}, parallelReplacements), make(chan struct{}, parallelReplacements)
	for class, c := range s.plan.Classes {
		slots := make([]*slot, c.Jobs)
		for i := range slots {
			slots[i] = &slot{class: class, number: i, random: draws(s.plan.Workload, drawSlots, class<<32|i), churn: make(chan time.Duration, 1)}
		}
		r.slots = append(r.slots, slots)
	}
	return r
}

// where returns the slots whose class passes a test.
func (r *roster) where(test func(*workload.Class) bool) []*slot {
	var slots []*slot
	for class, c := range r.plan.Classes {
		if test(c) {
			slots = append(slots, r.slots[class]...)
		}
	}
	return slots
}

func isService(c *workload.Class) bool  { return c.Shape == workload.Service }
func isOrdinary(c *workload.Class) bool { return c.Shape != workload.Service }

// as returns the client of a job's researcher.
func (r *roster) as(job *tracked) *client.Client {
	return r.researchers[job.Owner]
}

// draft draws a slot's next job. A replacement for a terminated job has the same owner.
func (r *roster) draft(s *slot, replaces *tracked) *tracked {
	s.drafted++
	job := &tracked{
		Job: Job{Class: s.class, Slot: s.number, Owner: r.owners.draw(s.random)}, ordinal: s.drafted,
		settled: make(chan struct{}), terminated: make(chan struct{}),
	}
	if replaces != nil {
		job.Owner = replaces.Owner
	}
	return job
}

// fill submits a slot's first job.
func (r *roster) fill(ctx context.Context, s *slot) (err error) {
	if s.request, err = r.plan.Submission(s.class, s.number); err != nil {
		return err
	}
	job := r.draft(s, nil)
	job.half.Store(true)
	return r.submit(ctx, s, job, nil)
}

func (r *roster) submit(ctx context.Context, s *slot, job, replaces *tracked) error {
	defer close(job.settled)
	req := proto.CloneOf(s.request)
	req.Spec.MemoryMib = min(req.Spec.MemoryMib, r.largestPartMiB) // the plan's figure is a generous guess
	if replaces != nil {
		<-replaces.settled
		job.Replaces, req.Spec.Replaces = replaces.ID, replaces.ID
	}
	if sender := senderOf(job.Owner); sender != job.Owner && r.plan.Classes[s.class].ClientPerS > 0 {
		req.Spec.SharedWith = []string{researcherName(sender)}
	}
	number := int(r.submitted.Add(1) - 1)
	req.RequestId = fmt.Sprintf("%s-%d", r.plan.Run, number)
	r.jobs.Store(number, job)

	accepted, err := Submit(ctx, r.as(job), req, RoomPatience)
	if err != nil {
		return fmt.Errorf("submitting %s: %w", req.Spec.Name, err)
	}
	job.ID = accepted.Id
	if replaces != nil && !r.outside(replaces.ID) || r.meetsOutage(s) {
		r.reach(job.ID)
	}
	r.update(job, accepted)
	for {
		if current := s.current.Load(); current != nil && current.ordinal > job.ordinal || s.current.CompareAndSwap(current, job) {
			return nil
		}
	}
}

// numbered returns a job that has been submitted, or nil.
func (r *roster) numbered(n int) *tracked {
	found, _ := r.jobs.Load(n)
	job, _ := found.(*tracked)
	return job
}

// watch follows the jobs' changes after an epoch, until the context ends.
func (r *roster) watch(ctx context.Context, after uint64) error {
	return r.operator.WatchJobs(ctx, after, func(changes *reprisev1.WatchJobsResponse) error {
		r.mu.Lock()
		r.epoch = max(r.epoch, changes.Epoch)
		r.mu.Unlock()
		for _, state := range changes.Jobs {
			digits, ours := strings.CutPrefix(state.RequestId, r.plan.Run+"-")
			n, err := strconv.Atoi(digits)
			if job := r.numbered(n); ours && err == nil && job != nil {
				r.update(job, state)
			}
		}
		return nil
	})
}

func isTerminated(state reprisev1.JobState) bool {
	return state == reprisev1.JobState_JOB_STATE_TERMINATING || state == reprisev1.JobState_JOB_STATE_TERMINATED
}

// update takes a state unless a later one is known. States only ever move to higher numbers.
func (r *roster) update(job *tracked, state *reprisev1.Job) {
	job.mu.Lock()
	defer job.mu.Unlock()
	if client.Final(job.State) || state.State <= job.State {
		return
	}
	if isTerminated(state.State) && !isTerminated(job.State) {
		close(job.terminated)
	}
	job.State, job.Error, job.Result = state.State, state.Error, state.Result
	job.StartEpoch, job.EndEpoch = state.StartEpoch, state.EndEpoch
	if !client.Final(job.State) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended++; r.clock.running() {
		r.rates.Ends.Add(r.clock.now(), 1)
	}
	switch job.State {
	case reprisev1.JobState_JOB_STATE_SUCCEEDED:
		r.succeeded = append(r.succeeded, state.Id)
	case reprisev1.JobState_JOB_STATE_FAILED, reprisev1.JobState_JOB_STATE_REFUSED:
		r.fail(fmt.Errorf("job %d (%s) ended as %v: %v: %s", state.Id, state.Spec.GetName(), state.State, state.Reason, state.Error))
	}
}

// endedAllBut returns how many jobs have ended, and whether at most so many others have not.
func (r *roster) endedAllBut(others int) (uint64, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return uint64(r.ended), int(r.submitted.Load())-r.ended <= others
}

// meetsOutage reports whether one of a slot's providers is in an outage now.
func (r *roster) meetsOutage(s *slot) bool {
	if !r.clock.running() {
		return false
	}
	now := r.clock.now()
	return slices.ContainsFunc(r.plan.Events, func(e workload.Event) bool {
		return e.Kind == workload.Outage && e.Start() <= now && now < e.End() && r.uses(s, int(e.Arg))
	})
}

func (r *roster) uses(s *slot, provider int) bool {
	return slices.ContainsFunc(r.plan.SlotDevices(s.class, s.number), func(device int) bool {
		return r.plan.Devices[device].Provider == provider
	})
}

// markScope notes the live jobs that the format's rules put in the scope of an outage.
func (r *roster) markScope(provider int) {
	for class, slots := range r.slots {
		owners := map[int]bool{}
		for _, s := range slots {
			if job := s.current.Load(); r.uses(s, provider) {
				r.reach(job.ID)
				owners[job.Owner] = r.plan.Classes[class].OnFault == workload.AbortOwner
			}
		}
		for _, s := range slots {
			if job := s.current.Load(); owners[job.Owner] {
				r.reach(job.ID)
			}
		}
	}
}
