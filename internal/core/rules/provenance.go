package rules

// LogsSettings says that a cell logs the settings which a device reports with its results.
func (s Set) LogsSettings() bool { return s.Version() >= 2 }

// BorrowsOutcomes says that a job may start with the recorded outcomes of another, and take them in place of device time.
func (s Set) BorrowsOutcomes() bool { return s.Version() >= 2 }
