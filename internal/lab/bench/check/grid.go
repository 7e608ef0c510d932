package check

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/lab/heirs"
)

// standing is what the grid's log says about a job. Epochs are 0 until they have come.
type standing struct {
	state                   reprisev1.JobState
	closingAt, terminatedAt uint64
	// revoked holds the epoch in which each revoked reservation was, also under its shared id with no part.
	revoked map[reservation]uint64
	// scopes holds the faults whose scope names the job, and whether as affected.
	scopes map[uint64]bool
	// notices counts the faults of which it should be told. One that comes as it finishes may find it gone.
	notices, noticesWhileRunning int64
}

type reservation struct {
	part uint32
	id   uint64
}

type window struct {
	job uint64
	reservation
	start, end int64
}

// gridLog follows the grid's own records, for the checks of scopes and windows.
type gridLog struct {
	*checker
	live    map[uint64]*job
	numbers map[string]int
	// windows holds each device's granted windows that have not ended, in order, and ended its latest that have.
	windows, ended [][]window
	// turns holds those that the providers saw, by device.
	turns map[int][]load.Turn
	// misplaced is the time of the ended windows in which their devices were open for others.
	misplaced int64
	// failedAt holds the time of each device's latest failure.
	failedAt map[int]int64
	// unlogged counts the injected failures that no fault has matched yet, by their devices.
	unlogged map[string]int
	// faults holds the devices of each.
	faults map[uint64]map[int]bool
	// owed are the holders of far windows that a fault has yet to reach, with the epoch by which it must.
	owed map[member]uint64
	// sweeping are the members of groups that a fault must take in its own epoch, which is given.
	sweeping map[member]uint64
	heirs    *heirs.Watch
}

type member struct{ fault, job uint64 }

func (c *checker) checkGrid(ctx context.Context) {
	g := &gridLog{
		checker: c, live: map[uint64]*job{}, numbers: map[string]int{},
		windows: make([][]window, len(c.Plan.Devices)), ended: make([][]window, len(c.Plan.Devices)),
		turns: map[int][]load.Turn{}, failedAt: map[int]int64{}, unlogged: map[string]int{},
		faults: map[uint64]map[int]bool{}, owed: map[member]uint64{}, sweeping: map[member]uint64{}, heirs: heirs.New(),
	}
	for device := range c.Plan.Devices {
		g.numbers[c.Plan.DeviceName(device)] = device
	}
	for _, turn := range c.Outcome.Turns {
		g.turns[turn.Device] = append(g.turns[turn.Device], turn)
	}
	for _, devices := range c.Outcome.Downs {
		var names []string
		for _, device := range devices {
			names = append(names, c.Plan.DeviceName(device))
		}
		g.unlogged[failureKey(names)]++
	}
	req := &reprisev1.LogsRequest{GridOnly: true, FromEpoch: c.Through, Kinds: []string{"job", "reservation", "fault", "scope"}}
	for _, j := range c.jobs {
		req.FromEpoch = min(req.FromEpoch, j.StartEpoch)
	}
	if err := c.read(ctx, req, g.visit); err != nil {
		c.violation(Containment, "reading the grid's log: %v", err)
	}
	g.checkMisplaced(time.Duration(len(c.Plan.Devices)) * c.Plan.Duration())
	for devices, n := range g.unlogged {
		if n > 0 {
			c.violation(Containment, "no fault was logged when %s went down", devices)
		}
	}
	for m, due := range g.owed {
		if closing := c.byID[m.job].closingAt; closing == 0 || closing > due {
			c.violation(Containment, "fault %d leaves out job %d, and does not reach it later", m.fault, m.job)
		}
	}
	for m := range g.sweeping {
		c.violation(Containment, "fault %d leaves out job %d of a group that it reaches", m.fault, m.job)
	}
	for _, m := range g.heirs.Unexplained() {
		if c.byID[m.Job] != nil {
			c.violation(Containment, "job %d is an heir of fault %d, but got none of its time", m.Job, m.Fault)
		}
	}
	for _, j := range c.jobs {
		if j.terminated() && j.terminatedAt == 0 {
			c.violation(Containment, "job %d was terminated, but no fault's scope says so", j.ID)
		}
	}
	if c.verdict.Windows == 0 {
		c.violation(Devices, "the log shows no window")
	}
}

func failureKey(devices []string) string {
	return strings.Join(slices.Sorted(slices.Values(devices)), ", ")
}

func (g *gridLog) visit(block *reprisev1.Block, record *reprisev1.Record) error {
	if err := g.heirs.Observe(model.Time(block.Time.AsTime().UnixNano()), record); err != nil {
		g.violation(Containment, "%v", err)
	}
	switch r := record.Kind.(type) {
	case *reprisev1.Record_Job:
		g.jobEvent(block.Epoch, r.Job)
	case *reprisev1.Record_Reservation:
		g.reservationEvent(block, r.Reservation)
	case *reprisev1.Record_Fault:
		g.fault(block, r.Fault)
	case *reprisev1.Record_Scope:
		g.scopeChange(block, r.Scope)
	}
	return nil
}

func (g *gridLog) jobEvent(epoch uint64, e *reprisev1.JobEvent) {
	j := g.byID[e.Job]
	if j == nil {
		return
	}
	j.state, g.live[j.ID] = e.State, j
	if client.Final(e.State) {
		delete(g.live, j.ID)
	}
	if e.State != reprisev1.JobState_JOB_STATE_RUNNING {
		j.closingAt = cmp.Or(j.closingAt, epoch)
	}
}

func (j *job) enterScope(fault uint64, affected bool) {
	if j.scopes == nil {
		j.scopes = map[uint64]bool{}
	}
	j.scopes[fault] = affected
}

func (g *gridLog) scopeChange(block *reprisev1.Block, change *reprisev1.ScopeChange) {
	j, m := g.byID[change.Job], member{change.Fault, change.Job}
	switch {
	case j == nil:
	case change.Affected != nil:
		named := g.namedLate(g.faults[m.fault], j.ID, change.Affected.ThroughJob)
		if through := g.byID[change.Affected.ThroughJob]; through != nil && !through.scopes[m.fault] {
			named = false
		}
		if !j.scopes[m.fault] {
			g.verdict.Affected++
		}
		g.affect(block, m, change.Affected.Action, named)
	default:
		if j.enterScope(m.fault, false); change.Heir && change.Device == "" && j.Replaces == 0 {
			g.violation(Containment, "job %d is an heir of fault %d, but replaces no job", j.ID, m.fault)
		}
	}
}

func (g *gridLog) reservationEvent(block *reprisev1.Block, e *reprisev1.ReservationEvent) {
	device, ours := g.numbers[e.Device]
	if !ours {
		return
	}
	now, j := block.Time.AsTime().UnixNano(), g.byID[e.Job]
	w := window{e.Job, reservation{e.Part, e.Id}, e.Start, e.End}
	switch e.Kind {
	case reprisev1.ReservationEvent_KIND_GRANTED:
		g.verdict.Windows++
		if g.grant(device, w, now); j != nil && w.end-w.start != int64(g.Plan.Classes[j.Class].WindowMS)*int64(time.Millisecond) {
			g.violation(Devices, "reservation %d of job %d is not one whole window", w.id, w.job)
		}
	case reprisev1.ReservationEvent_KIND_MOVED:
		g.move(device, w, now)
	case reprisev1.ReservationEvent_KIND_REVOKED:
		g.takeBack(device, w, now)
		if j != nil && !j.scopes[e.Fault] {
			g.violation(Containment, "job %d lost reservation %d to fault %d, which does not list it as affected", j.ID, e.Id, e.Fault)
		}
		if j != nil && j.revoked[w.reservation] == 0 {
			if j.revoked == nil {
				j.revoked = map[reservation]uint64{}
			}
			j.revoked[w.reservation] = block.Epoch
			j.revoked[reservation{id: model.SharedReservation(int(e.Part), e.Id)}] = block.Epoch
		}
	case reprisev1.ReservationEvent_KIND_RELEASED, reprisev1.ReservationEvent_KIND_FORFEITED:
		g.keepBegun(device, w, now)
		if held := g.takeBack(device, w, now); held && j != nil && j.closingAt == 0 {
			g.violation(Containment, "job %d lost reservation %d while it was running", j.ID, e.Id)
		}
	}
}

func startOf(w window, start int64) int { return cmp.Compare(w.start, start) }

func (g *gridLog) grant(device int, w window, now int64) {
	g.retire(device, now)
	windows := g.windows[device]
	at, _ := slices.BinarySearchFunc(windows, w.start, startOf)
	if w.start < now || at > 0 && windows[at-1].end > w.start || at < len(windows) && windows[at].start < w.end {
		g.violation(Devices, "reservation %d of job %d overlaps the past or another window on %s", w.id, w.job, g.Plan.DeviceName(device))
	}
	g.windows[device] = slices.Insert(windows, at, w)
}

// move follows a granted window to its new place. One that is withheld or revoked is not in the list.
func (g *gridLog) move(device int, to window, now int64) {
	at := slices.IndexFunc(g.windows[device], func(w window) bool { return w.job == to.job && w.reservation == to.reservation })
	if at < 0 {
		return
	}
	if from := g.windows[device][at]; to.start >= from.start || to.end-to.start != from.end-from.start {
		g.violation(Devices, "reservation %d of job %d moved later, or changed its length", to.id, to.job)
	}
	g.verdict.Moves++
	g.windows[device] = slices.Delete(g.windows[device], at, at+1)
	g.grant(device, to, now)
}

// takeBack ends a window now, and reports whether it was granted and not yet over.
func (g *gridLog) takeBack(device int, w window, now int64) bool {
	at, granted := g.find(device, w)
	if granted {
		g.windows[device] = slices.Delete(g.windows[device], at, at+1)
	}
	return granted && w.end > now
}

// find returns a window's place in its device's list.
func (g *gridLog) find(device int, w window) (at int, granted bool) {
	at, found := slices.BinarySearchFunc(g.windows[device], w.start, startOf)
	return at, found && g.windows[device][at] == w
}

// fault compares the jobs that a fault lists as affected with those that the format's rules name.
func (g *gridLog) fault(block *reprisev1.Block, f *reprisev1.Fault) {
	if grid.IsLapse(f) {
		g.lapse(block, f)
		return
	}
	listed := map[uint64]reprisev1.Action{}
	for _, a := range f.Affected {
		if g.byID[a.Job] != nil {
			listed[a.Job] = a.Action
		}
	}
	failed := map[int]bool{}
	for _, name := range f.Devices {
		if device, ours := g.numbers[name]; ours {
			failed[device] = true
		}
	}
	if len(listed) == 0 && len(failed) == 0 {
		return // it belongs to another user of the cluster
	}
	g.verdict.Faults++
	g.verdict.Affected += len(listed)
	key := failureKey(f.Devices)
	if g.unlogged[key]--; g.unlogged[key] < 0 {
		g.violation(Containment, "fault %d in epoch %d is none of the workload's: %v: %s", f.Id, block.Epoch, f.Reason, f.Detail)
	}

	g.faults[f.Id] = failed
	now := block.Time.AsTime().UnixNano()
	for device := range failed {
		g.failedAt[device] = now
	}
	named, near, all := g.named(failed, listed, now), g.holders(failed, now, now+int64(reachedAtOnce)), g.holders(failed, now, math.MaxInt64)
	// Each epoch's step takes at least one window of every device.
	due := block.Epoch
	for device := range failed {
		due = max(due, block.Epoch+uint64(len(g.windows[device])))
	}
	for id, must := range named {
		switch _, ok := listed[id]; {
		case ok || !must:
		case near[id]:
			g.violation(Containment, "fault %d leaves out job %d", f.Id, id)
		case !all[id]: // A member of a group has a record of its own, unless an earlier fault has terminated it.
			if g.byID[id].terminatedAt == 0 {
				g.sweeping[member{f.Id, id}] = block.Epoch
			}
		default:
			g.owed[member{f.Id, id}] = due
		}
	}
	for id, action := range listed {
		_, ok := named[id]
		g.affect(block, member{f.Id, id}, action, ok)
	}
}

// reachedAtOnce is how far ahead a fault revokes every window in its own epoch. It may take a very long queue in steps.
const reachedAtOnce = time.Minute

// affect follows a fault's action on a job.
func (g *gridLog) affect(block *reprisev1.Block, m member, action reprisev1.Action, named bool) {
	j, want := g.byID[m.job], reprisev1.Action_ACTION_TERMINATE
	if g.Plan.Classes[j.Class].OnFault == workload.Retry {
		want = reprisev1.Action_ACTION_NOTIFY
	}
	if !named || action != want {
		g.violation(Containment, "no rule lets fault %d take %v on job %d", m.fault, action, m.job)
	}
	j.enterScope(m.fault, true)
	if delete(g.owed, m); g.sweeping[m] == block.Epoch {
		delete(g.sweeping, m)
	}
	if action == reprisev1.Action_ACTION_TERMINATE {
		j.terminatedAt = cmp.Or(j.terminatedAt, block.Epoch)
	} else if j.notices++; j.closingAt == 0 {
		j.noticesWhileRunning++
	}
}

// holders returns the live jobs with a window on some devices that is not over, and starts before a time.
func (g *gridLog) holders(devices map[int]bool, now, before int64) map[uint64]bool {
	jobs := map[uint64]bool{}
	for device := range devices {
		for _, w := range g.windows[device] {
			if g.live[w.job] != nil && w.end > now && w.start < before {
				jobs[w.job] = true
			}
		}
	}
	return jobs
}

// named returns the jobs that the rules name when some devices fail. It is true
// for those that must be listed. The others use a device but hold no window on
// it: they are just starting or ending, or still wait after an earlier failure.
func (g *gridLog) named(failed map[int]bool, listed map[uint64]reprisev1.Action, now int64) map[uint64]bool {
	named := map[uint64]bool{}
	for id, j := range g.live {
		if g.uses(j, failed) {
			named[id] = false
		}
	}
	maps.Copy(named, g.holders(failed, now, math.MaxInt64))
	type group struct{ class, owner int }
	groups := map[group]bool{}
	for id := range named {
		_, hit := listed[id]
		if j := g.byID[id]; hit && g.Plan.Classes[j.Class].OnFault == workload.AbortOwner {
			groups[group{j.Class, j.Owner}] = true
		}
	}
	for id, j := range g.live {
		if groups[group{j.Class, j.Owner}] {
			named[id] = true
		}
	}
	return named
}

// namedLate is named for one job that a fault reaches after its first record, perhaps through another of its group.
// An outage reaches thousands so, and none of them may cost a look at every job.
func (g *gridLog) namedLate(failed map[int]bool, id, through uint64) bool {
	j := g.live[id]
	if j == nil {
		return false
	}
	causes := []*job{j}
	if t := g.live[through]; t != nil && t.Class == j.Class && t.Owner == j.Owner && g.Plan.Classes[t.Class].OnFault == workload.AbortOwner {
		causes = append(causes, t)
	}
	if slices.ContainsFunc(causes, func(cause *job) bool { return g.uses(cause, failed) }) {
		return true
	}
	holders := g.holders(failed, 0, math.MaxInt64)
	return slices.ContainsFunc(causes, func(cause *job) bool { return holders[cause.ID] })
}

func (g *gridLog) uses(j *job, devices map[int]bool) bool {
	return slices.ContainsFunc(g.Plan.SlotDevices(j.Class, j.Slot), func(device int) bool { return devices[device] })
}
