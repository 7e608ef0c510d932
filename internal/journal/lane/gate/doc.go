// Package gate decides which of the cells' outputs take effect. A reply, command or crossing passes
// only when two different workers vouch for its very bytes. No wait, however long, changes that.
//
// The package has no clock and does no I/O. A lane's leader keeps one Gate for its term, and must:
//
//  1. Give it only vouches whose causes are committed. That holds because copies are fed only committed entries.
//  2. Offer the crossings that Drain returns to their lanes, in order, and call Stamped as those save them.
//  3. Give the replies and commands to its relay, with any loss that Abandon reports, and call Cleared as the relay lets go.
//  4. Send each Answer to the shard's copies, and journal Delivered.
//
// A Gate holds nothing that must last. Copies keep each output's mark until the journal says that its epoch is settled or
// delivered, and vouch again to each new leader. So an output may pass once in each term, and receivers drop repeats by their numbers.
package gate
