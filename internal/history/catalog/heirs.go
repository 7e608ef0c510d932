package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// addHeirs widens the scopes of faults that the grid has forgotten. A repeat does no harm.
func (s *store) addHeirs(late []*reprisev1.ScopeChange) {
	heirs := map[uint64][]uint64{}
	for _, change := range late {
		heirs[change.Fault] = append(heirs[change.Fault], change.Job)
	}
	for id, jobs := range heirs {
		v := &view{store: s, err: s.unsound}
		fault := proto.CloneOf(v.Fault(id))
		if s.unsound = v.err; fault != nil && v.err == nil {
			fault.Heirs = append(fault.Heirs, slices.DeleteFunc(jobs, func(job uint64) bool { return slices.Contains(fault.Heirs, job) })...)
			s.faults[id] = fault
		}
	}
}
