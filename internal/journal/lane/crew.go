package lane

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// crewLife is how long a lane's word about its workers holds. It is renewed twice a second.
	crewLife = 1500 * time.Millisecond
	// verdictTicks apart, the other replicas hear which workers have been slow.
	verdictTicks = 10
)

// reached returns the epoch through which a copy has reported its digests and had its crossings stamped.
func (d *dataDuties) reached(shard int, node model.NodeID) model.Epoch {
	run := d.verifier.shards[shard].Find(node)
	if run == nil {
		return 0
	}
	return min(run.At, d.stamped[copyID{shard, node}])
}

func (d *dataDuties) judgeWorkers() {
	if d.vitals.surged {
		d.placement.NoteSurge()
	}
	slow := d.placement.Judge(d.ledger.Seal.Epoch, d.reached)
	if len(slow) > 0 || d.ticks%verdictTicks == 0 {
		d.shareVerdicts()
	}
	if len(slow) > 0 {
		d.report()
	}
	for _, node := range slow {
		d.env.Log().Warn("a worker is too slow; its copies that lag go elsewhere, and it gets no new ones for a while", "lane", d.ID, "worker", node)
	}
}

// shareVerdicts is for the next leader, since a slow worker's complaints may themselves move the lead.
func (d *dataDuties) shareVerdicts() {
	m := new(meshpb.SlowWorkers)
	for _, v := range d.placement.Verdicts() {
		m.Workers = append(m.Workers, &meshpb.SlowWorkers_Worker{Node: uint32(v.Node), Left: int32(v.Left), Length: uint32(v.Length)})
	}
	for _, node := range d.Topology.Lanes[d.ID].Replicas {
		if len(m.Workers) > 0 {
			d.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(d.ID)}, m)
		}
	}
}

func (d *dataDuties) upholdVerdicts() {
	passed := int((d.env.Uptime() - d.vitals.slowAt) / leaderTickEvery)
	for _, w := range d.vitals.slow.GetWorkers() {
		d.placement.Uphold(placement.Verdict{Node: model.NodeID(w.Node), Left: int(w.Left) - passed, Length: int(w.Length)})
	}
}

// crew is partial until every worker has had time to say hello.
func (d *dataDuties) crew() *meshpb.Crew {
	crew := &meshpb.Crew{Partial: d.ticks < deadTicks}
	sound, slow := d.placement.Crew()
	for _, node := range sound {
		crew.Sound = append(crew.Sound, uint32(node))
	}
	for _, node := range slow {
		crew.Slow = append(crew.Slow, uint32(node))
	}
	return crew
}

func (c *controlDuties) demoteSlowWorkers() {
	for lane := range uint32(len(c.reports)) {
		for _, node := range c.report(int(lane)).GetCrew().GetSlow() {
			if id := model.NodeID(node); c.standing(id, lane) == placement.Slow && c.roster.Demote(id, lane, c.env.Uptime()) {
				c.unbalanced = true
			}
		}
	}
}

// standing returns what a data lane has lately said of a worker.
func (c *controlDuties) standing(node model.NodeID, lane uint32) placement.Standing {
	switch crew := c.report(int(lane)).GetCrew(); {
	case crew == nil || c.env.Uptime()-c.reports[lane].at > crewLife:
		return placement.Unknown
	case slices.Contains(crew.Sound, uint32(node)):
		return placement.Sound
	case slices.Contains(crew.Slow, uint32(node)):
		return placement.Slow
	case crew.Partial:
		return placement.Unknown
	default:
		return placement.Unheard
	}
}
