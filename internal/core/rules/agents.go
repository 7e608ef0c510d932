package rules

// FreesProviders says that a removed agent's provider passes to the next agent that starts for it. Before, its name stayed taken.
func (s Set) FreesProviders() bool { return s.Version() >= 2 }

// BindsAgents says that an agent cannot start for another provider than it has. Before, the first one lost its devices and their windows.
func (s Set) BindsAgents() bool { return s.Version() >= 3 }
