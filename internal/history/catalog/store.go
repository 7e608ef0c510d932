package catalog

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const folder = "catalog"

// The tables. All others are columns or indexes, named by a hash. Two indexes that share one only cost a look at each other's entries.
const (
	// jobsTable has each job abridged, and argsTable and resultsTable what that leaves out.
	jobsTable = iota
	faultsTable
	argsTable
	resultsTable
	// liveTable has one row, with the ids of the live jobs.
	liveTable
	// gapTable has one row, if the history has a gap.
	gapTable
	// settingsTable has the settings of devices, by the ids that jobs name.
	settingsTable
	// searchableTable has one row, unless the catalog is from a release without columns.
	searchableTable
	// mendedTable has one row, unless the catalog is from a release that erased results.
	mendedTable
	// coversTable has the changes to the members of each array and schedule.
	coversTable
)

// listedBytes is the largest job that its owner's index repeats, so that a listing reads it in passing.
const listedBytes = 2 << 10

// rowBytes is about what a row takes during a save, besides its value.
const rowBytes = 128

func index(kind string, names ...string) uint64 {
	text := append(make([]byte, 0, 128), kind...)
	for _, name := range names {
		text = append(append(text, 0), name...)
	}
	return model.Checksum(text) | 1<<63
}

// jobsOf indexes the jobs that a researcher owns or that were ever shared with them, and faultsOf those jobs' faults.
// Others' members, and the faults of others' studies, are reached through studiesOf.
func jobsOf(reader string) uint64   { return index("jobs", reader) }
func faultsOf(reader string) uint64 { return index("faults", reader) }

// submittedAs indexes the jobs of one request id.
func submittedAs(owner, requestID string) uint64 { return index("request", owner, requestID) }

// faultsOfJob indexes the faults whose scope names a job or one of its members.
func faultsOfJob(job uint64) uint64 { return job | 1<<62 }

// Delete removes a catalog's files. It must not be running.
func Delete(fs disk.FS) error { return runs.Delete(fs, folder) }

// store is the catalog's files, and the changes that are not in them yet.
type store struct {
	*runs.Table
	// opened holds the epoch and time that the files had reached when they were opened.
	opened model.Seal
	live   liveJobs
	// gap is nil unless damaged epochs were passed over.
	gap *historypb.Gap
	// unsound is the damage that kept a change from being taken, if any has. Nothing is then answered or saved.
	unsound error
	mending mending

	jobs   map[uint64]*reprisev1.Job
	faults map[uint64]*reprisev1.Fault
	// bulk holds rows that are ready to be written, and bulkBytes is about the size of those and of the jobs'.
	bulk      map[runs.Key][]byte
	bulkBytes int
	// requests holds the rows of submittedAs that jobs will add.
	requests map[uint64][]uint64
	// reshared has those of the jobs that may have gained readers after a fault.
	reshared map[uint64]bool

	// indexed says how much of each fault in the last save is in the indexes. An outage's
	// fault changes in every epoch, and to index a job that has ended is to read it again.
	indexed map[uint64]scopeSize
}

// scopeSize holds the lengths of a fault's lists of jobs, which only grow.
type scopeSize struct{ affected, joined, heirs int }

func openStore(fs disk.FS) (*store, error) {
	// The first release's catalog has no checksums over its keys and pages, so nothing can be taken from it.
	_ = fs.Remove("catalog.db")
	table, err := runs.Open(fs, folder)
	if err != nil {
		return nil, err
	}
	mark := table.Mark()
	s := &store{
		Table: table, opened: model.Seal{Epoch: model.Epoch(mark[0]), Time: model.Time(mark[1])},
		jobs: map[uint64]*reprisev1.Job{}, faults: map[uint64]*reprisev1.Fault{}, bulk: map[runs.Key][]byte{},
		requests: map[uint64][]uint64{}, reshared: map[uint64]bool{},
	}
	v := &view{store: s}
	s.gap = load[historypb.Gap](v, gapKey, nil)
	if s.opened.Epoch == 0 {
		s.bulk[mendedKey] = []byte{1}
	}
	if len(v.value(mendedKey)) > 0 {
		s.mending = mending{tried: true, saved: true}
	}
	for ids, id := v.value(runs.Key{Table: liveTable}), uint64(0); len(ids) > 0 && v.err == nil; {
		step, n := binary.Uvarint(ids)
		id, ids = id+step, ids[n:]
		if job := v.row(id, nil); job != nil {
			s.live.note(job)
		}
	}
	if v.err == nil {
		v.err = s.makeSearchable()
	}
	if v.err != nil {
		return nil, errors.Join(v.err, table.Close())
	}
	return s, nil
}

// abridged is a job as the catalog has it, without large arguments or a large result. Nothing is ever taken from it for those.
type abridged reprisev1.Job

func (s *store) keep(key runs.Key, value []byte) {
	s.bulk[key], s.bulkBytes = value, s.bulkBytes+rowBytes+len(value)
}

// noteJob takes a job's new state from the grid, which gives large arguments only with the first.
func (s *store) noteJob(job *reprisev1.Job) {
	short := grid.Abridge(job)
	if short.ArgsOmitted && !job.ArgsOmitted {
		s.keep(runs.Key{Table: argsTable, ID: job.Id}, []byte(job.Spec.ArgsJson))
	}
	if short.ResultOmitted && !job.ResultOmitted {
		s.keep(runs.Key{Table: resultsTable, ID: job.Id}, model.Marshal(job.Result))
	}
	s.put((*abridged)(short))
}

// stored returns a copy of a job to change, or nil.
func (s *store) stored(id uint64) *abridged {
	v := &view{store: s, err: s.unsound}
	job := v.job(id)
	if s.unsound = v.err; job == nil || v.err != nil || s.isStale(job) {
		return nil
	}
	return (*abridged)(proto.CloneOf(job))
}

func (s *store) put(short *abridged) {
	job := s.encircled((*reprisev1.Job)(short))
	if s.jobs[job.Id] == nil {
		s.bulkBytes += grid.RoughBytes(job.Spec)
		table := submittedAs(job.Owner, job.RequestId)
		s.requests[table] = append(s.requests[table], job.Id)
	}
	if len(job.Faults) > 0 && studyOf(job) == 0 && len(grid.Readers(job)) > 1 {
		// A job that is live and was not is new, and so are its faults' entries for it.
		if earlier, wasLive := s.live.all.Get(job.Id); wasLive && !slices.Equal(grid.Readers(job), grid.Readers(earlier)) || !wasLive && ended(job) {
			s.reshared[job.Id] = true
		}
	}
	s.jobs[job.Id] = job
	s.live.note(job)
}

func (s *store) noteSettings(settings grid.Settings) {
	if key := (runs.Key{Table: settingsTable, ID: settings.ID}); s.bulk[key] == nil {
		s.keep(key, []byte(settings.JSON))
	}
}

// amend changes a job that the grid has forgotten, and any members that it has.
func (s *store) amend(a *journalpb.Amendment) {
	if a.Cover.GetChange() != nil {
		s.cover(a.Job, a.Cover)
	}
	short := s.stored(a.Job)
	if short == nil {
		return
	}
	job := (*reprisev1.Job)(short)
	if spec := grid.Amended(job, a); spec != nil {
		job.AskedHash, job.Spec, job.Revision = grid.AskedHash(job), spec, a.Revision
		job.CoverHash = grid.CoverHash(a)
		s.put(short)
	}
}

// save stores the changes, which reach through that seal. Views may read meanwhile, until forgetSaved.
func (s *store) save(seal model.Seal) error {
	const rowsPerJob = 4
	v, rows := &view{store: s, err: s.unsound}, make(map[runs.Key][]byte, len(s.bulk)+rowsPerJob*len(s.jobs))
	maps.Copy(rows, s.bulk)
	v.addColumns(rows, maps.Values(s.jobs))
	for id, job := range s.jobs {
		encoded := model.Marshal(job)
		rows[runs.Key{Table: jobsTable, ID: id}] = encoded
		rows[runs.Key{Table: submittedAs(job.Owner, job.RequestId), ID: id}] = nil
		var faults []uint64
		if s.reshared[id] {
			faults = slices.Collect(maps.Keys(maps.Collect(v.descending(faultsOfJob(id), nil, 0))))
		}
		for _, reader := range grid.Readers(job) {
			rows[runs.Key{Table: jobsOf(reader), ID: id}] = nil
			for _, fault := range faults {
				rows[runs.Key{Table: faultsOf(reader), ID: fault}] = nil
			}
		}
		if len(encoded) <= listedBytes {
			rows[runs.Key{Table: jobsOf(job.Owner), ID: id}] = encoded
		}
	}
	v.addFaults(rows)
	if len(s.jobs)+len(s.bulk) > 0 {
		rows[runs.Key{Table: liveTable}] = s.live.encodeIDs()
	}
	if v.err != nil {
		return v.err
	}
	return s.write(rows, seal)
}

func (s *store) write(rows map[runs.Key][]byte, seal model.Seal) error {
	list := make([]runs.Row, 0, len(rows))
	for key, value := range rows {
		list = append(list, runs.Row{Key: key, Value: value})
	}
	return s.Write(list, runs.Mark{uint64(seal.Epoch), uint64(seal.Time)})
}

// forgetSaved drops the changes that save has just stored.
func (s *store) forgetSaved() {
	s.indexed = make(map[uint64]scopeSize, len(s.faults))
	for id, fault := range s.faults {
		s.indexed[id] = scopeSize{len(fault.Affected), len(fault.Joined), len(fault.Heirs)}
	}
	s.mending.saved = s.mending.saved || s.bulk[mendedKey] != nil
	// A map that is cleared keeps its size, which each snapshot would copy.
	s.jobs, s.faults, s.bulk = map[uint64]*reprisev1.Job{}, map[uint64]*reprisev1.Fault{}, map[runs.Key][]byte{}
	clear(s.requests)
	clear(s.reshared)
	s.bulkBytes = 0
}

func scope(fault *reprisev1.Fault) []uint64 { return scopeBeyond(fault, scopeSize{}) }

// scopeBeyond returns the jobs that have entered a fault's scope since it had that size.
func scopeBeyond(fault *reprisev1.Fault, size scopeSize) []uint64 {
	jobs := slices.Concat(beyond(fault.Joined, size.joined), beyond(fault.Heirs, size.heirs))
	for _, a := range beyond(fault.Affected, size.affected) {
		jobs = append(jobs, a.Job)
	}
	return jobs
}

func beyond[T any](list []T, length int) []T { return list[min(length, len(list)):] }
