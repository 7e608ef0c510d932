package rules

// PacesByTwoGrids says that every grid host tells the control lane's leader how far it has come. Before, the leader went by its own.
func (s Set) PacesByTwoGrids() bool { return s.Version() >= 6 }

// FindsManyRequests says that a grid answers one question about many request ids.
func (s Set) FindsManyRequests() bool { return s.Version() >= 6 }
