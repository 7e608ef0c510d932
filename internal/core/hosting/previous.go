package hosting

// MayGoBack reports whether a script may come to resume on a runner of the last release, under the semantics in force.
func MayGoBack(semantics uint32) bool { return semantics < 6 }
