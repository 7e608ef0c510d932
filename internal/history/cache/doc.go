// Package cache caches the record blocks that a node's machines produce.
//
// The cache has no authority and promises nothing: it never syncs, and drops
// blocks whenever keeping them would cost the machines time or the node
// unbounded memory. A reader checks each block against its journaled digest, and
// derives again those that are missing or wrong.
//
// Blocks pass from a Writer to the store actor, which packs them into pages and
// answers for those in memory. A second actor owns the disk, so a stalled disk
// holds up neither the writers nor the readers of fresh blocks.
package cache
