package admission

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
	// refillAt is when another cancellation allows drainBytes more. It is 0 until the first.
	refillAt time.Duration
	bytes    int
	// asks counts the questions to the grid, and askAt is when the next is due.
	asks  int
	askAt time.Duration
}

func (r *reserve) open(now time.Duration) {
	if now >= r.refillAt {
		r.bytes = drainBytes
	}
	r.until, r.refillAt = now+drainFor, now+drainFor
}

// keepOpen allows a leader no more than one cancellation would, however long a job takes to end.
func (r *reserve) keepOpen(now time.Duration) {
	if r.refillAt == 0 {
		r.open(now)
	}
	r.until = now + drainFor
}

// askCancelling is called at each tick. The news of a cancellation comes only once, and may find the lane without a leader.
func (d *Desk) askCancelling() {
	r, hosts := &d.reserve, d.log.GridHosts()
	if now := d.env.Uptime(); now >= r.askAt && !d.log.Raft.Writable() {
		r.asks, r.askAt = r.asks+1, now+announceGap
		query := &journalpb.Query{Kind: &journalpb.Query_Cancelling{Cancelling: true}}
		d.env.Send(actor.Addr{Node: hosts[r.asks%len(hosts)], Port: actor.PortGrid}, &meshpb.GridQuery{Query: query})
	}
}

func isCancel(in *model.Input) bool {
	const longest = 640 // That has room for any author. Most submissions are longer, and not worth decoding.
	var control journalpb.Control
	return in.Kind == model.KindControl && len(in.Body) <= longest && proto.Unmarshal(in.Body, &control) == nil && control.GetCancel() != 0
}

// Draining reports whether crossings are taken on full disks, so that a cancelled job can end.
func (d *Desk) Draining() bool { return d.reserve.bytes > 0 && d.env.Uptime() < d.reserve.until }

// passesPause reports whether inputs are taken while the disks keep their room for a checkpoint. Only users' wait:
// a cell whose crossings did might never reach that checkpoint.
func (d *Desk) passesPause(inputs []byte) bool {
	for in := range model.Inputs(inputs) {
		if in.Kind == model.KindClient || in.Kind == model.KindControl && model.SourceNode(in.Source).Role() == model.Journal {
			return false
		}
	}
	return d.log.Raft.AboveReserve()
}

// mayUseReserve reports whether inputs are taken although the disks are full.
func (d *Desk) mayUseReserve(inputs []byte) bool {
	r, crossings, chunks := &d.reserve, 0, int64(0)
	draining, awaits := d.Draining(), d.awaitsCheckpoint()
	needed := false // An offer is taken whole, so one crossing that is needed brings in the rest.
	for in, packed := range model.Inputs(inputs) {
		if in.Kind == model.KindCrossing {
			crossings += len(packed)
			needed = needed || awaits && d.awaited.takes(in)
		} else if in.Kind == model.KindChunk {
			if chunks += int64(len(packed)); !d.log.Ration.Allows(d.log.Store, d.log.Lane, len(d.log.Topology.Lanes), chunks) {
				return false
			}
		} else if !isCancel(in) {
			return false
		}
	}
	switch {
	case needed:
		d.awaited.used += crossings
	case draining:
		r.bytes -= crossings
	case crossings > 0:
		return false
	}
	d.log.Ration.Use(d.log.Store, chunks)
	// A producer that was refused sends empty offers, until one is taken.
	return len(inputs) > 0 || draining || awaits
}

// announceCancel tells every lane, since any may be full while this one is not.
func (d *Desk) announceCancel() {
	if d.env.Uptime() < d.reserve.announceAt {
		return
	}
	d.reserve.announceAt = d.env.Uptime() + announceGap
	for lane, config := range d.log.Topology.Lanes {
		for _, node := range config.Replicas {
			d.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(model.LaneID(lane))}, &meshpb.Cancelling{})
		}
	}
}
