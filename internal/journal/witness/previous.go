package witness

import "math"

// anyMayBeResumed keeps the last release, which may hear this witness or read its file, from taking its word that a drained node is still out of service.
const anyMayBeResumed = math.MaxUint64
