package rules

// KeepsVerdicts says that a reservation knows whether its last command failed, through a handover and the return of a revoked window.
// Before, only a driver knew, so a successor passed over what followed a success, and a returned window ran what followed a failure.
func (s Set) KeepsVerdicts() bool { return s.Version() >= 7 }

// AwaitsReturns says that a device is idle only once its holder has said that the last call to it has returned, and that without that word a
// successor waits for the longer of its own stated time and the holder's. Before, any confirmation would do, and only the holder's time counted.
func (s Set) AwaitsReturns() bool { return s.Version() >= 7 }

// SparesDrainingAgents says that the queue gives no turn on the devices of an agent that drains. Before, it gave turns in which nothing could start.
func (s Set) SparesDrainingAgents() bool { return s.Version() >= 7 }
