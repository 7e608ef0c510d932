package catalog

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	folder = "catalog"
	// Jobs and faults are stored by id. Every other table is an index, named by a hash.
	jobsTable, faultsTable = 0, 1
	// idsAtOnce is how many ids a listing reads at a time.
	idsAtOnce = 256
)

// readerTable has an empty value for each job that a researcher owns or that was ever shared
// with them. Two names that share a hash only cost a look at each other's jobs.
func readerTable(name string) uint64 { return model.Checksum([]byte(name)) | 1<<63 }

// requestTable has an empty value for each job that its owner submitted under that request id.
func requestTable(owner, requestID string) uint64 { return readerTable(owner + "\x00" + requestID) }

// Delete removes a catalog's files. It must not be running.
func Delete(fs disk.FS) error { return runs.Delete(fs, folder) }

// store is the catalog's files, and the changes that are not in them yet.
type store struct {
	*runs.Table
	// opened holds the epoch and time that the files had reached when they were opened.
	opened model.Seal
	jobs   map[uint64]*reprisev1.Job
	faults map[uint64]*reprisev1.Fault
}

func openStore(fs disk.FS) (*store, error) {
	// The first release's catalog has no checksums over its keys and pages, so nothing can be taken from it.
	_ = fs.Remove("catalog.db")
	table, err := runs.Open(fs, folder)
	if err != nil {
		return nil, err
	}
	mark := table.Mark()
	return &store{
		Table: table, opened: model.Seal{Epoch: model.Epoch(mark[0]), Time: model.Time(mark[1])},
		jobs: map[uint64]*reprisev1.Job{}, faults: map[uint64]*reprisev1.Fault{},
	}, nil
}

// save stores the changes, which reach through that seal.
func (s *store) save(seal model.Seal) error {
	var rows []runs.Row
	for id, job := range s.jobs {
		rows = append(rows, runs.Row{Key: runs.Key{Table: jobsTable, ID: id}, Value: model.Marshal(job)})
		readers := map[uint64]bool{readerTable(job.Owner): true, requestTable(job.Owner, job.RequestId): true}
		for _, name := range job.GetSpec().GetSharedWith() {
			readers[readerTable(name)] = true
		}
		for table := range readers {
			rows = append(rows, runs.Row{Key: runs.Key{Table: table, ID: id}})
		}
	}
	for id, fault := range s.faults {
		rows = append(rows, runs.Row{Key: runs.Key{Table: faultsTable, ID: id}, Value: model.Marshal(fault)})
	}
	err := s.Write(rows, runs.Mark{uint64(seal.Epoch), uint64(seal.Time)})
	if err == nil {
		clear(s.jobs)
		clear(s.faults)
	}
	return err
}

// view reads the files with the unsaved changes laid over them. Once err is set, what it has returned is void.
type view struct {
	*store
	err error
}

func load[M any, P interface {
	*M
	proto.Message
}](v *view, table uint64, unsaved map[uint64]P, id uint64) P {
	if msg := unsaved[id]; msg != nil || v.err != nil {
		return msg
	}
	var value []byte
	if value, v.err = v.Get(runs.Key{Table: table, ID: id}); v.err != nil || value == nil {
		return nil
	}
	msg := P(new(M))
	v.err = proto.Unmarshal(value, msg)
	return msg
}

func (v *view) job(id uint64) *reprisev1.Job { return load(v, jobsTable, v.jobs, id) }

func (v *view) fault(id uint64) *reprisev1.Fault { return load(v, faultsTable, v.faults, id) }

// descending yields the ids of a table together with all unsaved ones, from the
// one below before, or if that is 0, from the highest.
func (v *view) descending(table uint64, unsaved iter.Seq[uint64], before uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		extra := slices.Collect(unsaved)
		// Ids count from 1.
		for high := before - 1; high > 0 && v.err == nil; {
			var rows []runs.Row
			rows, v.err = v.Rows(runs.Key{Table: table, ID: high}, idsAtOnce)
			low := uint64(1)
			if len(rows) == idsAtOnce {
				low = rows[idsAtOnce-1].ID
			}
			ids := slices.DeleteFunc(slices.Clone(extra), func(id uint64) bool { return id < low || id > high })
			for _, row := range rows {
				ids = append(ids, row.ID)
			}
			slices.Sort(ids)
			for _, id := range slices.Backward(slices.Compact(ids)) {
				if v.err != nil || !yield(id) {
					return
				}
			}
			high = low - 1
		}
	}
}
