package replay

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
)

// guesses knows which ends in a run without a fault would be guesses. That run has only the inputs of the real one. So once a job
// has changed, its devices seem to stay silent and its windows to close early, and its clients say what they said of the fault.
type guesses struct {
	// misled has the changed jobs that have met any of that, and ends those whose end may rest on it.
	misled, ends map[model.JobID]bool
	// all is set if crossings are kept, since a job then reports its real end to the grid.
	all bool
}

var outsideKinds = record.OfKinds(record.KindDelivery, record.KindReservation, record.KindSent)

// noteBlock takes the imagined records of a job that has changed.
func (g *guesses) noteBlock(job model.JobID, block []byte) error {
	for packed := range record.All(block) {
		if g.misled[job] {
			break
		} else if !outsideKinds.WantsKind(packed.Kind()) {
			continue
		}
		r, err := packed.Decode()
		if err != nil {
			return err
		} else if restsOnOutside(r) {
			g.misled[job] = true
		}
	}
	return nil
}

func restsOnOutside(r *reprisev1.Record) bool {
	switch delivery := r.GetDelivery(); delivery.GetKind() {
	case reprisev1.MessageKind_MESSAGE_KIND_CLIENT, reprisev1.MessageKind_MESSAGE_KIND_FINISH, reprisev1.MessageKind_MESSAGE_KIND_TIMEOUT:
		return true
	case reprisev1.MessageKind_MESSAGE_KIND_RESULT:
		return delivery.Error != reprisev1.Reason_REASON_UNSPECIFIED
	}
	return r.GetSent().GetReservation() != 0 || r.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_ENDED
}

// noteJob takes an imagined state of a job that has changed. Only its first end counts, as later states only amend that.
func (g *guesses) noteJob(job *reprisev1.Job) {
	id, spec := model.JobID(job.Id), job.Spec
	if _, ended := g.ends[id]; ended || job.State < reprisev1.JobState_JOB_STATE_SUCCEEDED {
		return
	}
	tied := job.Parent != 0 || job.Unstarted || spec.GetGroup() != "" || spec.GetServes() != "" || len(spec.GetLinks())+len(spec.GetAfter()) > 0
	g.ends[id] = g.all || g.misled[id] || job.State == reprisev1.JobState_JOB_STATE_CANCELLED ||
		len(g.misled) > 0 && (tied || job.State == reprisev1.JobState_JOB_STATE_TERMINATED)
}

// StateWithout returns a changed job's state without the fault. It is running if the replay cannot tell how the job would have ended.
func (c *Containment) StateWithout(job model.JobID) reprisev1.JobState {
	if c.guessed[job] {
		return reprisev1.JobState_JOB_STATE_RUNNING
	}
	return c.Imagined[job].GetState()
}
