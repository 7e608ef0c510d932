// Package shares divides a worker's cores among the owners of its busy cells.
//
// A cell's fuel is fixed by the journal, so a worker cannot just run it less: it would fall behind, and the
// epochs' hashes with it. The worker asks for a ceiling on the cell's pace instead, which is journaled and holds from a later
// marker. Nothing is asked until some cell is losing ground. Each worker plans alone, and the lane's leader grants the pace that two copies can keep.
package shares

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/platform/fair"
)

const (
	// Every is how often the loads of busy cells should be noted.
	Every = 25 * time.Millisecond
	// The ceilings aim to keep the cores this busy, which leaves some for catching up.
	busyShare = 0.85
	// A cell is losing ground once it has been over toleratedLag behind, and slower than the clock, at losingNotes in a row.
	// One is not enough: a worker that was paused is behind, but catches up by itself.
	toleratedLag = 20 * time.Millisecond
	losingNotes  = 2
	// A cell with an input for each drivenFuel is driven by them. Its work comes in bursts, as after an election, and a ceiling would only
	// make its messages wait on every copy. It gets one only if it is over drivenLag behind, and has lost ground over all of drivenFor.
	drivenFuel = 50e6
	drivenLag  = 500 * time.Millisecond
	drivenFor  = 5 * time.Second
	// But one that has computed of its own accord for spinningFor would be as busy without its inputs.
	spinningFor = 100 * time.Millisecond
	// One note is enough while the cells that are behind outnumber the cores by swamped to one. Each moment adds fuel that must be run.
	swamped = 2
	// No cell counts as losing unless the cores, or the one that it can use, are this busy.
	saturated = 0.6
	// Ceilings are lowered so as to make up for the lag within catchUpWithin, but to no less than leastCut of a share.
	catchUpWithin = time.Second
	leastCut      = 1.0 / 8
	// A ceiling is sent again when it is off by worthChanging, and well before it lapses.
	worthChanging = 0.15
	renewAfter    = cell.CeilingLife / 3
	// leastNewcomer lets a light job begin at once, however short the cores are.
	leastNewcomer = 20
	// It is lifted when the cell has not needed it for liftAfter. A cell that became busy within that time, and is now
	// driven, has only had a costly start. Its ceiling is lifted at once, or its first messages would wait.
	liftAfter = time.Second
	// An owner whose cells get less than crowded cores each may start no more.
	crowded = 0.01
	// Fuel that seems to take over slowestFuel nanoseconds was timed on a thread that had no core.
	slowestFuel = 5
	// memory is the time over which the cost of a cell's fuel is averaged.
	memory = 500 * time.Millisecond
)

// Ceiling is the pace that a cell should keep to. 0 lifts the one before.
type Ceiling struct {
	Cell       model.CellID
	Millicores int
}

// Planner belongs to one goroutine.
type Planner struct {
	cores    float64
	cells    map[model.CellID]*busyCell
	owners   map[model.JobID]string
	crowding []string
	pressed  []string
}

type busyCell struct {
	shard.Standing
	firstNotedAt, notedAt time.Duration
	// cores is what it has used of late. Its fuel has taken that many nanoseconds.
	cores, fuel, nanoseconds float64
	inputs                   float64
	losing                   int
	// slipping says that it lost ground by its last note, which followed no pause of the worker.
	slipping bool
	// It has been over drivenLag behind since behindSince, when it was at behindAt. overrun says that it has not gained since.
	behindSince time.Duration
	behindAt    model.Time
	overrun     bool
	// short says that the worker cannot keep up with it.
	short bool
	// share is the cores that it is due.
	share float64

	sent             int
	sentAt, neededAt time.Duration
}

// New returns the planner of that many cores.
func New(cores int) *Planner {
	return &Planner{cores: float64(cores), cells: map[model.CellID]*busyCell{}, owners: map[model.JobID]string{}}
}

// Cores returns how many there are to divide.
func (p *Planner) Cores() int { return int(p.cores) }

// Note takes the load of a cell since it was last noted.
func (p *Planner) Note(now time.Duration, load shard.Standing) {
	c := p.cells[load.Cell]
	if c == nil {
		c = &busyCell{Standing: load, firstNotedAt: now, notedAt: now - Every}
		p.cells[load.Cell] = c
	}
	elapsed := max(now-c.notedAt, time.Millisecond)
	if c.losing++; load.Lag <= toleratedLag || time.Duration(load.At-c.At) >= elapsed {
		c.losing = 0
	}
	c.slipping = c.losing > 0 && elapsed <= 2*Every
	kept := math.Exp(-float64(elapsed) / float64(memory))
	c.fuel, c.nanoseconds = kept*c.fuel+float64(load.AwayFuel), kept*c.nanoseconds+float64(load.AwayTime)
	c.inputs = kept*c.inputs + float64(load.Inputs)
	if span := now - c.behindSince; load.Lag <= drivenLag || c.behindSince == 0 || span >= drivenFor {
		c.overrun = load.Lag > drivenLag && c.behindSince != 0 && time.Duration(load.At-c.behindAt) < span
		c.behindSince, c.behindAt = now, load.At
	}
	c.Standing, c.notedAt, c.cores = load, now, (c.cores+min(1, float64(load.AwayTime)/float64(elapsed)))/2
}

// Own says whose a job is. Until then, it counts as an owner of its own.
func (p *Planner) Own(job model.JobID, owner string) { p.owners[job] = owner }

// Unowned lists the jobs whose owners Plan needs to know.
func (p *Planner) Unowned() (jobs []model.JobID) {
	if !p.short() {
		return nil
	}
	for id := range p.cells {
		if _, known := p.owners[id.Job()]; !known {
			jobs = append(jobs, id.Job())
		}
	}
	slices.Sort(jobs)
	return slices.Compact(jobs)
}

// Crowding lists the owners who should start no more jobs.
func (p *Planner) Crowding() []string { return p.crowding }

// Pressed lists the owners whose busy cells want more than their share, in order. Their new jobs should begin slowly.
func (p *Planner) Pressed() []string { return p.pressed }

// NewcomerMillicores returns a pace for those jobs that is in keeping with the highest of the ceilings.
func (p *Planner) NewcomerMillicores() (millicores int) {
	for _, c := range p.cells {
		millicores = max(millicores, c.sent)
	}
	return max(millicores, leastNewcomer)
}

// Slowed returns how many cells have a ceiling from this worker.
func (p *Planner) Slowed() (n int) {
	for _, c := range p.cells {
		if c.sent > 0 {
			n++
		}
	}
	return n
}

// short marks the cells that the worker cannot keep up with, and reports whether there are any, or any ceilings.
func (p *Planner) short() (any bool) {
	var millicores int // whole numbers, so that the order of a map does not matter
	var behind float64
	for _, c := range p.cells {
		if millicores += int(1000 * c.cores); c.slipping && !c.driven() {
			behind++
		}
	}
	for _, c := range p.cells {
		losing := c.overrun || c.losing >= losingNotes && !c.driven()
		c.short = losing && (c.cores >= saturated || float64(millicores) >= 1000*saturated*p.cores) ||
			c.slipping && !c.driven() && behind > swamped*p.cores
		any = any || c.short || c.sent > 0
	}
	return any
}

func (c *busyCell) driven() bool { return c.inputs*drivenFuel > c.fuel && c.Spinning < spinningFor }

// needsCeiling spares a driven cell that keeps up, whatever its share. The others make room for it.
// Its mailbox would keep it at a ceiling for good, so it has one only while this copy is behind.
func (c *busyCell) needsCeiling() bool {
	return c.share < c.demand() && (c.short || c.sent > 0 && c.Lag > drivenLag || !c.driven())
}

// demand is the cores that a cell would use.
func (c *busyCell) demand() float64 {
	if c.short || c.Hindered && (c.sent > 0 || !c.driven()) || c.sent > 0 && c.Lag > toleratedLag {
		return 1
	}
	return min(c.cores, busyShare)
}

// owing is the cores that a cell needs to run the epochs that it is behind by. What it has had of late says too little, if it is being starved.
func (c *busyCell) owing() float64 {
	if c.Ceiling == 0 {
		return 1
	}
	return max(c.cores, float64(c.Ceiling)/1000*c.cost())
}

// cost is the nanoseconds that a cell's fuel takes, which is only roughly one.
func (c *busyCell) cost() float64 {
	if c.fuel > 0 && c.nanoseconds > 0 {
		return min(c.nanoseconds/c.fuel, slowestFuel)
	}
	return 1
}

// Plan returns the ceilings to journal now.
func (p *Planner) Plan(now time.Duration) (changes []Ceiling) {
	p.forget(now)
	if p.crowding, p.pressed = nil, nil; !p.short() {
		return nil
	}
	cells := slices.SortedFunc(maps.Values(p.cells), func(a, b *busyCell) int { return cmp.Compare(a.Cell, b.Cell) })
	p.divide(cells)
	var shares, owed float64
	for _, c := range cells {
		if c.needsCeiling() {
			shares, owed = shares+c.share, owed+min(1, c.owing()*c.Lag.Seconds()/catchUpWithin.Seconds())
		}
	}
	for _, c := range cells {
		wanted := c.sent
		if c.needsCeiling() {
			cut := max(leastCut, 1-owed/shares)
			if c.driven() {
				cut = max(cut, busyShare) // what it does not run now waits in its mailbox
			}
			wanted, c.neededAt = c.millicores(c.share*cut), now
		} else if now-c.neededAt > liftAfter || c.driven() && now-c.firstNotedAt < liftAfter {
			wanted = 0
		}
		if math.Abs(float64(wanted-c.sent)) > worthChanging*float64(c.sent) || wanted > 0 && now-c.sentAt > renewAfter {
			c.sent, c.sentAt = wanted, now
			changes = append(changes, Ceiling{c.Cell, wanted})
		}
	}
	return changes
}

// millicores returns the pace at which the cell would use that many cores.
func (c *busyCell) millicores(cores float64) int {
	return int(max(1, min(1000*cores/c.cost(), cell.FullPace)))
}

// forget lets the cells that have gone quiet count for nothing, and drops them once their ceilings are lifted.
func (p *Planner) forget(now time.Duration) {
	jobs := map[model.JobID]bool{}
	for id, c := range p.cells {
		if quiet := now - c.notedAt; quiet > liftAfter && c.sent == 0 {
			delete(p.cells, id)
			continue
		} else if quiet > 10*Every {
			c.slipping = false
			c.cores, c.losing, c.Hindered, c.Lag, c.overrun, c.behindSince = 0, 0, false, 0, false, 0
		}
		jobs[id.Job()] = true
	}
	maps.DeleteFunc(p.owners, func(job model.JobID, _ string) bool { return !jobs[job] })
}

// divide gives each owner an equal share of the cores, and each of its cells an equal share of that. What one does not want goes to the others.
func (p *Planner) divide(cells []*busyCell) {
	type owner struct {
		name string
		job  model.JobID // while the name is unknown
	}
	var owners []owner
	owned := map[owner][]*busyCell{}
	for _, c := range cells {
		o := owner{name: p.owners[c.Cell.Job()]}
		if o.name == "" {
			o.job = c.Cell.Job()
		}
		if owned[o] == nil {
			owners = append(owners, o)
		}
		owned[o] = append(owned[o], c)
	}
	demands, totals := make([][]float64, len(owners)), make([]float64, len(owners))
	for i, o := range owners {
		for _, c := range owned[o] {
			demand := min(c.demand(), busyShare)
			demands[i], totals[i] = append(demands[i], demand), totals[i]+demand
		}
	}
	each := fair.Level(totals, busyShare*p.cores)
	for i, o := range owners {
		share := min(fair.Level(demands[i], each), busyShare)
		for _, c := range owned[o] {
			c.share = share
		}
		if share < crowded && o.name != "" {
			p.crowding = append(p.crowding, o.name)
		}
		if share < busyShare && o.name != "" && slices.ContainsFunc(owned[o], (*busyCell).needsCeiling) {
			p.pressed = append(p.pressed, o.name)
		}
	}
	slices.Sort(p.pressed)
}
