package crew

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/journal/lane/reach"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// verdictTicks apart, the other replicas hear which workers have been slow.
const verdictTicks = 10

// Record is what every replica keeps about the workers, so that a change of leader hides nothing. The zero value is ready for use.
type Record struct {
	// Spoiler is the last node known to have stored a checkpoint that cannot be used.
	Spoiler model.NodeID
	// slow is what a leader last said of its workers, at slowAt.
	slow   *meshpb.SlowWorkers
	slowAt time.Duration
	// surged says that logical time ran at over three times its usual speed up to the last tick, when it was sealedAt.
	surged   bool
	sealedAt model.Time
}

// Hear takes a leader's verdicts.
func (r *Record) Hear(m *meshpb.SlowWorkers, now time.Duration) { r.slow, r.slowAt = m, now }

// Tick is called each second, with the time of the lane's latest marker.
func (r *Record) Tick(sealedAt model.Time) {
	r.surged, r.sealedAt = r.sealedAt != 0 && sealedAt > r.sealedAt+model.Time(3*time.Second), sealedAt
}

// reached returns the epoch through which a copy has reported its digests and had its crossings stamped.
func (c *Crew) reached(shard int, node model.NodeID) model.Epoch {
	run := c.shards[shard].Find(node)
	if run == nil {
		return 0
	}
	return min(run.At, c.stamped[copyID{shard, node}])
}

func (c *Crew) judgeWorkers() (news bool) {
	if c.record.surged {
		c.Placement.NoteSurge()
	}
	slow := c.Placement.Judge(c.log.Ledger.Seal.Epoch, c.reached)
	if len(slow) > 0 || c.ticks%verdictTicks == 0 {
		c.shareVerdicts()
	}
	for _, node := range slow {
		c.env.Log().Warn("a worker is too slow; its copies that lag go elsewhere, and it gets no new ones for a while", "lane", c.log.Lane, "worker", node)
	}
	return len(slow) > 0
}

// shareVerdicts is for the next leader, since a slow worker's complaints may themselves move the lead.
func (c *Crew) shareVerdicts() {
	m := new(meshpb.SlowWorkers)
	for _, v := range c.Placement.Verdicts() {
		m.Workers = append(m.Workers, &meshpb.SlowWorkers_Worker{Node: uint32(v.Node), Left: int32(v.Left), Length: uint32(v.Length)})
	}
	for _, node := range c.log.Replicas() {
		if len(m.Workers) > 0 {
			c.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(c.log.Lane)}, m)
		}
	}
}

func (c *Crew) upholdVerdicts() {
	passed := int((c.env.Uptime() - c.record.slowAt) / logbook.TickEvery)
	for _, w := range c.record.slow.GetWorkers() {
		c.Placement.Uphold(placement.Verdict{Node: model.NodeID(w.Node), Left: int(w.Left) - passed, Length: int(w.Length)})
	}
}

// Roll is for the control lane. It is partial until every worker has had time to say hello.
func (c *Crew) Roll() *meshpb.Crew {
	crew := &meshpb.Crew{Partial: c.ticks < deadTicks}
	sound, slow := c.Placement.Crew()
	for _, node := range sound {
		crew.Sound = append(crew.Sound, uint32(node))
	}
	for _, node := range slow {
		crew.Slow = append(crew.Slow, uint32(node))
	}
	return crew
}

// Advice says whose word against this leader counts. A worker is doubted only if the lane can do without it.
func (c *Crew) Advice() reach.Advice {
	var advice reach.Advice
	working, slow := c.Placement.Crew()
	if len(working) >= placement.Quorum {
		advice.Spared = slow
	}
	if len(working) >= placement.Copies {
		advice.Judged = c.Placement.Those(placement.Sound, placement.Late)
	}
	return advice
}
