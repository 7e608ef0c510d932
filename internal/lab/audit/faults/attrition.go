package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/ports"
)

const (
	sparesJoin = "spares-join"
	// ReplaceLostAfter is the replace_after of a cluster that loses machines for good.
	ReplaceLostAfter = 30 * time.Second
)

// ForGood reports whether a fault leaves the cluster with other machines. It then needs zones, spare journal nodes and ReplaceLostAfter.
func ForGood(name string) bool { return strings.HasPrefix(name, "lose:") || name == sparesJoin }

// lose destroys a machine with its disk and keys, and tells the cluster nothing.
func (s *Stage) lose(ctx context.Context, id model.NodeID) error {
	s.vacant = append(s.vacant, id)
	if err := forEach([]model.NodeID{id}, s.Cluster.Kill, s.Cluster.Retire); err != nil {
		return err
	}
	if id.Role() == model.Journal {
		load.Sleep(ctx, ReplaceLostAfter)
	}
	return errors.Join(os.RemoveAll(s.Cluster.DataDir(id)), s.AwaitReplaced(ctx, id.String(), s.Cluster.Replicas), s.verifiesOn(ctx))
}

// addSpares starts an empty machine in the zone of each lost one. Whether it gets work is left to the cluster.
func (s *Stage) addSpares(ctx context.Context) error {
	for ; len(s.vacant) > 0; s.vacant = s.vacant[1:] {
		id, zone := s.Cluster.NextName(s.vacant[0].Role()), s.zoneOf(s.vacant[0])
		s.spares, s.fault.Node, s.fault.Single = append(s.spares, spare{id, zone}), strings.TrimSpace(s.fault.Node+" "+id.String()), true
		if err := s.enrol(ctx, id, zone); err != nil {
			return err
		}
		if err := s.Cluster.StartNode(id); err != nil {
			return err
		}
		s.awaitZones(ctx, "taking in a spare", func(status *reprisev1.GetClusterResponse) error {
			if !slices.ContainsFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool { return n.Node == id.String() && n.Up && n.Zone == zone }) {
				return errors.New(id.String() + " is not up in " + zone)
			}
			return nil
		})
	}
	s.awaitZones(ctx, "spreading over the spares", CheckSpread)
	return nil
}

func (s *Stage) enrol(ctx context.Context, id model.NodeID, zone string) error {
	if id.Role() == model.Worker {
		set := &reprisev1.SetZone{Zone: zone, Nodes: []string{id.String()}}
		return errors.Join(s.Cluster.Issue(pki.Identity{Node: id}),
			s.operator().Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Zone{Zone: set}}))
	}
	addresses, err := ports.Free(2)
	if err != nil {
		return err
	}
	add := &reprisev1.AddJournal{Node: id.String(), ApiAddress: addresses[0], MeshAddress: addresses[1], Zone: zone}
	return errors.Join(s.operator().Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_AddJournal{AddJournal: add}}),
		s.Cluster.AddJournal(config.Journal{Name: add.Node, API: add.ApiAddress, Mesh: add.MeshAddress}))
}

// spare is a machine that joined after the founding.
type spare struct {
	id   model.NodeID
	zone string
}

// zoneOf says where a machine stands, without asking the cluster.
func (s *Stage) zoneOf(id model.NodeID) string {
	if i := slices.IndexFunc(s.spares, func(other spare) bool { return other.id == id }); i >= 0 {
		return s.spares[i].zone
	}
	zone, _ := s.Cluster.ZoneMates(id)
	return zone
}

// lost reports whether the machine behind one of the load's endpoints is gone for good.
func (s *Stage) lost(endpoint int) bool {
	return s.Cluster != nil && !slices.Contains(s.Cluster.Nodes(), config.ID(s.Cluster.Journals[endpoint].Name))
}
