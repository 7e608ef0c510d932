package grid

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// ProjectPrefix and a project's name stand for its members, among those that a job is shared with.
const ProjectPrefix = "project:"

// Readers returns a job's owner, and then the names that it is shared with.
func Readers(job *reprisev1.Job) []string {
	return slices.Concat([]string{job.GetOwner()}, job.GetSpec().GetSharedWith(), job.GetSpec().GetReadableBy())
}

// NamesOf returns those under which a job may be shared with a member of some projects.
func NamesOf(researcher string, projects []string) []string {
	names := []string{researcher}
	for _, project := range projects {
		names = append(names, ProjectPrefix+project)
	}
	return names
}

// Named reports whether one of some names stands for a researcher who is a member of those projects.
func Named(names []string, researcher string, projects []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		project, isProject := strings.CutPrefix(name, ProjectPrefix)
		return isProject && slices.Contains(projects, project) || !isProject && name == researcher
	})
}

// Visible reports whether a researcher, who is a member of those projects, may see a job. An empty viewer is an operator.
func Visible(job *reprisev1.Job, viewer string, projects ...string) bool {
	spec := job.GetSpec()
	return viewer == "" || job.GetOwner() == viewer || Named(spec.GetSharedWith(), viewer, projects) || Named(spec.GetReadableBy(), viewer, projects)
}

// viewer is one who asks, with the projects that count for them. An operator has no name.
type viewer struct {
	name     string
	projects []string
}

func (v viewer) sees(j *job) bool { return Visible(j.info, v.name, v.projects...) }

func (g *Grid) viewerOf(q *journalpb.Query) viewer {
	return viewer{q.GetViewer(), g.projectsBy(q.GetViewer(), q.GetPlainToken())}
}

// projectsBy leaves out the projects of a person's logins, if they use a plain token and nothing vouches for those now.
func (g *Grid) projectsBy(researcher string, plainToken bool) []string {
	if person, _ := g.tokens.People.Get(researcher); !plainToken || len(person.GetProjects()) == 0 || g.tokens.HasLogin(researcher, 0, int64(g.now())) {
		return g.projectsOf(researcher)
	}
	return g.projectsByQuota(researcher)
}

// projectsByQuota returns those whose quotas list a researcher.
func (g *Grid) projectsByQuota(researcher string) []string {
	return slices.DeleteFunc(slices.Clone(g.projectsOf(researcher)), func(name string) bool {
		project, _ := g.projects.Get(name)
		return !slices.Contains(project.GetQuota().GetMembers(), researcher)
	})
}

// describeLeaver says what keeps a plain token from submitting. Another payer would not do, as a member could then escape a quota by logging out.
func (g *Grid) describeLeaver(v viewer, answer *journalpb.Answer) {
	person, _ := g.tokens.People.Get(v.name)
	if payer := g.usualProject(v.name); payer != v.name && !slices.Contains(v.projects, payer) {
		answer.UnvouchedPayer = payer
	}
	answer.ViewerRefused = person.GetRefused()
}

// projectsFor returns those that count for the token which submitted a job. A login's job keeps them while its owner is only idle.
func (g *Grid) projectsFor(j *job) []string {
	if person, _ := g.tokens.People.Get(j.info.Owner); len(person.GetProjects()) > 0 && g.Rules().EndsProjectsWithLogins() &&
		!g.tokens.MayRenew(j.info.Owner, int64(g.now())) {
		return g.projectsByQuota(j.info.Owner)
	}
	token := g.tokens.Get(j.info.SubmittedBy.GetTokenId())
	return g.projectsBy(j.info.Owner, g.Rules().LimitsPlainTokens() && token.GetUser() == j.info.Owner && token.GetLogin() == nil)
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
	if slices.Equal(names, j.info.Spec.SharedWith) {
		return accepted
	}
	// Earlier outcomes and answers share the old message.
	spec := proto.CloneOf(j.info.Spec)
	spec.SharedWith = names
	return g.respecify(j, spec, j.info.Revision)
}
