package catalog

import (
	"maps"

	"github.com/tidwall/btree"
)

// snapshot returns the store as it is, to list from without the catalog's lock and then to close. Of the live jobs' readers it has only some.
func (s *store) snapshot(readers []string) *store {
	copied := &store{
		Table: s.Pin(), gap: s.gap, unsound: s.unsound, mending: s.mending,
		jobs: maps.Clone(s.jobs), faults: maps.Clone(s.faults), bulk: maps.Clone(s.bulk), reshared: maps.Clone(s.reshared),
	}
	s.live.copying.Lock()
	defer s.live.copying.Unlock()
	copied.live.all, copied.live.of = *s.live.all.Copy(), map[string]*btree.Set[uint64]{}
	for _, reader := range readers {
		if ids := s.live.of[reader]; ids != nil {
			copied.live.of[reader] = ids.Copy()
		}
	}
	return copied
}
