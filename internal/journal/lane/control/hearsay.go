package control

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A lane's report is overdue after so long, if the lane is busy and if it is idle.
	overdueBusy, overdueIdle = 200 * time.Millisecond, 700 * time.Millisecond
	// A replica passes reports on for shareFor after it is asked.
	shareFor = time.Second
)

// hearsay gets the data lanes' reports round a broken link to the control lane's leader. Every replica is sent them, so any can pass them on.
type hearsay map[uint32]*hearing

type hearing struct {
	// The leader asks the other replicas at askAt, unless the lane is heard first. Those pass its reports on until shareUntil.
	askAt, shareUntil time.Duration
}

func (h hearsay) of(lane uint32) *hearing {
	if h[lane] == nil {
		h[lane] = new(hearing)
	}
	return h[lane]
}

// heard takes a report that has come straight from its lane.
func (h hearsay) heard(log *logbook.Log, from model.NodeID, m *meshpb.LaneReport) {
	lane, now := h.of(m.Lane), log.Env.Uptime()
	if lane.askAt = now + overdueIdle; m.Busy {
		lane.askAt = now + overdueBusy
	}
	if now < lane.shareUntil && log.Leader != 0 && log.Leader != log.Env.Self().Node {
		log.Env.Send(actor.Addr{Node: log.Leader, Port: log.Env.Self().Port}, &meshpb.SharedReport{Sender: uint32(from), Report: m})
	}
}

// ask is called at each of a leader's ticks.
func (h hearsay) ask(log *logbook.Log) {
	now := log.Env.Uptime()
	for id := uint32(1); int(id) < len(log.Topology.Lanes); id++ {
		if lane := h.of(id); now >= lane.askAt {
			lane.askAt = now + shareFor/2
			for _, node := range log.HealthyFollowers() {
				log.Env.Send(actor.Addr{Node: node, Port: log.Env.Self().Port}, &meshpb.ShareReports{Lane: id})
			}
		}
	}
}
