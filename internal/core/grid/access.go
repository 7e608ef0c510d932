package grid

import (
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Visible reports whether a researcher may see a job. An empty viewer is an operator.
func Visible(job *reprisev1.Job, viewer string) bool {
	return viewer == "" || job.GetOwner() == viewer || slices.Contains(job.GetSpec().GetSharedWith(), viewer)
}

// RedactFault returns a fault with only the jobs that a viewer may see, or nil
// if its scope has none of them. Exposed devices and shares would show what others have
// booked and for whom, and the detail of a job's own fault is that job's error, so they go too.
func RedactFault(f *reprisev1.Fault, visible func(job uint64) bool) *reprisev1.Fault {
	keep := func(jobs []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(jobs), func(job uint64) bool { return !visible(job) })
	}
	shown := &reprisev1.Fault{
		Id: f.Id, Epoch: f.Epoch, At: f.At, Reason: f.Reason, Devices: f.Devices, Revoked: f.Revoked, FreedRoom: f.FreedRoom,
		Joined: keep(f.Joined), Heirs: keep(f.Heirs), ExposedJobs: keep(f.ExposedJobs), ExpectedEnd: f.ExpectedEnd, EndedAt: f.EndedAt,
	}
	for _, a := range f.Affected {
		if visible(a.Job) {
			entry := &reprisev1.Affected{Job: a.Job, Action: a.Action, Revoked: a.Revoked}
			if a.ThroughJob != 0 && visible(a.ThroughJob) {
				entry.ThroughJob = a.ThroughJob
			}
			shown.Affected = append(shown.Affected, entry)
		}
	}
	count := len(shown.Affected) + len(shown.Joined) + len(shown.Heirs)
	if count == 0 {
		return nil
	}
	if count == len(f.Affected)+len(f.Joined)+len(f.Heirs) {
		shown.ExposedDevices, shown.ExposedShares = f.ExposedDevices, f.ExposedShares
	}
	if len(f.Devices) > 0 || len(f.Affected) > 0 && visible(f.Affected[0].Job) {
		shown.Detail = f.Detail
	}
	return shown
}

func (g *Grid) share(s *journalpb.Share) reprisev1.Reason {
	j := g.job(model.JobID(s.Job))
	if j == nil {
		return reprisev1.Reason_REASON_JOB_ENDED
	}
	names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(j.info.Spec.SharedWith, s.With))))
	charge := priceOfNames(names) - priceOfNames(j.info.Spec.SharedWith)
	if !namesFit(names) || charge > 0 && j.live() && !g.findRoom(j.id, j.account, charge) {
		return reprisev1.Reason_REASON_LIMIT
	}
	if !slices.Equal(names, j.info.Spec.SharedWith) {
		g.preserveJob(j)
		if j.live() {
			j.account.add(charge)
			g.drawFreed(j)
		} else if g.Rules().CountsBytes() {
			j.weight, g.endedBytes = j.weight+charge, g.endedBytes+charge
		}
		// Earlier outcomes and answers share the old message.
		j.info.Spec = proto.CloneOf(j.info.Spec)
		j.info.Spec.SharedWith = names
		g.touchJob(j)
	}
	return accepted
}

// grantToken never reuses an id, so a grant that is repeated cannot undo a revocation.
func (g *Grid) grantToken(t *journalpb.Token) reprisev1.Reason {
	if t.Id == "" || len(t.Hash) != sha256.Size || t.User == "" && !t.Operator || !namesFit([]string{t.Id, t.User}) {
		return reprisev1.Reason_REASON_MALFORMED
	}
	if _, taken := g.tokens.Get(t.Id); !taken {
		g.setToken(t)
		g.out.tokensChanged = true
	}
	return accepted
}

func (g *Grid) revokeToken(id string) {
	if t, known := g.tokens.Get(id); known && !t.Revoked {
		// Earlier answers to queries share the old message.
		t = proto.CloneOf(t)
		t.Revoked = true
		g.setToken(t)
		g.out.tokensChanged = true
	}
}
