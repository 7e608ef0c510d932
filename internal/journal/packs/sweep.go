package packs

import (
	"maps"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// sweep deletes the packs that only passed checkpoints name, and those that the log has left to the archive.
func (s *Store) sweep() {
	first := s.log.First(s.files.Lane)
	if !s.unswept && first == s.first {
		return
	}
	current := map[ID]bool{}
	for i := range s.shards {
		shard := &s.shards[i]
		if s.isWhole(shard.latest) {
			shard.whole = shard.latest
		}
		addPacks(current, shard.latest, shard.previous, shard.lasting, shard.whole)
	}
	passed := func(id ID) bool { return !current[id] && id.Epoch <= s.shards[id.Shard].latest.GetEpoch() }
	doomed := slices.DeleteFunc(slices.Collect(maps.Keys(s.passing)), func(id ID) bool { return !passed(id) })
	s.fetcher.drop(func(w *want) bool { return w.committed && !w.lasting && passed(IDOf(w.pack)) })
	if first != s.first {
		archived := s.archived()
		for id := range s.held {
			if passed(id) && archived(id) {
				doomed = append(doomed, id)
			}
		}
		s.fetcher.drop(func(w *want) bool { return passed(IDOf(w.pack)) && archived(IDOf(w.pack)) })
	}
	// The order keeps a simulated disk's faults the same from run to run.
	slices.SortFunc(doomed, func(a, b ID) int { return strings.Compare(a.String(), b.String()) })
	for _, id := range doomed {
		s.remove(id)
	}
	s.first, s.unswept = first, false
}

func addPacks(to map[ID]bool, refs ...*journalpb.CheckpointRef) {
	for _, ref := range refs {
		for _, p := range ref.GetLayout().GetPacks() {
			to[IDOf(p)] = true
		}
	}
}

// archived returns a test for the packs that no checkpoint still in the log can name. The archiver has
// read them back before it let the log go, at the first lasting checkpoint that does without them.
func (s *Store) archived() func(ID) bool {
	books, err := ledger.Load(s.files.Lane, s.log.Snapshot(s.files.Lane).Data)
	if err != nil {
		return func(ID) bool { return false }
	}
	inherited := map[ID]bool{}
	addPacks(inherited, slices.Concat(books.Checkpoints, books.Lasting)...)
	return func(id ID) bool { return id.Epoch <= books.Checkpoints[id.Shard].GetEpoch() && !inherited[id] }
}

// fallback returns the latest checkpoint of a shard before an epoch that this replica can serve by itself, or nil
// for the start of the lane. A copy asks once it has failed to get the lane's latest from anyone.
func (s *Store) fallback(number int, before uint64) *journalpb.CheckpointRef {
	shard := &s.shards[number]
	for _, ref := range []*journalpb.CheckpointRef{shard.latest, shard.previous, shard.whole, shard.lasting} {
		if ref != nil && ref.Epoch < before && s.isWhole(ref) {
			return ref
		}
	}
	if shard.latest != nil {
		s.searchLog(number, before)
	}
	return shard.whole
}

// searchLog finds a shard's last whole checkpoint the slow way, which a restart or damage may leave as the only one.
func (s *Store) searchLog(number int, before uint64) {
	shard := &s.shards[number]
	shard.whole = nil
	// What lies before damage in the log still counts.
	_, _ = Named(s.log, s.files.Lane, slices.Max(shard.latest.Indexes), func(books *ledger.Ledger) {
		if ref := books.Checkpoints[number]; ref.GetEpoch() < before && s.isWhole(ref) {
			shard.whole = ref
		}
	})
}
