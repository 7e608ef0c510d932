package hosting

// MayGoBack reports whether a script may come to resume on a runner of an earlier release, under the semantics in force.
func MayGoBack(semantics uint32) bool { return semantics < 7 }

// CommonEdition is the latest edition of scripts that every runner has, while MayGoBack.
const CommonEdition = 1
