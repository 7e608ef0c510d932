// Package replay runs the grid and its cells again from a saved history, and
// compares what they do with what was saved live.
//
//   - Grid replays everything without carried bytes, and checks each epoch's hash.
//   - Job replays one job from its cells' tapes, and checks each of their digests.
//   - Derive produces records again, for a cache that has lost them.
//   - WhatIf deletes one fault, and reports which jobs would have run differently.
//
// A difference is a result, reported with its first epoch and record. An error
// means that the history could not be read or run, so there is no verdict.
package replay
