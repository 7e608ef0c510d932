package rules

// AllowsForLateNews says that a booking without a stated time ends after its agent will hear of it, even if that takes a second.
// Before, only movable ones did, and only up to 260 ms.
func (s Set) AllowsForLateNews() bool { return s.Version() >= 6 }

// NamesALateGrid says that an agent is told how late each schedule was decided, so that its lapse can name that as the cause.
func (s Set) NamesALateGrid() bool { return s.Version() >= 6 }

// PassesOnLateFaults says that a fault which lists a job after its end also lists those that have taken its result,
// and that a job which had a window is kept for as long as such news can come.
func (s Set) PassesOnLateFaults() bool { return s.Version() >= 7 }
