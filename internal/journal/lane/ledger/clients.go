package ledger

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A client may retry at any age, and need not say that it is retrying. So its stream is kept until
// its job has ended, after which a repeat can only be rejected. If too many are idle before that, the cells
// with the most lose theirs, and get a horizon: the last epoch in which one of those was used.

// maxIdleClients bounds a lane's idle streams of clients.
const maxIdleClients = 1 << 16

// horizonKey names a cell's horizon, which is kept like a stream. No session has its source.
func horizonKey(cell model.CellID) streamKey {
	return streamKey{cell: cell, kind: uint64(model.KindClient)}
}

// earlierRulesKey names the horizon of every cell, for the streams that rules which kept none have forgotten.
var earlierRulesKey = streamKey{kind: uint64(model.KindMarker)}

// Horizon returns the last epoch in which a forgotten stream to a cell can have been used, or 0. If a time is known too, it returns that.
func (s *Streams) Horizon(cell model.CellID) (model.Epoch, model.Time) {
	own, set := s.clients.get(horizonKey(cell))
	if marked := s.markedThrough(cell.Job()); set || marked != 0 {
		return max(own.epoch, marked), 0
	}
	all := s.last[earlierRulesKey]
	return all.epoch, model.Time(all.touched)
}

// mayBeForgotten reports whether a message of an unknown stream can have been saved before. Every copy
// of a message lies at or after its causal epoch, so one past the horizon would still be remembered.
func (s *Streams) mayBeForgotten(in *model.Input) bool {
	horizon, _ := s.Horizon(in.Cell)
	return horizon != 0 && in.Epoch <= horizon
}

func (s *Streams) idleClients() iter.Seq2[streamKey, position] {
	return s.clients.touchedBefore(int64(s.now) - int64(RetryPeriod))
}

// IdleJobs lists the jobs of which something could be forgotten, if they have ended.
func (s *Streams) IdleJobs() (jobs []uint64) {
	if !s.rules.KeepsStreams() {
		return nil
	}
	for key := range s.idleClients() {
		jobs = append(jobs, uint64(key.cell.Job()))
	}
	return s.withSurplus(jobs)
}

// withSurplus adds the jobs whose agents could be forgotten, and sorts them all.
func (s *Streams) withSurplus(jobs []uint64) []uint64 {
	jobs = s.agents.appendSurplusJobs(jobs)
	slices.Sort(jobs)
	return slices.Compact(jobs)
}

// ForgetEnded forgets the idle streams and the horizons of jobs, which are in order.
func (s *Streams) ForgetEnded(jobs []uint64) {
	s.agents.forgetEnded(jobs)
	idle := int64(s.now) - int64(RetryPeriod)
	before := idle
	if s.rules.MarksForgottenJobs() {
		before = int64(s.now) - int64(earlyPeriod)
	}
	for len(jobs) > 0 {
		number := model.JobID(jobs[0] / jobsPerPage)
		end := sort.Search(len(jobs), func(i int) bool { return model.JobID(jobs[i]/jobsPerPage) > number })
		if p := s.clients.of[number]; p != nil {
			for key, at := range p.touchedBefore(before) {
				if _, ended := slices.BinarySearch(jobs[:end], uint64(key.cell.Job())); !ended {
					continue
				} else if s.clients.delete(key); at.touched >= idle {
					s.mark(key.cell.Job(), at)
				}
			}
		}
		jobs = jobs[max(end, 1):]
	}
}

func (s *Streams) boundIdleClients() {
	var keys []streamKey
	for key := range s.idleClients() {
		if key.source != 0 {
			keys = append(keys, key)
		}
	}
	idle, total := map[model.CellID][]streamKey{}, len(keys)
	if total <= maxIdleClients {
		return
	}
	for _, key := range keys {
		idle[key.cell] = append(idle[key.cell], key)
	}
	mostFirst := func(a, b model.CellID) int { return cmp.Or(len(idle[b])-len(idle[a]), cmp.Compare(a, b)) }
	for _, cell := range slices.SortedFunc(maps.Keys(idle), mostFirst) {
		horizon, _ := s.clients.get(horizonKey(cell))
		for _, key := range idle[cell] {
			at, _ := s.clients.get(key)
			horizon.epoch = max(horizon.epoch, at.epoch)
			s.clients.delete(key)
		}
		s.clients.set(horizonKey(cell), horizon)
		if total -= len(idle[cell]); total <= maxIdleClients {
			return
		}
	}
}
