package rules

// CountsBytes says that the grid refuses jobs and bookings past their owner's share of its room, and
// lets go sooner of ended jobs, faults and refunds when there are very many. Before, their sums had no bound.
func (s Set) CountsBytes() bool { return s.Version() >= 3 }

// ForgetsDevices says that the grid forgets a device that is no longer offered, once nothing refers to it.
func (s Set) ForgetsDevices() bool { return s.Version() >= 3 }

// OrdersChanges says that of two changes to a quota or a maintenance window, the one that was asked for later
// stands. Before, it was the one that arrived later, which could be a slow repeat of the first.
func (s Set) OrdersChanges() bool { return s.Version() >= 3 }

// PacesSearches says that an owner's joint bookings together may try only so many holes in a second. Before, each had its own bound.
func (s Set) PacesSearches() bool { return s.Version() >= 3 }

// TellsOfFreedRoom says that a fault's record shows whether it has freed some of the grid's room, and so may have changed who meets its limit.
func (s Set) TellsOfFreedRoom() bool { return s.Version() >= 4 }
