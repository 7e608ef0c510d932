package sim

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// now returns the time of the latest seal, or 0.
func (c *client) now() model.Time { return c.world.clocks.last }

// trySubmission takes a gateway's path, for a first try as for a retry.
func (c *client) trySubmission(j *clientJob) {
	if c.patient && len(j.submits) > 0 {
		return
	}
	earlier, _ := gateway.EarlierRequest(j.submit, j.madeAt, c.now(), func() (*reprisev1.Job, model.Time, error) {
		c.catalog.catchUp(c.world.journal.entries[model.ControlLane])
		return c.catalog.jobs[j.id], cmp.Or(c.catalog.time, simnet.Origin), nil
	})
	switch {
	case final(earlier):
		c.noteJob(j, earlier)
	case earlier == nil: // The grid tells of live jobs, and may be ahead of the catalog.
		j.sentSince = model.Time(j.submit.NewSince)
		j.submits = append(j.submits, c.control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: j.submit}}))
	}
}

// seekUnlisted is for after a long stop. The grid has then forgotten the jobs that ended before it, and drops the submissions that waited.
func (c *client) seekUnlisted(listed []*reprisev1.Job) {
	for _, j := range c.jobs {
		if final(j.job) || slices.ContainsFunc(listed, func(job *reprisev1.Job) bool { return job.RequestId == j.id }) {
			continue
		}
		if c.now() != 0 && !gateway.Recent(j.sentSince, c.now()) {
			c.trySubmission(j)
		}
	}
}

// requestCatalog stands in for the catalog, which runs on threads of its own. It has the latest job of each request id.
type requestCatalog struct {
	grid *grid.Grid
	read int
	jobs map[string]*reprisev1.Job
	time model.Time
}

func (c *requestCatalog) catchUp(entries [][]byte) {
	if c.grid == nil {
		c.grid, c.jobs = grid.New(), map[string]*reprisev1.Job{}
	}
	for ; c.read < len(entries); c.read++ {
		for in := range model.Inputs(entries[c.read]) {
			if seal, err := in.Seal(); in.Kind == model.KindSeal && err == nil {
				c.time = seal.Time
				for _, job := range c.grid.Seal(seal).Jobs {
					c.jobs[job.RequestId] = job
				}
			} else if in.Kind.ForMachines() {
				c.grid.Apply(in)
			}
		}
	}
}
