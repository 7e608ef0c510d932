package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// resyncPage is how many jobs a watcher that has missed changes asks for at a time.
	resyncPage = 1000
	// changesAfterEnd is how long the grid keeps an ended job, which can meanwhile be marked as untrusted.
	changesAfterEnd = 10 * time.Minute
	// dateWait bounds the search for the time of a watcher's epoch, and that for the amendments since.
	dateWait = 2 * time.Second
)

// missedEnd is a job whose end a watcher has yet to hear of. Beyond the first response's worth, job is nil until its turn.
type missedEnd struct {
	id, epoch uint64
	bytes     int
	job       *reprisev1.Job
}

// missed is what a watcher has yet to hear of, up to the epoch through which it is then current.
type missed struct {
	through uint64
	// live also has the jobs that were amended after an end that the watcher is past.
	live      []*reprisev1.Job
	liveBytes int
	ends      []missedEnd
	// present is the grid's latest answer.
	present *journalpb.Answer
}

// resync sends the present state of each job that may have changed after an epoch, and returns the epoch through which
// the watcher is then current. Ends go out in their order, so that each response can name an epoch from which to resume.
// From an earlier one, a node that still has the updates would report an ended job as running.
func (g *Gateway) resync(ctx context.Context, stream *jobStream, after uint64) (through uint64, _ error) {
	m, err := g.listMissed(ctx, stream, after)
	if err != nil {
		return 0, err
	}
	slices.SortFunc(m.ends, func(a, b missedEnd) int { return cmp.Compare(a.epoch, b.epoch) })
	for len(m.live)+len(m.ends) > 0 {
		n := 0
		for size := m.liveBytes; n < len(m.ends) && size < responseBytes; n++ {
			size += m.ends[n].bytes
		}
		ended, err := g.endedJobs(ctx, m.ends[:n], m.present)
		if err != nil {
			return 0, err
		}
		response := &reprisev1.WatchJobsResponse{Epoch: m.through, Jobs: append(m.live, ended...)}
		if m.live, m.liveBytes, m.ends = nil, 0, m.ends[n:]; len(m.ends) > 0 {
			response.Epoch = m.ends[0].epoch - 1
		}
		if err := stream.Send(response); err != nil {
			return 0, err
		}
	}
	return m.through, nil
}

// listMissed takes the live jobs from the grid, and searches the catalog for the others. It sends live jobs under the old epoch if they fill a response.
func (g *Gateway) listMissed(ctx context.Context, stream *jobStream, after uint64) (*missed, error) {
	m, listed, endBytes := new(missed), map[uint64]bool{}, 0
	var (
		late lateChanges
		date time.Time
	)
	read := func(list func(*journalpb.Query) (*journalpb.Answer, error)) error {
		for before, more := uint64(0), true; more; {
			answer, err := list(jobsBefore(before, resyncPage))
			if err != nil {
				return err
			}
			for _, job := range answer.Jobs {
				// An end after the new epoch is among the updates that follow.
				if before = job.Id; listed[job.Id] || final(job) && (job.EndEpoch <= after && !late.mayHaveChanged(job, date) || job.EndEpoch > m.through) {
					continue
				}
				size := proto.Size(job)
				if listed[job.Id] = true; !final(job) || job.EndEpoch <= after {
					m.live, m.liveBytes = append(m.live, job), m.liveBytes+size
					continue
				}
				end := missedEnd{id: job.Id, epoch: job.EndEpoch, bytes: size}
				if endBytes < responseBytes {
					end.job, endBytes = job, endBytes+size
				}
				m.ends = append(m.ends, end)
			}
			if before, more = cmp.Or(answer.NextBefore, before), answer.NextBefore != 0 || len(answer.Jobs) > 0; m.liveBytes < responseBytes {
				continue
			}
			if err := sendJobs(stream, m.live, after, after); err != nil {
				return err
			}
			m.live, m.liveBytes = nil, 0
		}
		return nil
	}
	err := read(func(query *journalpb.Query) (_ *journalpb.Answer, err error) {
		query.GetJobs().LiveOnly = true
		m.present, err = g.query(ctx, query)
		m.through = cmp.Or(m.through, m.present.GetEpoch())
		return m.present, err
	})
	if err != nil {
		return nil, err
	}
	late, date = g.lateChangesIn(ctx, after, m.through), g.dateOf(ctx, after)
	where := late.where(date)
	return m, read(func(query *journalpb.Query) (*journalpb.Answer, error) {
		query.GetJobs().Where = where
		return g.catalog(ctx, query, m.present)
	})
}

// dateOf returns the time of an epoch's seal, or zero if the journal does not tell in time.
func (g *Gateway) dateOf(ctx context.Context, epoch uint64) time.Time {
	ctx, cancel := context.WithTimeout(ctx, dateWait)
	defer cancel()
	times, err := g.history.Times(ctx, model.Epoch(epoch), model.Epoch(epoch))
	if err != nil || len(times) == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(times[0]))
}

// endedJobs returns the jobs of some ends, and reads those that were not kept from the catalog.
func (g *Gateway) endedJobs(ctx context.Context, ends []missedEnd, present *journalpb.Answer) ([]*reprisev1.Job, error) {
	jobs, lacking := make([]*reprisev1.Job, len(ends)), map[uint64]int{}
	var ids []uint64
	for i, end := range ends {
		if jobs[i] = end.job; end.job == nil {
			lacking[end.id], ids = i, append(ids, end.id)
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Backward(ids) {
		if jobs[lacking[id]] != nil {
			continue
		}
		answer, err := g.catalog(ctx, jobsBefore(id+1, min(id+1-ids[0], resyncPage)), present)
		if err != nil {
			return nil, err
		}
		for _, job := range answer.Jobs {
			if i, lacks := lacking[job.Id]; lacks && final(job) {
				jobs[i] = job
			}
		}
		if jobs[lacking[id]] == nil { // A catalog with a gap may not have it.
			job, err := g.job(ctx, id)
			if err != nil {
				return nil, err
			}
			jobs[lacking[id]] = grid.Abridge(job)
		}
	}
	return jobs, nil
}

func jobsBefore(id, limit uint64) *journalpb.Query {
	return &journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{Before: id, Limit: uint32(limit)}}}
}
