package lane

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A reading is used for clockLife.
	clockLife = 5 * time.Second
	// A clock is named once it has been wrongBy from logical time at readings that came wrongFor apart. A pause delays many at once.
	wrongBy  = time.Second
	wrongFor = 500 * time.Millisecond
)

// wallClocks holds the latest readings of other nodes' clocks.
type wallClocks map[model.NodeID]*wallClock

type wallClock struct {
	// offsets are the latest readings less this node's uptime. Delay only lowers them.
	offsets []model.Time
	heard   time.Duration
	// rightAt is when the first reading came of those that have all been wrong, or else the latest.
	rightAt time.Duration
	wrong   bool
	// id is the same for nodes that read one clock, or 0 if that is unknown.
	id uint64
}

func (w *wallClock) reads(uptime time.Duration) model.Time {
	return slices.Max(w.offsets) + model.Time(uptime)
}

func (c wallClocks) add(node model.NodeID, reading, logical model.Time, uptime time.Duration) {
	if c[node] == nil {
		c[node] = &wallClock{}
	}
	w := c[node]
	w.offsets, w.heard = append(w.offsets[max(0, len(w.offsets)-2):], reading-model.Time(uptime)), uptime
	wrong := logical != 0 && time.Duration(reading-logical).Abs() > wrongBy
	if !wrong || !w.wrong {
		w.rightAt = uptime
	}
	w.wrong = wrong
}

func (c wallClocks) expire(uptime time.Duration) {
	maps.DeleteFunc(c, func(_ model.NodeID, w *wallClock) bool { return uptime-w.heard >= clockLife })
}

// read returns what the replicas' clocks say now.
func (c wallClocks) read(replicas []uint32, self model.NodeID, own model.Time, uptime time.Duration) wallTime {
	return judge(c.readings(replicas, self, own, uptime), len(replicas), own)
}

func (c wallClocks) readings(replicas []uint32, self model.NodeID, own model.Time, uptime time.Duration) (readings []model.Time) {
	for _, node := range replicas {
		if w := c[model.NodeID(node)]; model.NodeID(node) == self {
			readings = append(readings, own)
		} else if w != nil {
			readings = append(readings, w.reads(uptime))
		}
	}
	return readings
}

func judge(readings []model.Time, replicas int, own model.Time) wallTime {
	majority := replicas/2 + 1
	if len(readings) < majority {
		return wallTime{own: own}
	}
	slices.Sort(readings)
	return wallTime{own: own, known: true, least: readings[len(readings)-majority], most: readings[majority-1], partial: len(readings) < replicas}
}

func (l *Lane) tellClocks() {
	l.watchForSleep()
	sample := l.clockSample()
	sample.Asks = int64(l.age())
	l.toControlReplicas(actor.LanePort(l.ID), sample)
}

func (l *Lane) clockSample() *meshpb.ClockSample {
	return &meshpb.ClockSample{
		Now: int64(l.env.Now()), Logical: int64(l.logical.now(l.env.Uptime())), Doubted: l.logical.doubted, ClockId: l.ClockID,
	}
}

// age is the time since this node started, sleeps included. It is never 0.
func (l *Lane) age() time.Duration { return l.env.Uptime() + l.env.Slept() + 1 }

// roundTrips holds how long each control replica last took to tell its clock, and when its answer came.
type roundTrips map[model.NodeID]roundTrip

type roundTrip struct{ took, at time.Duration }

// prompt reports whether an answer came as soon as its link allows. A slow link delays the next one just as much, and a pause does not.
func (r roundTrips) prompt(node model.NodeID, asked, now time.Duration) bool {
	last, took := r[node], now-asked
	switch {
	case took < 0:
		return false // an earlier run asked
	case asked < last.at:
		return took <= clockTolerance // the same pause may have held both
	}
	r[node] = roundTrip{took, now}
	return min(took, (took-last.took).Abs()) <= clockTolerance
}

func (l *Lane) noteClock(node model.NodeID, m *meshpb.ClockSample) {
	l.watchForSleep()
	uptime := l.env.Uptime()
	// A sample may have lain in a socket for any time, so a replica's counts only as a prompt answer.
	prompt := m.Answers != 0 && l.roundTrips.prompt(node, time.Duration(m.Answers), l.age())
	if m.Logical != 0 && node.Role() == model.Journal && (prompt && !l.logical.known || l.leader == nil && node == l.knownLeader) {
		l.logical.hear(model.Time(m.Logical), uptime)
		l.logical.doubted = m.Doubted
	}
	answer, unread := l.clockSample(), !prompt && l.clocks[node] == nil
	if answer.Answers = m.Asks; unread {
		answer.Asks = int64(l.age())
	}
	if node.Role() == model.Journal && (m.Asks != 0 || m.Answers != 0 && unread) {
		l.env.Send(actor.Addr{Node: node, Port: actor.LanePort(l.ID)}, answer)
	}
	if !prompt && slices.Contains(l.Topology.Lanes[model.ControlLane].Replicas, uint32(node)) {
		return
	}
	// Devices are waiting for the clocks to be set right, and so large a step back is no delay.
	if w := l.clocks[node]; w != nil && l.logical.doubted {
		w.offsets = slices.DeleteFunc(w.offsets, func(earlier model.Time) bool { return time.Duration(earlier-model.Time(m.Now))+uptime > briefStop })
	}
	l.clocks.add(node, model.Time(m.Now), l.logical.now(uptime), uptime)
	l.clocks[node].id = cmp.Or(m.ClockId, l.clocks[node].id)
}

func (c *controlDuties) wallTime() (wallTime, time.Duration) {
	c.watchForSleep()
	own, uptime := c.env.Now(), c.env.Uptime()
	wall := c.helm.consult(c.clocks, c.topology.Lanes[model.ControlLane].Replicas, ownClock{c.env.Self().Node, c.ClockID, own}, c.seal.Time, uptime)
	wall.vouched = max(model.Time(c.topology.TrueTime), c.sleep.vouched)
	return c.consultCalendar(c.helm.await(wall, uptime), uptime), uptime
}

// wrongClocks lists the clocks that differ from logical time, in order of node.
func (c *controlDuties) wrongClocks() (wrong []*meshpb.WrongClock) {
	for _, node := range slices.Sorted(maps.Keys(c.clocks)) {
		w := c.clocks[node]
		if ahead := w.offsets[len(w.offsets)-1] - c.logical.offset; w.wrong && w.heard-w.rightAt >= wrongFor && time.Duration(ahead).Abs() > wrongBy {
			wrong = append(wrong, &meshpb.WrongClock{Node: uint32(node), Ahead: int64(ahead)})
		}
	}
	return wrong
}

// clockProblems says once what most clocks have in common, and names each clock that differs from that too.
func (c *controlDuties) clockProblems() (problems []string) {
	if !c.helm.steered {
		return nil
	}
	wall, uptime := c.wallTime()
	now := c.logical.now(uptime)
	common := time.Duration(wall.nearest(now) - now)
	switch {
	case common > wrongBy && c.helm.behind:
		var held string
		if c.seal.Doubted {
			held = ", so no device runs"
		}
		problems = append(problems, fmt.Sprintf("most journal nodes' clocks are %s logical time%s; set them right, or it jumps to them in %v; "+
			"if they are right, run `reprise cluster accept-clocks`",
			aheadOrBehind(common), held, max(0, c.helm.jumpsIn(common, uptime)).Round(time.Second)))
	case c.seal.Doubted && wall.partial && time.Duration(wall.most-now) > handoverLeeway:
		problems = append(problems, "the journal nodes' clocks disagree, and nothing shows which is right, so no device runs; "+
			"set them right, or start the journal node that is down")
	case common < -wrongBy:
		problems = append(problems, fmt.Sprintf("most journal nodes' clocks are %s logical time; it runs %d%% slow until they are set right or catch up",
			aheadOrBehind(common), 100/steerOneIn))
	}
	for _, w := range c.wrongClocks() {
		if ahead := time.Duration(w.Ahead); (ahead - common).Abs() > wrongBy {
			problems = append(problems, fmt.Sprintf("%s: its clock is %s logical time; check its time service", model.NodeID(w.Node), aheadOrBehind(ahead)))
		}
	}
	return problems
}

func aheadOrBehind(ahead time.Duration) string {
	if ahead < 0 {
		return ahead.Abs().Round(time.Second).String() + " behind"
	}
	return ahead.Round(time.Second).String() + " ahead of"
}
