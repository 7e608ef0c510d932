package grid

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// hit is what a fault does to one job.
type hit struct {
	job *job
	// id is the job's, for sorting.
	id     model.JobID
	action reprisev1.Action
	// lost are the job's holdings that the fault voids, device by device.
	lost []*reservation
	few  [8]*reservation // room for lost
	// from is the time up to which the job could use them.
	from model.Time
	// through is the job whose policy reached this one, which holds nothing that failed.
	through model.JobID
	// own says that the fault arose in this job.
	own bool
	// aborts says that the fault has reached its whole group.
	aborts bool
}

// shorten cuts text to a limit without splitting a character.
func shorten(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.Clone(strings.ToValidUTF8(text[:limit], ""))
}

// revoke voids windows from some time on, and applies the policy of each job that holds one.
// Holdings that an earlier fault voided count too, so that no fault's scope
// depends on another's.
func (g *Grid) revoke(f *fault, lost []*reservation, from model.Time) {
	f.info.Revoked = uint32(len(lost))
	g.strike(f, g.hitsOf(lost, from))
}

// revokeMore is revoke for windows that an earlier fault has only now reached.
func (g *Grid) revokeMore(id uint64, lost []*reservation) {
	f, known := g.faults.Get(id)
	if !known {
		return
	}
	f.info.Revoked += uint32(len(lost))
	hits := g.hitsOf(lost, 0)
	g.strikeMore(f, hits)
	g.sweepGroups(f, hits)
}

// strikeMore is strike for a fault that has been logged. Each job gets a record of its own.
func (g *Grid) strikeMore(f *fault, hits []*hit) {
	g.touchFault(f)
	// Snapshots share the list and its entries.
	f.info.Affected = slices.Clone(f.info.Affected)
	places := make(map[uint64]int, len(f.info.Affected))
	for i, a := range f.info.Affected {
		places[a.Job] = i
	}
	for _, h := range hits {
		h.job.hit = nil
		more := &reprisev1.Affected{Job: uint64(h.job.id), Action: h.action, Revoked: uint32(len(h.lost)), ThroughJob: uint64(h.through)}
		if i, listed := places[more.Job]; listed {
			a := f.info.Affected[i]
			f.info.Affected[i] = &reprisev1.Affected{Job: a.Job, Action: max(a.Action, more.Action), Revoked: a.Revoked + more.Revoked, ThroughJob: a.ThroughJob}
		} else {
			f.info.Affected = append(f.info.Affected, more)
		}
		change := &reprisev1.ScopeChange{Fault: f.info.Id, Job: more.Job, Affected: more}
		if len(h.lost) > 0 {
			change.Device = h.lost[0].device.name
		}
		if !f.scope[more.Job] {
			g.enterScope(f, h.job)
		}
		g.record(&reprisev1.Record{Kind: &reprisev1.Record_Scope{Scope: change}})
		g.act(f, h)
	}
}

// hitsOf returns what the loss of some windows does to their holders and to those jobs' groups.
func (g *Grid) hitsOf(lost []*reservation, from model.Time) []*hit {
	// Finding a holder waits for memory twice. In a loop of their own, those waits overlap.
	holders := make([]*job, len(lost))
	for i, r := range lost {
		holders[i] = r.part.job
	}
	var hits []*hit
	for i, r := range lost {
		j := holders[i]
		h := j.hit
		if h == nil {
			h = &hit{job: j, id: j.id, action: reprisev1.Action_ACTION_NOTIFY, from: from}
			h.lost = h.few[:0]
			j.hit = h
			hits = append(hits, h)
		}
		// Every agent starts anew after a restore, which must not cost a job the windows that are held for it.
		if j.policy != reprisev1.OnFault_ON_FAULT_RETRY && !r.overtaken {
			h.action = reprisev1.Action_ACTION_TERMINATE
		}
		h.lost = append(h.lost, r)
	}
	slices.SortFunc(hits, func(a, b *hit) int { return cmp.Compare(a.id, b.id) })
	return g.reachGroups(hits)
}

// shed terminates a job for which a worker has no room. The job's group is spared: whether this
// fault arises depends on earlier ones, and so it must reach no job that they did not.
func (g *Grid) shed(id uint64, worker model.NodeID, s *journalpb.Shed) reprisev1.Reason {
	if j := g.job(model.JobID(s.Job)); j != nil && j.live() && !j.stopped && id != g.omitted {
		f := g.newFault(id, reprisev1.Reason_REASON_LIMIT, fmt.Sprintf(
			"%s ran out of memory: its jobs may hold %d KiB together, and this one was among the largest with %d KiB; "+
				"hold less, or ask for more workers or a higher node_memory_mib", worker, s.Share>>10, s.Bytes>>10))
		g.strike(f, []*hit{{job: j, action: reprisev1.Action_ACTION_TERMINATE}})
	}
	return accepted
}

// divergence logs that a copy was outvoted. No process is acted on, since the
// copies that agreed go on; the job is listed so that its owner can see it.
func (g *Grid) divergence(id uint64, d *journalpb.Divergence) {
	if len(d.Sends) > 0 {
		g.mismatch(id, d)
		return
	}
	if id == g.omitted {
		return
	}
	what := fmt.Sprintf("%s was outvoted on lane %d shard %d", model.NodeID(d.Worker), d.Lane, d.Shard)
	if d.Unbalanced {
		what = "a copy sent wrong crossings before it could be compared"
	}
	f := g.newFault(id, reprisev1.Reason_REASON_DIVERGENCE, fmt.Sprintf("%s, epochs %d to %d", what, d.FromEpoch, d.ThroughEpoch))
	if j := g.job(model.CellID(d.Cell).Job()); j != nil {
		f.info.Affected = []*reprisev1.Affected{{Job: j.info.Id}}
		g.enterScope(f, j)
	}
	g.record(f.record())
}

// strike logs a fault's scope, and then acts on every job in it.
func (g *Grid) strike(f *fault, hits []*hit) {
	affected := make([]reprisev1.Affected, len(hits))
	f.info.Affected, f.scope = make([]*reprisev1.Affected, len(hits)), make(map[uint64]bool, len(hits))
	for i, h := range hits {
		affected[i] = reprisev1.Affected{Job: uint64(h.job.id), Action: h.action, Revoked: uint32(len(h.lost)), ThroughJob: uint64(h.through)}
		f.info.Affected[i], h.job.hit = &affected[i], nil
	}
	// The fault's record comes first in the block, though only the loop completes it. With one
	// pass over the jobs, each is fetched from memory once.
	g.record(nil)
	place := len(g.out.otherRecords) - 1
	for some := range slices.Chunk(hits, warmBatch) {
		g.warmHits(some)
		for _, h := range some {
			g.enterScope(f, h.job)
			g.act(f, h)
		}
	}
	g.out.otherRecords[place].record = f.record()
	g.sweepGroups(f, hits)
}

func (g *Grid) act(f *fault, h *hit) {
	g.notify(f, h)
	if h.action == reprisev1.Action_ACTION_TERMINATE {
		g.terminate(f, h)
	}
}

// notify revokes a job's windows and tells its parts. If every holder is
// supervised and the job goes on, the parts that hold none hear nothing.
func (g *Grid) notify(f *fault, h *hit) {
	wholeJob := h.action == reprisev1.Action_ACTION_TERMINATE || len(h.lost) == 0
	notice := &g.out.notice
	revoked, kept, devices := g.out.revoked[:len(h.job.parts)], g.out.kept[:len(h.job.parts)], g.out.devices[:0]
	var holds [model.MaxParts]bool
	receipts := g.out.receipts[:len(h.job.parts)]
	for _, r := range h.lost {
		part := r.part.cell.Part()
		holds[part], wholeJob = true, wholeJob || !r.supervised
		if len(devices) == 0 || devices[len(devices)-1] != r.device.name {
			devices = append(devices, r.device.name)
		}
		receipts[part] = g.addReceipt(receipts[part], r, h.from)
		told := g.interrupt(f, r, h.action == reprisev1.Action_ACTION_TERMINATE)
		if told {
			revoked[part] = append(revoked[part], r.id)
		}
		if told && r.status == suspended {
			kept[part] = append(kept[part], r.id)
		}
	}
	g.out.devices = devices
	common, own := g.noticeDevices(h, devices)
	for i, p := range h.job.parts {
		named := common
		if own != nil {
			named = slices.Concat(common, own[i])
		}
		if wholeJob || holds[i] {
			*notice = journalpb.FaultNotice{
				Fault: f.info.Id, Reason: f.info.Reason, Action: h.action, Started: f.started,
				Devices: named, Revoked: revoked[i], Kept: kept[i], WholeJob: wholeJob, Lost: g.refundFor(f, h, p, receipts[i]), Abort: g.abortFor(f, h),
			}
			g.send(p, g.encode(faultField, notice), h.action == reprisev1.Action_ACTION_TERMINATE)
		}
		revoked[i], kept[i], receipts[i] = revoked[i][:0], kept[i][:0], nil
	}
}

// noticeDevices divides the devices on which a job has lost windows into those that every
// part hears of, and if there are more, those that each hears of because it has lost one there.
func (g *Grid) noticeDevices(h *hit, devices []string) (common []string, own [][]string) {
	switch {
	case !g.Rules().ShortensNotices():
		return devices[:min(len(devices), maxAgentDevices)], nil
	case h.action == reprisev1.Action_ACTION_TERMINATE:
		return nil, nil
	}
	n, bytes := 0, 0
	for ; n < len(devices) && (bytes < noticeBytes || len(h.job.parts) == 1); n++ {
		bytes += len(devices[n])
	}
	if n == len(devices) {
		return devices, nil
	}
	own = make([][]string, len(h.job.parts))
	for _, r := range h.lost[slices.IndexFunc(h.lost, func(r *reservation) bool { return r.device.name == devices[n] }):] {
		if names := &own[r.part.cell.Part()]; len(*names) == 0 || (*names)[len(*names)-1] != r.device.name {
			*names = append(*names, r.device.name)
		}
	}
	return devices[:n], own
}

// interrupt does to one window what a fault does, and reports whether its cell must hear of it.
func (g *Grid) interrupt(f *fault, r *reservation, jobEnds bool) (news bool) {
	g.preserve(r.part)
	o, was := r.device.outageOf(f.info.Id), r.status
	f.keepUntil = max(f.keepUntil, r.End)
	// This also replaces a fault that withheld the window, which without this one might have been granted.
	// A loss strikes only usable windows, and which those are depends on other faults, so it replaces none.
	if (was != voided || o != nil) && (r.fault == 0 || f.info.Id != r.part.job.loss) {
		r.fault, r.delayed = f.info.Id, false
	}
	comesBack := o != nil && !o.forGood() && !jobEnds
	if comesBack {
		o.extent = max(o.extent, r.Start+1)
	}
	if comesBack && was == withheld {
		return false // it goes on waiting
	}
	g.unshare(r, true)
	if g.takeBack(r); comesBack && was != voided {
		r.status = suspended
	}
	event := r.event(reprisev1.ReservationEvent_KIND_REVOKED, f.info.Reason)
	event.Fault = f.info.Id
	g.recordReservationEvent(r.part, event)
	return r.status != was
}

// terminate marks a job whose parts have been told to end. Its windows stay in
// the calendar until the parts forfeit them.
func (g *Grid) terminate(f *fault, h *hit) {
	j := h.job
	g.markFreedRoom(f)
	if g.preserveJob(j); !slices.Contains(j.terminatedBy, f.info.Id) {
		j.terminatedBy = append(j.terminatedBy, f.info.Id)
	}
	if j.stopped {
		return
	}
	j.stopped, j.failed, j.info.Reason = true, h.own, f.info.Reason
	switch {
	case h.own:
		j.info.Error = f.info.Detail
	case len(h.lost) > 0 && f.info.Id != j.loss:
		j.info.Error = fmt.Sprintf("fault %d revoked its time on %s", f.info.Id, h.lost[0].device.name)
	case h.through == 0:
		j.info.Error = f.info.Detail
	default:
		j.info.Error = fmt.Sprintf("fault %d terminated job %d of the same group", f.info.Id, h.through)
	}
	g.setState(j, reprisev1.JobState_JOB_STATE_TERMINATING, f.info.Id)
}
