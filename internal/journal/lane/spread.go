package lane

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/balance"
)

const (
	// While some lane is heavy, the grid hears so every steerEvery, or while the cluster is idle, every idleSteerEvery.
	steerEvery     = 200 * time.Millisecond
	idleSteerEvery = time.Second
	// A loan of workers is recalled after recallPatience times as long as it took to get.
	recallPatience = 6
)

// spreading is the part of the control lane's leader that evens out the load.
type spreading struct {
	steeredAt               time.Duration
	handover, loan, surplus balance.Lasting
}

// noteLoad runs on every replica of the control lane, so that a new leader knows the loads at once.
func (l *Lane) noteLoad(from model.NodeID, m *meshpb.LaneReport) {
	if m.Lane <= model.MaxLanes {
		l.meter.Note(l.env.Uptime(), model.LaneID(m.Lane), balance.Sample{Leader: from, Bytes: m.Bytes, Millicores: int(m.Millicores), Cells: int(m.Cells)})
	}
}

// survey reports false if there is nothing to spread, or too little is known.
func (c *controlDuties) survey() (balance.Survey, bool) {
	if lanes := len(c.topology.Lanes) - 1; lanes > 1 && c.switched() {
		return c.meter.Survey(c.env.Uptime(), lanes)
	}
	return balance.Survey{}, false
}

func millicoresOf(survey balance.Survey) (millicores []float64) {
	for _, load := range survey.Loads {
		millicores = append(millicores, load.Millicores)
	}
	return millicores
}

func (c *controlDuties) spreadLoad() {
	c.stateRoom()
	survey, known := c.survey()
	if able := c.raft.Writable() && c.raft.Pending() < maxUnsealed; !known || !able {
		if c.spreading = (spreading{steeredAt: c.spreading.steeredAt}); able && c.switched() {
			c.steer(c.aroundSilentLanes())
		}
		return
	}
	limits := c.Limits.OrDefaults()
	c.steer(survey.Passes(limits))
	if next := survey.Handover(limits, c.topology); c.spreading.handover.For(limits.Patience, c.env.Uptime(), next.To != 0) {
		c.handOver(next)
	}
	if c.rosterWait == 0 {
		c.lendWorkers(millicoresOf(survey), limits.Patience)
	}
}

// silentLanes returns the data lanes that have stopped reporting, each with the last epoch that it is known to have begun.
func (c *controlDuties) silentLanes() map[uint32]uint64 {
	silent := map[uint32]uint64{}
	for lane := 1; lane < len(c.topology.Lanes); lane++ {
		if c.meter.Silent(c.env.Uptime(), model.LaneID(lane)) {
			silent[uint32(lane)] = max(c.report(lane).GetEpoch(), uint64(c.seal.Settled))
		}
	}
	return silent
}

// aroundSilentLanes has new jobs pass those over, unless there are no others. That skips job numbers,
// so it waits until every lane has once begun: a new cluster's first job is job 1.
func (c *controlDuties) aroundSilentLanes() []uint32 {
	silent, passes := c.silentLanes(), make([]uint32, len(c.topology.Lanes)-1)
	if len(silent) == 0 || len(silent) == len(passes) || c.seal.Settled == 0 {
		return nil
	}
	for lane := range silent {
		passes[lane-1] = math.MaxUint32
	}
	return passes
}

func (c *controlDuties) steer(passes []uint32) {
	now, every := c.env.Uptime(), idleSteerEvery
	if c.busy(now) {
		every = steerEvery
	}
	if passes != nil && now >= c.spreading.steeredAt+every {
		c.spreading.steeredAt = now
		c.control(&journalpb.Control{Kind: &journalpb.Control_Steer{Steer: &journalpb.Steer{Passes: passes}}})
	}
}

// handOver changes the order of a lane's replicas, as an operator can.
func (c *controlDuties) handOver(h balance.Handover) {
	wanted := proto.CloneOf(c.topology)
	wanted.Version++
	replicas := wanted.Lanes[h.Lane].Replicas
	at := slices.Index(replicas, uint32(h.To))
	replicas[0], replicas[at] = replicas[at], replicas[0]
	if next, err := NextTopology(c.topology, wanted, c.epoch); err == nil {
		c.topology = next
		c.record(model.KindTopology, next)
		c.env.Log().Info("moving a lane's lead to a node with less to send", "lane", h.Lane, "to", h.To)
	}
}

func (c *controlDuties) lendWorkers(millicores []float64, patience time.Duration) {
	s, now := &c.spreading, c.env.Uptime()
	if loan := c.roster.BestLoan(millicores, c.topology.Drained); s.loan.For(patience, now, len(loan.Workers) > 0) {
		c.roster.Lend(loan)
		for _, w := range loan.Workers {
			c.sendRoster(w)
		}
		c.env.Log().Info("giving a busy lane more workers", "lane", loan.Lane, "workers", len(loan.Workers))
	}
	if lane := c.roster.NeedlessLoan(millicores); s.surplus.For(recallPatience*patience, now, lane != 0) {
		c.roster.Recall(lane)
		c.unbalanced = true
	}
}

// adoptLoans comes once a new leader has heard from the workers.
func (c *controlDuties) adoptLoans() {
	if survey, known := c.survey(); known {
		c.roster.AdoptLoans(millicoresOf(survey), c.topology.Drained)
	}
}
