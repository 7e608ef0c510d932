package client

import "sync/atomic"

// Stats counts what a busy or failing cluster has cost a client, and all that derive from it. Streams are left out.
type Stats struct {
	// Refusals are the answers that asked for a call, or for one part's messages, to be sent again later.
	Refusals uint64
	// Repeats are the attempts at calls after their first, whether that had failed or was slow.
	Repeats uint64
}

type counters struct{ refusals, repeats atomic.Uint64 }

// Stats returns the counts since New.
func (c *Client) Stats() Stats {
	return Stats{Refusals: c.counters.refusals.Load(), Repeats: c.counters.repeats.Load()}
}
