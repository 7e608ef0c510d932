package copies

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

// troubleEvery is how often the lane's leader hears of a trouble that lasts.
const troubleEvery = time.Second

// Troubles are what keeps a copy from its work. `reprise cluster` names each for as long as it is set.
type Troubles struct {
	// Loading is why the checkpoint cannot be loaded. It is shown once the loading has stood still for a while.
	Loading error
	// Saving is why no checkpoint can be saved, and Running why the machine cannot go on.
	Saving, Running error

	board  stall.Board
	tellAt time.Duration
	// furthest is the most chunks that it has had since it last ran.
	furthest int
	// loads counts the checkpoints that it has loaded. Under load, each look may find it at the start of another.
	loads uint64
	// lacking are the replicas that have said, since the last chunk came, that they do not have the next. denied says that all have.
	lacking []uint32
	denied  bool
}

// noteLack takes a replica's answer without data, which names its peers.
func (t *Troubles) noteLack(from model.NodeID, peers []uint32) {
	if !slices.Contains(t.lacking, uint32(from)) {
		t.lacking = append(t.lacking, uint32(from))
	}
	t.denied = !slices.ContainsFunc(peers, func(peer uint32) bool { return !slices.Contains(t.lacking, peer) })
}

// Tell is called at each Tick of the copy that has these troubles.
func (t *Troubles) Tell(f *Subscriber) {
	now := f.env.Uptime()
	if now < t.tellAt {
		return
	}
	t.tellAt = now + troubleEvery
	causes := t.board.Problems(now, t.loading(f.restore, f.replica))
	if t.Saving != nil {
		causes = append(causes, fmt.Sprintf("it cannot save a checkpoint: %v", t.Saving))
	}
	if t.Running != nil {
		// That is also why its start stands still.
		causes = []string{fmt.Sprintf("it cannot go on: %v", t.Running)}
	}
	if len(causes) > 0 {
		f.leader(&meshpb.Trouble{Shard: uint32(f.shard), Cause: causes[0]})
	}
}

func (t *Troubles) loading(r *restore, replica model.NodeID) stall.Mark {
	mark := stall.Mark{What: "its start", Idle: r == nil}
	if r == nil {
		t.Loading, t.furthest = nil, 0
		return mark
	}
	// A copy that starts over gets as far each time, which is no advance.
	t.furthest = max(t.furthest, r.joined)
	switch mark.At = t.loads<<32 | uint64(t.furthest); {
	case t.Loading != nil:
		mark.Cause = t.Loading.Error()
	case r.ref != nil && r.bytes == nil:
		mark.Cause = "its checkpoint fits neither in memory nor on the disk"
	case t.denied:
		mark.Cause = "no replica has its checkpoint; check the journal nodes' disks, and the archive"
	case r.ref != nil || r.failed != nil:
		mark.Cause = fmt.Sprintf("it has asked %s for its checkpoint, which has not come", replica)
	default:
		mark.Cause = fmt.Sprintf("it waits for %s to name a checkpoint from which the log goes on", replica)
	}
	return mark
}
