package rules

// ChecksSends says that a reply, command or crossing which the agreed copies never sent is a fault, which marks every
// job that it touched, and ends one that cannot go on. Before, replies and commands went unchecked, and no job was acted on.
func (s Set) ChecksSends() bool { return s.Version() >= 3 }

// AwaitsTwins says that a lane's leader compares copies' claims, so that a cell's end, its failure and its commands can wait
// for a second copy. Before, the first copy's stood.
func (s Set) AwaitsTwins() bool { return s.Version() >= 3 }
