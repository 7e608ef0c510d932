package logbook

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A lane's cost follows its packets, so one rule spaces them all. The lane has a beat, in which the leader proposes one entry,
// and its producers share offersPerBeat offers. Feeds, accounts, replies and acknowledgements follow those.
//
// The beat is the longest that any of these ask for: the number of lanes, the lane's load, and distance.
const (
	shortestBeat = 250 * time.Microsecond
	longestBeat  = 5 * time.Millisecond
	// The lanes share the entries that one would have, until each has sharedBeat. So a load costs the same however it is spread.
	// That holds in full once they log heavyBytes together: a lone closed loop would only wait.
	sharedBeat = 2 * time.Millisecond
	// A lane that logs heavyBytes in a tick stirs most of its shards with each entry. A beat under heavyBeat then only costs cores.
	heavyBytes, heavyBeat = 1 << 20, 600 * time.Microsecond
	// Jitter delays some commits, as a queue does. So unless all of a tick's are late, they lengthen the beat only as far
	// as the lane's bytes can explain: to lightBeat, or to longestBeat once those reach fullBytes in a tick.
	lightBeat, fullBytes = time.Millisecond, 3 << 20
	// A control input does nothing before its seal.
	controlBeat   = DefaultEpoch
	offersPerBeat = 10
	// The beat is this share of the time for which commits queue.
	beatsPerQueue = 2
	// floorTicks of the leader is how long the fastest commit is remembered, at least.
	floorTicks = 50
	// Distance lengthens the beat until entriesPerTrip are on their way to the replicas, but not past distantBeat.
	entriesPerTrip, distantBeat = 80, time.Millisecond
	// The most entries that distance adds to those that may be uncommitted.
	distantEntries = 112
	// A producer has at most 128 offers unanswered, each for two commits' time, so it may make only so many in one.
	offersPerCommit = 48
)

// pace is a leader's measure of its lane's load.
type pace struct {
	least time.Duration
	// usual is a running mean of how long a commit takes, and floors are the fastest of this span and the last.
	usual  time.Duration
	floors [2]time.Duration
	ticks  int
	// bytes have been proposed since the last tick, and load in the one before.
	bytes, load int
	// fastest is that commit since the last tick, or 0, and standing is that of the one before.
	fastest, standing time.Duration
	lanes             int
	// heard holds the workers and agents that have made offers since the last tick, and producers counts those before it.
	heard     map[model.NodeID]struct{}
	producers int
}

func newPace(lane model.LaneID) pace {
	p := pace{least: shortestBeat, floors: [2]time.Duration{time.Hour, time.Hour}, heard: map[model.NodeID]struct{}{}}
	if lane == model.ControlLane {
		p.least = controlBeat
	}
	return p
}

func (p *pace) committed(took time.Duration) {
	p.usual += (took - p.usual) / 16
	p.floors[0], p.fastest = min(p.floors[0], took), min(cmp.Or(p.fastest, took), took)
}

func (p *pace) offered(by model.NodeID) {
	if by.Role() != model.Journal {
		p.heard[by] = struct{}{}
	}
}

func (p *pace) tick(lanes int) {
	p.producers, p.load, p.bytes, p.lanes = len(p.heard), p.bytes, 0, lanes
	p.standing, p.fastest = cmp.Or(p.fastest, p.standing), 0
	clear(p.heard)
	if p.ticks++; p.ticks%floorTicks == 0 {
		p.floors = [2]time.Duration{time.Hour, p.floors[0]}
	}
}

func (p *pace) floor() time.Duration { return min(p.floors[0], p.floors[1]) }

// calmBeat is the beat while no commit queues.
func (p *pace) calmBeat() time.Duration {
	return max(p.least, min(p.floor()/entriesPerTrip, distantBeat))
}

// beat is the mean time between two entries of a busy lane. The distance between the replicas is in the floor, so it counts as no queue.
func (p *pace) beat() time.Duration {
	shared := min(shortestBeat*time.Duration(p.lanes), sharedBeat) * time.Duration(min(p.load*p.lanes, heavyBytes)) / heavyBytes
	explained := max(lightBeat, longestBeat*time.Duration(p.load)/fullBytes, (p.standing-p.floor())/beatsPerQueue)
	beat := max(p.calmBeat(), shared, min((p.usual-p.floor())/beatsPerQueue, explained, longestBeat))
	if p.load >= heavyBytes {
		return max(beat, heavyBeat)
	}
	return beat
}

// window is how many entries may be uncommitted. Those that are merely on their way to distant replicas are no queue.
func (p *pace) window() int { return pacedEntries + int(min(p.floor()/p.calmBeat(), distantEntries)) }

// offerGap is the least time between two offers of one producer.
func (p *pace) offerGap() time.Duration {
	share := p.beat() * time.Duration(max(p.producers, len(p.heard))) / offersPerBeat
	return min(max(share, p.floor()/offersPerCommit), longestBeat)
}
