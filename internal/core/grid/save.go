package grid

import (
	"bytes"
	"encoding/binary"

	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// stateFormat is the version of the saved state.
const stateFormat = 1

// Save returns the state at the latest seal. Equal histories give equal bytes,
// whatever was saved and loaded on the way. Buffered inputs are not included.
func (g *Grid) Save() []byte {
	return g.SaveWith(func(steps []func()) {
		for _, step := range steps {
			step()
		}
	})
}

// chunkJobs cuts the jobs into runs that take a few milliseconds each to save.
func chunkJobs(jobs []*job) (chunks [][]*job) {
	const windowsPerJob, windowsPerStep = 16, 16 << 10
	first, weight := 0, 0
	for i, j := range jobs {
		weight += windowsPerJob
		for _, p := range j.parts {
			weight += p.held.Len()
		}
		if weight >= windowsPerStep || i == len(jobs)-1 {
			chunks, first, weight = append(chunks, jobs[first:i+1]), i+1, 0
		}
	}
	return chunks
}

// SaveWith is Save for a caller with several cores. run must call each step once, in any order or all at once.
func (g *Grid) SaveWith(run func(steps []func())) []byte {
	var steps []func()
	devices := make([]*journalpb.GridDevice, g.devices.Len())
	for i, d := range g.devices.Values() {
		d.index, devices[i] = i, d.save()
		steps = d.appendSpanSteps(steps, devices[i], g.Rules())
	}
	// Messages that are joined end to end read as one.
	chunks := chunkJobs(g.jobs.Values())
	pieces := make([][]byte, 1+len(chunks))
	for i, jobs := range chunks {
		steps = append(steps, func() { pieces[1+i] = saveJobs(jobs, g.now()) })
	}
	run(steps)
	pieces[0] = g.saveAllButJobs(devices)
	return bytes.Join(pieces, nil)
}

func (d *device) appendSpanSteps(steps []func(), saved *journalpb.GridDevice, set rules.Set) []func() {
	if !set.SharesFreedTime() {
		return append(steps, func() {
			saved.Calendar, saved.Spare, saved.Voided = packSpans(&d.calendar), packSpans(&d.spare), packSpans(&d.voided)
		})
	}
	return append(steps, func() { saved.PackedSpare = d.spare.Pack() }, func() { saved.PackedVoided = d.voided.Pack() })
}

func saveJobs(jobs []*job, now model.Time) []byte {
	state, packer := new(journalpb.GridState), reservationPacker{now: now}
	for _, j := range jobs {
		state.Jobs = append(state.Jobs, j.save(&packer))
	}
	return model.Marshal(state)
}

func (g *Grid) saveAllButJobs(devices []*journalpb.GridDevice) []byte {
	state := &journalpb.GridState{
		Format: stateFormat, Epoch: uint64(g.Epoch()), Time: int64(g.now()), LastInput: g.lastInput, LastJob: uint64(g.lastJob),
		Programs: g.programs.Values(), Tokens: g.tokens.Values(), Projects: g.projects.Values(),
		Admissions: g.admissions, Pressure: g.pressure.save(), Devices: devices,
	}
	if g.Rules() != (rules.Set{}) {
		state.Semantics = g.Rules().Version()
	}
	for _, a := range g.agents.Values() {
		state.Agents = append(state.Agents, &journalpb.GridAgent{
			Node: uint32(a.node), Incarnation: a.incarnation, AppliedSeq: a.appliedSeq, Provider: a.provider,
		})
	}
	for _, j := range g.ended {
		state.Ended = append(state.Ended, uint64(j.id))
	}
	state.SpentRequests = make([]byte, 0, spentRequestBytes*len(g.spentRequests))
	for _, spent := range g.spentRequests {
		state.SpentRequests = append(state.SpentRequests, spent.key[:]...)
		state.SpentRequests = binary.LittleEndian.AppendUint64(state.SpentRequests, uint64(spent.job))
		state.SpentRequests = binary.LittleEndian.AppendUint64(state.SpentRequests, uint64(spent.expires))
	}
	for _, f := range g.faults.Values() {
		state.Faults = append(state.Faults, &journalpb.GridFault{Fault: f.info, KeepUntil: int64(f.keepUntil)})
	}
	return model.Marshal(state)
}

func (d *device) save() *journalpb.GridDevice {
	saved := &journalpb.GridDevice{
		Name: d.name, Domain: d.domain, Size: d.size, Agent: uint32(d.agent.node), Retired: d.retired, Down: d.down,
		Maintenance: d.maintenance,
		LookAt:      int64(d.lookAt), LeftStart: int64(d.left.Start), LeftEnd: int64(d.left.End), OfferWithheld: d.offerWithheld,
	}
	if d.offered != nil {
		saved.Offered = int64(d.offered.Start)
	}
	for _, o := range d.outages {
		saved.Outages = append(saved.Outages, &journalpb.GridOutage{
			Fault: o.fault, Until: int64(o.until), Reached: int64(o.reached), Restored: int64(o.restored), Extent: int64(o.extent), Over: o.over,
		})
	}
	return saved
}

const spentRequestBytes = len(requestKey{}) + 8 + 8

func (j *job) save(packer *reservationPacker) *journalpb.GridJob {
	if j.encodedInfo == nil {
		j.encodedInfo = model.Marshal(j.info)
	}
	saved := &journalpb.GridJob{
		Info: j.encodedInfo, Serving: j.serving,
		Finishing: j.finishing, Drained: j.drained, Stopped: j.stopped, Failed: j.failed, Verdict: j.verdict,
		TerminatedBy: j.terminatedBy, Prepaid: int64(j.prepaid), Refusal: j.refusal, Weight: j.weight,
	}
	for _, id := range j.links {
		saved.Links = append(saved.Links, uint64(id))
	}
	for _, p := range j.parts {
		var clearing *journalpb.GridClearing
		if c := p.clearing; c != nil {
			clearing = &journalpb.GridClearing{Forfeit: c.forfeit, Ended: c.ended}
		}
		saved.Parts = append(saved.Parts, &journalpb.GridPart{
			Ended: p.ended, Idle: p.idle, Deferred: p.deferred, Reservations: packer.pack(p), Borrows: p.borrows, Plans: p.plans, Clearing: clearing,
		})
	}
	return saved
}

func packSpans(l *spans.Set) (packed []int64) {
	for entry := range l.Overlapping(spans.Always()) {
		packed = append(packed, int64(entry.Start), int64(entry.End), int64(entry.Label))
	}
	return packed
}

// The varints of one saved reservation, in order. Reservations are most of the
// state, so they are not messages of their own.
const (
	fieldID = iota
	fieldDevice
	// fieldStart counts from the time of the seal.
	fieldStart
	fieldLength
	fieldFlags
	fieldEpoch
	fieldFault
	fieldCharged
	fieldChargedSince
	fieldCount
)

// The bits of fieldFlags.
const (
	flagBorrowed = 1 << iota
	flagSupervised
	flagMovable
	flagSpread
	statusShift = iota
	_           // the status takes two bits
	flagStated  = 1 << iota
	flagAwaited
	flagKept
	flagDelayed
	// flagAsked says that one more varint follows.
	flagAsked
	flagsEnd
	statusMask = 3
)

func flagIf(set bool, flag int64) int64 {
	if set {
		return flag
	}
	return 0
}

type reservationPacker struct {
	now     model.Time
	buf     []byte
	scratch []*reservation
	copies  []reservation
}

func (w *reservationPacker) pack(p *part) []byte {
	// Saving waits mostly for memory. Copying first lets those waits overlap.
	w.scratch, w.copies = p.reservations(w.scratch[:0]), w.copies[:0]
	for _, r := range w.scratch {
		w.copies = append(w.copies, *r)
	}
	buf := w.buf
	for i := range w.copies {
		r := &w.copies[i]
		fields := [fieldCount]int64{
			fieldID: int64(r.id), fieldDevice: int64(r.device.index), fieldStart: int64(r.Start - w.now), fieldLength: int64(r.Length()),
			fieldFlags: int64(r.status) << statusShift, fieldEpoch: int64(r.epoch), fieldFault: int64(r.fault),
			fieldCharged: r.charged, fieldChargedSince: r.chargedSince,
		}
		fields[fieldFlags] |= flagIf(r.borrowed, flagBorrowed) | flagIf(r.supervised, flagSupervised) | flagIf(r.movable, flagMovable) |
			flagIf(r.spread, flagSpread) | flagIf(r.stated, flagStated) | flagIf(r.awaited, flagAwaited) | flagIf(r.kept, flagKept) |
			flagIf(r.delayed, flagDelayed) | flagIf(r.asked != 0, flagAsked)
		for _, v := range fields {
			buf = binary.AppendVarint(buf, v)
		}
		if r.asked != 0 {
			buf = binary.AppendUvarint(buf, r.asked)
		}
	}
	packed := buf[len(w.buf):]
	w.buf = buf
	return packed
}
