package rules

// ListsContents says that a cell's digest also tells what kinds of record its block holds.
func (s Set) ListsContents() bool { return s.Version() >= 2 }

// ArchivesByCell says that a data lane is archived whole, with each cell's inputs together.
func (s Set) ArchivesByCell() bool { return s.Version() >= 2 }

// ArchivesSoon says that a segment ends seconds after any activity, and that its summary tells which shards have no checkpoint in it.
func (s Set) ArchivesSoon() bool { return s.Version() >= 4 }
