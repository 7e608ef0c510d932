package sim

import (
	_ "embed"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

//go:embed flood.star
var floodSource []byte

var floodProgram = compiled("flood.star", floodSource)

const (
	// From firstFloodSeed, one in floodEvery has floods. No seed that a test has pinned is among them.
	firstFloodSeed = 200_000
	floodEvery     = 17

	// The hog floods, and the other owner asks for a little meanwhile.
	hog, quiet = "hog", "quiet"
	quietEvery = 100 * time.Millisecond
	// A flood outlasts both the leader's memory of submissions and its patience with what waits.
	floodFor = 3 * time.Second

	// Computing takes no simulated time, so a flood's work is given a cost. Each of the hog's requests takes hogCost,
	// of the grid if it is a start and of the workers if it is a message, and comes three times as often.
	hogCost  = 15 * time.Millisecond
	hogEvery = hogCost / 3
	hogParts = 12
	hogBytes = 64 << 10

	firstFloodTag = 1 << 40
)

// floods reports whether an owner asks this run's cluster for more than it can do. The cluster must stay whole, and have memory for it all.
func (w *world) floods() bool {
	return !w.unflooded && w.seed >= firstFloodSeed && w.seed%floodEvery == 4 && w.workerMemory() == 0 && !w.reshapes() && !w.grows() &&
		!w.cutsOneSide() && !w.zoned() && !w.losesAMachine() && !w.hampersAWorker() && !w.losesALane()
}

func ofFlood(job *reprisev1.Job) bool { return job.GetOwner() == hog || job.GetOwner() == quiet }

// flood comes twice: amid the faults, and once they are over, when the cluster has no excuse for being slow.
// Its methods that the world calls do nothing if it is nil.
type flood struct {
	world      *world
	ofMessages bool
	gateways   [3]*floodGateway
	// sink takes the messages.
	sink     *clientJob
	requests []*request
	// byName and byTag have the starts and the messages.
	byName map[string]*request
	byTag  map[int64]*request
	// open has the offers that a node has been given, and has not answered.
	open map[openOffer]*request
	// unrun are the accepted messages that the workers have yet to find time for.
	unrun []*request
	// questions counts those that the gateways have put to the grid.
	questions int
	// calm is set when the second flood begins.
	calm *span
}

// span is a stretch of a run.
type span struct {
	began time.Duration
	last  model.Epoch
}

// request is a start or a message, with what has come of all its tries.
type request struct {
	name, owner string
	input       model.Input
	tag         int64
	calm        bool
	madeAt      model.Time
	// acceptedAt is when a gateway first heard that it is saved, and runAt when a grid or a worker was first through with it.
	acceptedAt, runAt time.Duration
	epoch             model.Epoch
	// refused says that a leader has turned it away for load, and doubtful that it may have been saved at some time.
	refused, doubtful bool
	// unknownIn, unless 0, is the first epoch in which a grid lacked its job, though it had been accepted.
	unknownIn model.Epoch
}

func newFlood(w *world) *flood {
	f := &flood{
		world: w, ofMessages: w.seed/floodEvery%2 == 0,
		byName: map[string]*request{}, byTag: map[int64]*request{}, open: map[openOffer]*request{},
	}
	w.tamper = append(w.tamper, f.slowWorkers)
	return f
}

func (f *flood) scheduleAmidFaults() {
	if f != nil {
		f.world.net.After(f.world.between(0, faultsFor-floodFor), f.begin)
	}
}

// runCalmly floods a cluster that has settled, and reports whether it settles again.
func (f *flood) runCalmly() bool {
	if f == nil {
		return true
	}
	w, books := f.world, f.world.journal.ledgers[model.ControlLane]
	f.submitSink()
	if !w.net.RunUntil(healedWithin, func() bool { return f.sink.job != nil }) {
		w.violated(Progress, "a healed cluster starts no job")
		return false
	}
	f.calm = &span{began: w.net.Now()}
	f.act(w.net.Now()+floodFor, 0)
	w.net.Run(floodFor)
	f.calm.last = books.Seal.Epoch
	return w.settle()
}

func (f *flood) begin() {
	f.submitSink()
	f.act(f.world.net.Now()+floodFor, 0)
}

func (f *flood) submitSink() {
	c := f.world.client
	c.submitProgram(f.program(), &reprisev1.JobSpec{ArgsJson: `{"sink": true}`})
	f.sink = c.jobs[len(c.jobs)-1]
	f.sink.ending, c.spared = true, append(c.spared, f.sink) // It is not ended until the flood is.
}

func (f *flood) program() *journalpb.Submit {
	return f.world.program(floodProgram, "flood.star", floodSource)
}

// act makes one new request of the hog's, and repeats some without regard to their answers.
func (f *flood) act(until time.Duration, step time.Duration) {
	w := f.world
	if w.net.Now() >= until {
		f.sink.ending = false
		return
	}
	w.net.After(hogEvery, func() { f.act(until, step+1) })
	if f.sink.job == nil {
		return
	}
	if step%(quietEvery/hogEvery) == 0 {
		f.try(f.newStart(quiet, 1))
		f.try(f.newMessage(quiet, 8))
	}
	var r *request
	if f.ofMessages {
		r = f.newMessage(hog, hogBytes)
	} else {
		r = f.newStart(hog, hogParts)
	}
	switch f.try(r); w.rand.IntN(4) {
	case 0:
		for _, g := range f.gateways {
			g.queue = append(g.queue, r)
		}
	case 1:
		if earlier := pick(w.rand, f.requests...); earlier.owner == hog {
			f.try(earlier)
		}
	}
}

func (f *flood) try(r *request) {
	g := pick(f.world.rand, f.gateways[:]...)
	g.queue = append(g.queue, r)
}

func (f *flood) newRequest(owner string) *request {
	r := &request{name: fmt.Sprint(owner, "-", len(f.requests)), owner: owner, calm: f.calm != nil, madeAt: f.world.client.now()}
	f.requests = append(f.requests, r)
	return r
}

func (f *flood) newStart(owner string, parts uint32) *request {
	r, program := f.newRequest(owner), f.program()
	submit := &journalpb.Submit{
		Owner: owner, RequestId: r.name, NewSince: int64(r.madeAt), Spec: &reprisev1.JobSpec{Parts: parts}, Program: program.Program, ProgramHash: program.ProgramHash,
	}
	r.input = model.Input{Kind: model.KindControl, Source: model.SourceOf(clientNode, 0), Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: submit}})}
	f.byName[r.name] = r
	return r
}

// newMessage gives each a session of its own, so that none waits for one that was refused.
func (f *flood) newMessage(owner string, bytes int) *request {
	r, job := f.newRequest(owner), f.sink.job
	r.tag = firstFloodTag + int64(len(f.requests))
	item := model.Item{Tag: r.tag, Payload: make([]byte, bytes)}
	r.input = model.Input{
		Kind: model.KindClient, Cell: model.CellOf(model.JobID(job.Id), 0, int(job.Lanes)),
		Source: model.SessionAddress(uint64(r.tag) << 2), Seq: 1, Epoch: model.Epoch(job.StartEpoch), Body: item.Append(nil),
	}
	f.byTag[r.tag] = r
	return r
}

// requestOf returns nil for an input that is not the flood's.
func (f *flood) requestOf(in *model.Input) *request {
	switch in.Kind {
	case model.KindControl:
		return f.byName[must[journalpb.Control](in.Body).GetSubmit().GetRequestId()]
	case model.KindClient:
		var item model.Item
		_, _ = item.Read(in.Body) // One that is damaged has no tag of the flood's.
		return f.byTag[item.Tag]
	default:
		return nil
	}
}

// chargeGrid keeps a grid that is fed the hog's starts busy with them.
func (f *flood) chargeGrid(feed *meshpb.Feed) {
	for _, entry := range feed.Entries {
		for in := range model.Inputs(entry) {
			if r := f.requestOf(in); r != nil && r.owner == hog {
				if through := f.world.net.Spend(hogCost); r.runAt == 0 || through < r.runAt {
					r.runAt = through
				}
			}
		}
	}
}

// accept notes a request's first acknowledgement. The hog's messages join the workers' queue.
func (f *flood) accept(r *request, epoch model.Epoch) {
	if r.acceptedAt, r.epoch = f.world.net.Now(), epoch; r.owner == hog && r.tag != 0 {
		if r.runAt = r.acceptedAt + hogCost; len(f.unrun) > 0 {
			r.runAt = max(r.runAt, f.unrun[len(f.unrun)-1].runAt+hogCost)
		}
		f.unrun = append(f.unrun, r)
	}
}

// slowWorkers has every copy report that it is still at the head of that queue.
func (f *flood) slowWorkers(from, _ actor.Addr, msg any) bool {
	for len(f.unrun) > 0 && f.unrun[0].runAt <= f.world.net.Now() {
		f.unrun = f.unrun[1:]
	}
	if m, ok := msg.(*meshpb.Report); ok && len(f.unrun) > 0 && from.Node.Role() == model.Worker {
		m.Rested = min(m.Rested, uint64(f.unrun[0].epoch-1))
	}
	return true
}
