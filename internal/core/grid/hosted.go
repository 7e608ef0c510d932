package grid

import (
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// host makes a job's script, if it has one, wait for a runner.
func (g *Grid) host(j *job) {
	if needs := j.info.Spec.Hosting; needs != nil {
		g.pool.Add(uint64(j.id), j.info.Owner, needs)
	}
}

// hosted is the grid as hosting.Jobs.
type hosted struct{ g *Grid }

func (h hosted) Standing(id uint64) (running, setBack bool) {
	j := h.g.job(model.JobID(id))
	return j != nil && j.info.State == reprisev1.JobState_JOB_STATE_RUNNING, j != nil && j.loss != 0 && (j.info.Setback == notSetBack || j.info.Setback == onHold)
}

func (h hosted) Rules() rules.Set { return h.g.Rules() }

func (h hosted) Log(p *reprisev1.Placement) {
	act := &reprisev1.Act{Kind: "placement", Subject: fmt.Sprint("job ", p.Job), Placement: p}
	h.g.record(&reprisev1.Record{Kind: &reprisev1.Record_Act{Act: act}})
}
