package rules

// HearsUnlistedCallers says that every gateway can find a service's caller among the jobs that a session no longer lists.
// Before, one would have dropped that service's replies from the logs.
func (s Set) HearsUnlistedCallers() bool { return s.Version() >= 7 }
