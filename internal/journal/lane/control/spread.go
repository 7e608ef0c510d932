package control

import (
	"math"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/balance"
)

const (
	// While some lane is heavy, the grid hears so every steerEvery, or while the cluster is idle, every idleSteerEvery.
	steerEvery     = 200 * time.Millisecond
	idleSteerEvery = time.Second
	// A loan of workers is recalled after recallPatience times as long as it took to get.
	recallPatience = 6
	// A lane that lacks over lackingEpochs of its markers has been down, and would start a new job only once it has caught up.
	lackingEpochs = 1024
)

// spreading is the part of the control lane's leader that evens out the load.
type spreading struct {
	steeredAt     time.Duration
	loan, surplus balance.Lasting
}

// survey reports false if there is nothing to spread, or too little is known.
func (c *Leader) survey() (balance.Survey, bool) {
	if lanes := len(c.topology.Lanes) - 1; lanes > 1 && c.writer.Switched() {
		return c.standby.meter.Survey(c.env.Uptime(), lanes)
	}
	return balance.Survey{}, false
}

func millicoresOf(survey balance.Survey) (millicores []float64) {
	for _, load := range survey.Loads {
		millicores = append(millicores, load.Millicores)
	}
	return millicores
}

func (c *Leader) spreadLoad() {
	survey, known := c.survey()
	if able := c.log.Raft.Writable() && c.log.Raft.Pending() < maxUnsealed; !known || !able || len(c.returningLanes()) > 0 {
		if c.spreading = (spreading{steeredAt: c.spreading.steeredAt}); able && c.writer.Switched() {
			c.steer(c.aroundSilentLanes())
		}
		return
	}
	limits := c.settings.Limits.OrDefaults()
	c.steer(survey.Passes(limits))
	if c.staff.rosterWait == 0 {
		c.lendWorkers(millicoresOf(survey), limits.Patience)
	}
}

// silentLanes returns the data lanes that have stopped reporting, each with the last epoch that it is known to have begun.
func (c *Leader) silentLanes() map[uint32]uint64 {
	silent := map[uint32]uint64{}
	for lane := 1; lane < len(c.topology.Lanes); lane++ {
		if c.standby.meter.Silent(c.env.Uptime(), model.LaneID(lane)) {
			silent[uint32(lane)] = max(c.standby.report(lane).GetEpoch(), uint64(c.seal.Settled))
		}
	}
	return silent
}

func (c *Leader) returningLanes() (lanes []uint32) {
	for lane := 1; lane < len(c.topology.Lanes); lane++ {
		if r := c.standby.report(lane); r != nil && max(r.Epoch, c.topology.Lanes[lane].AfterEpoch, uint64(c.seal.Settled))+lackingEpochs < uint64(c.seal.Epoch) {
			lanes = append(lanes, uint32(lane))
		}
	}
	return lanes
}

// aroundSilentLanes has new jobs pass those over, and those that are returning, unless there are no others. That skips job numbers,
// so it waits until every lane has once begun: a new cluster's first job is job 1.
func (c *Leader) aroundSilentLanes() []uint32 {
	silent, passes := c.silentLanes(), make([]uint32, len(c.topology.Lanes)-1)
	for _, lane := range c.returningLanes() {
		silent[lane] = 0
	}
	if len(silent) == 0 || len(silent) == len(passes) || c.seal.Settled == 0 {
		return nil
	}
	for lane := range silent {
		passes[lane-1] = math.MaxUint32
	}
	return passes
}

func (c *Leader) steer(passes []uint32) {
	now, every := c.env.Uptime(), idleSteerEvery
	if c.busy(now) {
		every = steerEvery
	}
	if passes != nil && now >= c.spreading.steeredAt+every {
		c.spreading.steeredAt = now
		c.control(&journalpb.Control{Kind: &journalpb.Control_Steer{Steer: &journalpb.Steer{Passes: passes}}})
	}
}

func (c *Leader) lendWorkers(millicores []float64, patience time.Duration) {
	s, now := &c.spreading, c.env.Uptime()
	if loan := c.staff.roster.BestLoan(millicores, c.topology.Drained); s.loan.For(patience, now, len(loan.Workers) > 0) {
		c.staff.roster.Lend(loan)
		for _, w := range loan.Workers {
			c.staff.sendRoster(w, c.topology)
		}
		c.env.Log().Info("giving a busy lane more workers", "lane", loan.Lane, "workers", len(loan.Workers))
	}
	if lane := c.staff.roster.NeedlessLoan(millicores); s.surplus.For(recallPatience*patience, now, lane != 0) {
		c.staff.roster.Recall(lane)
		c.staff.unbalanced = true
	}
}

// adoptLoans comes once a new leader has heard from the workers.
func (c *Leader) adoptLoans() {
	if survey, known := c.survey(); known {
		c.staff.roster.AdoptLoans(millicoresOf(survey), c.topology.Drained)
	}
}
