package rules

// DatesNotices says that the archive's notice of an unshare or a hold names a seal, by which a later lineage tells whether it has the change.
// Before, only the job's revision told, which that lineage may have passed by amendments of its own.
func (s Set) DatesNotices() bool { return s.Version() >= 6 }
