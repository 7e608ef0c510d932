package grid

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// RetentionName is the name under which the versions of the retention stand, with an empty target.
const RetentionName = "history retention"

// Expired reports whether a job has expired under a horizon. That is for good: the horizon only moves forward, and no hold begins behind it.
func Expired(job *reprisev1.Job, horizon uint64) bool {
	return job.EndEpoch != 0 && job.EndEpoch <= horizon && !job.Spec.GetHold()
}

func (g *Grid) horizonEpoch() uint64 { return g.horizon.GetAt().GetEpoch() }

// changeHorizon returns a new copy to change, since answers and saves share the last.
func (g *Grid) changeHorizon() *journalpb.GridHorizon {
	g.horizon = proto.CloneOf(cmp.Or(g.horizon, new(journalpb.GridHorizon)))
	return g.horizon
}

func (g *Grid) moveHorizon(to *journalpb.HorizonMove) reprisev1.Reason {
	retention := model.Time(g.horizon.GetRetention())
	switch {
	case model.Epoch(to.Epoch) >= g.Epoch():
		return reprisev1.Reason_REASON_MALFORMED
	case to.Epoch <= g.horizonEpoch(), to.ByRetention && (retention == 0 || g.now()-model.Time(to.Time) < retention):
		return reprisev1.Reason_REASON_LATE
	}
	h := g.changeHorizon()
	h.At, h.ChangedEpoch = to, uint64(g.Epoch())
	return accepted
}

func (g *Grid) setRetention(r *journalpb.Retention, _ uint64) reprisev1.Reason {
	if r.Period < 0 {
		return reprisev1.Reason_REASON_MALFORMED
	}
	g.changeHorizon().Retention = r.Period
	return accepted
}

func (g *Grid) noteCollected(changed uint64) {
	if changed > g.horizon.GetCollectedEpoch() && changed <= g.horizon.GetChangedEpoch() {
		g.changeHorizon().CollectedEpoch = changed
	}
}

// mayTurnHold reports whether an amendment comes in time, and notes a release that makes its job expire. j is nil if the job is forgotten.
func (g *Grid) mayTurnHold(j *job, a *journalpb.Amendment) bool {
	end := a.EndsFrom
	if end != 0 && j != nil {
		end = j.info.EndEpoch
	}
	behind := end != 0 && end <= g.horizonEpoch()
	if behind && !a.Hold {
		g.changeHorizon().ChangedEpoch = uint64(g.Epoch())
	}
	return !behind || !a.Hold
}
