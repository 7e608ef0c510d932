package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// The grid knows a job's request id for minutes after it has forgotten the job, so the checkpoint after a gap
// is a second record of them. Where that may lack some, no request id passes for new.

// spentKey names the row that holds the job of a request id which is known only from such a checkpoint.
func spentKey(request [16]byte) runs.Key {
	return runs.Key{Table: index("spent", string(request[:])), ID: binary.LittleEndian.Uint64(request[:])>>1 + 1}
}

// lastJob returns the highest id that the catalog knows to have been given out.
func (v *view) lastJob() uint64 {
	for id := range v.descending(jobsTable, v.unsavedJobs(func(*reprisev1.Job) bool { return true }), 0) {
		return max(id, v.gap.GetLastJob())
	}
	return v.gap.GetLastJob()
}

// noteRequests takes the request ids from the grid after a gap, and returns how many of their jobs are later than one.
func (s *store) noteRequests(g *grid.Grid, after uint64) (later uint64) {
	for request, job := range g.SpentRequests() {
		s.bulk[spentKey(request)] = binary.AppendUvarint(nil, uint64(job))
		if uint64(job) > after {
			later++
		}
	}
	for _, job := range s.live.all.Values() {
		if job.Id > after {
			later++
		}
	}
	return later
}

// byRequest returns the id and the reason of the latest job with a request id, or nil.
func (v *view) byRequest(viewer string, name *journalpb.RequestName) *reprisev1.Job {
	found := &reprisev1.Job{Owner: name.Owner, RequestId: name.RequestId}
	if job := v.submittedAs(name.Owner, name.RequestId); job != nil && grid.Visible(job, viewer, v.projects...) {
		found.Id, found.Reason = job.Id, job.Reason
	}
	if v.gap != nil && grid.Visible(found, viewer, v.projects...) {
		if id, _ := binary.Uvarint(v.value(spentKey(grid.RequestKey(name.Owner, name.RequestId)))); id > found.Id {
			found.Id, found.Reason = id, 0
		}
	}
	if found.Id == 0 {
		return nil
	}
	return found
}

// lostRequest returns the error for a question about a request id that may have been used in a gap.
func (s *store) lostRequest(query *journalpb.Query, answer *journalpb.Answer) error {
	if !s.gap.GetLacksRequests() {
		return nil
	}
	ran := slices.DeleteFunc(slices.Clone(answer.Jobs), func(job *reprisev1.Job) bool { return job.Reason == reprisev1.Reason_REASON_UNKNOWN_PROGRAM })
	if len(ran) < len(query.GetRequestIds().GetNames()) {
		return fmt.Errorf("the record of request ids %w, as %s", history.ErrDamaged, s.gap.Cause)
	}
	return nil
}
