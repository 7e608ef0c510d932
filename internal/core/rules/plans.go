package rules

// TrustsPlans says that a job which a plan starts is not held to its project's members again, and keeps all of its spec
// but the arguments if it is refused for a limit. Before, it was treated as a new submission.
func (s Set) TrustsPlans() bool { return s.Version() >= 5 }

// SchedulesByTrueTime says that no schedule's time comes while seals are doubted, and that times which the clocks' jump merges are logged as missed.
func (s Set) SchedulesByTrueTime() bool { return s.Version() >= 5 }
