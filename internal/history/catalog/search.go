package catalog

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/search"
)

const (
	// searchTurn is how long one question may search.
	searchTurn = 25 * time.Millisecond
	// rowsAhead is how many rows of a table are read at a time. It is a power of two.
	rowsAhead = 32
)

// scanner reads tables from high ids to low ones.
type scanner struct {
	v *view
	// ahead has each table's next rows, and spent says that the table has no others.
	ahead map[uint64][]runs.Row
	spent map[uint64]bool
	// tables only spares columnsOf its hashing.
	tables map[string]uint64
	// unsaved are ids, in order.
	unsaved []uint64
}

// atMost returns a table's first row whose id is no higher, or the zero row. It is never asked for a higher id than before.
func (s *scanner) atMost(table, id uint64) runs.Row {
	rows := s.ahead[table]
	for len(rows) > 0 && rows[0].ID > id {
		rows = rows[1:]
	}
	if len(rows) == 0 && !s.spent[table] && s.v.err == nil {
		rows, s.v.err = s.v.Rows(runs.Key{Table: table, ID: id}, rowsAhead)
		s.spent[table] = len(rows) < rowsAhead
	}
	if s.ahead[table] = rows; len(rows) == 0 {
		return runs.Row{}
	}
	return rows[0]
}

func (s *scanner) at(table, id uint64) []byte {
	if row := s.atMost(table, id); row.ID == id {
		return row.Value
	}
	return nil
}

func (s *scanner) tableOf(field string) uint64 {
	if s.tables[field] == 0 {
		s.tables[field] = columnsOf(field)
	}
	return s.tables[field]
}

// nextChunk returns the last that may have a job up to some id, or 0, and those of its jobs which the columns may lack.
func (s *scanner) nextChunk(high uint64, liveOnly bool) (number uint64, recent search.Places) {
	if !liveOnly {
		number = s.atMost(s.tableOf(search.EveryJob), chunkOf(high)).ID
	}
	add := func(id uint64) bool {
		if chunkOf(id) > number {
			number, recent = chunkOf(id), search.Places{}
		}
		if chunkOf(id) == number {
			recent.Add(id)
		}
		return chunkOf(id) == number
	}
	for i := sort.Search(len(s.unsaved), func(i int) bool { return s.unsaved[i] > high }) - 1; i >= 0 && add(s.unsaved[i]); i-- {
	}
	s.v.live.all.Descend(high, func(id uint64, _ *reprisev1.Job) bool { return add(id) })
	return number, recent
}

// search yields the jobs below an id that are found, newest first. If its turn ends first, it returns the id below which to go on.
func (v *view) search(found *search.Search, before uint64, liveOnly bool, yield func(*reprisev1.Job) bool) (next uint64) {
	deadline := time.Now().Add(searchTurn)
	s := &scanner{v, map[uint64][]runs.Row{}, map[uint64]bool{}, map[string]uint64{}, slices.Sorted(maps.Keys(v.jobs))}
	for high := before - 1; high > 0 && v.goesOn(); {
		number, candidates := s.nextChunk(high, liveOnly)
		if number == 0 {
			break
		} else if !liveOnly {
			found.Candidates(&candidates, func(field string) search.Column { return s.at(s.tableOf(field), number) })
		}
		first := (number - 1) * search.ChunkJobs
		// However long the columns took, a turn gets through some jobs.
		patience := time.Now().Add(searchTurn)
		for place := range candidates.Descending {
			if id := first + place; id > high {
				continue
			} else if job := v.listedJob(id, s.at(jobsTable, id)); job == nil || found.Matches(job) && !yield(job) { // It is nil if the view has failed.
				return 0
			} else if time.Now().After(patience) {
				return id
			}
		}
		if high = max(first, 1) - 1; time.Now().After(deadline) {
			return first
		}
	}
	return 0
}
