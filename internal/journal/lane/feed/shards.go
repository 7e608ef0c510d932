package feed

import "github.com/reprise-grid/reprise/internal/core/model"

// Shards has a bit for each of some shards of a lane.
type Shards uint32

// All returns every shard of a lane.
func All(lane model.LaneID) Shards { return 1<<lane.Shards() - 1 }

// Whole reports whether a worker with that many of a data lane's shards is always fed whole entries.
// Only those come before their commit, which is worth up to twice the bytes. Others get them while links have room.
func Whole(shards int) bool { return 2*shards >= model.ShardsPerLane }

// Has reports whether a shard is among them.
func (s Shards) Has(shard int) bool { return s&(1<<shard) != 0 }

// Concerned returns the shards whose copies must see an input.
func Concerned(lane model.LaneID, in *model.Input) Shards {
	switch {
	case in.Kind == model.KindSeal || in.Kind == model.KindMarker || in.Kind == model.KindEviction || in.Kind == model.KindPiece:
		return All(lane)
	case !in.Kind.ForMachines():
		return 0
	case lane == model.ControlLane:
		return 1
	}
	return 1 << in.Cell.Shard()
}

// sift returns what some shards must see of an entry. For all of them, that is the entry itself.
func (s Shards) sift(lane model.LaneID, entry []byte) (sifted []byte) {
	if s == All(lane) {
		return entry
	}
	for in, packed := range model.Inputs(entry) {
		if s&Concerned(lane, in) != 0 {
			sifted = append(sifted, packed...)
		}
	}
	return sifted
}

// Weight is what an entry counts for against a subscriber's credit.
func Weight(entry []byte) uint64 {
	const overheadBytes = 128
	return overheadBytes + uint64(len(entry))
}
