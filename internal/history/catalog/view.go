package catalog

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
)

// idsAtOnce is how many rows a listing reads at a time.
const idsAtOnce = 256

// view reads the files with the unsaved changes laid over them. Once err is set, what it has returned is void.
type view struct {
	*store
	err error
	// unmended says that it has missed a result which may yet be mended.
	unmended bool
	// projects are those of the researcher who asks.
	projects []string
	// unwanted, if it is set, returns an error once they have left.
	unwanted func() error

	// These only spare it reads.
	covers  map[uint64][]*journalpb.Cover
	circles map[runs.Key]*journalpb.Amendment
	nearby  map[runs.Key][]runs.Row
}

// goesOn reports whether there is a point in reading more.
func (v *view) goesOn() bool {
	if v.err == nil && v.unwanted != nil {
		v.err = v.unwanted()
	}
	return v.err == nil
}

// remember returns what a small cache has for a key, or else finds it.
func remember[K comparable, V any](cache *map[K]V, key K, find func() V) V {
	const most = 256
	found, known := (*cache)[key]
	if !known {
		if found = find(); *cache == nil || len(*cache) == most {
			*cache = map[K]V{}
		}
		(*cache)[key] = found
	}
	return found
}

func (v *view) value(key runs.Key) (value []byte) {
	if value = v.bulk[key]; value == nil && v.goesOn() {
		value, v.err = v.Get(key)
	}
	return value
}

// load returns a message from its stored form, which it looks up unless the caller has it already.
func load[M any, P interface {
	*M
	proto.Message
}](v *view, key runs.Key, value []byte) P {
	if len(value) == 0 {
		value = v.value(key)
	}
	if v.err != nil || value == nil {
		return nil
	}
	msg := P(new(M))
	v.err = proto.Unmarshal(value, msg)
	return msg
}

// loadAmongMany is load from the files, for one who will want the neighbouring rows too.
func loadAmongMany[M any, P interface {
	*M
	proto.Message
}](v *view, key runs.Key) P {
	const most = 4
	if !v.goesOn() {
		return nil
	}
	first := runs.Key{Table: key.Table, ID: key.ID | (rowsAhead - 1)}
	if _, known := v.nearby[first]; !known && len(v.nearby) >= most {
		clear(v.nearby)
	}
	for _, row := range remember(&v.nearby, first, func() (rows []runs.Row) {
		rows, v.err = v.Between(first, key.ID&^(rowsAhead-1))
		return rows
	}) {
		if row.ID == key.ID {
			return load[M, P](v, key, row.Value)
		}
	}
	return nil
}

// job returns a job abridged.
func (v *view) job(id uint64) *reprisev1.Job { return v.listedJob(id, nil) }

func (v *view) listedJob(id uint64, value []byte) *reprisev1.Job {
	if !v.goesOn() {
		return nil
	}
	return v.resolved(v.row(id, value))
}

// row returns a job as it is stored.
func (v *view) row(id uint64, value []byte) *reprisev1.Job {
	if job := v.inMemory(id); job != nil {
		return job
	}
	return load[reprisev1.Job](v, runs.Key{Table: jobsTable, ID: id}, value)
}

func (v *view) rowAmongMany(id uint64) *reprisev1.Job {
	if job := v.inMemory(id); job != nil {
		return job
	}
	return loadAmongMany[reprisev1.Job](v, runs.Key{Table: jobsTable, ID: id})
}

func (v *view) inMemory(id uint64) *reprisev1.Job {
	job := v.jobs[id]
	if job == nil {
		job, _ = v.live.all.Get(id)
	}
	return job
}

// Whole puts back what an abridged job leaves out. A result that is lost stays omitted.
func (v *view) Whole(job *reprisev1.Job) *reprisev1.Job {
	if !job.ArgsOmitted && !job.ResultOmitted {
		return job
	}
	job = proto.CloneOf(job)
	if job.ArgsOmitted {
		args := v.value(runs.Key{Table: argsTable, ID: job.Id})
		job.Spec.ArgsJson, job.ArgsOmitted = string(args), args == nil
	}
	if job.ResultOmitted {
		key := runs.Key{Table: resultsTable, ID: job.Id}
		if result := v.value(key); len(result) > 0 {
			job.Result, job.ResultOmitted = load[reprisev1.Payload](v, key, result), false
		} else if !v.mending.tried {
			v.unmended = true
		}
	}
	return job
}

// Settings implements search.Source.
func (v *view) Settings(id uint64) string {
	return string(v.value(runs.Key{Table: settingsTable, ID: id}))
}

// Fault implements search.Source.
func (v *view) Fault(id uint64) *reprisev1.Fault {
	if fault := v.faults[id]; fault != nil {
		return fault
	}
	return load[reprisev1.Fault](v, runs.Key{Table: faultsTable, ID: id}, nil)
}

// descending yields the rows of a table, and some unsaved ids without a value, from
// the id below before, or if that is 0, from the highest.
func (v *view) descending(table uint64, unsaved []uint64, before uint64) iter.Seq2[uint64, []byte] {
	return v.descendingAll([]uint64{table}, unsaved, before)
}

// descendingAll is descending for several tables. Of an id that is in more than one, it yields any value.
func (v *view) descendingAll(tables, unsaved []uint64, before uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		// Ids count from 1.
		for high := before - 1; high > 0 && v.goesOn(); {
			var rows []runs.Row
			low := uint64(1)
			for _, table := range tables {
				if !v.goesOn() {
					return
				}
				some, err := v.Rows(runs.Key{Table: table, ID: high}, idsAtOnce)
				if rows, v.err = append(rows, some...), cmp.Or(v.err, err); len(some) == idsAtOnce {
					low = max(low, some[idsAtOnce-1].ID)
				}
			}
			rows = slices.DeleteFunc(rows, func(row runs.Row) bool { return row.ID < low })
			for _, id := range unsaved {
				if low <= id && id <= high {
					rows = append(rows, runs.Row{Key: runs.Key{ID: id}})
				}
			}
			slices.SortFunc(rows, func(a, b runs.Row) int { return cmp.Compare(b.ID, a.ID) })
			for _, row := range slices.CompactFunc(rows, func(a, b runs.Row) bool { return a.ID == b.ID }) {
				if !v.goesOn() || !yield(row.ID, row.Value) {
					return
				}
			}
			high = low - 1
		}
	}
}
