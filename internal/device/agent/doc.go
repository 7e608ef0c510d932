// Package agent fronts one provider's devices. It follows their schedule, opens
// and closes windows by its own clock, runs each command at most once, and
// journals results and failures. The devices themselves are behind a [Driver].
//
// An agent keeps nothing on disk. What makes a restart safe is this order:
//
//  1. It journals an AgentStart under a new source id, its incarnation.
//  2. The grid revokes the windows that were open, and names the incarnation in
//     the schedule. Only then does any device run, and never in a window that
//     began before the agent did.
//  3. A window's results are journaled in order, and its closing item last.
package agent
