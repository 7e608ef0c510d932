// Package roll remembers the nodes that have run in a cluster until they are removed, so that one which stays down is missed.
//
// Each journal node keeps a roll on its disk, and adds its peers' to it. It is not journaled: an operator needs it most
// while there is no majority, and a restored cluster must not miss the machines of the old one.
package roll

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	fileName = "roll"
	format   = 1
)

// Roll is what one journal node remembers. But for Close, it is for one goroutine.
type Roll struct {
	disk       disk.FS
	configured []model.NodeID
	// entries are replaced and never changed.
	entries map[uint32]*meshpb.RollEntry
	// saved is the sum of what the disk has.
	saved  atomic.Uint64
	saving disk.Background
}

// Open reads what a disk remembers. configured are the workers and agents that the cluster's configuration names.
func Open(files disk.FS, configured []model.NodeID) *Roll {
	r := &Roll{disk: files, configured: configured, entries: map[uint32]*meshpb.RollEntry{}}
	saved := new(meshpb.Roll)
	// Peers make up for a file that is missing or damaged.
	if data, err := disk.ReadChecked(files, fileName); err == nil && proto.Unmarshal(data, saved) == nil && saved.Format == format {
		r.Merge(saved)
	}
	return r
}

// Close waits for the disk.
func (r *Roll) Close() { r.saving.Wait(nil) }

// Forget deletes what a disk remembers, which must be of another cluster than its node now serves.
func Forget(files disk.FS) error {
	return disk.Discard(files, fileName)
}

// Hear notes what lasts of a node's own report.
func (r *Roll) Hear(id model.NodeID, said *reprisev1.NodeStatus) {
	if id.Role() == model.Runner && len(said.JoinedKey) > 0 {
		return // Those come and go, as under Slurm.
	}
	lasting := &reprisev1.NodeStatus{
		Node: id.String(), Zone: said.Zone, MetricsAddress: said.MetricsAddress, JoinedKey: said.JoinedKey,
		CertificateEndsAt: said.CertificateEndsAt, KeysSealed: said.KeysSealed, ClusterKey: said.ClusterKey,
		SavedTopologyVersion: said.SavedTopologyVersion, Witness: said.Witness,
	}
	old, configured := r.entries[uint32(id)], slices.Contains(r.configured, id)
	if !proto.Equal(lasting, old.GetStatus()) || configured && !old.Configured {
		r.entries[uint32(id)] = &meshpb.RollEntry{Status: lasting, Revision: old.GetRevision() + 1, Configured: configured}
	}
}

// Merge adds what a peer remembers.
func (r *Roll) Merge(theirs *meshpb.Roll) {
	for id, entry := range theirs.Entries {
		old := r.entries[id]
		later := entry.Revision > old.GetRevision() || entry.Revision == old.GetRevision() && bytes.Compare(model.Marshal(entry), model.Marshal(old)) > 0
		if struckOut := entry.Configured && !slices.Contains(r.configured, model.NodeID(id)); later && !struckOut {
			r.entries[id] = entry
		}
	}
}

// Save drops the nodes that are no longer members, and has the disk brought up to date. It does not wait for that, and is to be repeated.
func (r *Roll) Save(topology *journalpb.Topology) {
	for _, id := range topology.Removed {
		delete(r.entries, id)
	}
	// A recovery may have given a joining up.
	maps.DeleteFunc(r.entries, func(id uint32, entry *meshpb.RollEntry) bool {
		return len(entry.Status.JoinedKey) > 0 && !slices.ContainsFunc(topology.Joined, func(j *journalpb.JoinedNode) bool { return j.Node == id })
	})
	if sum := r.Sum(); sum != r.saved.Load() {
		all := r.All()
		r.saving.Do(func() {
			if disk.WriteChecked(r.disk, fileName, model.Marshal(all)) == nil {
				r.saved.Store(sum)
			}
		})
	}
}

// All returns the roll, whose entries must not be changed.
func (r *Roll) All() *meshpb.Roll {
	return &meshpb.Roll{Format: format, Entries: maps.Clone(r.entries)}
}

// Sum is the same for equal rolls.
func (r *Roll) Sum() (sum uint64) {
	for _, entry := range r.entries {
		sum += xxhash.Sum64(model.Marshal(entry))
	}
	return sum
}
