// Package backlog finds the cells that are given more than a worker gets through, and works out how many messages each can take.
//
// What is saved must be run, so overload can be shed only at the door. A cell whose backlog has passed a second, and still grows,
// is rationed to what it has lately taken, more or less what brings its backlog to a fraction of that. No message's cost need be known.
// Each worker plans alone, and the lane's leader goes by the second fastest copy.
package backlog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const (
	// tolerated is the backlog past which a cell is rationed. It must also have lasted that long, and still grow:
	// what a failover leaves comes all at once, and then shrinks. One that is hopeless need not grow.
	tolerated, hopeless = time.Second, 10 * time.Second
	// With manyInputs waiting, a cell's pace says well enough how long they will.
	manyInputs = 64
	// With floodInputs, a hopeless backlog that grows is rationed at once, since a second of that brings a minute of work.
	floodInputs = 1024
	// The ration aims to leave a backlog of aim within steer. That keeps the cores busy while clients wait to try again.
	aim, steer = 300 * time.Millisecond, 600 * time.Millisecond
	// It ends once the cell has had next to no backlog for calmFor.
	calmFor = 3 * time.Second
	// leastPerS lets a cell that has caught up show what it can take.
	leastPerS = 1
	// memory is the time over which a cell's pace is averaged.
	memory = 500 * time.Millisecond
	// A worker's cells take turns, whoever owns them. So an owner is crowded out, and no cause, if another's backlogged cells
	// use crowdingBy times as much. That one's rations are then cut to givingWay of its pace, for up to sparedFor.
	crowdingBy = 2
	givingWay  = 0.6
	sparedFor  = 10 * time.Second
	// A cell that gets ownCore of fuel a second would gain nothing from that.
	ownCore = 400e6
)

// Planner belongs to one goroutine. The zero value is ready.
type Planner struct {
	cells map[model.CellID]*watched
}

type watched struct {
	shard.Backlog
	owner           string
	since, notedAt  time.Duration
	pressedAt       time.Duration
	perS, fuelPerS  float64
	calls, arrivals float64
	rationed        bool
	// steep is such a flood, which has yet to last. It may be a poor estimate, so it ends with its cause, and blames nobody.
	steep bool
	// peak is the most that has waited since the cell last had next to no backlog.
	peak int
	// unfed is how far the cell's shard has fallen behind while it had no room for its feed.
	unfed time.Duration
	// shortAt is when it last lacked a core, as against fuel of its own.
	shortAt time.Duration
}

// Note takes what one copy says at a tick. If full, it has no room for more of its feed, so its cells' backlogs are longer than they look.
func (p *Planner) Note(now time.Duration, cells []shard.Backlog, full bool) {
	if p.cells == nil {
		p.cells = map[model.CellID]*watched{}
	}
	for _, b := range cells {
		if w := p.cells[b.Cell]; w != nil && b.Arrived >= w.Arrived && b.Fuel >= w.Fuel {
			w.note(now, b, full)
		} else if b.Waiting > 0 {
			p.cells[b.Cell] = &watched{Backlog: b, peak: b.Waiting, since: now, notedAt: now, pressedAt: now}
		}
	}
}

func (w *watched) note(now time.Duration, b shard.Backlog, full bool) {
	elapsed := max(now-w.notedAt, time.Millisecond)
	arrived := float64(b.Arrived - w.Arrived)
	taken := max(0, arrived+float64(w.Waiting-b.Waiting)) / elapsed.Seconds()
	// A cell that has run out of work could have taken more.
	kept := math.Exp(-float64(elapsed) / float64(memory))
	if w.perS == 0 {
		kept = 0
	}
	if w.Waiting > 0 && b.Waiting > 0 || taken > w.perS {
		w.perS = taken + kept*(w.perS-taken)
	}
	fuel := float64(b.Fuel-w.Fuel) / elapsed.Seconds()
	w.fuelPerS = fuel + math.Exp(-float64(elapsed)/float64(calmFor))*(cmp.Or(w.fuelPerS, fuel)-fuel)
	w.calls, w.arrivals = kept*w.calls+float64(b.Calls-w.Calls), kept*w.arrivals+arrived

	// A burst is worked off unevenly, so only a new peak is growth. Even that is none while the cell gains on its lane.
	lost := elapsed - time.Duration(b.Fed-w.Fed)
	grew := b.Waiting > w.peak && (b.Lag == 0 || b.Clients > 0 || lost+b.Lag > w.Lag)
	if w.peak = max(w.peak, b.Waiting); full && b.Lag > 0 {
		w.unfed, grew = max(0, w.unfed+lost), lost > 0
	} else {
		w.unfed = 0
	}
	if w.Backlog, w.notedAt = b, now; b.Waiting == 0 || w.wait() < aim/4 && !full {
		w.since, w.peak, w.steep = now, b.Waiting, false
		return
	}
	if w.pressedAt = now; b.Lag > 0 || b.Hindered {
		w.shortAt = now
	}
	// A few dear inputs give a poor estimate, so those that wait for a core must really have waited.
	waited := b.Lag == 0 || b.Clients > 0 || b.Lag+w.unfed >= tolerated || b.Waiting >= manyInputs && b.Lag >= tolerated/2
	w.rationed = w.rationed || waited && now-w.since >= tolerated && (grew && w.wait() > tolerated || w.perS > 0 && w.wait() > hopeless)
	w.steep = (w.steep || grew) && b.Waiting >= floodInputs && w.perS > 0 && w.wait() > hopeless
}

// wait is how long the cell needs for its backlog.
func (w *watched) wait() time.Duration {
	return w.unfed + time.Duration(float64(w.Waiting)/max(w.perS, leastPerS)*float64(time.Second))
}

func (w *watched) short(now time.Duration) bool { return w.shortAt != 0 && now-w.shortAt < calmFor }

// called reports whether other jobs give the cell most of its work. Its owner is then not the cause.
func (w *watched) called() bool { return 4*w.calls > 3*w.arrivals }

// Own says whose some jobs are.
func (p *Planner) Own(owners map[model.JobID]string) {
	for id, w := range p.cells {
		if owner, known := owners[id.Job()]; known {
			w.owner = owner
		}
	}
}

func (p *Planner) anyRationed() bool {
	for _, w := range p.cells {
		if w.rationed || w.steep {
			return true
		}
	}
	return false
}

// Plan returns the cells to ration, and the jobs whose owners it needs to know. Both are in order.
func (p *Planner) Plan(now time.Duration) (rations []*meshpb.Backlogs_Cell, unowned []model.JobID) {
	maps.DeleteFunc(p.cells, func(_ model.CellID, w *watched) bool { return now-w.pressedAt > calmFor })
	if !p.anyRationed() {
		return nil, nil
	}
	ids, uses, most := slices.Sorted(maps.Keys(p.cells)), map[string]float64{}, 0.0
	for _, id := range ids {
		if w := p.cells[id]; w.owner == "" {
			unowned = append(unowned, id.Job())
		} else if w.short(now) {
			if uses[w.owner] += w.fuelPerS; w.rationed || w.wait() > tolerated {
				most = max(most, uses[w.owner])
			}
		}
	}
	light := func(w *watched) bool { return w.owner != "" && crowdingBy*uses[w.owner] < most }
	crowded := false
	for _, w := range p.cells {
		if light(w) && w.short(now) && w.fuelPerS < ownCore && now-w.since < sparedFor {
			w.rationed, w.steep, crowded = false, false, crowded || w.Lag > 0 && w.notedAt-w.since > aim
		}
	}
	for _, id := range ids {
		if w := p.cells[id]; w.rationed && (w.owner != "" || now-w.since >= 2*tolerated) { // It may turn out to be crowded out.
			rations = append(rations, w.ration(now, !light(w), crowded))
		} else if w.steep && w.owner != "" {
			rations = append(rations, &meshpb.Backlogs_Cell{Cell: uint64(id), TakesPerS: w.perS})
		}
	}
	return rations, slices.Compact(unowned)
}

func (w *watched) ration(now time.Duration, heavy, crowded bool) *meshpb.Backlogs_Cell {
	share := max(0, 1+float64(aim-w.wait())/float64(steer))
	if heavy && crowded && w.short(now) {
		share, w.pressedAt, w.shortAt = min(share, givingWay), now, now
	}
	r := &meshpb.Backlogs_Cell{
		Cell: uint64(w.Cell), PerS: share * max(w.perS, leastPerS), ShortOfCores: w.short(now), TakesPerS: w.perS, Behind: w.wait() > tolerated,
	}
	if w.Lag == 0 && w.Clients == 0 { // Only results wait, and a client may be about to stop them.
		r.PerS = max(r.PerS, leastPerS)
	}
	if r.ShortOfCores && !w.called() && (heavy || w.wait() > hopeless) {
		r.Owner = w.owner
	}
	return r
}
