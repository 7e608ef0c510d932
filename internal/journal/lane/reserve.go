package lane

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A cancelled job ends only once all that it has sent is stamped, behind whatever else its workers have sent.
// So on full disks, each cancellation lets a lane take up to drainBytes of crossings within drainFor.
const (
	drainFor   = 10 * time.Second
	drainBytes = 8 << 20
	// announceGap spaces out the news of cancellations.
	announceGap = 2 * time.Second
)

// reserve rations the space that a log keeps free once it refuses inputs.
type reserve struct {
	until, announceAt time.Duration
	bytes             int
}

func (r *reserve) open(now time.Duration) {
	if now >= r.until {
		r.bytes = drainBytes
	}
	r.until = now + drainFor
}

func isCancel(in *model.Input) bool {
	const longest = 64 // Submissions are not worth decoding.
	var control journalpb.Control
	return in.Kind == model.KindControl && len(in.Body) <= longest && proto.Unmarshal(in.Body, &control) == nil && control.GetCancel() != 0
}

// mayUseReserve reports whether inputs are taken although the disks are full.
func (l *leader) mayUseReserve(inputs []byte) bool {
	r, crossings := &l.reserve, 0
	open := r.bytes > 0 && l.env.Uptime() < r.until
	for in, packed := range model.Inputs(inputs) {
		if in.Kind == model.KindCrossing && open {
			crossings += len(packed)
		} else if !isCancel(in) {
			return false
		}
	}
	r.bytes -= crossings
	// A producer that was refused sends empty offers, until one is taken.
	return len(inputs) > 0 || open
}

// announceCancel tells every lane, since any may be full while this one is not.
func (l *leader) announceCancel(inputs []byte) {
	var in model.Input
	if l.ID != model.ControlLane || l.env.Uptime() < l.reserve.announceAt {
		return
	} else if _, err := in.Read(inputs); err != nil || !isCancel(&in) {
		return
	}
	l.reserve.announceAt = l.env.Uptime() + announceGap
	for lane, config := range l.Topology.Lanes {
		for _, node := range config.Replicas {
			l.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(model.LaneID(lane))}, &meshpb.Cancelling{})
		}
	}
}
