// Package gate decides which of the cells' outputs take effect. A reply, command or crossing passes
// only when two different workers vouch for its very bytes. No wait, however long, changes that.
//
// The package has no clock and does no I/O. A lane's leader keeps one Gate for its term, and must:
//
//  1. Give it only vouches whose causes are committed. Crossings to the same lane may come sooner, if only this term's log can stamp them.
//  2. Bring the crossings that Drain returns to their lanes, in order, and call Stamped as those save them.
//  3. Send the commands to their agents, and give the replies to its relay, with Covered and what Abandon has given up.
//  4. Send each Answer to the shard's copies, and journal the epoch that the relay calls delivered.
//
// In a Stall, it must also ask the lanes about what is Unseconded.
//
// A Gate holds nothing that must last. Copies keep each output's mark until the journal says that its epoch is settled or
// delivered, and vouch again to each new leader. So an output may pass once in each term, and receivers drop repeats by their numbers.
package gate
