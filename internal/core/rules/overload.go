package rules

// PostponesBookings says that the grid answers no request for a new window, unless it is at a stated time, while the
// job's owner is named for giving the workers more than they get through. The cell asks again by itself.
func (s Set) PostponesBookings() bool { return s.Version() >= 4 }

// PricesMessages says that a call, a client message or a very large shot is priced before it is decoded, and refused unless the program
// has that much memory free, and that decoding is paid for by the step that takes the message. Before, a caller could end or pause a service.
func (s Set) PricesMessages() bool { return s.Version() >= 4 }
