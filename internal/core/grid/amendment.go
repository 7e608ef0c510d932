package grid

import (
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Amended returns a job's spec after an amendment, or nil if the job has reached its revision already.
func Amended(job *reprisev1.Job, a *journalpb.Amendment) *reprisev1.JobSpec {
	if a.Revision <= job.Revision {
		return nil
	}
	spec := proto.CloneOf(job.Spec)
	spec.Tags, spec.SharedWith, spec.ReadableBy, spec.Hold = a.Tags, a.SharedWith, a.ReadableBy, a.Hold
	return spec
}

// AskedHash stands for the tags, the sharing and the hold that a job had before its first amendment.
func AskedHash(job *reprisev1.Job) uint64 {
	if job.Revision > 0 {
		return job.AskedHash
	}
	return model.Checksum(model.Marshal(&journalpb.Amendment{Tags: job.Spec.GetTags(), SharedWith: job.Spec.GetSharedWith(), ReadableBy: job.Spec.GetReadableBy(), Hold: job.Spec.GetHold()}))
}

// amend leaves a job that the grid has forgotten to the catalog.
func (g *Grid) amend(a *journalpb.Amendment) reprisev1.Reason {
	j := g.job(model.JobID(a.Job))
	switch {
	case model.JobID(a.Job) > g.lastJob:
		return reprisev1.Reason_REASON_MALFORMED
	case !g.mayTurnHold(j, a):
		return reprisev1.Reason_REASON_LATE
	case a.Cover.GetChange() != nil && a.Job != 0:
		return g.amendWithMembers(j, a)
	case j == nil:
		g.out.amendments = append(g.out.amendments, a)
		return accepted
	}
	spec := Amended(j.info, a)
	if spec == nil {
		return reprisev1.Reason_REASON_LATE
	}
	return g.respecify(j, spec, a.Revision)
}

// respecify replaces a job's spec, if its owner has the room.
func (g *Grid) respecify(j *job, spec *reprisev1.JobSpec, revision uint64) reprisev1.Reason {
	charge := priceOf(spec) - priceOf(j.info.Spec)
	if !namesFit(spec.SharedWith) || !namesFit(spec.ReadableBy) || charge > 0 && j.open() && !g.findRoom(j.id, j.account, charge) {
		return reprisev1.Reason_REASON_LIMIT
	}
	g.setSpec(j, spec, revision)
	return accepted
}

func (g *Grid) setSpec(j *job, spec *reprisev1.JobSpec, revision uint64) {
	charge := priceOf(spec) - priceOf(j.info.Spec)
	g.preserveJob(j)
	if j.open() {
		j.account.add(charge)
		g.drawFreed(j)
	} else if g.Rules().CountsBytes() {
		if revision > 0 { // The job was weighed by its size, which is less than the price of what may now be removed.
			charge = max(charge, 0)
		}
		j.weight, g.endedBytes = j.weight+charge, g.endedBytes+charge
	}
	if revision > 0 && (j.info.Parent == 0 || !g.Rules().CoversMembers()) { // No member is submitted again.
		j.info.AskedHash = AskedHash(j.info)
	}
	j.info.Spec, j.info.Revision = spec, revision
	g.touchJob(j)
}

func priceOfTags(tags map[string]string) int64 {
	if len(tags) == 0 {
		return 0
	}
	return int64(nameBytes*len(tags) + proto.Size(&journalpb.Amendment{Tags: tags}))
}
