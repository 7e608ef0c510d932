// Package fence lets copies run a lane's entries before they are committed, and keeps a change of leader from undoing that work.
//
// A copy that has run an entry which the lane then does without must go back to a checkpoint. If two copies of a shard did, its
// outputs would stop for seconds. So a replica takes the lead only once two workers of each shard have promised that they have run
// nothing past the end of its log, and will not until a later entry is committed, which shows that it can no longer win. A worker
// that has run further hands those entries back instead, and the replica adds them to its log as if their leader had sent them late.
//
// No result rests on this: outputs wait for the commit in any case.
package fence

import (
	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const allShards = 1<<model.ShardsPerLane - 1

// Check is what a leader sends with an uncommitted entry, so that no worker can hand it back changed or in another place.
func Check(term, index uint64, data []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(term<<40 ^ index)
	_, _ = digest.Write(data)
	return digest.Sum64()
}

// Sound reports whether every entry of an answer is as its leader made it.
func Sound(m *meshpb.Fenced) bool {
	if len(m.Checks) != len(m.Entries) {
		return false
	}
	for i, data := range m.Entries {
		if m.Checks[i] != Check(m.Fence.GetTerm(), m.Fence.GetLast()+1+uint64(i), data) {
			return false
		}
	}
	return true
}

// Promises holds the shards of each worker that has given one for the present end of a replica's log.
type Promises map[model.NodeID]uint32

// Suffice reports whether every shard has two, or else whether all the workers that were asked have given one.
func (p Promises) Suffice(asked int) bool {
	return p.Seconded() == allShards || len(p) >= max(asked, 2)
}

// Seconded returns a bit for each shard that has two.
func (p Promises) Seconded() uint32 {
	var once, twice uint32
	for _, shards := range p {
		once, twice = once|shards, twice|once&shards
	}
	return twice & allShards
}
