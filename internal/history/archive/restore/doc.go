// Package restore begins a new lineage after a loss.
//
// A plan draws the lineage, and says where every lane goes on from: the best logs that are left, cut to fit (plan.go,
// fit.go), or else the end of an archive (rebuild.go). Each journal node builds its log by the plan, and installs it
// together with the lineage, so that a crash leaves it wholly in the old lineage or the new (install.go).
//
// Nodes that run with --accept-loss agree on the plan among themselves (Recovery). A restore has no logs to compare, and its
// nodes do not run yet, so the first leaves the plan in the new archive for the others (Node).
package restore
