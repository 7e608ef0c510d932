package rules

// LeasesWindows says that a window is announced to one incarnation of an agent only, and just before its start; that an agent
// starts nothing on old news; and that time which it might yet use, or which it lost, is accounted for. Before, an agent
// knew a quarter of an hour of windows, ran them whatever it heard, and shared them with its successor.
func (s Set) LeasesWindows() bool { return s.Version() >= 3 }
