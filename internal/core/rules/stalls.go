package rules

// ArchivesUnverified says that a segment is archived without waiting for its hashes, that it ends within seconds while those are
// held back, and that a stalled lane's last entries are archived too. Before, one stalled lane stopped the archiving of all.
func (s Set) ArchivesUnverified() bool { return s.Version() >= 6 }
