package rules

// FreesProviders says that a removed agent's provider passes to the next agent that starts for it. Before, its name stayed taken.
func (s Set) FreesProviders() bool { return s.Version() >= 2 }
