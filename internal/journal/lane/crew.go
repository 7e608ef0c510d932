package lane

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
)

// crewLife is how long a lane's word about its workers holds. It is renewed twice a second.
const crewLife = 1500 * time.Millisecond

// reached returns the epoch through which a copy has reported its digests and had its crossings stamped.
func (d *dataDuties) reached(shard int, node model.NodeID) model.Epoch {
	run := d.verifier.shards[shard].Find(node)
	if run == nil {
		return 0
	}
	return min(run.At, d.stamped[copyID{shard, node}])
}

func (d *dataDuties) judgeWorkers() {
	for _, node := range d.placement.Judge(d.ledger.Seal.Epoch, d.reached) {
		d.env.Log().Warn("a worker is too slow; its copies that lag go elsewhere, and it gets no new ones for a while", "lane", d.ID, "worker", node)
	}
}

// crew is nil until every worker has had time to say hello.
func (d *dataDuties) crew() *meshpb.Crew {
	if d.ticks < deadTicks {
		return nil
	}
	crew := new(meshpb.Crew)
	sound, slow := d.placement.Crew()
	for _, node := range sound {
		crew.Sound = append(crew.Sound, uint32(node))
	}
	for _, node := range slow {
		crew.Slow = append(crew.Slow, uint32(node))
	}
	return crew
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
	default:
		return placement.Unheard
	}
}
