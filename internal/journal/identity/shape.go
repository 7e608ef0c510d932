package identity

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// firstEntries are as many of the control lane's as may precede its first topology: an empty one for each leader that failed.
const firstEntries = 256

// shape gives all the settings that a founding topology follows from, but for addresses, which place no replica.
func shape(founding *journalpb.Topology) string {
	var founders []string
	for _, node := range founding.GetNodes() {
		founders = append(founders, strings.TrimSuffix(model.NodeID(node.Id).String()+" in "+zones.Of(founding, node.Id), " in "))
	}
	replicas := 0
	if len(founding.GetLanes()) > 0 {
		replicas = len(founding.Lanes[model.ControlLane].Founders)
	}
	return fmt.Sprintf("lanes = %d, replicas = %d, semantics = %d and the founders %s",
		len(founding.GetLanes())-1, replicas, max(founding.GetSemantics(), 1), strings.Join(founders, ", "))
}

func (r *Record) checkShape(founded *journalpb.Topology) error {
	if was, is := shape(founded), shape(r.Founding); was != is {
		return fmt.Errorf("the cluster was founded with %s, but this node's configuration says %s; "+
			"put that back, and change the cluster with `reprise cluster`", was, is)
	}
	if !slices.EqualFunc(founded.GetZones(), r.Founding.GetZones(), func(a, b *journalpb.Zone) bool { return proto.Equal(a, b) }) {
		return errors.New("the cluster was founded with other zones than this node's configuration has; put those back, and use `reprise cluster zone`")
	}
	return nil
}

// Confirm holds a journal node's configuration against its log, before the node runs. Only the log knows the
// shape of a folder that an earlier release left.
func (r *Record) Confirm(log *wal.Log) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log = log
	r.settle()
	if r.known.Outgrown != nil {
		return errOutgrown
	}
	if err := checkNotGivenUp(log, r.topology); err != nil {
		return err
	}
	if r.known.Founding != nil || !r.unchanged {
		return nil
	}
	logged := firstTopology(log)
	if logged.GetVersion() != r.Founding.Version {
		return nil
	}
	if err := r.checkShape(logged); err != nil {
		return err
	}
	r.change(func(next *journalpb.Identity) { next.Founding = r.Founding })
	return nil
}

// firstTopology returns the earliest that the log shows to be committed, or nil. Damage is the replica's to mend.
func firstTopology(log *wal.Log) *journalpb.Topology {
	const lane = model.ControlLane
	if !slices.Contains(log.Lanes(), lane) {
		return nil
	}
	if log.First(lane) > 1 {
		if books, err := ledger.Load(lane, log.Snapshot(lane).Data); err == nil {
			return books.Topology
		}
		return nil
	}
	for index := uint64(1); index <= min(log.State(lane).Commit, firstEntries); index++ {
		entries, err := log.Entries(lane, index, index+1, 1)
		if err != nil {
			return nil
		}
		for in := range model.Inputs(entries[0].Data) {
			if topology := new(journalpb.Topology); in.Kind == model.KindTopology && proto.Unmarshal(in.Body, topology) == nil {
				return topology
			}
		}
	}
	return nil
}
