package gateway

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// mayCall reports whether this job, of an id, links to a service. Until jobs named their services, none started after a later one.
func (o *outline) mayCall(id, service uint64) bool {
	return slices.Contains(o.services, service) || o.links && len(o.services) == 0 && service < id
}

// servicesOf returns the jobs that one links to. If it ended before semantics 4, only its start in the journal names them.
func (g *Gateway) servicesOf(ctx context.Context, id uint64, job *outline) (services []uint64, _ error) {
	if !job.links || job.refused || job.unstarted || len(job.services) > 0 {
		return job.services, nil
	}
	err := g.history.Tape(ctx, model.CellOf(model.JobID(id), 0, job.lanes), job.start, job.start, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			var all journalpb.Decisions
			if in.Kind != model.KindDecision {
				continue
			} else if err := proto.Unmarshal(in.Body, &all); err != nil {
				return err
			}
			for _, decision := range all.Decisions {
				for _, link := range decision.GetStart().GetLinks() {
					services = append(services, link.Job)
				}
			}
		}
		return nil
	})
	return services, err
}
