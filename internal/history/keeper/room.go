package keeper

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

// A full node asks for checkpoints ever more rarely, since each is archived for good, and it may not be the log that fills the disk.
var pleaGaps = backoff.Waits[time.Duration]{First: 2 * time.Second, Most: time.Hour}

// One that is not yet full leaves each checkpoint the time that it may take to be stored.
const pressedGap = 30 * time.Second

// Room is the space of a node's log.
type Room interface {
	Writable() bool
	SetArchived(bool)
	BytesFrom(lane model.LaneID, index uint64) int64
	SetUnsaved(bytes int64)
	Pressed() bool
}

type pleas struct {
	next time.Time
	gap  time.Duration
	// pressed says that the last was made before the disk was full.
	pressed bool
}

// makeRoom has a full node ask for lasting checkpoints once the archive has caught up, since only the lack of one can then hold its log.
// It asks sooner, whatever the archive does, if a later one might not fit.
func (k *Keeper) makeRoom(p *pleas) {
	room := k.config.Room
	if room == nil || k.archive == nil {
		return
	}
	archived := k.caughtUp()
	room.SetArchived(archived)
	room.SetUnsaved(k.unsaved())
	if pressed := room.Pressed(); !pressed && (!archived || room.Writable()) {
		*p = pleas{}
	} else if now := time.Now(); now.After(p.next) || p.pressed && !pressed {
		if p.pressed != pressed {
			p.gap, p.pressed = 0, pressed
		}
		if p.gap = pleaGaps.After(p.gap); pressed {
			p.gap = max(p.gap, pressedGap)
		}
		p.next = now.Add(p.gap)
		for _, node := range k.config.Journal.Topology().GetLanes()[model.ControlLane].Replicas {
			k.config.Mesh.Post(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(model.ControlLane)}, &meshpb.TakeCheckpoint{})
		}
	}
}

// unsaved returns the bytes of the entries that follow the lasting checkpoints.
func (k *Keeper) unsaved() (bytes int64) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	for lane, r := range k.replicas {
		bytes += k.config.Room.BytesFrom(lane, index.ResumeIndex(r.index.Lasting()))
	}
	return bytes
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
