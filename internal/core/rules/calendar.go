package rules

// SharesFreedTime says that the time and quota that a fault frees go to any job that has not opted out,
// and that a window which a job waits for is brought forward. Before, only a claim could have that time.
func (s Set) SharesFreedTime() bool { return s.Version() >= 2 }

// FollowsOutages says that a device fault revokes windows only as it reaches them, and that their
// holders get back what is left. Before, it revoked all of a device's windows at once, and for good.
func (s Set) FollowsOutages() bool { return s.Version() >= 2 }

// BooksTogether says that one call can book several devices for the same time.
func (s Set) BooksTogether() bool { return s.Version() >= 2 }

// AnnouncesNearWindows says that an agent hears of a window only when it is near. No hash covers
// schedules, but an agent joins the changes from all replicas, so they must begin this together.
func (s Set) AnnouncesNearWindows() bool { return s.Version() >= 2 }

// PaysForKeptWindows says that a cell asks again for a window that was granted while its request to keep the place was on its way.
// Before, it used the window, which that request then refunded.
func (s Set) PaysForKeptWindows() bool { return s.Version() >= 3 }

// WeighsDodging says that a booking of a domain comes back to a device that is down if no other is free at its
// stated time, or soon enough. Before, it was refused, or took a window however far away.
func (s Set) WeighsDodging() bool { return s.Version() >= 3 }

// FillsGapsBeforeMaintenance says that a window which may be shortened can end where maintenance begins. Before, it went behind that.
func (s Set) FillsGapsBeforeMaintenance() bool { return s.Version() >= 3 }

// FollowsMembership says that each booking is charged to the project that pays for its job then, and refunded to the one that paid.
// Before, a job kept its project though that was removed, or its owner had left.
func (s Set) FollowsMembership() bool { return s.Version() >= 3 }

// ClosesProviders says that a provider's maintenance holds for all its devices, whenever they are offered.
// Before, adding or removing it reached only those on offer at that moment.
func (s Set) ClosesProviders() bool { return s.Version() >= 3 }

// RefundsFromTheFault says that a window is refunded from when a fault stopped it. Before, that began only when its cell's answer reached the grid.
func (s Set) RefundsFromTheFault() bool { return s.Version() >= 3 }

// ShowsMovedWindows says that a program without refresh gets, with a command's outcome, the times of a window that may have moved.
func (s Set) ShowsMovedWindows() bool { return s.Version() >= 3 }

// RefundsFromTheRelease says that a window is refunded from when its cell gave it up, if word of that was held up. Before, that began when it reached the grid.
func (s Set) RefundsFromTheRelease() bool { return s.Version() >= 3 }

// ForgivesStaleClocks says that a stated start which was in time by its cell's clock, and is a little late at the grid, gets the rest of its window. Before, it was refused.
func (s Set) ForgivesStaleClocks() bool { return s.Version() >= 4 }

// LooksAtSetTimes says that a request for a domain that is down looks again at set times. Before, each delay of an answer doubled with every later wait.
func (s Set) LooksAtSetTimes() bool { return s.Version() >= 5 }

// ParksEldersWindows says that a program of the first semantics keeps the place of a revoked window that it releases.
// By its own rules that call did nothing, and it could book the rest later. Before, others got the time.
func (s Set) ParksEldersWindows() bool { return s.Version() >= 5 }
