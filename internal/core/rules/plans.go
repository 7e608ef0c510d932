package rules

// TrustsPlans says that a job which a plan starts is not held to its project's members again, and keeps all of its spec
// but the arguments if it is refused for a limit. Before, it was treated as a new submission.
func (s Set) TrustsPlans() bool { return s.Version() >= 5 }

// SchedulesByTrueTime says that no schedule's time comes while seals are doubted, and that times which the clocks' jump merges are logged as missed.
func (s Set) SchedulesByTrueTime() bool { return s.Version() >= 5 }

// AbortsPlans says that abort_owner ends a group's arrays and waiting jobs too, and that an array which starts no more counts every failed try as final.
func (s Set) AbortsPlans() bool { return s.Version() >= 5 }

// CountsLiveFollowers says that only the jobs that still wait for an array count against its limit. Before, cancelled ones did for good.
func (s Set) CountsLiveFollowers() bool { return s.Version() >= 5 }

// CountsLateMembers says that a schedule which has ended is kept, and its counts follow, until its last members have ended too.
func (s Set) CountsLateMembers() bool { return s.Version() >= 5 }

// WithdrawsStaleMembers says that a schedule cancels a member that has not begun in time, and starts no other until that has ended.
// Before, all that it had started during an outage of workers ran afterwards.
func (s Set) WithdrawsStaleMembers() bool { return s.Version() >= 5 }

// RetriesRefusedMembers says that an array's retries cover members that were refused, and wait a while for a service that is missing.
func (s Set) RetriesRefusedMembers() bool { return s.Version() >= 5 }

// HoldsScheduledMembers says that a schedule's member runs nothing until the grid has heard all its parts in time, even if the schedule has ended.
// Before, one that was withdrawn still ran until the cancellation reached it, and an ended schedule withdrew none.
func (s Set) HoldsScheduledMembers() bool { return s.Version() >= 6 }
