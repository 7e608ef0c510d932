package budget

import (
	"sync"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Beside its cells, a worker holds the crossings that they have sent, until those are settled. They get a part
// of its memory, and the rest lie on the disk. Those come back a few at a time, to travel to their lanes.
// It also holds the inputs that cells have yet to take. Beyond their part, those stay in the lanes.
// And each reply has a place in memory, even if its body is on the disk. Beyond their part, the cells wait.
const (
	// These are parts of the cells' share.
	keptOf, travellingOf, backlogOf, placesOf, allowanceOf = 4, 8, 2, 2, 128
	// A copy with under one part in copyOf of the replies' places takes more, so a lane that is down holds up no other.
	copyOf = 256
	// A lane with under one part in laneOf of what may travel takes more, so one that is down holds up no other.
	laneOf = 8
	// With one part in jammedOf of the share on its way, which takes a full disk, cells wait to grow.
	jammedOf = 2
	// A body of up to smallBody may travel when larger ones have filled the way.
	smallBody = 16 << 10
)

// purses is the sum of all copies' Purses.
type purses struct {
	kept, backlog, places atomic.Int64

	mu         sync.Mutex
	travelling int64
	byLane     map[model.LaneID]int64
}

// Purse is one run of a copy's part of that memory.
type Purse struct {
	pool                  *Pool
	kept, backlog, places int64
	// byLane is what travels, and nil after Close. The lock of purses guards it.
	byLane map[model.LaneID]int64
}

// Allowance returns how much a copy may hold in memory of each thing that no account follows: its digests, or one checkpoint's crossings.
func (p *Pool) Allowance() int64 { return p.share / allowanceOf }

// NewPurse returns an empty purse. Only Arrived may be called from another goroutine than its copy's.
func (p *Pool) NewPurse() *Purse { return &Purse{pool: p, byLane: map[model.LaneID]int64{}} }

// Fits reports whether there is room to keep that much more in memory.
func (u *Purse) Fits(bytes int64) bool { return u.pool.purses.kept.Load()+bytes <= u.pool.share/keptOf }

// Overdrawn reports whether what could not go to the disk has taken as much again.
func (u *Purse) Overdrawn() bool { return u.pool.purses.kept.Load()/2 > u.pool.share/keptOf }

// Keep notes a change in what is kept in memory.
func (u *Purse) Keep(bytes int64) {
	u.kept += bytes
	u.pool.purses.kept.Add(bytes)
}

// Place notes a change in the memory of replies that no disk can take.
func (u *Purse) Place(bytes int64) {
	u.places += bytes
	u.pool.purses.places.Add(bytes)
}

// Crowded reports whether the worker's replies have used up their part, and this copy has more than a few of them.
func (u *Purse) Crowded() bool {
	limit := u.pool.share / placesOf
	return u.places > limit/copyOf && u.pool.purses.places.Load() > limit
}

// Backlog notes how much of its feed the copy holds, and returns how much the other copies leave it.
func (u *Purse) Backlog(bytes int64) (room int64) {
	all := u.pool.purses.backlog.Add(bytes - u.backlog)
	u.backlog = bytes
	return max(0, u.pool.share/backlogOf-(all-bytes))
}

// Travel reports whether a body from the disk may now go to its lane. If so, it counts until Arrived.
func (u *Purse) Travel(lane model.LaneID, bytes int64) bool {
	all, limit := &u.pool.purses, u.pool.share/travellingOf
	all.mu.Lock()
	defer all.mu.Unlock()
	if bytes <= smallBody {
		limit *= 2
	}
	if all.travelling > limit && all.byLane[lane] > limit/laneOf {
		return false
	}
	u.move(lane, bytes)
	return true
}

// Force is Travel for a body that has nowhere to wait.
func (u *Purse) Force(lane model.LaneID, bytes int64) {
	u.pool.purses.mu.Lock()
	defer u.pool.purses.mu.Unlock()
	u.move(lane, bytes)
}

// Kept returns how much all copies keep in memory.
func (p *Pool) Kept() int64 { return p.purses.kept.Load() }

// Jammed reports whether so much is on its way, which takes a full disk, that cells must wait to grow or to send more.
func (p *Pool) Jammed() bool {
	p.purses.mu.Lock()
	defer p.purses.mu.Unlock()
	return p.purses.travelling > p.share/jammedOf
}

// Arrived undoes Travel and Force.
func (u *Purse) Arrived(lane model.LaneID, bytes int64) { u.Force(lane, -bytes) }

func (u *Purse) move(lane model.LaneID, bytes int64) {
	if all := &u.pool.purses; u.byLane != nil {
		u.byLane[lane] += bytes
		all.byLane[lane] += bytes
		all.travelling += bytes
	}
}

// Close gives back all that the purse holds. What arrives afterwards does not count.
func (u *Purse) Close() {
	u.Keep(-u.kept)
	u.Place(-u.places)
	u.Backlog(0)
	u.pool.purses.mu.Lock()
	defer u.pool.purses.mu.Unlock()
	for lane, bytes := range u.byLane {
		u.move(lane, -bytes)
	}
	u.byLane = nil
}
