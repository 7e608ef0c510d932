package main

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// The model: cloud machines with a round trip of 2 ms. One fuel is a nanosecond.
const (
	epochLength = 10 * time.Millisecond
	hop         = time.Millisecond
	// throughLane is a hop to the leader, a round trip and an fsync for the commit, and a hop to the worker.
	throughLane  = hop + 2*hop + time.Millisecond + hop
	frameCost    = 25 * time.Microsecond
	nodesPerLane = 25
	hiccup       = 50 * time.Millisecond
	// The load starts once the jobs have, and its last routes get a while to end.
	warmUp, drain = 500 * time.Millisecond, 20 * time.Second
)

// design is a way to deliver crossings. With no lag they are stamped. Otherwise those
// of epoch e are delivered at marker e+lag, which waits until every node has finished e.
type design struct {
	name string
	lag  model.Epoch
	// relayed nodes learn that from a coordinator: one more hop, but no frames between idle pairs.
	relayed bool
}

type trouble struct {
	name string
	// hiccups is the chance that a node stops for a while in an epoch.
	hiccups float64
	// slow is added to all that the last node sends.
	slow time.Duration
}

type trial struct {
	name         string
	nodes, parts int
	length       time.Duration
	classes      []*workload.Class
}

type route struct {
	class, left int
	due         time.Duration
}

// cluster is one run of a trial.
type cluster struct {
	*trial
	design  design
	trouble trouble
	plan    *traffic.Plan
	grid    *grid.Grid
	random  *rand.Rand
	err     error

	now     time.Duration
	agenda  agenda
	members []*node
	homes   map[model.CellID]*node
	jobs    [][]model.JobID // by class
	// finished counts the nodes whose word that they have finished an epoch has arrived.
	finished map[model.Epoch]int

	open                                           map[int64]*route
	waits                                          [][]time.Duration // by class
	inputs, messages                               uint64
	inputBytes, stampBytes, carriedBytes, sequence int
}

func (t *trial) run(d design, trouble trouble) (*cluster, error) {
	c := &cluster{
		trial: t, design: d, trouble: trouble, grid: grid.New(), random: rand.New(rand.NewPCG(1, 1)),
		plan:  traffic.NewPlan(&workload.Workload{Seed: 1, Providers: 1, Classes: t.classes}, "trial"),
		homes: map[model.CellID]*node{}, finished: map[model.Epoch]int{}, open: map[int64]*route{},
		jobs: make([][]model.JobID, len(t.classes)), waits: make([][]time.Duration, len(t.classes)),
	}
	programs := new(cell.Programs)
	for i := range t.nodes {
		n := &node{cluster: c, number: i, held: map[model.Epoch][]model.Input{}, luck: rand.New(rand.NewPCG(2, uint64(i)))}
		n.cells = shard.New(programs, n)
		c.members = append(c.members, n)
	}
	c.members[t.nodes-1].delay = trouble.slow
	if err := c.submit(); err != nil {
		return nil, err
	}
	c.at(0, func() { c.seal(1) })
	c.at(warmUp, c.offer)
	for end := warmUp + t.length; c.err == nil && (c.now < end || len(c.open) > 0 && c.now < end+drain); {
		next, _ := heap.Pop(&c.agenda).(event)
		c.now = next.at
		next.do()
	}
	for _, r := range c.open {
		c.waits[r.class] = append(c.waits[r.class], c.now-r.due)
	}
	return c, c.err
}

func (c *cluster) submit() error {
	var last model.JobID
	var program *journalpb.Program
	var hash []byte
	for class, settings := range slices.Backward(c.classes) { // the service comes first
		c.plan.Layouts[class].Parts = c.parts
		for slot := range settings.Jobs {
			req, err := c.plan.Submission(class, slot)
			if err == nil && program == nil {
				program, hash, err = cell.Compile(req.Filename, []byte(req.Source))
			}
			if err != nil {
				return err
			}
			submit := &journalpb.Submit{Owner: "ada", Spec: req.Spec, Program: program, ProgramHash: hash}
			body := model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: submit}})
			c.grid.Apply(&model.Input{Kind: model.KindControl, Source: model.SourceOf(model.NodeOf(model.Journal, 1), 1), Body: body})
			last++
			c.jobs[class] = append(c.jobs[class], last)
		}
	}
	return nil
}

// home deals cells out to the nodes in turn.
func (c *cluster) home(id model.CellID) *node {
	if c.homes[id] == nil {
		c.homes[id] = c.members[len(c.homes)%c.nodes]
	}
	return c.homes[id]
}

func (c *cluster) seal(epoch model.Epoch) {
	seal := model.Seal{Epoch: epoch, Time: model.Time(c.now + time.Hour), Lanes: 1, Semantics: model.Semantics}
	outcome := c.grid.Seal(seal)
	for _, job := range outcome.Jobs {
		if job.State != reprisev1.JobState_JOB_STATE_RUNNING {
			c.err = fmt.Errorf("job %d is %v: %s", job.Id, job.State, job.Error)
		}
	}
	c.at(c.now+throughLane, func() {
		for _, n := range c.members {
			n.receive(seal.Input(model.KindMarker))
			if n.luck.Float64() < c.trouble.hiccups {
				n.pause += hiccup
			}
		}
		for _, in := range outcome.Decisions {
			c.home(in.Cell).receive(in)
		}
	})
	c.at(c.now+epochLength, func() { c.seal(epoch + 1) })
}

// offer sends a millisecond's client messages. One in eight is timed.
func (c *cluster) offer() {
	for class, settings := range c.classes {
		for range int(settings.ClientPerS/1000 + c.random.Float64()) {
			c.inputs++
			in, payload := c.plan.Make(c.plan.ClientSource(class), c.inputs, nil)
			part, key := c.plan.ClientKey(in)
			item := model.Item{Tag: in.Tag, Key: key, Payload: payload}
			if c.plan.WantsReply(in) || c.inputs%8 == 0 {
				item.Flags, c.open[in.Tag] = model.FlagWantReply, &route{class, c.plan.EndReplies(in), c.now}
			}
			inside, atService := c.plan.Messages(in)
			to := model.CellOf(c.jobs[class][c.random.IntN(settings.Jobs)], int(part), 1)
			input := model.Input{Kind: model.KindClient, Cell: to, Source: model.SessionAddress(1), Seq: c.inputs, Body: item.Append(nil)}
			c.messages, c.inputBytes = c.messages+inside+atService, c.inputBytes+len(input.Append(nil))
			c.at(c.now+throughLane, func() { c.home(to).receive(input) })
		}
	}
	if c.now+time.Millisecond < warmUp+c.length {
		// The odd period keeps the load from falling in step with the seals.
		c.at(c.now+time.Millisecond+time.Microsecond, c.offer)
	}
}

func (c *cluster) reply(tag int64) {
	input, position := c.plan.Split(tag)
	if r := c.open[input]; r != nil && position > 0 {
		if r.left--; r.left == 0 {
			c.waits[r.class] = append(c.waits[r.class], c.now-r.due)
			delete(c.open, input)
		}
	}
}

func (c *cluster) wait(class int, quantile float64) time.Duration {
	waits := c.waits[class]
	slices.Sort(waits)
	return waits[int(quantile*float64(len(waits)-1))]
}

func (c *cluster) row() string {
	var waits []string
	for class := range c.waits {
		if len(c.waits[class]) > 0 {
			waits = append(waits, fmt.Sprintf("%.0f / %.0f", c.wait(class, 0.5).Seconds()*1e3, c.wait(class, 0.99).Seconds()*1e3))
		}
	}
	var busiest time.Duration
	for _, n := range c.members {
		busiest = max(busiest, n.busy)
	}
	seconds := c.length.Seconds()
	return fmt.Sprintf("| %s | %d | %s | %s | %.0f | %s | %.0f%% | %.0f | %.0f | %.0f |", c.name, c.nodes, c.trouble.name, c.design.name,
		float64(c.messages)/seconds, strings.Join(waits, "; "), 100*busiest.Seconds()/seconds,
		float64(c.inputBytes)/seconds/1e3, float64(c.stampBytes)/seconds/1e3, float64(c.carriedBytes)/seconds/1e3)
}

func (c *cluster) at(when time.Duration, do func()) {
	c.sequence++
	heap.Push(&c.agenda, event{when, c.sequence, do})
}

type event struct {
	at       time.Duration
	sequence int
	do       func()
}

// agenda is a heap of events, in order of time and then of scheduling.
type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].sequence < a[j].sequence
}

func (a *agenda) Push(x any) {
	e, _ := x.(event)
	*a = append(*a, e)
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
