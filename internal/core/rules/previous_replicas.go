package rules

// AwaitsDrainedNodes says that every replica which starts beside half of its lane hears the drained journal nodes. Before, most workers could answer for those.
func (s Set) AwaitsDrainedNodes() bool { return s.Version() >= 6 }

// SavesOwedFiles says that the topology marks a former sole replica until it has handed over its files.
func (s Set) SavesOwedFiles() bool { return s.Version() >= 6 }
