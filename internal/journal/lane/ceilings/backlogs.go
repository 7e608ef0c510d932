package ceilings

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const (
	// backlogLife is how long a worker's word holds, unless it is renewed.
	backlogLife = 2 * time.Second
	// A cell's allowance is kept for savedUp, which outlasts the pause of a client that was refused.
	savedUp = 250 * time.Millisecond
	// A ration that no worker needs grows by regrowth a second, from at least leastRegrown, until none has been refused for
	// wantedFor. To end it at once would let in all that its clients have queued.
	regrowth, leastRegrown = 4, 16
	wantedFor              = time.Second
	// Results must outrun their cell for outrunFor before its owner waits for windows. What an agent has held back comes faster.
	outrunFor = 10 * time.Second
)

// Backlogs rations the client messages to cells that are given more than two of their copies get through. The zero value is ready.
type Backlogs struct {
	words   map[model.NodeID]word
	rations map[model.CellID]*ration
	decided time.Duration
	// As of the last Decide, these owners should get no new windows, and these workers are short of cores along with others.
	Owners  []string
	Swamped []model.NodeID
	// Shedding says that messages are being refused, or windows withheld.
	Shedding bool
}

type word struct {
	cells map[model.CellID]*meshpb.Backlogs_Cell
	until time.Duration
}

type ration struct {
	perS, left      float64
	at, wantedUntil time.Duration
	// others counts the inputs that cannot be refused, since countedAt. They were last within the cell's pace at withinAt.
	others              int
	countedAt, withinAt time.Duration
	outrun              bool
}

// pressed reports whether the cell is still being given too much, or is working off what it was long given.
func (r *ration) pressed(now time.Duration, word *meshpb.Backlogs_Cell) bool {
	if span := now - r.countedAt; span >= time.Second {
		if float64(r.others) <= word.TakesPerS*span.Seconds() {
			r.withinAt = now
		}
		r.others, r.countedAt = 0, now
	}
	r.outrun = word.Behind && (r.outrun || r.countedAt-r.withinAt >= outrunFor)
	return r.outrun || now < r.wantedUntil
}

func (r *ration) refill(now time.Duration) {
	r.left, r.at = min(r.left+r.perS*(now-r.at).Seconds(), 1+r.perS*savedUp.Seconds()), now
}

// Hear replaces a worker's word.
func (b *Backlogs) Hear(worker model.NodeID, m *meshpb.Backlogs, now time.Duration) {
	if b.words == nil {
		b.words = map[model.NodeID]word{}
	}
	cells := map[model.CellID]*meshpb.Backlogs_Cell{}
	for _, c := range m.Cells {
		cells[model.CellID(c.Cell)] = c
	}
	b.words[worker] = word{cells, now + backlogLife}
}

// Decide brings the rations up to date.
func (b *Backlogs) Decide(now time.Duration, copies func(shard int) []Copy) {
	maps.DeleteFunc(b.words, func(_ model.NodeID, w word) bool { return now >= w.until })
	rations, owners, swamped := map[model.CellID]*ration{}, map[string]bool{}, map[model.NodeID]bool{}
	for worker, w := range b.words {
		for id := range w.cells {
			binding := b.seconded(id, copies(id.Shard()))
			if binding == nil {
				continue
			}
			r := cmp.Or(b.rations[id], &ration{at: now, countedAt: now, withinAt: now})
			r.refill(now)
			if r.perS, rations[id] = binding.PerS, r; r.pressed(now, binding) {
				owners[binding.Owner] = true
			}
			if binding.ShortOfCores {
				swamped[worker] = true
			}
		}
	}
	for id, r := range b.rations {
		if rations[id] == nil && now < r.wantedUntil {
			r.refill(now)
			r.perS, rations[id] = max(leastRegrown, r.perS*math.Pow(regrowth, (now-b.decided).Seconds())), r
		}
	}
	delete(owners, "")
	b.decided, b.Shedding = now, len(owners) > 0
	for _, r := range rations {
		b.Shedding = b.Shedding || now < r.wantedUntil
	}
	b.rations, b.Owners, b.Swamped = rations, slices.Sorted(maps.Keys(owners)), slices.Sorted(maps.Keys(swamped))
}

// seconded returns the word of a cell's second fastest copy, or nil if that has no backlog.
func (b *Backlogs) seconded(id model.CellID, copies []Copy) *meshpb.Backlogs_Cell {
	none := &meshpb.Backlogs_Cell{PerS: math.Inf(1)}
	binding := fromSecond(copies, none, func(worker model.NodeID) *meshpb.Backlogs_Cell { return b.words[worker].cells[id] }, (*meshpb.Backlogs_Cell).GetPerS)
	if len(binding) == 0 {
		return nil
	}
	return binding[0]
}

// Rationed reports whether a cell has a backlog.
func (b *Backlogs) Rationed(id model.CellID) bool { return b.rations[id] != nil }

// Note counts an input to such a cell that is no client's message.
func (b *Backlogs) Note(id model.CellID) { b.rations[id].others++ }

// Take reports whether such a cell may be given one more message, and counts that.
func (b *Backlogs) Take(id model.CellID, now time.Duration) bool {
	r := b.rations[id]
	if r.refill(now); r.left < 1 {
		r.wantedUntil = now + wantedFor
		return false
	}
	r.left--
	return true
}
