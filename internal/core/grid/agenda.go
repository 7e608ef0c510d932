package grid

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// maxDescribed is the most windows that are looked through to say what a job waits for.
const maxDescribed = 256

// describeWait adds to a description of a running job what that waits for.
func (g *Grid) describeWait(j *job, info *reprisev1.Job) {
	if j.info.Setback == onHold {
		info.WaitingFor = DescribeSuspension(j.info.Id)
	} else if j.plan != nil {
		info.WaitingFor = g.planWaitsFor(j.plan)
	} else if w := j.firstWaiter(); w != nil {
		info.Queue, info.WaitingFor = g.forecast(w)
	} else if info.WaitingFor = g.pool.WaitingFor(uint64(j.id), hosted{g}); info.WaitingFor == "" {
		info.WaitingFor = g.waitingFor(j)
	}
}

// waitingFor says why a job that has asked for device time has none just now.
func (g *Grid) waitingFor(j *job) string {
	count := 0
	for _, p := range j.parts {
		count += max(p.held.Len(), p.withheld.Len())
		for _, h := range p.devices {
			if r := h.device.firstHeld(); r.part == p && r.status == granted && r.Start <= g.now() {
				return ""
			}
		}
	}
	if count > maxDescribed {
		return fmt.Sprintf("the first of its %d windows", count)
	}
	var next, stalled *reservation
	for _, r := range j.reservations() {
		if r.status == withheld || r.status == suspended {
			stalled = r
		} else if r.status == granted && (next == nil || r.Start < next.Start) {
			next = r
		}
	}
	switch {
	case stalled != nil:
		return g.describeOutage(stalled.device, stalled.fault)
	case next != nil && next.barred():
		return describeHeld(next)
	case next != nil:
		return g.describeQueue(next)
	case j.refusal == reprisev1.Reason_REASON_QUOTA:
		return describeQuota(j)
	}
	return ""
}

func (g *Grid) describeOutage(d *device, fault uint64) string {
	text := fmt.Sprintf("%s to come back from fault %d", d.name, fault)
	if until := d.downUntil(); until > g.now() {
		text += ", expected at " + formatTime(until)
	}
	return text
}

func describeQuota(j *job) string {
	return fmt.Sprintf("quota: project %q has too little device time left", cmp.Or(j.info.Spec.Project, j.info.Owner))
}

func formatTime(t model.Time) string { return time.Unix(0, int64(t)).UTC().Format(time.RFC3339Nano) }

func (g *Grid) describeQueue(r *reservation) string {
	text := fmt.Sprintf("its window on %s at %s", r.device.name, formatTime(r.Start))
	if ahead := r.device.held.Rank(r.Start); ahead > 0 {
		text += fmt.Sprintf(", number %d in the queue", ahead+1)
	}
	wait := spans.Span{Start: g.now(), End: r.Start}
	if slices.ContainsFunc(r.device.maintenance, func(m *journalpb.Maintenance) bool { return wait.Overlaps(spanOf(m)) }) {
		text += ", after maintenance"
	}
	return text
}

// reservations returns what a part holds, and then what it still waits for past its end.
func (p *part) reservations(all []*reservation) []*reservation {
	for _, r := range p.held.All() {
		all = append(all, r)
	}
	for id, r := range p.withheld.All() {
		if _, held := p.held.Get(id); !held {
			all = append(all, r)
		}
	}
	return all
}

func (j *job) reservations() (all []*reservation) {
	for _, p := range j.parts {
		all = p.reservations(all)
	}
	return all
}

// downUntil returns when the device's provider has said that it will be back, or 0.
func (d *device) downUntil() (until model.Time) {
	for _, o := range d.outages {
		if !o.over && !o.forGood() {
			until = max(until, o.until)
		}
	}
	return until
}

func (g *Grid) offeredDevices() []*device {
	return slices.DeleteFunc(slices.Clone(g.allDevices()), func(d *device) bool { return d.retired })
}

func (g *Grid) listDevices() (devices []*reprisev1.Device) {
	for _, d := range g.offeredDevices() {
		provider, _, _ := strings.Cut(d.name, "/")
		info := &reprisev1.Device{
			Name: d.name, Provider: provider, Domain: d.domain, Size: d.size, Gates: d.gates,
			Down: len(d.down) > 0, Reservations: uint32(d.held.Len()), Faults: slices.Clone(d.down),
		}
		if until := d.held.End(); until != 0 {
			info.BookedUntil = timestamp(until)
		}
		if until := d.downUntil(); until > g.now() {
			info.DownUntil = timestamp(until)
		}
		devices = append(devices, info)
	}
	return devices
}

var statusNames = [...]string{voided: "revoked", granted: "granted", withheld: "waiting", suspended: "revoked"}

// timeOf returns a bound of a query. One that is left out, or is past the range of times, excludes nothing or everything.
func timeOf(t *timestamppb.Timestamp, absent model.Time) model.Time {
	const lastSecond = int64(never)/int64(time.Second) - 3
	if t == nil {
		return absent
	}
	return model.Time(min(max(t.Seconds, 0), lastSecond))*model.Time(time.Second) + model.Time(t.Nanos)
}

// listReservations lists by device and then by start. Others' windows show as taken, but not by whom.
func (g *Grid) listReservations(v viewer, q *reprisev1.ListReservationsRequest) (list []*reprisev1.Reservation) {
	devices := g.offeredDevices()
	if q.GetDevice() != "" {
		devices = g.devicesOf(q.GetDevice())
	}
	limit, asked := ListLimit(q.GetLimit()), spans.Span{Start: timeOf(q.GetFrom(), 0), End: timeOf(q.GetUntil(), never)}
	ofJob := map[*device][]*reservation{}
	if j := g.job(model.JobID(q.GetJob())); j != nil && v.sees(j) {
		for _, r := range j.reservations() {
			if r.Overlaps(asked) {
				ofJob[r.device] = append(ofJob[r.device], r)
			}
		}
	}
	for _, d := range devices {
		first, room, reservations := len(list), limit-len(list), ofJob[d]
		if q.GetJob() == 0 {
			reservations = d.overlapping(asked, room)
			list = append(list, d.closures(asked.After(g.now()), room)...)
		}
		slices.SortStableFunc(reservations, func(a, b *reservation) int { return cmp.Compare(a.Start, b.Start) })
		for _, r := range reservations[:min(len(reservations), room)] {
			entry := d.entry(r.Span, statusNames[r.status])
			if r.status == granted && r.barred() {
				entry.State = "held"
			}
			if entry.Borrowed = r.borrowed; v.sees(r.part.job) {
				entry.Job, entry.Part, entry.Id = r.part.job.info.Id, uint32(r.part.cell.Part()), r.id
			}
			list = append(list, entry)
		}
		slices.SortStableFunc(list[first:], func(a, b *reprisev1.Reservation) int { return a.Start.AsTime().Compare(b.Start.AsTime()) })
		if len(list) >= limit {
			return list[:limit]
		}
	}
	return list
}

func (d *device) entry(s spans.Span, state string) *reprisev1.Reservation {
	return &reprisev1.Reservation{Device: d.name, Start: timestamp(s.Start), End: timestamp(s.End), State: state}
}

// overlapping returns the first windows that share an instant with a span.
func (d *device) overlapping(s spans.Span, most int) (windows []*reservation) {
	from := s.Start
	if first, found := d.held.EndingAfter(from); found {
		from = first.Start
	}
	for item := range d.held.From(from) {
		if item.Overlaps(s) {
			windows = append(windows, item.Value)
		}
		if item.Start >= s.End || len(windows) >= most {
			break
		}
	}
	return windows
}

// closures lists what else can stand in a booking's way during a span that has not begun yet.
func (d *device) closures(s spans.Span, most int) (list []*reprisev1.Reservation) {
	for entry := range d.spare.Overlapping(s.After(s.Start + Lead)) {
		if list = append(list, d.entry(entry.Span, "freed")); len(list) == most {
			break
		}
	}
	for _, m := range d.maintenance {
		if spanOf(m).Overlaps(s) {
			list = append(list, d.entry(spanOf(m), "maintenance"))
		}
	}
	if e := d.earmark; e != nil && e.Overlaps(s) {
		list = append(list, d.entry(e.Span, "earmarked"))
	}
	if down := (spans.Span{Start: s.Start, End: d.downUntil()}); down.Length() > 0 && s.Length() > 0 {
		list = append(list, d.entry(down, "down"))
	}
	return list
}
