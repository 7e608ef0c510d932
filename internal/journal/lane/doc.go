// Package lane is the actor that runs one replica of one lane.
//
// Every replica folds committed entries into its ledger and feeds them to
// copies of its shards. The leader also decides what enters the log: it admits
// inputs, ends epochs with seals or starts them with markers, journals the
// digests that two copies agree on, and places copies on workers.
//
// What must be durable before what: an offer is confirmed, and an entry is fed
// to a copy, only once it is committed. A leader acts only after it has applied
// every entry of earlier terms, so what it drops as a duplicate is in the log.
// All else that a leader knows is rebuilt from reports after an election.
package lane
