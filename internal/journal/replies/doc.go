// Package replies carries cells' replies from the gate of a lane's leader to gateways and agents, over a mesh that may drop messages.
//
// One rule hides no loss: every message says which epochs its sender cannot speak for, and every listener knows through which epoch it has all.
//
//  1. The Relay beside a leader logs the replies that pass in its term. An agent is sent its own, and every gateway those to all sessions.
//  2. A listener's Cursor takes each log in order, and asks again from a hole. It drops what a new leader passes again.
//  3. If a log lacks an epoch that the cursor has not reached, the cursor reports a gap. A gateway reads that from the journal, and an agent tells its driver.
//
// The rest only makes gaps rare. The lane journals how far its listeners have come, and the copies keep all later replies for the next leader.
package replies
