package rules

// NamesWhatItReplaces says that a change to a quota, to maintenance or to a setting takes effect only if the version that it
// names still stands. Before, changes were put in order by the epochs that their authors had seen.
func (s Set) NamesWhatItReplaces() bool { return s.Version() >= 4 }

// NamesSenders says that the record of a control input names who sent it, and for whom. Before, it named at most a job's owner.
func (s Set) NamesSenders() bool { return s.Version() >= 4 }

// ListsServices says that a job's description has the ids of the services that it links to. Before, it had only their names.
func (s Set) ListsServices() bool { return s.Version() >= 4 }
