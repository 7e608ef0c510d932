// Package shard runs a set of cells on the inputs of one data lane. It is pure:
// live workers, replay and the simulator all drive it the same way.
//
// The caller pushes the lane's inputs in order, and calls Run until it reports
// no more work. Each cell moves through the epochs at its own pace. Nothing that
// the caller chooses changes a byte of any cell's output or saved state: not
// the size of the slices, the batching of inputs, which cells share a Set, nor
// saving and restoring. Only the order between different cells' outputs varies.
//
// A worker wraps the Set in a Governed, which suspends cells, sends them to
// other cores and spills them to the disk. None of that changes a byte either.
//
// The caller's one duty is to push a marker and its decisions with no Run between them.
package shard
