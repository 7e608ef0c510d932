package worker

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/exec/worker/shares"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// askOwnersEvery is how often the grid is asked again whose a job is.
const askOwnersEvery = 500 * time.Millisecond

// A copy that has come within currentEpochs of its feed has caught up.
const currentEpochs = 5

// loads goes from a copy to the manager while it has busy cells.
type loads []shard.Standing

// sendLoads leaves out a copy that is still catching up. Its lag says nothing of the present.
func (c *shardCopy) sendLoads() {
	if session := c.subscriber.Session(); c.governor.current != session && c.cells.Complete() >= c.subscriber.News.Verified && c.cells.Unfinished() <= currentEpochs {
		c.governor.current = session
	}
	if now := c.env.Uptime(); now >= c.governor.loadsAt {
		c.governor.loadsAt = now - now%shares.Every + shares.Every
		if busy := c.cells.Loads(); len(busy) > 0 && c.governor.current == c.subscriber.Session() {
			c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.PortMain}, loads(busy))
		}
	}
}

// overload is the part of the manager that has busy cells slowed when its cores cannot keep up.
type overload struct {
	planner *shares.Planner
	// due says that there is news since the last plan. The next may be made at planAt.
	due    bool
	planAt time.Duration
	// asked are the jobs whose owners have been asked for since askedAt.
	asked   []model.JobID
	askedAt time.Duration
}

func (o *overload) note(now time.Duration, busy loads) {
	for _, load := range busy {
		o.planner.Note(now, load)
	}
	o.due = true
}

func (o *overload) learn(answer *meshpb.GridAnswer) {
	for _, job := range answer.Answer.GetJobs() {
		o.planner.Own(model.JobID(job.Id), job.Owner)
	}
	o.due = true
}

func (m *Manager) planShares() {
	o, now := &m.overload, m.env.Uptime()
	if !o.due || now < o.planAt {
		return
	}
	o.due, o.planAt = false, now+shares.Every/2
	m.askOwners()
	before := o.planner.Slowed()
	ceilings := o.planner.Plan(now)
	if slowed := o.planner.Slowed(); before == 0 && slowed > 0 {
		m.env.Log().Warn("the cores cannot keep up, so busy parts are slowed unless two other copies can", "parts", slowed, "first", ceilings[0].Cell, "millicores", ceilings[0].Millicores)
	} else if before > 0 && slowed == 0 {
		m.env.Log().Info("the cores keep up again")
	}
	for _, lane := range m.lanes {
		var asked []*journalpb.Overload_Ceiling
		for _, c := range ceilings {
			if c.Cell.Lane() == lane.id {
				asked = append(asked, &journalpb.Overload_Ceiling{Cell: uint64(c.Cell), Millicores: uint32(c.Millicores)})
			}
		}
		if len(asked) > 0 { // A loss or a repeat is put right by the next renewal.
			m.producer.Send(lane.id, &journalpb.Overload{Ceilings: asked, Owners: o.planner.Pressed(), NewcomerMillicores: uint32(o.planner.NewcomerMillicores())})
		}
	}
}

func (m *Manager) askOwners() {
	o := &m.overload
	if now := m.env.Uptime(); now >= o.askedAt+askOwnersEvery {
		o.asked, o.askedAt = nil, now
	}
	jobs := slices.DeleteFunc(o.planner.Unowned(), func(job model.JobID) bool { return slices.Contains(o.asked, job) })
	o.asked = append(o.asked, jobs...)
	m.askWhose(jobs)
}

// askWhose asks the grid for the owners of jobs that are in order.
func (m *Manager) askWhose(jobs []model.JobID) {
	if len(jobs) == 0 {
		return
	}
	list := new(journalpb.JobList)
	for _, job := range jobs {
		list.Jobs = append(list.Jobs, uint64(job))
	}
	m.env.Send(actor.Addr{Node: m.producer.Leader(model.ControlLane), Port: actor.PortGrid},
		&meshpb.GridQuery{Query: &journalpb.Query{Kind: &journalpb.Query_OwnersOf{OwnersOf: list}}})
}
