package lane

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// answersGap batches the answers. Only a cell's end, and a cell with too much on its way, wait for them.
	answersGap = 10 * time.Millisecond
	// They wait up to answersLinger more, to share a packet with a feed.
	answersLinger = 2 * time.Millisecond
)

// answers gathers what the leader has to tell the copies into one message for each worker.
type answers struct {
	env    actor.Env
	lane   model.LaneID
	open   []workerAnswers
	sendAt time.Duration
}

type workerAnswers struct {
	worker  model.NodeID
	message *meshpb.Answers
}

func (a *answers) to(worker model.NodeID) *meshpb.Answers {
	at := slices.IndexFunc(a.open, func(w workerAnswers) bool { return w.worker == worker })
	if at < 0 {
		at, a.open = len(a.open), append(a.open, workerAnswers{worker, new(meshpb.Answers)})
	}
	return a.open[at].message
}

func (a *answers) pass(worker model.NodeID, passed *meshpb.Passed) {
	m := a.to(worker)
	m.Passed = append(m.Passed, passed)
}

func (a *answers) acknowledge(worker model.NodeID, ack *meshpb.ReportAck) {
	m := a.to(worker)
	m.Acks = append(m.Acks, ack)
}

// flush adds the gate's answers, and sends all if they are due. It returns the uptime at which it must be called again, or 0.
func (a *answers) flush(g *gate.Gate, workers *placed) (wakeAt time.Duration) {
	if len(a.open) == 0 && !g.HasAnswers() {
		return 0
	} else if a.env.Uptime() < a.sendAt {
		return a.sendAt
	}
	for shard, nodes := range workers {
		if passed := g.Answer(shard); passed != nil {
			for _, node := range nodes {
				a.pass(node, passed)
			}
		}
	}
	for _, w := range a.open {
		a.env.SendWithin(answersLinger, actor.Addr{Node: w.worker, Port: actor.TapPort(a.lane)}, w.message)
	}
	a.open, a.sendAt = nil, a.env.Uptime()+answersGap
	return 0
}
