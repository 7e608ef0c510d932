package rules

import "github.com/reprise-grid/reprise/internal/core/model"

// previous is the semantics of the last release, beside whose nodes this one can run.
const previous = model.Semantics - 1

// Previous returns the rules of the last release. A cluster keeps them until an operator finalizes its upgrade.
func Previous() Set { return Set{previous - 1} }

// InForce returns the rules that a topology names. They say what a node may write and send. What it reads must not depend
// on them, since another node may hear of a switch first.
//
// No topology names new rules before the switch to them is committed, so a stale one errs on the safe side, and so does nil.
func InForce(topology interface{ GetSemantics() uint32 }) Set { return Named(topology.GetSemantics()) }

// Named is InForce for a version that a node has named. This release admits nothing under earlier rules than
// Previous, and takes the latest for any that it does not know.
func Named(version uint32) Set { return Set{min(max(version, previous), model.Semantics) - 1} }

// Served returns the rules under which this release runs a journal that was left under that version. One from before
// the last release is switched at once: its nodes cannot run beside this one's, so there is nothing to wait for.
func Served(left uint32) Set {
	if left < previous {
		return Latest()
	}
	return Named(left)
}
