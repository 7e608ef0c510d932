package rules

// TakesShortcuts says that every lane's leader takes crossings straight from other lanes' workers.
func (s Set) TakesShortcuts() bool { return s.Version() >= 7 }
