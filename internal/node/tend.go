package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

const tendEvery = 500 * time.Millisecond

// tend has a control replica time the silence of journal nodes, and the one that leads act on it. It counts its own rounds,
// and only those in which the lane has a leader, so that no pause or partition of its own looks like another's silence.
func (o *Options) tend(ctx context.Context, api *gateway.Gateway, mesh *live.Node, members *access.Members) {
	fresh := reshape.Tender{ReplaceAfter: cmp.Or(o.Cluster.ReplaceAfter.Duration, reshape.DefaultReplaceAfter)}
	for tender := fresh; ctx.Err() == nil; history.Sleep(ctx, tendEvery) {
		topology := members.Topology()
		if !slices.Contains(topology.Lanes[model.ControlLane].Replicas, uint32(o.ID)) {
			tender = fresh // Nobody reports to this node.
			continue
		}
		control, _ := monitor.Ask[*reprisev1.LocalReplica](ctx, mesh, actor.LanePort(model.ControlLane), lane.Describe{})
		heard, answered := monitor.Ask[monitor.Reporting](ctx, mesh, actor.PortMonitor, monitor.WhoReports{})
		if !answered || control.GetLeader() == "" {
			continue
		}
		leads := control.Leader == o.ID.String()
		if leads && !o.Cluster.FixedLanes {
			sealed, _ := monitor.Ask[*meshpb.Sealed](ctx, mesh, actor.LanePort(model.ControlLane), new(meshpb.GetSealed))
			tender.NeededLanes = int(sealed.GetNeededLanes())
		}
		watch := func(passed time.Duration) {
			tender.Watch(topology, heard.All, passed)
			tender.Examine(topology, heard.Vitals, passed)
		}
		if watch(tendEvery); leads && tender.HasWork(topology) {
			began := time.Now()
			api.Tend(ctx, &tender)
			watch(min(time.Since(began), 2*tendEvery)) // A survey waits for the silent.
		}
	}
}
