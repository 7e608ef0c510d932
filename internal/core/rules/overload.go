package rules

// PostponesBookings says that the grid answers no request for a new window, unless it is at a stated time, while the
// job's owner is named for giving the workers more than they get through. The cell asks again by itself.
func (s Set) PostponesBookings() bool { return s.Version() >= 4 }
