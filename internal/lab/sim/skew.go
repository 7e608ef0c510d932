package sim

import (
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/lane/balance"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// One seed in skewedEvery has skewedLanes lanes, of which some are heavy.
	skewedEvery = 9
	skewedLanes = 4
	// steerLife is how long the grid heeds a Steer.
	steerLife = model.Time(3 * time.Second)
	// staleAfter is the age of its NewSince at which the grid drops a submission.
	staleAfter = model.Time(10 * time.Minute)
)

func (w *world) skewed() bool { return w.seed%skewedEvery == skewedEvery-2 }

// skew has the first lane, and any others that were founded with the same leader, report a load that would take too long to simulate. It also sets how to judge that.
func (w *world) skew(settings *lane.Settings) {
	if !w.skewed() {
		return
	}
	limits := balance.Limits{Patience: 300 * time.Millisecond}.OrDefaults()
	heavy := func(lane uint32) bool {
		return int(lane) < len(w.topology.Lanes) && w.topology.Lanes[lane].Replicas[0] == w.topology.Lanes[1].Replicas[0]
	}
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.LaneReport); ok && heavy(m.Lane) && !w.healed {
			if m.Bytes = uint64(limits.BytesPerS * w.net.Now().Seconds()); m.Lane == 1 {
				m.Millicores = uint32(limits.Millicores)
			}
		}
		return true
	})
	settings.Limits, settings.Cores = limits, 1
}

// checkSteering holds the jobs' numbers against the journal's word of load. A number may be skipped only
// for a lane that has a turn to give up, and such a lane gets no job that another could take.
func (w *world) checkSteering(p *past) {
	jobs := map[string]*reprisev1.Job{}
	for _, j := range w.client.jobs {
		jobs[j.id] = j.job
	}
	for _, job := range p.jobs {
		if ofFlood(job) {
			jobs[job.RequestId] = job
		}
	}
	var passes []uint32
	var until model.Time
	var last model.JobID
	number := func(job *reprisev1.Job, lanes int, now model.Time) model.JobID {
		parts, due := int(max(1, job.Spec.GetParts())), last+1
		if now < until && parts < lanes {
			passes = append(passes, make([]uint32, max(0, lanes-len(passes)))...)
			for ; passes[model.CellOf(due, 0, lanes).Lane()-1] > 0; due++ {
				passes[model.CellOf(due, 0, lanes).Lane()-1]--
				w.result.Coverage.Steered++
			}
			if w.rules.SteersEveryPart() {
				due = clearOfSilentLanes(due, parts, lanes, passes)
			}
		}
		return due
	}
	var schedule *reprisev1.Job
	var open model.Epoch
	var second model.Time
	for _, in := range p.inputs[model.ControlLane] {
		if in.Kind != model.KindControl {
			continue
		}
		// A study's schedule takes a number at the first undoubted seal of each second.
		for ; open < in.in; open++ {
			if schedule == nil || uint64(open) < schedule.StartEpoch {
				continue
			}
			if now := p.times[open-1] / model.Time(time.Second); uint64(open) == schedule.StartEpoch {
				second = now
			} else if now > second && !p.doubted[open-1] {
				second, last = now, number(schedule, p.lanes[open-1], p.times[open-1])
			}
		}
		control, now := must[journalpb.Control](in.Body), p.times[in.in-1]
		if steer := control.GetSteer(); steer != nil {
			if passes, until = steer.Passes, now+steerLife; !slices.Contains(passes, 0) {
				w.violated(Progress, "in epoch %d, every lane is to be passed over: %v", in.in, passes)
			}
		}
		if id := schedule.GetId(); id == control.GetCancel() || id == control.GetFinish() {
			schedule = nil
		}
		job := jobs[control.GetSubmit().GetRequestId()]
		// A submission that waited through a long stop takes no number. Its retry does.
		since := model.Time(control.GetSubmit().GetNewSince())
		if job == nil || model.JobID(job.Id) <= last || since != 0 && since <= now-staleAfter {
			continue
		}
		if job.Spec.GetSchedule() != nil {
			schedule = job
		}
		due := number(job, int(job.Lanes), now)
		if last = model.JobID(job.Id); last != due {
			w.violated(Replay, "job number %d in epoch %d: skipped is %t, but the journal leaves the lanes these turns to give up: %v", min(last, due), in.in, last > due, passes)
		}
		last += model.JobID(job.Spec.GetArray().GetSize() * (1 + job.Spec.GetArray().GetRetries()))
	}
}

// clearOfSilentLanes returns the first number from the given one that puts no part in a silent lane, or else that one.
func clearOfSilentLanes(first model.JobID, parts, lanes int, passes []uint32) model.JobID {
	for job := first; job < first+model.JobID(lanes); job++ {
		sound := true
		for part := range parts {
			sound = sound && passes[model.CellOf(job, part, lanes).Lane()-1] <= math.MaxInt32
		}
		if sound {
			return job
		}
	}
	return first
}
