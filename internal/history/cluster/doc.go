// Package cluster reads the history of a whole cluster. Each question goes to
// one replica of its lane, on this node or through the HistoryService, and moves
// to another if that one fails, goes silent or is behind.
//
// An answer over a range of epochs is the same bytes on every replica, so it
// resumes where it broke off, and the caller sees each byte once.
package cluster
