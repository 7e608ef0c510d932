package catalog

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
)

// addHeirs widens the scopes of faults that the grid has forgotten.
func (s *store) addHeirs(late []*reprisev1.ScopeChange) {
	heirs := map[uint64][]uint64{}
	for _, change := range late {
		heirs[change.Fault] = append(heirs[change.Fault], change.Job)
	}
	for id, jobs := range heirs {
		v := &view{store: s, err: s.unsound}
		fault := v.Fault(id)
		if s.unsound = v.err; fault != nil && v.err == nil {
			// Semantics 4 lists every member, but only once.
			listed := func(job uint64) bool { return s.jobs[job].GetParent() == 0 && slices.Contains(fault.Heirs, job) }
			s.faults[id] = shallow(fault)
			s.faults[id].Heirs = append(s.faults[id].Heirs, slices.DeleteFunc(jobs, listed)...)
		}
	}
}

// addFaults adds the rows of those that have changed.
func (v *view) addFaults(rows map[runs.Key][]byte) {
	indexes := map[uint64][]uint64{}
	for id, fault := range v.faults {
		rows[runs.Key{Table: faultsTable, ID: id}] = model.Marshal(fault)
		for _, job := range scopeBeyond(fault, v.indexed[id]) {
			if indexes[job] == nil {
				indexes[job] = v.indexesOfFaults(job)
			}
			for _, table := range indexes[job] {
				rows[runs.Key{Table: table, ID: id}] = nil
			}
		}
	}
}

// indexesOfFaults returns the tables that list a job's faults.
func (v *view) indexesOfFaults(id uint64) []uint64 {
	job, tables := v.rowAmongMany(id), []uint64{faultsOfJob(id)}
	if study := studyOf(job); study != 0 {
		return append(tables, faultsOfJob(study), faultsOf(job.Owner))
	}
	for _, reader := range grid.Readers(job) {
		tables = append(tables, faultsOf(reader))
	}
	return tables
}

// FaultsOf implements search.Source.
func (v *view) FaultsOf(job uint64) []uint64 {
	faults := slices.Collect(maps.Keys(maps.Collect(v.descending(faultsOfJob(job), nil, 0))))
	for id, fault := range v.faults {
		if slices.Contains(scope(fault), job) {
			faults = append(faults, id)
		}
	}
	return faults
}

func (v *view) listFaults(viewer string, request *reprisev1.ListFaultsRequest) []*reprisev1.Fault {
	seen := map[uint64]bool{}
	visible := func(id uint64) bool {
		sees, known := seen[id]
		if !known {
			job := v.rowAmongMany(id)
			sees = job != nil && (job.Owner == viewer || grid.Visible(v.resolved(job), viewer, v.projects...))
			seen[id] = sees
		}
		return sees
	}
	job := request.GetJob()
	if job != 0 && !visible(job) {
		return nil
	}
	// A member has faults of its array's which do not list it.
	var inherited []uint64
	tables, unsaved := []uint64{faultsTable}, slices.Collect(maps.Keys(v.faults))
	if job != 0 {
		if member := v.job(job); member.GetParent() != 0 {
			inherited = member.Faults
		}
		tables[0], unsaved = faultsOfJob(job), append(unsaved, inherited...)
	} else if viewer != "" && request.GetFault() == 0 {
		tables, unsaved = v.tablesOf(viewer, faultsOf), append(unsaved, v.newlyShared(viewer)...)
		for study := range v.sharedStudies(viewer) {
			tables = append(tables, faultsOfJob(study))
		}
	}
	ids := v.descendingAll(tables, unsaved, request.GetBefore())
	if request.GetFault() != 0 {
		ids = maps.All(map[uint64][]byte{request.GetFault(): nil})
	}
	var page grid.Page[*reprisev1.Fault]
	for id := range ids {
		fault := v.faults[id]
		if fault == nil {
			fault = loadAmongMany[reprisev1.Fault](v, runs.Key{Table: faultsTable, ID: id})
		}
		if fault == nil {
			continue
		} else if job != 0 && !slices.Contains(scope(fault), job) {
			if !slices.Contains(inherited, id) {
				continue
			}
			fault = shallow(fault)
			fault.Heirs = append(slices.Clip(fault.Heirs), job)
		}
		if viewer != "" {
			fault = grid.RedactFault(fault, visible)
		}
		if fault != nil && !page.Add(fault, request.GetLimit()) {
			break
		}
	}
	return page.Items
}

// newlyShared returns the saved faults of jobs that may have been shared with a reader since the last save.
func (v *view) newlyShared(reader string) (faults []uint64) {
	for job := range v.reshared {
		if grid.Visible(v.jobs[job], reader, v.projects...) {
			for id := range v.descending(faultsOfJob(job), nil, 0) {
				faults = append(faults, id)
			}
		}
	}
	return faults
}
