package reshape

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// longestGrant bounds a lease and a pause, so that a forgotten one does not leave the cluster without repair for good.
const longestGrant = 7 * 24 * time.Hour

// IsGrant reports whether a request is for Grant, and not for Step.
func IsGrant(request *reprisev1.ChangeTopologyRequest) bool {
	return request.GetLeaseStop() != nil || request.GetPauseRepair() != nil
}

// Grant is Step for a lease or a pause. Those last from now, so each is complete once its one step is saved, and a repeat renews it.
func Grant(current *journalpb.Topology, status *reprisev1.GetClusterResponse, request *reprisev1.ChangeTopologyRequest, now model.Time) (next *journalpb.Topology, pending string, err error) {
	p := &plan{next: proto.CloneOf(current), status: status}
	switch lease := request.GetLeaseStop(); {
	case now == 0:
		p.await("the node has yet to learn the cluster's time")
	case lease != nil:
		p.endLeases(now)
		err = p.leaseStop(lease, now)
	default:
		p.next.RepairPausedUntil, err = endOf(request.GetPauseRepair(), now)
	}
	if err != nil || p.pending != "" || proto.Equal(p.next, current) {
		return nil, p.pending, err
	}
	p.next.Version++
	return p.next, "", nil
}

func endOf(lasts *durationpb.Duration, now model.Time) (int64, error) {
	if d := lasts.AsDuration(); lasts.CheckValid() != nil || d < 0 || d > longestGrant {
		return 0, fmt.Errorf("say how long it lasts, from 0s to %.0fh", longestGrant.Hours())
	}
	return int64(now) + int64(lasts.AsDuration()), nil
}

func (p *plan) leaseStop(request *reprisev1.LeaseStop, now model.Time) error {
	lease, err := p.leaseOn(request, now)
	if err != nil {
		return err
	}
	if lease.Until, err = endOf(request.Lasts, now); err != nil {
		return err
	}
	p.next.StopLeases = slices.DeleteFunc(p.next.StopLeases, func(l *journalpb.StopLease) bool { return l.Name == lease.Name })
	if lease.Until == int64(now) {
		return nil
	}
	nodes := Stopping(p.status, request)
	reasons := MayStop(p.status, nodes...)
	for _, other := range p.next.StopLeases {
		if p.excludes(other, lease) {
			reasons = append(reasons, fmt.Sprintf("%s has a lease to stop, and has yet to restart and catch up; if it is not to stop, give the lease back with `reprise cluster may-stop %s --release`",
				other.Name, strings.Replace(other.Name, "zone ", "--zone ", 1)))
		}
	}
	if len(reasons) > 0 {
		p.await("%s", strings.Join(reasons, "\n"))
	} else if why := Indispensable(p.status, nodes...); why != "" && !request.AllowStall {
		return fmt.Errorf("%s; add a node first, or accept a stall until it is back with --allow-stall", why)
	} else if len(lease.Nodes) > 0 {
		p.next.StopLeases = append(p.next.StopLeases, lease)
	}
	return nil
}

// Stopping lists the journal nodes and workers that a request names. Nothing stands in for other nodes, so those need no lease.
func Stopping(status *reprisev1.GetClusterResponse, request *reprisev1.LeaseStop) (nodes []model.NodeID) {
	named, _ := model.ParseNode(request.Node) // It is 0 for a zone.
	for _, node := range status.Nodes {
		id, _ := model.ParseNode(node.Node) // Names come from certificates.
		if (id == named || request.Zone != "" && node.Zone == request.Zone) && (id.Role() == model.Journal || id.Role() == model.Worker) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

func (p *plan) leaseOn(request *reprisev1.LeaseStop, now model.Time) (*journalpb.StopLease, error) {
	if (request.Node == "") == (request.Zone == "") {
		return nil, errors.New("name one node, or one zone")
	}
	lease := &journalpb.StopLease{Name: "zone " + request.Zone}
	if request.Node != "" {
		id, err := p.member(request.Node)
		if err != nil {
			return nil, err
		}
		lease.Name = id.String()
	}
	stopping := Stopping(p.status, request)
	someAreUp := slices.ContainsFunc(stopping, func(id model.NodeID) bool { return p.node(uint32(id)).Up })
	for _, id := range stopping {
		node := p.node(uint32(id))
		leased := &journalpb.LeasedNode{Id: uint32(id), StartedAt: startOf(node), Down: !node.Up && someAreUp}
		if node.StartedAt == nil {
			leased.UnheardAt = int64(now)
		}
		lease.Nodes = append(lease.Nodes, leased)
	}
	if len(lease.Nodes) == 0 && request.Zone != "" {
		return nil, fmt.Errorf("no journal node or worker is in the zone %.80q; `reprise cluster` lists the zones", request.Zone)
	}
	return lease, nil
}

func startOf(node *reprisev1.NodeStatus) int64 { return node.GetStartedAt().AsTime().UnixNano() }

func covers(lease *journalpb.StopLease, id uint32) bool {
	return slices.ContainsFunc(lease.Nodes, func(n *journalpb.LeasedNode) bool { return n.Id == id })
}

// Leased reports whether a node has a lease to stop.
func Leased(topology *journalpb.Topology, id uint32) bool {
	return slices.ContainsFunc(topology.StopLeases, func(lease *journalpb.StopLease) bool { return covers(lease, id) })
}

func (p *plan) leased(id uint32) bool { return Leased(p.next, id) }

// excludes reports whether a wanted lease has a node that stands in for one of a held lease: a replica of the same lane, or since
// copies move freely, any other worker that is not drained.
func (p *plan) excludes(held, wanted *journalpb.StopLease) bool {
	groups := [][]uint32{nil}
	for _, node := range slices.Concat(held.Nodes, wanted.Nodes) {
		if model.NodeID(node.Id).Role() == model.Worker && !slices.Contains(p.next.Drained, node.Id) {
			groups[0] = append(groups[0], node.Id)
		}
	}
	for _, lane := range p.next.Lanes {
		groups = append(groups, lane.Replicas)
	}
	return slices.ContainsFunc(groups, func(group []uint32) bool {
		return slices.ContainsFunc(group, func(id uint32) bool { return covers(held, id) && !covers(wanted, id) }) &&
			slices.ContainsFunc(group, func(id uint32) bool { return covers(wanted, id) && !covers(held, id) })
	})
}

// endLeases drops those that have run out, or whose nodes are back. It reports whether there were any.
func (p *plan) endLeases(now model.Time) bool {
	held := len(p.next.StopLeases)
	p.next.StopLeases = slices.DeleteFunc(p.next.StopLeases, func(lease *journalpb.StopLease) bool {
		return lease.Until <= int64(now) || !slices.ContainsFunc(lease.Nodes, p.awaited)
	})
	return len(p.next.StopLeases) < held
}

// awaited reports whether a leased node has yet to restart and catch up.
func (p *plan) awaited(leased *journalpb.LeasedNode) bool {
	if leased.Down || slices.Contains(p.next.Removed, leased.Id) {
		return false
	}
	node := p.node(leased.Id)
	restarted := startOf(node) != leased.StartedAt && startOf(node) >= leased.UnheardAt
	return !node.GetReady() || !restarted || len(packProblems(node)) > 0 ||
		slices.ContainsFunc(p.status.Lanes, func(lane *reprisev1.LaneStatus) bool {
			if r := findReplica(lane, node.Node); r != nil {
				return !r.Healthy || r.Lag > lagEntries
			}
			return !slices.Contains(lane.SlowWorkers, node.Node) &&
				slices.ContainsFunc(lane.Shards, func(shard *reprisev1.ShardStatus) bool { return slices.Contains(shard.CatchingUp, node.Node) })
		})
}
