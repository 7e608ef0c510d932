package placement

import "github.com/reprise-grid/reprise/internal/core/model"

const (
	// Every copy of a shard of up to smallBytes keeps its checkpoints.
	smallBytes = 64 << 10
	// A shard of bulkyBytes is costly to move, even if it is idle.
	bulkyBytes = 4 << 20
	// A move must free at least one part in reliefOf of a crowded worker's room.
	reliefOf = 64
)

// memory is a worker's, for one lane.
type memory struct {
	// room is 0 if there is no limit.
	room, used int64
}

// Memory notes how much room a worker that has said Hello has for the lane, and what its copies take.
// A size of 0 is unknown. What is known of a shard outlives its workers, for the sake of a takeover.
func (l *Lane) Memory(node model.NodeID, room int64, sizes *[model.ShardsPerLane]int64) {
	l.member(node).room = room
	for shard, bytes := range sizes {
		// The oldest copy has the say, since a new one shows the past.
		if workers := l.Workers[shard]; bytes > 0 && (l.bytes[shard] == 0 || len(workers) > 0 && workers[0] == node) {
			l.bytes[shard] = bytes
		}
	}
}

// crowdedBy reports whether that many more bytes would leave the cells little room to grow.
func (m *memory) crowdedBy(bytes int64) bool { return m.room > 0 && m.used+bytes > m.room/4*3 }

// relievedOf reports whether the worker is crowded, and moving that many bytes away would help.
func (m *memory) relievedOf(bytes int64) bool {
	return m.crowdedBy(0) && bytes > max(smallBytes, m.room/reliefOf)
}

// crowdingCost outweighs any load if a shard would crowd the worker, and then grows with the lack of room.
func (m *memory) crowdingCost(bytes int64) int {
	const crowded = 1 << 28
	if bytes <= smallBytes || !m.crowdedBy(bytes) {
		return 0
	}
	return crowded + int(min(crowded, (m.used+bytes-m.room/4*3)>>10))
}
