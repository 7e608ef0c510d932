package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/search"
)

// searchableKey names the row which says that every ended job is in the columns.
var searchableKey = runs.Key{Table: searchableTable}

// columnsOf names the table with a field's column for each chunk. Researchers choose fields, so they must not be able to choose the hash.
func columnsOf(field string) uint64 {
	sum := sha256.Sum256([]byte(field))
	return binary.LittleEndian.Uint64(sum[:])>>3 | 1<<61
}

// chunkOf counts from 1, like all ids.
func chunkOf(job uint64) uint64 { return job/search.ChunkJobs + 1 }

// addColumns adds the rows that put those of some jobs which have ended into the columns.
func (v *view) addColumns(rows map[runs.Key][]byte, jobs iter.Seq[*reprisev1.Job]) {
	chunks := map[uint64][]*reprisev1.Job{}
	for job := range jobs {
		if number := chunkOf(job.Id); ended(job) {
			chunks[number] = append(chunks[number], job)
		}
	}
	for number, jobs := range chunks {
		var chunk search.Chunk
		for _, job := range jobs {
			chunk.Add(v.Whole(job))
		}
		key := func(field string) runs.Key { return runs.Key{Table: columnsOf(field), ID: number} }
		stored := func(field string) search.Column { return v.value(key(field)) }
		if stored(search.EveryJob) == nil { // A new chunk needs no other look-up.
			stored = func(string) search.Column { return nil }
		}
		for field, column := range chunk.Columns(stored) {
			rows[key(field)] = column
		}
	}
}

// makeSearchable gives columns to a catalog from a release that had none. If it is interrupted, it begins again.
func (s *store) makeSearchable() error {
	const jobsAtOnce = 4 * search.ChunkJobs
	v := &view{store: s}
	if v.value(searchableKey) != nil {
		return nil
	}
	var jobs []*reprisev1.Job
	flush := func() {
		rows := map[runs.Key][]byte{}
		if v.addColumns(rows, slices.Values(jobs)); v.err == nil && len(rows) > 0 {
			v.err = errors.Join(s.write(rows, s.opened), s.Tidy(context.Background()))
		}
		jobs = jobs[:0]
	}
	for id, value := range v.descending(jobsTable, nil, 0) {
		if job := v.listedJob(id, value); job != nil {
			jobs = append(jobs, job)
		}
		if len(jobs) == jobsAtOnce {
			flush()
		}
	}
	flush()
	s.bulk[searchableKey] = []byte{1}
	return v.err
}
