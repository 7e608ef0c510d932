package rules

import "github.com/reprise-grid/reprise/internal/core/model"

// oldest is the semantics of the earliest release beside whose nodes this one can run. Tests build it with earlier semantics too.
const oldest = min(6, model.Semantics)

// Previous returns the rules of the last release.
func Previous() Set { return Set{model.Semantics - 2} }

// Oldest returns the earliest rules that this release serves. A cluster keeps those or later ones until an operator finalizes its upgrade.
func Oldest() Set { return Set{oldest - 1} }

// InForce returns the rules that a topology names. They say what a node may write and send. What it reads must not depend
// on them, since another node may hear of a switch first.
//
// No topology names new rules before the switch to them is committed, so a stale one errs on the safe side, and so does nil.
// This release admits nothing under earlier rules than Oldest.
func InForce(topology interface{ GetSemantics() uint32 }) Set {
	return Named(max(topology.GetSemantics(), oldest))
}

// Named returns the rules of a version that a node, a record or a topology names, however old. It takes the latest for any that it does not know.
func Named(version uint32) Set { return Set{min(max(version, 1), model.Semantics) - 1} }

// Served returns the rules under which this release runs a journal that was left under that version. One from before
// Oldest is switched at once: no node of an earlier release takes part in it beside this one's, so there is nothing to wait for.
func Served(left uint32) Set {
	if left < oldest {
		return Latest()
	}
	return Named(left)
}
