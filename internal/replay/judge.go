package replay

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// judge keeps the score of a containment test. A job is excused only from the
// epoch in which it enters the scope or is reached, never for an earlier change.
type judge struct {
	faultID uint64
	fault   *reprisev1.Fault
	// jobs holds those that are live until the fault, and from then on, all.
	jobs    map[model.JobID]bool
	excuses map[model.JobID]string
	changes map[model.JobID]Change
	heirs   heirs
	guesses guesses
	// latest holds each of those jobs as the actual and the imagined grid last described it.
	latest [2]map[model.JobID]*reprisev1.Job
	// exposure is nil if crossings are kept, since nothing can spread then.
	exposure *exposure
}

func newJudge(fault uint64, test Test, actual *grid.Grid) *judge {
	j := &judge{faultID: fault, jobs: map[model.JobID]bool{}, excuses: map[model.JobID]string{}, changes: map[model.JobID]Change{}}
	j.latest = [2]map[model.JobID]*reprisev1.Job{{}, {}}
	j.guesses = guesses{misled: map[model.JobID]bool{}, ends: map[model.JobID]bool{}, all: test == KeepCrossings}
	j.heirs = heirs{inScope: j.inScope, bequests: map[model.JobID]bool{}}
	if test == DeriveCrossings {
		j.exposure = newExposure(actual, j.excuses)
	}
	for page := (&reprisev1.ListJobsRequest{LiveOnly: true}); ; {
		jobs := actual.Query(&journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: page}}).Jobs
		if len(jobs) == 0 {
			return j
		}
		j.noteHeirs(0, jobs)
		j.noteJobs(jobs)
		j.noteLatest(jobs, jobs)
		page.Before = jobs[len(jobs)-1].Id
	}
}

func (j *judge) noteJobs(jobs []*reprisev1.Job) {
	for _, job := range jobs {
		id := model.JobID(job.Id)
		switch {
		case job.EndEpoch != 0 && j.fault == nil:
			delete(j.jobs, id)
		case !j.jobs[id] && (job.EndEpoch == 0 || job.State == reprisev1.JobState_JOB_STATE_REFUSED):
			j.jobs[id] = true
		}
		if j.exposure != nil {
			j.exposure.noteJob(job)
		}
	}
}

func (j *judge) noteLatest(actual, imagined []*reprisev1.Job) {
	for run, jobs := range [][]*reprisev1.Job{actual, imagined} {
		for _, job := range jobs {
			if id := model.JobID(job.Id); j.jobs[id] {
				j.latest[run][id] = job
			} else {
				delete(j.latest[run], id)
			}
		}
	}
}

func (j *judge) noteRequests(in *model.Input) {
	if j.exposure != nil && in.Kind == model.KindCrossing {
		j.exposure.noteRequests(in)
	}
}

func (j *judge) noteArrival(in *model.Input) {
	if j.exposure != nil && in.Kind == model.KindCrossing {
		j.exposure.noteArrival(in)
	}
}

func (j *judge) inScope(id model.JobID) bool {
	why := j.excuses[id]
	return why != "" && why != excuseExposed && why != excuseCrowded
}

func (j *judge) excuse(id uint64, why string) {
	if !j.inScope(model.JobID(id)) {
		j.excuses[model.JobID(id)] = why
	}
}

// noteHeirs takes the jobs that have changed in an epoch, before noteJobs has.
func (j *judge) noteHeirs(epoch model.Epoch, jobs []*reprisev1.Job) {
	for _, job := range oldestFirst(jobs) {
		if made := model.Epoch(job.StartEpoch) == epoch && !j.jobs[model.JobID(job.Id)]; made && j.heirs.includes(job) {
			j.excuse(job.Id, "heir")
		}
		j.heirs.noteArray(job)
	}
}

// endEpoch takes what the two grids decided in an epoch, and the cells that differed.
func (j *judge) endEpoch(epoch model.Epoch, actual, imagined *grid.Outcome, changedCells []model.CellID) error {
	for _, f := range actual.Faults {
		if f.Id != j.faultID || j.fault == nil && f.Epoch != uint64(epoch) {
			continue
		}
		j.fault = f
		for _, a := range f.Affected {
			j.excuse(a.Job, "affected")
		}
		for _, id := range f.Joined {
			j.excuse(id, "joined")
		}
		for _, id := range f.Heirs {
			j.excuse(id, "heir")
		}
	}
	for _, late := range actual.LateHeirs {
		if late.Fault == j.faultID {
			j.excuse(late.Job, "heir")
		}
	}
	j.noteHeirs(epoch, actual.Jobs)
	j.noteJobs(actual.Jobs)
	j.noteLatest(actual.Jobs, imagined.Jobs)

	var runs [2][]*reprisev1.Record
	for i, outcome := range []*grid.Outcome{actual, imagined} {
		var err error
		if runs[i], err = record.Decode(outcome.Records); err != nil {
			return err
		}
	}
	was, would := recordsByJob(runs[0]), recordsByJob(runs[1])
	if j.exposure != nil {
		j.exposure.noteCrowded(crowdedUnalike(actual.Crowded, imagined.Crowded, was, would))
		j.exposure.noteMembers(epoch, slices.Concat(actual.Jobs, imagined.Jobs))
		j.exposure.notePayers(slices.Concat(actual.Jobs, imagined.Jobs))
		j.exposure.spread(slices.Concat(runs[0], runs[1]))
	}
	for _, id := range changedCells {
		j.noteChange(id.Job(), epoch)
	}
	for _, run := range []map[model.JobID][]byte{was, would} {
		for id := range run {
			if !bytes.Equal(was[id], would[id]) {
				j.noteChange(id, epoch)
			}
		}
	}
	return nil
}

// crowdedUnalike returns the jobs that met the limit of the grid's room in either run, but for those that the grid has treated alike in both.
func crowdedUnalike(actual, imagined []model.JobID, was, would map[model.JobID][]byte) []model.JobID {
	surplus := map[model.JobID]int{}
	for _, id := range actual {
		surplus[id]++
	}
	for _, id := range imagined {
		surplus[id]--
	}
	return slices.DeleteFunc(slices.Concat(actual, imagined), func(id model.JobID) bool { return surplus[id] == 0 && bytes.Equal(was[id], would[id]) })
}

// noteImagined follows endEpoch. It takes the blocks of the imagined cells, and the jobs that the imagined grid has changed.
func (j *judge) noteImagined(digests []model.CellDigest, blocks [][]byte, jobs []*reprisev1.Job) error {
	for i, digest := range digests {
		if _, changed := j.changes[digest.Cell.Job()]; changed {
			if err := j.guesses.noteBlock(digest.Cell.Job(), blocks[i]); err != nil {
				return err
			}
		}
	}
	for _, job := range jobs {
		if _, changed := j.changes[model.JobID(job.Id)]; changed {
			j.guesses.noteJob(job)
		}
	}
	return nil
}

func (j *judge) noteChange(id model.JobID, epoch model.Epoch) {
	if _, seen := j.changes[id]; !seen {
		j.changes[id] = Change{Job: id, Epoch: epoch, Excuse: j.excuses[id]}
	}
}

// recordsByJob sorts the grid's records by the job that each is about. A job's
// share of a fault is its own entry among the affected.
func recordsByJob(records []*reprisev1.Record) map[model.JobID][]byte {
	byJob := map[model.JobID][]byte{}
	add := func(id uint64, r *reprisev1.Record) {
		if id != 0 {
			byJob[model.JobID(id)] = record.Append(byJob[model.JobID(id)], r)
		}
	}
	for _, r := range records {
		cell := model.CellID(r.GetSent().GetCell())
		if rejection := r.GetRejection(); rejection.GetKind() == reprisev1.MessageKind_MESSAGE_KIND_MESSAGE {
			cell = cmp.Or(cell, model.CellID(rejection.GetSender()))
		}
		add(cmp.Or(r.GetReservation().GetJob(), r.GetJob().GetJob(), r.GetScope().GetJob(), uint64(cell.Job())), r)
		for _, a := range r.GetFault().GetAffected() {
			share := &reprisev1.Fault{Id: r.GetFault().Id, Reason: r.GetFault().Reason, Affected: []*reprisev1.Affected{a}}
			add(a.Job, &reprisev1.Record{Kind: &reprisev1.Record_Fault{Fault: share}})
		}
	}
	return byJob
}

func (j *judge) verdict() *Containment {
	c := &Containment{Fault: j.fault, Actual: j.latest[0], Imagined: j.latest[1], guessed: j.guesses.ends}
	for id := range j.jobs {
		if j.excuses[id] == "" {
			c.Compared++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(j.changes)) {
		c.Changed = append(c.Changed, j.changes[id])
	}
	return c
}
