// Package wal is a journal node's log: one sequence of checksummed segment
// files that all the node's lanes share, so that one sync serves them all. It is
// Raft's storage, and the long-term history too.
//
// One actor writes (see [Start]); any goroutine may read. A write becomes visible
// to readers, and is confirmed, only after it is synced. A snapshot file is
// synced before the record that refers to it.
//
// No file is written again once it is left: every open, and every failed write,
// starts a new segment. A record that fails its checksum is never returned. At
// open the log is cut there, and [State.Damaged] tells whether confirmed writes
// went with it; on a later read, [Log.Damage] names the entry until a [Patch]
// supplies a peer's copy.
package wal
