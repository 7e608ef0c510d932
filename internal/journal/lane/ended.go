package lane

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// askEndedTicks apart, a data lane asks the grid which of its clients' jobs have ended. A crowded one also asks every askCrowdedTicks.
const askEndedTicks, askCrowdedTicks = 300, 20

func (d *dataDuties) askEnded() {
	if d.ticks%askEndedTicks == 0 {
		d.askAbout(d.writer.Streams.IdleJobs(), d.ticks/askEndedTicks)
	} else if d.ticks%askCrowdedTicks == 0 {
		d.askAbout(d.writer.Streams.CrowdingJobs(), d.ticks/askCrowdedTicks)
	}
}

func (d *dataDuties) askAbout(jobs []uint64, turn int) {
	if len(jobs) > 0 {
		hosts := d.log.Topology.Lanes[model.ControlLane].Replicas
		host := model.NodeID(hosts[turn%len(hosts)])
		query := &journalpb.Query{Kind: &journalpb.Query_EndedAmong{EndedAmong: &journalpb.JobList{Jobs: jobs}}}
		d.env.Send(actor.Addr{Node: host, Port: actor.PortGrid}, &meshpb.GridQuery{Query: query})
	}
}

// forgetEnded journals the answer, so that every replica forgets the same streams at the same entry.
func (d *dataDuties) forgetEnded(from actor.Addr, ended *journalpb.JobList) {
	if from.Node.Role() == model.Journal && len(ended.GetJobs()) > 0 {
		d.writer.Streams.ForgetEnded(ended.Jobs)
		d.writer.Record(model.KindEnded, ended)
	}
}
