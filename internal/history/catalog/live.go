package catalog

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
)

// liveJobs keeps the live jobs in memory, as rows are never deleted and they would be lost among the ended.
type liveJobs struct {
	all btree.Map[uint64, *reprisev1.Job]
	// of holds their ids by reader.
	of map[string]*btree.Set[uint64]
	// copying is held to copy a tree, which changes nothing that its readers look at.
	copying sync.Mutex
}

func ended(job *reprisev1.Job) bool { return job.State >= reprisev1.JobState_JOB_STATE_SUCCEEDED }

func (l *liveJobs) note(job *reprisev1.Job) {
	if l.of == nil {
		l.of = map[string]*btree.Set[uint64]{}
	}
	if earlier, was := l.all.Get(job.Id); was && !ended(job) && earlier.Revision == job.Revision && slices.Equal(earlier.Spec.GetSharedWith(), job.Spec.GetSharedWith()) {
		l.all.Set(job.Id, job)
		return
	} else if was {
		l.drop(earlier)
	}
	if ended(job) {
		return
	}
	l.all.Set(job.Id, job)
	for _, reader := range grid.Readers(job) {
		if l.of[reader] == nil {
			l.of[reader] = new(btree.Set[uint64])
		}
		l.of[reader].Insert(job.Id)
	}
}

func (l *liveJobs) drop(job *reprisev1.Job) {
	l.all.Delete(job.Id)
	for _, reader := range grid.Readers(job) {
		if ids := l.of[reader]; ids != nil {
			if ids.Delete(job.Id); ids.Len() == 0 {
				delete(l.of, reader)
			}
		}
	}
}

// descend yields the jobs of a reader and of their projects, or with no name all, from an id down.
func (l *liveJobs) descend(reader string, projects []string, from uint64, yield func(*reprisev1.Job) bool) {
	if reader == "" {
		l.all.Descend(from, func(_ uint64, job *reprisev1.Job) bool { return yield(job) })
		return
	}
	for names := grid.NamesOf(reader, projects); ; {
		var next uint64
		for _, name := range names {
			if ids := l.of[name]; ids != nil {
				ids.Descend(from, func(id uint64) bool {
					next = max(next, id)
					return false
				})
			}
		}
		if job, live := l.all.Get(next); !live || !yield(job) {
			return
		}
		from = next - 1
	}
}

// encodeIDs gives each id as its distance from the one before.
func (l *liveJobs) encodeIDs() (encoded []byte) {
	var last uint64
	for _, id := range l.all.Keys() {
		encoded, last = binary.AppendUvarint(encoded, id-last), id
	}
	return encoded
}
