package rules

// HandsOverWindows says that an agent which goes unheard has its lease stopped, and its devices count as down only once it must have let go
// of them; that it may keep them through a stall of its link; and that it can pass its windows to a successor.
// Before, five seconds of silence revoked them, as did every new start.
func (s Set) HandsOverWindows() bool { return s.Version() >= 6 }

// OutwaitsLeaps says that a seal is marked if logical time has leapt, and that this shortens no wait for an agent.
func (s Set) OutwaitsLeaps() bool { return s.Version() >= 7 }

// OutwaitsAnyPredecessor says that terms state whether equipment may not stop, and that the grid notes the windows of an incarnation without terms too.
// Before, only a standby's claim could ask for the wait.
func (s Set) OutwaitsAnyPredecessor() bool { return s.Version() >= 7 }
