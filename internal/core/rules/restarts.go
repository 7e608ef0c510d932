package rules

// NumbersDrains says that a drain or resume of an agent may name the version that it replaces. Before, a late copy undid a later change.
func (s Set) NumbersDrains() bool { return s.Version() >= 7 }

// AnswersOrphans says that an agent's restart ends the commands of windows that ran out since its process died. Before, they waited a minute.
func (s Set) AnswersOrphans() bool { return s.Version() >= 7 }

// CountsNoGapAsUse says that the queue leaves out of a window's use the time for which its agent had no successor. Before, that was only refunded.
func (s Set) CountsNoGapAsUse() bool { return s.Version() >= 7 }
