// Package shortcut saves a crossing between distant lanes the hop from its own leader to the other.
//
// A crossing may be stamped once two workers vouch for it and the entries that caused it are committed. Its own leader learns
// both a round trip after it has proposed those. Another lane's leader can learn them just as soon:
//
//  1. A lane's leader has a [Planner] choose the lanes that are worth it, and names them to its replicas and workers.
//  2. Each of those keeps them in [Ways]. Workers send their vouches there too, and voters say what they have saved.
//  3. The other leader's [Entrance] counts the voters, puts the vouches through a gate of its own, and stamps what passes.
//
// So nothing is stamped that might be undone. Nothing here is answered or repeated either: the crossing's own leader still
// offers it, and the lane drops whichever comes second. A shortcut that fails costs the hop, and no more.
package shortcut
