// Package agent fronts one provider's devices. It follows their schedule, opens
// and closes windows by its own clock, runs each command at most once, and
// journals results and failures. The devices themselves are behind a [Driver].
//
// An agent keeps nothing on disk. What makes a restart safe is this order:
//
//  1. It journals an AgentStart under a new source id, its incarnation.
//  2. The grid revokes every window that an earlier incarnation was told of and has not handed
//     over (leave.go), and names this one in the schedule. Only then does any device run.
//  3. A window's results are journaled in order, and its closing item last.
//
// A schedule reaches about a second ahead, and is good for as long. After that
// the agent opens no window and starts no command until it has news (lease.go).
package agent
