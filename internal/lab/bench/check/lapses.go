package check

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
)

// lapseReach is how far back a lapse may name windows.
const lapseReach = int64(15 * time.Second)

// lapse demands that each listed job uses a listed device. Unless a node fault explains it, the provider must also have seen a
// device stand idle in such a job's window, whose results then count against the limit on idle time.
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
	now := block.Time.AsTime().UnixNano()
	seen := func(gap load.Gap) bool {
		lostIt := func(w window) bool { return listed[w.job] && w.lostTo(gap, now) }
		// The grid's calendar is blind to faults, so a lapse also lists the windows that wait for a device that is down.
		failedAt := g.failedAt[gap.Device]
		wasDown := gap.Start < failedAt && max(failedAt, now-lapseReach) < gap.End
		return wasDown || slices.ContainsFunc(g.ended[gap.Device], lostIt) || slices.ContainsFunc(g.windows[gap.Device], lostIt)
	}
	explained := g.NodeFaults
	for device := range devices {
		explained = explained || slices.ContainsFunc(g.gaps[device], seen)
	}
	if !explained {
		g.violation(Containment, "fault %d in epoch %d has no cause: no node failed, and no device stood idle in its jobs' windows: %s", f.Id, block.Epoch, f.Detail)
	}
}

// lostTo reports whether a gap took much of the window lately. Every window opens an instant late, so the gap before it always takes a little.
func (w window) lostTo(gap load.Gap, now int64) bool {
	return min(w.end, gap.End, now)-max(w.start, gap.Start, now-lapseReach) >= min(int64(load.ShortestGap), w.end-w.start)
}

// retire takes the windows that are over from a device's list, and keeps those that a lapse may yet name.
func (g *gridLog) retire(device int, now int64) {
	windows, ended := g.windows[device], g.ended[device]
	for ; len(windows) > 0 && windows[0].end <= now; windows = windows[1:] {
		ended = append(ended, windows[0])
	}
	for len(ended) > 0 && ended[0].end <= now-lapseReach {
		ended = ended[1:]
	}
	g.windows[device], g.ended[device] = windows, ended
}
