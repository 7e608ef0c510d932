package check

import (
	"slices"
	"sort"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
)

const (
	// lapseReach is how far back a lapse may name windows.
	lapseReach = int64(15 * time.Second)
	// leastLoss is less than the grid logs of any window that was opened, and more than every window loses by opening an instant late.
	leastLoss = int64(20 * time.Millisecond)
)

// lapse demands that each listed job uses a listed device. Unless a node fault explains it, the provider must also have seen
// such a job go without its device for much of a window.
// The jobs enter no scope here, so none may be told or lose a reservation in this fault's name.
func (g *gridLog) lapse(block *reprisev1.Block, f *reprisev1.Fault) {
	devices := map[int]bool{}
	for _, name := range f.Devices {
		if device, ours := g.numbers[name]; ours {
			devices[device] = true
		}
	}
	listed := map[uint64]bool{}
	for _, a := range f.Affected {
		j := g.byID[a.Job]
		if j == nil {
			continue
		}
		listed[j.ID] = true
		if !g.uses(j, devices) {
			g.violation(Containment, "no rule lets fault %d list job %d, which uses none of its devices", f.Id, j.ID)
		}
	}
	if len(listed) == 0 {
		return // it belongs to another user of the cluster
	}
	g.verdict.Faults++
	g.verdict.Affected += len(listed)
	if g.NodeFaults {
		return
	}
	now := block.Time.AsTime().UnixNano()
	for device := range devices {
		turns, failedAt := g.turns[device], g.failedAt[device]
		// The grid's calendar is blind to faults, so a lapse also lists the windows that wait for a device that is down.
		wasDown := func(t load.Turn) bool {
			return t.Cell == 0 && t.End-t.Start >= leastLoss && t.Start < failedAt && max(failedAt, now-lapseReach) < t.End
		}
		lost := func(w window) bool { return listed[w.job] && w.lostIn(turns, now) }
		if slices.ContainsFunc(turns, wasDown) || slices.ContainsFunc(g.ended[device], lost) || slices.ContainsFunc(g.windows[device], lost) {
			return
		}
	}
	g.violation(Containment, "fault %d in epoch %d has no cause: no node failed, and its jobs had their windows: %s", f.Id, block.Epoch, f.Detail)
}

// lostIn reports whether the device has lately been idle, or open for other windows, for much of this one.
func (w window) lostIn(turns []load.Turn, now int64) bool {
	var lost int64
	for _, t := range turns {
		if !w.has(t) {
			lost += max(0, min(w.end, t.End, now)-max(w.start, t.Start, now-lapseReach))
		}
	}
	return lost >= min(leastLoss, w.end-w.start)
}

func (w window) has(t load.Turn) bool {
	return uint64(t.Cell.Job()) == w.job && t.Cell.Part() == int(w.part) && t.Reservation == w.id
}

// openForOthers returns for how much of this window its device was open for another. The turns are in order.
func (w window) openForOthers(turns []load.Turn) (total int64) {
	for _, t := range turns[sort.Search(len(turns), func(i int) bool { return turns[i].End > w.start }):] {
		if t.Start >= w.end {
			break
		} else if t.Cell != 0 && !w.has(t) {
			total += max(0, min(w.end, t.End)-max(w.start, t.Start))
		}
	}
	return total
}

// checkMisplaced limits that time as idle time is limited, since either explains a lapse.
func (g *gridLog) checkMisplaced(deviceTime time.Duration) {
	if !g.NodeFaults && float64(g.misplaced) > maxIdleShare*float64(deviceTime) {
		g.violation(Devices, "for %v of %v, over %.0f%%, devices were open for another window than the granted one", time.Duration(g.misplaced), deviceTime, 100*maxIdleShare)
	}
}

// retire takes the windows that are over from a device's list, and keeps those that a lapse may yet name.
func (g *gridLog) retire(device int, now int64) {
	windows, ended := g.windows[device], g.ended[device]
	for ; len(windows) > 0 && windows[0].end <= now; windows = windows[1:] {
		ended = append(ended, windows[0])
		g.misplaced += windows[0].openForOthers(g.turns[device])
	}
	for len(ended) > 0 && ended[0].end <= now-lapseReach {
		ended = ended[1:]
	}
	g.windows[device], g.ended[device] = windows, ended
}

// keepBegun keeps as much of a window that is given up as a lapse may yet name. One that was revoked before had no time to lose.
func (g *gridLog) keepBegun(device int, w window, now int64) {
	if _, granted := g.find(device, w); granted && now-w.start >= min(leastLoss, w.end-w.start) {
		w.end = min(w.end, now)
		g.ended[device] = append(g.ended[device], w)
		g.misplaced += w.openForOthers(g.turns[device])
	}
}
