package judge

import (
	"cmp"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/heirs"
)

// scopes is what the grid has logged about faults.
type scopes struct {
	members map[member]bool
	// terminatedAt holds the epoch of the first fault that terminated each job.
	terminatedAt map[uint64]uint64
	// outages counts the faults by their devices.
	outages map[string]int
}

type member struct{ fault, job uint64 }

func devicesKey(devices []string) string {
	return strings.Join(slices.Sorted(slices.Values(devices)), ", ")
}

// checkScopes demands that whatever a fault visibly did to a job, the fault's record had named that job.
func (j *judge) checkScopes() {
	s := scopes{map[member]bool{}, map[uint64]uint64{}, map[string]int{}}
	records := map[uint64]int{}
	var largest uint64
	j.checkEndings()
	for _, e := range j.Log {
		records[e.Epoch]++
		if f := e.Record.GetFault(); f != nil {
			s.add(e.Epoch, f)
			if j.verdict.Faults++; int(f.Revoked) > j.verdict.MostRevoked {
				j.verdict.MostRevoked, largest = int(f.Revoked), e.Epoch
			}
		}
		if change := e.Record.GetScope(); change != nil {
			s.members[member{change.Fault, change.Job}] = true
			if change.Affected.GetAction() == terminate {
				s.terminatedAt[change.Job] = cmp.Or(s.terminatedAt[change.Job], e.Epoch)
			}
		}
	}
	j.verdict.MostRecords = records[largest]
	for _, e := range j.Log {
		j.checkEffect(&s, &e)
	}
	j.checkHeirs()
	for _, devices := range j.Outages {
		s.outages[devicesKey(devices)]--
		j.expect(trace.Containment, s.outages[devicesKey(devices)] >= 0, "no fault was logged when %s went down", devicesKey(devices))
	}
	for id, end := range j.final {
		if job := j.jobs[id]; job != nil {
			asked := end.State == reprisev1.JobState_JOB_STATE_SUCCEEDED && job.Finished || end.State == reprisev1.JobState_JOB_STATE_CANCELLED && job.Cancelled
			j.expect(trace.Containment, asked || s.terminatedAt[id] != 0, "job %d ended as %v, which no request or scope explains", id, end.State)
		}
	}
}

// checkEndings demands that a job is terminated only for its own failure, its own devices, or its group's.
// Nothing else is a cause: not a node's death, a drain, or what other jobs hold.
func (j *judge) checkEndings() {
	failed := map[uint64]bool{}
	for _, e := range j.Log {
		if own := e.Record.GetEscalation(); own.GetAction() == terminate && own.Fault == 0 {
			failed[e.Job] = true
		}
		for _, a := range e.Record.GetFault().GetAffected() {
			if a.Action == terminate && a.ThroughJob == 0 && j.jobs[a.Job] != nil {
				j.expect(trace.Containment, a.Revoked > 0 || failed[a.Job], "job %d was terminated for no failure of its own: %v", a.Job, e.Record)
			}
		}
	}
}

func (j *judge) checkHeirs() {
	watch := heirs.New()
	for _, e := range j.Log {
		if e.Job == 0 && e.Record.GetReservation() != nil || e.Record.GetFault() != nil || e.Record.GetScope() != nil {
			err := watch.Observe(model.Time(e.Time), e.Record.Record)
			j.expect(trace.Containment, err == nil, "in epoch %d, %v", e.Epoch, err)
		}
	}
}

func (s *scopes) add(epoch uint64, f *reprisev1.Fault) {
	if !grid.IsLapse(f) {
		s.outages[devicesKey(f.Devices)]++
	}
	for _, a := range f.Affected {
		s.members[member{f.Id, a.Job}] = true
		if a.Action == terminate {
			s.terminatedAt[a.Job] = cmp.Or(s.terminatedAt[a.Job], epoch)
		}
	}
}

func (j *judge) checkEffect(s *scopes, e *trace.Entry) {
	effect := member{job: e.Job}
	switch r := e.Record.Kind.(type) {
	case *reprisev1.Record_Delivery:
		if at := s.terminatedAt[e.Job]; at != 0 {
			j.expect(trace.Delivery, e.Epoch < at, "job %d was terminated in epoch %d, and took a message in %d", e.Job, at, e.Epoch)
		}
		if r.Delivery.Kind == reprisev1.MessageKind_MESSAGE_KIND_FAULT {
			effect.fault = r.Delivery.Sender
		}
	case *reprisev1.Record_Escalation:
		effect.fault = r.Escalation.Fault
	case *reprisev1.Record_Reservation:
		effect = member{r.Reservation.Fault, cmp.Or(e.Job, r.Reservation.Job)}
	case *reprisev1.Record_Job:
		effect = member{r.Job.Fault, cmp.Or(e.Job, r.Job.Job)}
	}
	if effect.fault != 0 && j.jobs[effect.job] != nil {
		j.expect(trace.Containment, s.members[effect], "fault %d acted on job %d, which is outside its scope: %v", effect.fault, effect.job, e.Record)
	}
}

func (j *judge) checkWhatIfs() {
	for _, w := range j.WhatIfs {
		j.expect(trace.Containment, w.Problem == "" && w.Compared > 0 && len(w.Breaches) == 0,
			"test %d without fault %d compared %d jobs, and these changed: %v %s", w.Test, w.Fault, w.Compared, w.Breaches, w.Problem)
	}
}
