package keeper

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

// A full node asks for checkpoints ever more rarely, since each is archived for good, and it may not be the log that fills the disk.
var pleaGaps = backoff.Waits[time.Duration]{First: 2 * time.Second, Most: time.Hour}

// Room is the space of a node's log.
type Room interface {
	Writable() bool
	SetArchived(bool)
}

type pleas struct {
	next time.Time
	gap  time.Duration
}

// makeRoom has a full node ask for lasting checkpoints once the archive has caught up, since only the lack of one can then hold its log.
func (k *Keeper) makeRoom(p *pleas) {
	room := k.config.Room
	if room == nil || k.archive == nil {
		return
	}
	archived := k.caughtUp()
	if room.SetArchived(archived); !archived || room.Writable() {
		*p = pleas{}
	} else if now := time.Now(); now.After(p.next) {
		p.gap = pleaGaps.After(p.gap)
		p.next = now.Add(p.gap)
		for _, node := range k.config.Journal.Topology().GetLanes()[model.ControlLane].Replicas {
			k.config.Mesh.Post(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(model.ControlLane)}, &meshpb.TakeCheckpoint{})
		}
	}
}

func (k *Keeper) caughtUp() bool {
	k.mu.RLock()
	defer k.mu.RUnlock()
	for _, r := range k.replicas {
		if !r.archiver.CaughtUp() {
			return false
		}
	}
	return len(k.replicas) > 0
}
