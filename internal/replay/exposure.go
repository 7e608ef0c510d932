package replay

import (
	"cmp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const excuseExposed, excuseCrowded = "exposed", "crowded"

// channel is something that jobs share, through which one can change another's run.
type channel struct{ kind, owner, name string }

// contact is a job's use of a channel.
type contact struct {
	job     model.JobID
	channel channel
}

// passage is a call or an answer that arrives from another job.
type passage struct{ from, to model.JobID }

// exposure follows the paths from a fault's scope, forward in time. A job that
// has been reached taints the channels that it writes to, and a job that reads
// a tainted channel is reached. It never asks whether a job really changed, so
// a leak by any other way is left without an excuse.
type exposure struct {
	grid *grid.Grid
	// reached holds the excuse of each job that has one.
	reached map[model.JobID]string
	tainted map[channel]bool

	// reads and writes are the contacts that last while a job is live, and projects says who pays.
	reads, writes []contact
	projects      map[model.JobID]string
	ended         map[model.JobID]bool
	// payers has, for each job that has been reached, those that had paid for its windows then, and its projects since in either run.
	payers map[model.JobID][]string
	// asked are the present epoch's bookings and claims.
	asked []contact
	// queued are the jobs that have requests in the queue, and owners says whose each job is.
	queued map[model.JobID]*queuedJob
	owners map[model.JobID]string
	// passages are the present epoch's, in either run, and specs says which lie along a link.
	passages map[passage]bool
	specs    map[model.JobID]*reprisev1.JobSpec
	// settled is how many jobs and channels had been reached when lasting contacts were last followed.
	settled int
}

func newExposure(g *grid.Grid, reached map[model.JobID]string) *exposure {
	e := &exposure{
		grid: g, reached: reached, tainted: map[channel]bool{}, projects: map[model.JobID]string{}, ended: map[model.JobID]bool{},
		passages: map[passage]bool{}, specs: map[model.JobID]*reprisev1.JobSpec{}, payers: map[model.JobID][]string{},
		queued: map[model.JobID]*queuedJob{}, owners: map[model.JobID]string{},
	}
	for id, wants := range g.Queued {
		e.join(id, wants, 2)
	}
	return e
}

func deviceChannel(name string) channel { return channel{kind: "device", name: name} }

func domainChannel(domain reprisev1.Domain) channel {
	return channel{kind: "domain", name: domain.String()}
}

func wantedChannel(device string, domain reprisev1.Domain) channel {
	if device == "" {
		return domainChannel(domain)
	}
	return deviceChannel(device)
}

func successorChannel(job uint64) channel {
	return channel{kind: "replaces", name: strconv.FormatUint(job, 10)}
}

func senderChannel(job model.JobID) channel {
	return channel{kind: "sender", name: strconv.FormatUint(uint64(job), 10)}
}

func (e *exposure) noteJob(job *reprisev1.Job) {
	id, spec := model.JobID(job.Id), job.Spec
	if job.EndEpoch != 0 {
		e.ended[id] = true
	}
	// A job's project changes with the quotas and their members.
	project := cmp.Or(spec.Project, job.Owner)
	if _, known := e.projects[id]; known {
		e.projects[id] = project
		return
	}
	e.projects[id], e.owners[id], e.settled = project, job.Owner, -1
	e.specs[id] = &reprisev1.JobSpec{Links: spec.Links, Serves: spec.Serves}
	for _, name := range append(slices.Clone(spec.Links), spec.Serves) {
		if name != "" {
			c := contact{id, channel{kind: "service", name: name}}
			e.reads, e.writes = append(e.reads, c), append(e.writes, c)
		}
	}
	group := contact{id, channel{"group", job.Owner, spec.Group}}
	if spec.Serves == "" {
		e.reads = append(e.reads, group)
	}
	if spec.OnFault == reprisev1.OnFault_ON_FAULT_ABORT_OWNER {
		e.writes = append(e.writes, group)
	}
	e.writes = append(e.writes, contact{id, successorChannel(job.Id)})
	if spec.Replaces != 0 {
		e.reads = append(e.reads, contact{id, successorChannel(spec.Replaces)})
	}
	for _, earlier := range spec.After {
		e.reads = append(e.reads, contact{id, successorChannel(earlier)})
	}
	if job.Unstarted {
		e.reads = append(e.reads, contact{id, membersChannel(job.Id)})
	} else if job.Parent != 0 {
		e.writes = append(e.writes, contact{id, membersChannel(job.Parent)})
	}
}

func membersChannel(parent uint64) channel {
	return channel{kind: "members", name: strconv.FormatUint(parent, 10)}
}

// noteMembers takes the jobs that have changed in an epoch, in either run. When a member starts, and for a schedule
// whether it does, depends on the ends of earlier members.
func (e *exposure) noteMembers(epoch model.Epoch, changed []*reprisev1.Job) {
	for _, job := range changed {
		if job.Parent != 0 && model.Epoch(job.StartEpoch) == epoch {
			e.noteJob(job)
			e.asked = append(e.asked, contact{model.JobID(job.Id), successorChannel(job.Parent)})
		}
	}
}

// notePayers takes the jobs that have changed in an epoch, in either run.
func (e *exposure) notePayers(changed []*reprisev1.Job) {
	if len(e.payers) < len(e.reached) {
		for id := range e.reached {
			if e.payers[id] == nil {
				e.payers[id] = append(e.grid.Payers(id), e.projects[id])
			}
		}
	}
	for _, job := range changed {
		id, project := model.JobID(job.Id), cmp.Or(job.Spec.GetProject(), job.Owner)
		if payers := e.payers[id]; payers != nil && !slices.Contains(payers, project) {
			e.payers[id] = append(payers, project)
		}
	}
}

func (e *exposure) noteRequests(in *model.Input) {
	var requests journalpb.Requests
	if proto.Unmarshal(in.Body, &requests) != nil {
		return // the grid rejects it
	}
	for _, request := range requests.Requests {
		for _, book := range grid.BooksOf(request) {
			e.asked = append(e.asked, contact{model.CellID(in.Source).Job(), wantedChannel(book.Device, book.Domain)})
		}
	}
}

// noteArrival takes a crossing for a cell. A link outlives its jobs for as long as calls and
// answers are under way on it, since a cell that has ended still logs each one that it rejects.
func (e *exposure) noteArrival(in *model.Input) {
	if p := (passage{model.CellID(in.Source).Job(), in.Cell.Job()}); p.from != p.to {
		e.passages[p] = true
	}
}

// noteCrowded takes the jobs that met the limit of the grid's room, and not alike in both runs. Each job that has been reached
// may hold more or less of the room for that, so these are reached too.
func (e *exposure) noteCrowded(jobs []model.JobID) {
	for _, id := range jobs {
		if len(e.reached) > 0 && e.reached[id] == "" {
			e.reached[id] = excuseCrowded
		}
	}
}

// specOf asks the grid about a job that ended before the replay's checkpoint.
func (e *exposure) specOf(id model.JobID) *reprisev1.JobSpec {
	if _, known := e.specs[id]; !known {
		e.specs[id] = nil
		for _, job := range e.grid.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: uint64(id)}}).Jobs {
			e.specs[id] = job.Spec
		}
	}
	return e.specs[id]
}

func (e *exposure) linksTo(caller, service model.JobID) bool {
	return slices.Contains(e.specOf(caller).GetLinks(), e.specOf(service).GetServes())
}

// spread follows every path as far as it leads in one epoch, given the grid's records of both runs.
func (e *exposure) spread(records []*reprisev1.Record) {
	reads, writes := e.asked, []contact(nil)
	e.asked = nil
	defer e.dropEnded()
	defer clear(e.passages)
	e.noteQueue(records)
	defer e.dropServed()
	if len(e.reached) == 0 {
		return
	}
	for p := range e.passages {
		if e.reached[p.to] == "" && (e.linksTo(p.from, p.to) || e.linksTo(p.to, p.from)) {
			reads, writes = append(reads, contact{p.to, senderChannel(p.from)}), append(writes, contact{p.from, senderChannel(p.from)})
		}
	}
	domains, quotas := map[string]reprisev1.Domain{}, map[string]bool{}
	for _, d := range e.grid.Query(&journalpb.Query{Kind: &journalpb.Query_Devices{}}).Devices {
		domains[d.Name] = d.Domain
	}
	for _, usage := range e.grid.Query(&journalpb.Query{Kind: &journalpb.Query_Usage{}}).Usage {
		quotas[usage.Quota.Project] = true
	}
	for _, r := range records {
		event := r.GetReservation()
		if event == nil {
			continue
		}
		id := model.JobID(event.Job)
		writes = append(writes, contact{id, deviceChannel(event.Device)}, contact{id, domainChannel(domains[event.Device])})
		// A window that can move goes on asking for its device.
		if event.Kind == reprisev1.ReservationEvent_KIND_MOVED || event.Kind == reprisev1.ReservationEvent_KIND_OFFERED {
			reads = append(reads, contact{id, deviceChannel(event.Device)})
		}
		if project := e.projects[id]; quotas[project] {
			c := contact{id, channel{kind: "project", name: project}}
			reads, writes = append(reads, c), append(writes, c)
		}
		for _, project := range e.payers[id] {
			if quotas[project] {
				writes = append(writes, contact{id, channel{kind: "project", name: project}})
			}
		}
	}
	reads, writes = e.addQueueContacts(reads, writes, records, domains)
	for size := -1; size != e.size(); {
		size = e.size()
		e.follow(reads, writes)
		if e.settled != e.size() {
			e.settled = e.size()
			e.follow(e.reads, e.writes)
		}
	}
	e.notePayers(nil)
}

func (e *exposure) dropEnded() {
	if len(e.ended) > 0 {
		over := func(c contact) bool { return e.ended[c.job] }
		e.reads, e.writes = slices.DeleteFunc(e.reads, over), slices.DeleteFunc(e.writes, over)
		clear(e.ended)
	}
}

func (e *exposure) size() int { return len(e.reached) + len(e.tainted) }

func (e *exposure) follow(reads, writes []contact) {
	for _, c := range writes {
		if e.reached[c.job] != "" {
			e.tainted[c.channel] = true
		}
	}
	for _, c := range reads {
		if e.tainted[c.channel] && e.reached[c.job] == "" {
			e.reached[c.job] = excuseExposed
		}
	}
}
