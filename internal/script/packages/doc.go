// Package packages gives a script the Python packages that it asks for, on top of those that its interpreter has.
//
// Requirements become a Lock of exact versions, which goes into the job's record before its script begins. Later starts install from
// that. Both are researchers' text, so uv gets only what this package has parsed and written anew. Nothing that is installed runs
// here: only wheels are taken, and no interpreter has them on its path until the script's starts. journal/packages.md has the reasons.
package packages
