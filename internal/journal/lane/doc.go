// Package lane is the actor that runs one replica of one lane.
//
// Every replica folds committed entries into its ledger, and feeds its entries to the workers that subscribe. The leader also decides
// what enters the log: it admits inputs, ends epochs with seals or starts them with markers, journals the digests that two
// copies agree on, and places copies on workers. All that a data lane's cells send leaves through its leader's [gate.Gate].
// The leader offers the crossings that pass to their lanes, and gives replies and commands to its node's relay.
//
// The actor passes each message to one of its parts, which have a package each:
//
//   - logbook: the replica's log, and the entries that its leader proposes
//   - admission: which offered inputs enter, and when
//   - verify and agreement: the comparison of the copies' digests
//   - control, with clock and balance: seals, hashes, room for jobs, and which workers serve which lane
//   - crew and placement: which workers run which shards, and how well
//   - ceilings: how far busy cells are slowed
//   - feed: the entries on their way to the copies
//   - gate: which outputs take effect
//   - reach: which replica the workers and agents can reach
//
// What must be durable before what:
//
//   - An offer is confirmed only once it is committed. Copies run entries sooner, but an output takes effect only once its causes are committed.
//   - A leader acts only after it has applied every entry of earlier terms, so what it drops as a duplicate is in the log.
//   - An epoch is called settled only once two workers have heard that all its crossings are committed in their lanes.
//   - A copy forgets an output only once the log calls its epoch settled, or for a reply, delivered. In a gate.Stall, a crossing's stamp is enough.
//
// All else that a leader knows is rebuilt from the workers' reports after an election.
package lane
