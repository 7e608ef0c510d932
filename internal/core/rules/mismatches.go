package rules

// ChecksSends says that a reply, command or crossing which the agreed copies never sent is a fault, which marks every
// job that it touched, and ends one that cannot go on. Before, replies and commands went unchecked, and no job was acted on.
func (s Set) ChecksSends() bool { return s.Version() >= 3 }
