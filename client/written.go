package client

import (
	"slices"
	"sort"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// A session asks which of its jobs are spent once it has leastPruned, and then whenever they have doubled.
	leastPruned = 4096
	// jobsPerRead is the most that ReadReplies takes.
	jobsPerRead = 1024
)

// writtenJobs are those whose logs may have to fill a gap in a session's replies.
type writtenJobs struct {
	// jobs are in the order of their first messages. count includes those that have been dropped.
	jobs  []writtenJob
	has   map[uint64]bool
	count uint64
	// left is how many the last pruning has left.
	left    int
	pruning bool
}

type writtenJob struct {
	id uint64
	// So many came before it, and it had no message before firstEpoch.
	place, firstEpoch uint64
}

func (w *writtenJobs) add(id, epoch uint64) (first bool) {
	if w.has[id] {
		return false
	} else if w.has == nil {
		w.has = map[uint64]bool{}
	}
	w.has[id], w.jobs, w.count = true, append(w.jobs, writtenJob{id, w.count, epoch}), w.count+1
	return true
}

func (w *writtenJobs) pruned() bool { return uint64(len(w.jobs)) < w.count }

// since returns those that were added after so many.
func (w *writtenJobs) since(count uint64) []writtenJob {
	return w.jobs[sort.Search(len(w.jobs), func(i int) bool { return w.jobs[i].place >= count }):]
}

func idsOf(jobs []writtenJob) []uint64 {
	ids := make([]uint64, len(jobs))
	for i, job := range jobs {
		ids[i] = job.id
	}
	return ids
}

// pruneIfDue takes an epoch that the session's cursor has passed.
func (s *Session) pruneIfDue(through uint64) {
	b := s.replies
	b.state.Lock()
	defer b.state.Unlock()
	w := &b.written
	if through == 0 || w.pruning || len(w.jobs) < max(leastPruned, 2*w.left) {
		return
	}
	ids := idsOf(w.jobs)
	w.pruning = true
	s.tasks.Go(func() {
		spent := s.spentAmong(ids, through)
		b.state.Lock()
		defer b.state.Unlock()
		for _, id := range spent {
			delete(w.has, id)
		}
		w.jobs = slices.DeleteFunc(w.jobs, func(job writtenJob) bool { return !w.has[job.id] })
		w.left, w.pruning = len(ids)-len(spent), false
	})
}

// spentAmong stops at a failure, which only leaves the list longer. An earlier release finds none, and reads no log.
func (s *Session) spentAmong(ids []uint64, through uint64) (spent []uint64) {
	for some := range slices.Chunk(ids, jobsPerRead) {
		request := &reprisev1.ReadRepliesRequest{FindSpent: true, ThroughEpoch: through}
		for _, id := range some {
			request.Jobs = append(request.Jobs, &reprisev1.ReadRepliesRequest_Job{Id: id, AfterEpoch: through})
		}
		if Stream(s.ctx, s.client, API.ReadReplies, func() *reprisev1.ReadRepliesRequest { return request }, func(response *reprisev1.RepliesResponse) error {
			spent = append(spent, response.Spent...)
			return nil
		}) != nil {
			break
		}
	}
	return spent
}
