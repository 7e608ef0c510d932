// Package packs keeps the bytes of checkpoints beside the log, so that a lane orders only their names.
//
// A checkpoint is cut into chunks where its content says. Those that the shard's last checkpoint lacks go into
// new packs, which are files that never change. A layout lists the ranges of packs that make up the checkpoint.
//
// What must be durable before what: a layout is offered to the lane only once a majority of its replicas have
// synced every pack. A log is compacted only behind lasting checkpoints that its own node holds whole, and only
// past those whose packs are in the archive. One copy supplies the bytes, so nothing loads or relies on them before Check.
//
// A layout takes packs only from the checkpoint just before it. So a pack that one checkpoint does without is
// never needed by a later one, and the ledger alone says which packs may be deleted.
package packs
