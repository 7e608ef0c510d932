package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Where jobs are short, their streams would fill a lane long before the RetryPeriod is over. So a crowded lane forgets those of
// ended jobs early, and keeps one bit for each job in their place. A message to such a job that may be a repeat is then in doubt, as behind a horizon.

const (
	// earlyPeriod without an input, the stream of an ended job may give way to its mark.
	earlyPeriod = 20 * time.Second
	// jobsPerMark consecutive jobs share one. Its seq has their bits, and its epoch and time are those of their latest input.
	jobsPerMark = 64

	// A lane is crowded with so many streams, and a leader then looks through about as many at a time.
	crowd = 1 << 16
)

// markOf names a job's mark, which is kept like a stream, and its bit.
func markOf(job model.JobID) (key streamKey, bit uint64) {
	return streamKey{source: uint64(job / jobsPerMark), kind: uint64(model.KindEnded)}, 1 << (job % jobsPerMark)
}

// markedThrough returns the last epoch in which a stream that has given way to a job's mark can have been used, or 0.
func (s *Streams) markedThrough(job model.JobID) model.Epoch {
	key, bit := markOf(job)
	if mark := s.last[key]; mark.seq&bit != 0 {
		return mark.epoch
	}
	return 0
}

// mark stands in for a stream until the RetryPeriod is over. From then on a gateway asks the journal unbidden.
func (s *Streams) mark(job model.JobID, at position) {
	key, bit := markOf(job)
	mark := s.last[key]
	s.last[key] = position{seq: mark.seq | bit, touched: max(mark.touched, at.touched), epoch: max(mark.epoch, at.epoch)}
}

// CrowdingJobs is IdleJobs for a lane that cannot wait for the RetryPeriod. Each call goes on where the last has stopped.
func (s *Streams) CrowdingJobs() (jobs []uint64) {
	if !s.rules.MarksForgottenJobs() || s.clients.count+len(s.agents.surplus()) < crowd {
		return nil
	}
	numbers, before := slices.Sorted(maps.Keys(s.clients.of)), int64(s.now)-int64(earlyPeriod)
	from, _ := slices.BinarySearch(numbers, s.nextPage)
	looked := 0
	for _, number := range slices.Concat(numbers[from:], numbers[:from]) {
		if p := s.clients.of[number]; p.oldest < before && looked < crowd {
			for key := range p.touchedBefore(before) {
				jobs = append(jobs, uint64(key.cell.Job()))
			}
			looked, s.nextPage = looked+len(p.last), number+1
		}
	}
	return s.withSurplus(jobs)
}
