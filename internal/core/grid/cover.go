package grid

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// An amendment of an array or a schedule covers its members. The grid changes those that it holds, and the catalog lays the change over the others when it reads them.

// coveredBytes of ended members are changed in the grid. It forgets the older ones. This is part of the semantics.
const coveredBytes = 1 << 20

// AmendmentOf returns a job's next revision, which may share the job's tags and names. A name that is given twice gets the lesser right.
func AmendmentOf(job *reprisev1.Job, change *reprisev1.AmendJobRequest) *journalpb.Amendment {
	spec := job.Spec
	next := &journalpb.Amendment{
		Job: job.Id, Revision: job.Revision + 1, Tags: spec.GetTags(), SharedWith: spec.GetSharedWith(), ReadableBy: spec.GetReadableBy(), Hold: spec.GetHold(),
	}
	if len(change.Tags)+len(change.RemoveTags) > 0 {
		next.Tags = nil
		proto.Merge(next, &journalpb.Amendment{Tags: spec.GetTags()})
		proto.Merge(next, &journalpb.Amendment{Tags: change.Tags})
		for _, name := range change.RemoveTags {
			delete(next.Tags, name)
		}
	}
	if len(change.SharedWith)+len(change.ReadableBy)+len(change.Unshare) > 0 {
		next.SharedWith = Without(slices.Concat(next.SharedWith, change.SharedWith), change.ReadableBy, change.Unshare)
		next.ReadableBy = Without(slices.Concat(Without(next.ReadableBy, change.SharedWith), change.ReadableBy), change.Unshare)
	}
	if change.Hold != nil && *change.Hold != next.Hold {
		next.Hold, next.EndsFrom = !next.Hold, max(job.StartEpoch, job.EndEpoch, 1)
	}
	return next
}

// Without returns the names that are in none of some other lists, sorted and each once.
func Without(names []string, others ...[]string) []string {
	gone := slices.Concat(others...)
	slices.Sort(gone)
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool {
		_, found := slices.BinarySearch(gone, name)
		return found
	})
}

// Covering returns the amendment that a member gets from one of its parent's, which it has yet to have.
func Covering(member *reprisev1.Job, cover *journalpb.Cover) *journalpb.Amendment {
	return covering(member, cover, AmendmentOf(member, cover.Change))
}

// covering takes the tags and names from like.
func covering(member *reprisev1.Job, cover *journalpb.Cover, like *journalpb.Amendment) *journalpb.Amendment {
	hold := member.Spec.GetHold()
	if cover.Change.Hold != nil {
		hold = *cover.Change.Hold && !Expired(member, cover.Horizon)
	}
	// The member's revision rises with its parent's, so that a slow change to the member cannot undo this one.
	return &journalpb.Amendment{
		Revision: member.Revision + cover.Revision - member.ParentRevision, Tags: like.Tags, SharedWith: like.SharedWith, ReadableBy: like.ReadableBy, Hold: hold,
	}
}

// CoverHash tells the amendment that took a revision from its rivals, which may leave the parent just the same. It is 0 if it covers nothing.
func CoverHash(a *journalpb.Amendment) uint64 {
	if a.Cover.GetChange() == nil {
		return 0
	}
	return model.Checksum(model.Marshal(a.Cover.Change))
}

// amendWithMembers changes all or none. parent is nil if the grid has forgotten it.
func (g *Grid) amendWithMembers(parent *job, a *journalpb.Amendment) reprisev1.Reason {
	cover := &journalpb.Cover{Revision: a.Revision, Change: a.Cover.Change, Horizon: g.horizonEpoch()}
	var changes []respecified
	if parent != nil {
		if changes = []respecified{{parent, Amended(parent.info, a), a.Revision}}; changes[0].spec == nil {
			return reprisev1.Reason_REASON_LATE
		}
	}
	members, older := g.coverMembers(a.Job, cover)
	changes = append(changes, members...)
	var charge int64
	var payer *account
	for _, c := range changes {
		if c.job.open() {
			charge, payer = charge+priceOf(c.spec)-priceOf(c.job.info.Spec), c.job.account
		}
	}
	if !namesFit(a.SharedWith) || !namesFit(a.ReadableBy) || charge > 0 && !g.findRoom(model.JobID(a.Job), payer, charge) {
		return reprisev1.Reason_REASON_LIMIT
	}
	for _, c := range changes {
		if g.setSpec(c.job, c.spec, c.revision); c.job != parent {
			c.job.info.ParentRevision = a.Revision
		} else {
			parent.info.CoverHash = CoverHash(a)
		}
	}
	for _, j := range older {
		g.forgetJob(j)
	}
	if len(older) > 0 {
		g.ended = slices.DeleteFunc(g.ended, func(j *job) bool { return j.info.Parent == a.Job && g.job(j.id) == nil })
	}
	if hold := cover.Change.Hold; hold != nil && !*hold && cover.Horizon != 0 {
		g.changeHorizon().ChangedEpoch = uint64(g.Epoch()) // Any member may have ended behind it.
	}
	passed := proto.CloneOf(a)
	passed.Cover, g.out.amendments = cover, append(g.out.amendments, passed)
	return accepted
}

type respecified struct {
	job      *job
	spec     *reprisev1.JobSpec
	revision uint64
}

// coverMembers changes nothing. It returns what becomes of the members that the grid keeps, newest first, and those that it is to forget.
func (g *Grid) coverMembers(parent uint64, cover *journalpb.Cover) (kept []respecified, older []*job) {
	var last *reprisev1.JobSpec
	var like *journalpb.Amendment
	room := int64(coveredBytes)
	g.jobs.Reverse(func(id model.JobID, j *job) bool {
		switch spec := j.info.Spec; {
		case j.info.Parent != parent || j.info.ParentRevision >= cover.Revision:
		case !j.open() && room < 0:
			older = append(older, j)
		default:
			if last == nil || !markedAlike(spec, last) {
				last, like = spec, AmendmentOf(j.info, cover.Change)
			}
			next := covering(j.info, cover, like)
			if kept = append(kept, respecified{j, Amended(j.info, next), next.Revision}); !j.open() {
				room -= j.weight + int64(proto.Size(next))
			}
		}
		return uint64(id) > parent
	})
	return kept, older
}

func markedAlike(a, b *reprisev1.JobSpec) bool {
	return slices.Equal(a.SharedWith, b.SharedWith) && slices.Equal(a.ReadableBy, b.ReadableBy) && proto.Equal(&journalpb.Amendment{Tags: a.Tags}, &journalpb.Amendment{Tags: b.Tags})
}

// ListedFaults is the most that a job lists of its faults.
const ListedFaults = maxJobFaults

// OmitsFaults reports whether a job may be the heir of faults whose scopes do not name it. An heir gets only those that its source
// still lists. If that list was full, so is its own, and so are those of its members and heirs.
func OmitsFaults(job *reprisev1.Job) bool {
	return len(job.Faults) >= ListedFaults && (len(job.Spec.GetAfter()) > 0 || job.Spec.GetArray().GetRetryOf() != 0 || job.Parent != 0)
}

// exposeMember follows the start of a member that has its array's faults.
func (g *Grid) exposeMember(j *job) {
	for _, id := range j.info.Faults {
		if f, known := g.faults.Get(id); known {
			before := len(f.exposedJobs) + len(f.exposedShares)
			if g.expose(f, j); len(f.exposedJobs)+len(f.exposedShares) > before {
				g.touchFault(f)
			}
		}
	}
}
